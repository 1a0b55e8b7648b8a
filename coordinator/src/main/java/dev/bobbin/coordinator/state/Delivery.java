package dev.bobbin.coordinator.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * The progress of a query's clients through its result.
 *
 * @param readerIds the submitter and the attached clients that have neither had their last response nor closed the query
 * @param fullyRead whether a client was sent the successful end of the result
 * @param released whether the result was given up, by a kill or for lack of space
 */
public record Delivery(List<Long> readerIds, boolean fullyRead, boolean released) {
    public static final long SUBMITTER_READER_ID = 0;

    static final Delivery INITIAL = new Delivery(List.of(SUBMITTER_READER_ID), false, false);

    /** A client that attaches and never closes leaves its ID behind, so the oldest IDs are dropped beyond this count. */
    private static final int MAX_READER_COUNT = 256;

    Delivery withReaderOpened(long readerId) {
        return new Delivery(
                Stream.concat(
                                readerIds.stream().skip(Math.max(0, readerIds.size() + 1 - MAX_READER_COUNT)),
                                Stream.of(readerId))
                        .toList(),
                fullyRead,
                released);
    }

    /** Is idempotent, since a client may repeat its last request. */
    public Delivery withReaderClosed(long readerId, boolean readToEnd) {
        return new Delivery(
                readerIds.stream().filter(openId -> openId != readerId).toList(), fullyRead || readToEnd, released);
    }

    Delivery withRelease() {
        return new Delivery(readerIds, fullyRead, true);
    }
}
