package dev.bobbin.benchmark.promise.history;

import dev.bobbin.benchmark.promise.history.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Only one of an undrop and a purge of the same table may fail, and only because of the other. A {@link TableAudit} checks their effects. */
public record UndropAudit(List<Undrop> undrops) implements Audit {
    /** @param purge null if the client sent none */
    public record Undrop(Observation call, @Nullable Observation purge) {}

    @Override
    public List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        for (Undrop undrop : undrops) {
            Observation call = undrop.call();
            Observation purge = undrop.purge();
            if (call.error() != null
                    && (purge == null
                            || purge.error() != null
                            || purge.interval().startMillis() > call.interval().endMillis())) {
                violations.add(new Violation(
                        Promise.UNDROP,
                        "%s: no successful purge explains %s".formatted(call.describe(), call.error())));
            }
            if (purge != null && purge.error() != null && !purge.interval().overlaps(call.interval())) {
                violations.add(new Violation(
                        Promise.UNDROP,
                        "%s: no concurrent undrop explains %s".formatted(purge.describe(), purge.error())));
            }
        }
        if (countRestored() == 0) {
            violations.add(new Violation(Promise.COVERAGE, "no table was restored"));
        }
        return violations;
    }

    @Override
    public String describe() {
        return "undrops: %d, of which %d had a purge and %d succeeded"
                .formatted(
                        undrops.size(),
                        undrops.stream()
                                .filter(undrop -> undrop.purge() != null)
                                .count(),
                        countRestored());
    }

    private long countRestored() {
        return undrops.stream().filter(undrop -> undrop.call().error() == null).count();
    }
}
