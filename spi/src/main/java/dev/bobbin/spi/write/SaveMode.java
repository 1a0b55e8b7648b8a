package dev.bobbin.spi.write;

/** What a CREATE does if its name is taken when it commits. */
public enum SaveMode {
    FAIL,
    /** IF NOT EXISTS: the commit succeeds with no effect. */
    IGNORE,
    REPLACE
}
