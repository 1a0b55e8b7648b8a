package dev.bobbin.filesystem;

/** Prunes the directories of a listing before they are read. Only the thread that requests the listing calls it. */
public interface DirectoryFilter {
    DirectoryFilter INCLUDE_ALL = _ -> Match.ALL;

    /** The files below a directory that the listing needs. */
    enum Match {
        NONE,
        /** Its own files, and those of the subdirectories that match. */
        SOME,
        /** Every subdirectory must have this result too. */
        ALL
    }

    /** @param path relative to the listed directory, with a trailing slash; empty for that directory, whose result is never {@code NONE} */
    Match matchDirectory(String path);
}
