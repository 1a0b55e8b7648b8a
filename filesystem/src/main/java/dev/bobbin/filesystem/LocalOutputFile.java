package dev.bobbin.filesystem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A new local file. Missing directories are created. */
final class LocalOutputFile implements OutputFile {
    /** The JDK writes through a per-thread native buffer of the write's size. */
    private static final int MAX_WRITE_BYTES = 256 * 1024;

    private final Path path;
    private final FileChannel channel;
    private boolean finished;

    LocalOutputFile(Path path) {
        this.path = path;
        try {
            Files.createDirectories(path.getParent());
            channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw FileStorage.createError("create", path.toString(), e);
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        try {
            for (int done = 0; done < length; ) {
                done += channel.write(ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, MAX_WRITE_BYTES)));
            }
        } catch (IOException e) {
            throw FileStorage.createError("write", path.toString(), e);
        }
    }

    @Override
    public long getRetainedBytes() {
        return 0;
    }

    @Override
    public void finish() {
        try {
            channel.force(true);
            channel.close();
            // Another process may have created a directory without having synced its parent yet.
            for (Path directory = path.getParent();
                    directory != null && Files.isWritable(directory);
                    directory = directory.getParent()) {
                LocalStorage.syncDirectory(directory);
            }
        } catch (IOException e) {
            throw FileStorage.createError("sync", path.toString(), e);
        }
        finished = true;
    }

    @Override
    public void close() {
        try {
            channel.close();
            if (!finished) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw FileStorage.createError("remove", path.toString(), e);
        }
    }
}
