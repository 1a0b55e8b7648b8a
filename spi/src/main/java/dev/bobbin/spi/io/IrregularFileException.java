package dev.bobbin.spi.io;

import java.io.IOException;
import java.nio.file.Path;

/** A directory has an entry such as a broken symbolic link. Unlike most failures of the storage, a retry does not help. */
public final class IrregularFileException extends IOException {
    public IrregularFileException(Path path) {
        super(path + " is not a regular file");
    }
}
