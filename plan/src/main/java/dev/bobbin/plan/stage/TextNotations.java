package dev.bobbin.plan.stage;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Compares the forms that the splits of a query have read, each of which is in the right order on its own. Ordinary text in any split
 * resolves a conflict, so the caller compares them only when all morsels of a step have finished.
 */
public final class TextNotations {
    private TextNotations() {}

    /** Returns the failure for the first part whose {@code forms} would be misordered together. */
    public static Optional<Failure> findConflict(Collection<TextNotation> forms) {
        Map<Long, List<TextNotation>> formsByPartId = forms.stream()
                .collect(Collectors.groupingBy(TextNotation::partId, LinkedHashMap::new, Collectors.toList()));
        return formsByPartId.values().stream()
                .flatMap(partForms -> describeConflict(partForms).stream()
                        .map(cause -> Failure.of(
                                StandardErrorCode.TYPE_MISMATCH,
                                "The query cannot order, compare or copy %s: it is read as text, but its later rows have %s. Convert it in the query, or declare its type in _schema.json, as varchar to compare the text"
                                        .formatted(partForms.getFirst().partName(), cause))))
                .findFirst();
    }

    private static Optional<String> describeConflict(List<TextNotation> forms) {
        if (containsKind(forms, TextNotation.Kind.ORDINARY_TEXT)) {
            return Optional.empty();
        }
        if (containsKind(forms, TextNotation.Kind.MARKERS) && containsKind(forms, TextNotation.Kind.TEMPORAL_VALUES)) {
            return Optional.of("codes, or markers such as n/a, which nullValues can name, among dates or times");
        }
        long formatCount = forms.stream()
                .map(TextNotation::timestampFormat)
                .filter(Objects::nonNull)
                .distinct()
                .count();
        return formatCount > 1
                ? Optional.of("timestamps with different offsets, zones or fractional digits")
                : Optional.empty();
    }

    private static boolean containsKind(List<TextNotation> forms, TextNotation.Kind kind) {
        return forms.stream().anyMatch(form -> form.kind() == kind);
    }
}
