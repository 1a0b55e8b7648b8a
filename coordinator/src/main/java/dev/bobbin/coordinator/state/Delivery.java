package dev.bobbin.coordinator.state;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The progress of a query's clients through its result.
 *
 * @param readerIds the submitter and the attached clients that have neither had their last response nor closed the query
 * @param downloads the progress of those readers that have acknowledged a spooled segment
 * @param fullyRead whether a client was sent the successful end of the result, or has acknowledged all of its segments
 * @param released whether the result was given up, by a kill or for lack of space
 */
public record Delivery(List<Long> readerIds, List<Download> downloads, boolean fullyRead, boolean released) {
    public static final long SUBMITTER_READER_ID = 0;

    static final Delivery INITIAL = new Delivery(List.of(SUBMITTER_READER_ID), List.of(), false, false);

    /** A client that attaches and never closes leaves its ID behind, so the oldest IDs are dropped beyond this count. */
    private static final int MAX_READER_COUNT = 256;

    /** @param pageBitmap the indexes of the acknowledged pages, as {@link BitSet#toLongArray} returns them */
    public record Download(long readerId, long[] pageBitmap) {}

    Delivery withReaderOpened(long readerId) {
        return withReaders(
                Stream.concat(
                                readerIds.stream().skip(Math.max(0, readerIds.size() + 1 - MAX_READER_COUNT)),
                                Stream.of(readerId))
                        .toList(),
                fullyRead);
    }

    /** Is idempotent, since a client may repeat its last request. */
    public Delivery withReaderClosed(long readerId, boolean readToEnd) {
        return withReaders(
                readerIds.stream().filter(openId -> openId != readerId).toList(), fullyRead || readToEnd);
    }

    Delivery withPageAcknowledged(long readerId, int pageIndex, long pageCount) {
        if (!readerIds.contains(readerId)) {
            return this;
        }
        BitSet pages = downloads.stream()
                .filter(download -> download.readerId() == readerId)
                .map(download -> BitSet.valueOf(download.pageBitmap()))
                .findFirst()
                .orElseGet(BitSet::new);
        pages.set(pageIndex);
        if (pages.nextClearBit(0) >= pageCount) {
            return withReaderClosed(readerId, true);
        }
        return new Delivery(
                readerIds,
                Stream.concat(
                                downloads.stream().filter(download -> download.readerId() != readerId),
                                Stream.of(new Download(readerId, pages.toLongArray())))
                        .toList(),
                fullyRead,
                released);
    }

    Delivery withRelease() {
        return new Delivery(readerIds, downloads, fullyRead, true);
    }

    private Delivery withReaders(List<Long> openIds, boolean newFullyRead) {
        return new Delivery(
                openIds,
                downloads.stream()
                        .filter(download -> openIds.contains(download.readerId()))
                        .toList(),
                newFullyRead,
                released);
    }
}
