package dev.bobbin.filesystem;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalListingTest {
    private interface FileChange {
        void apply() throws IOException;
    }

    private final LocalStorage storage = new LocalStorage();

    @TempDir
    Path root;

    @Test
    void listsOneVersionOfADirectoryThatIsReplacedMeanwhile() throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("table"), writeFiles("v1", ".csv", "1"));
        Path next = Files.createSymbolicLink(root.resolve("next"), writeFiles("v2", ".csv", "22"));
        assertThat(listDuringChange(link, () -> Files.move(next, link, ATOMIC_MOVE)))
                .extracting(FileEntry::sizeBytes)
                .containsExactly(2L, 2L, 2L);
    }

    @Test
    void listsFilesThatAreRenamedMeanwhileUnderTheirNewNames() throws IOException {
        Path directory = writeFiles("table", ".tmp", "1");
        List<FileEntry> files = listDuringChange(directory, () -> {
            for (String name : List.of("a", "b", "c")) {
                Files.move(directory.resolve(name + ".tmp"), directory.resolve(name + ".csv"));
            }
        });
        assertThat(files).hasSize(3).allMatch(file -> file.location().endsWith(".csv"));
    }

    @Test
    void testsTheNameOfAFileOnceInAllWalks() throws IOException {
        Path directory = writeFiles("table", ".csv", "1");
        Path replacement = Files.writeString(root.resolve("next"), "22");
        List<String> names = new ArrayList<>();
        List<FileEntry> files = storage.listFiles(
                directory.toString(),
                _ -> true,
                name -> {
                    names.add(name);
                    if (names.size() == 3) {
                        assertThat(replacement
                                        .toFile()
                                        .renameTo(directory
                                                .resolve(names.getFirst())
                                                .toFile()))
                                .isTrue();
                    }
                    return false;
                },
                DirectoryFilter.INCLUDE_ALL);
        assertThat(files).extracting(FileEntry::sizeBytes).containsExactlyInAnyOrder(1L, 1L, 2L);
        assertThat(names).containsExactlyInAnyOrder("a.csv", "b.csv", "c.csv");
    }

    @Test
    void failsIfAFileIsRenamedDuringEveryWalk() throws IOException {
        Files.writeString(root.resolve("a"), "1");
        assertThatThrownBy(() -> storage.listFiles(root.toString(), name -> {
                    moveIfExists(root.resolve(name), root.resolve(name + "a"));
                    return true;
                }))
                .hasMessageContaining("was removed or renamed");
    }

    @Test
    void ignoresRenamedTemporaryFilesButNotDirectoriesOfSuchNames() throws IOException {
        writeFiles("directory.tmp", ".csv", "1");
        Files.writeString(root.resolve("upload1.tmp"), "1");
        List<FileEntry> files = storage.listFiles(
                root.toString(),
                name -> {
                    if (name.startsWith("upload")) {
                        moveIfExists(
                                root.resolve(name),
                                root.resolve(name.equals("upload1.tmp") ? "upload2.tmp" : "upload1.tmp"));
                    }
                    return true;
                },
                name -> name.endsWith(".tmp"),
                DirectoryFilter.INCLUDE_ALL);
        assertThat(files).hasSize(3);
    }

    @Test
    void listsAFileThatMovesIntoADirectoryThatWasAlreadyRead() throws IOException {
        writeFiles("p=1", ".csv", "1");
        writeFiles("p=2", ".csv", "1");
        List<Path> directories = new ArrayList<>();
        List<FileEntry> files = storage.listFiles(root.toString(), name -> {
            if (name.startsWith("p=") && directories.add(root.resolve(name)) && directories.size() == 2) {
                moveIfExists(
                        directories.getLast().resolve("a.csv"),
                        directories.getFirst().resolve("d.csv"));
            }
            return true;
        });
        assertThat(files).hasSize(6);
    }

    @Test
    void endsBesideAWriterThatKeepsAddingFiles() throws IOException {
        Path directory = writeFiles("table", ".csv", "1");
        List<FileEntry> files = storage.listFiles(directory.toString(), name -> {
            assertThatCode(() -> Files.writeString(directory.resolve("n" + name), "1"))
                    .doesNotThrowAnyException();
            return true;
        });
        assertThat(files)
                .extracting(FileEntry::location)
                .contains(directory + "/a.csv", directory + "/na.csv")
                .doesNotHaveDuplicates();
    }

    private static void moveIfExists(Path source, Path target) {
        try {
            if (Files.exists(source)) {
                Files.move(source, target);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void replacementOfEqualSizeAndModificationTimeIsAnotherVersion() throws IOException {
        Path file = Files.writeString(root.resolve("a.csv"), "1");
        FileTime modificationTime = Files.getLastModifiedTime(file);
        Object changeTime = Files.getAttribute(file, "unix:ctime");
        FileEntry original = storage.listFiles(root.toString()).getFirst();
        // The clock of a file system advances in ticks.
        do {
            Files.setLastModifiedTime(Files.writeString(file, "2"), modificationTime);
        } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));

        assertThat(storage.listFiles(root.toString())).hasSize(1).doesNotContain(original);
        assertThatThrownBy(() -> storage.openFile(original)).hasMessageContaining("changed");

        FileEntry listedByOtherHost = LocalFileVersions.describeLocalCopy(original);
        storage.openFile(listedByOtherHost).close();
        Files.setLastModifiedTime(file, FileTime.fromMillis(1));
        assertThatThrownBy(() -> storage.openFile(LocalFileVersions.describeLocalCopy(original)))
                .hasMessageContaining("changed");
    }

    private Path writeFiles(String directoryName, String suffix, String text) throws IOException {
        Path directory = Files.createDirectory(root.resolve(directoryName));
        for (String name : List.of("a", "b", "c")) {
            Files.writeString(directory.resolve(name + suffix), text);
        }
        return directory;
    }

    /** Applies {@code change} when the listing has read its first file. */
    private List<FileEntry> listDuringChange(Path directory, FileChange change) {
        AtomicBoolean applied = new AtomicBoolean();
        return storage.listFiles(directory.toString(), _ -> {
            try {
                if (!applied.getAndSet(true)) {
                    change.apply();
                }
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
