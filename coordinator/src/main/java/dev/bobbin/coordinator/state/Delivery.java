package dev.bobbin.coordinator.state;

/**
 * The progress of a query's clients through its result.
 *
 * @param readerCount the submitter and the attached clients that have neither had their last response nor closed the query
 * @param fullyRead whether a client was sent the successful end of the result
 * @param released whether the result was given up, by a kill or for lack of space
 */
public record Delivery(int readerCount, boolean fullyRead, boolean released) {
    static final Delivery INITIAL = new Delivery(1, false, false);

    Delivery withReaderOpened() {
        return new Delivery(readerCount + 1, fullyRead, released);
    }

    public Delivery withReaderClosed(boolean readToEnd) {
        return new Delivery(Math.max(0, readerCount - 1), fullyRead || readToEnd, released);
    }

    Delivery withRelease() {
        return new Delivery(readerCount, fullyRead, true);
    }
}
