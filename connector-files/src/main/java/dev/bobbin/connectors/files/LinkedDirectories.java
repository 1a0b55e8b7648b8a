package dev.bobbin.connectors.files;

import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.TreeSet;

/** Finds the directories in which a local table has files through symbolic links. */
final class LinkedDirectories extends SimpleFileVisitor<Path> {
    private final Set<String> directories = new TreeSet<>();

    private LinkedDirectories() {}

    /** Returns {@code directory}, the linked directories below it, and the parents of the linked files. */
    static Set<String> listDirectories(String directory) {
        LinkedDirectories visitor = new LinkedDirectories();
        visitor.directories.add(directory);
        Path start = LocalStorage.findPath(directory).orElse(null);
        try {
            if (start != null) {
                Files.walkFileTree(start, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
            }
        } catch (IOException e) {
            throw FileStorage.createError("list", directory, e);
        }
        return visitor.directories;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
        if (Files.isSymbolicLink(directory)) {
            directories.add(directory.toString());
        }
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
        if (attributes.isRegularFile() && Files.isSymbolicLink(file)) {
            directories.add(String.valueOf(file.toRealPath().getParent()));
        }
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
        if (failure instanceof NoSuchFileException || failure instanceof FileSystemLoopException) {
            return FileVisitResult.CONTINUE;
        }
        throw failure;
    }
}
