package dev.bobbin.plan.stage;

/** The hash of a file's whole content, as one node has read it. A query fails if it sees two for one location. */
public record FileFingerprint(String location, long contentHash) {}
