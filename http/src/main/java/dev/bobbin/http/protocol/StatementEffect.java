package dev.bobbin.http.protocol;

/** What a statement does besides returning a result. */
public enum StatementEffect {
    /** It is not planned yet. */
    UNKNOWN,
    NONE,
    /** It commits a change if it succeeds. */
    CHANGE
}
