package dev.bobbin.benchmark.promise.history;

import com.google.common.collect.Sets;
import dev.bobbin.benchmark.promise.history.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The statements that each add one batch of rows, as an INSERT, an export or an undrop does, and what a reader found of each batch afterwards.
 *
 * @param reader names the way in which the rows were read
 */
public record TableAudit(
        String reader, Map<Long, Observation> insertsByBatch, Content expected, Map<Long, Content> foundByBatch)
        implements Audit {
    /** The rows of one batch. */
    public record Content(long rowCount, long distinctKeyCount, long keySum) {
        public Content add(Content other) {
            return new Content(
                    rowCount + other.rowCount, distinctKeyCount + other.distinctKeyCount, keySum + other.keySum);
        }
    }

    @Override
    public List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        for (long batch : new TreeSet<>(Sets.union(insertsByBatch.keySet(), foundByBatch.keySet()))) {
            Observation insert = insertsByBatch.get(batch);
            boolean succeeded = insert != null && insert.error() == null;
            Content found = foundByBatch.get(batch);
            if (!Objects.equals(found, succeeded ? expected : null)) {
                violations.add(new Violation(
                        Promise.WRITE,
                        "%s: batch %d has %s, but %s"
                                .formatted(
                                        reader,
                                        batch,
                                        found,
                                        insert == null
                                                ? "no client sent it"
                                                : insert.describe() + " ended with error " + insert.error())));
            }
        }
        return violations;
    }

    @Override
    public String describe() {
        return "%s: %d batches of %d statements, of which %d succeeded"
                .formatted(
                        reader,
                        foundByBatch.size(),
                        insertsByBatch.size(),
                        insertsByBatch.values().stream()
                                .filter(insert -> insert.error() == null)
                                .count());
    }
}
