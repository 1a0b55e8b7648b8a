package dev.bobbin.formats.text;

import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Decides whether a {@code varchar} partition key can be ordered. All of its values are known, so numbers are refused only if they are misordered. */
public final class PartitionOrder {
    private static final Pattern VERSION = Pattern.compile("\\d{1,3}(?:\\.\\d{1,3}){2,5}");

    private static final Pattern SHORT_DATE = Pattern.compile("(\\d\\d)\\.(\\d\\d)\\.(\\d\\d)");

    private PartitionOrder() {}

    /** Returns whether {@code values} may be versions, whose order as text is also right if they are grouped digits or dates. */
    private static boolean areVersionsInOrder(List<String> values) {
        return values.stream().allMatch(VERSION.asMatchPredicate())
                && values.stream().map(String::length).distinct().count() == 1
                && Comparators.isInOrder(
                        values.stream()
                                .sorted()
                                .map(text -> SHORT_DATE.matcher(text).replaceFirst("$3$2$1"))
                                .toList(),
                        Comparator.naturalOrder());
    }

    /** Returns why the order of {@code texts} is not that of their numbers or dates. A marker such as {@code unknown} is no cause. */
    public static Optional<String> findCause(Collection<String> texts) {
        List<String> values = texts.stream()
                .filter(text -> !text.isBlank() && !LocalNotations.isMarker(text))
                .toList();
        LocalNotations notations = new LocalNotations();
        values.forEach(text -> notations.addValue(text, false));
        if (notations.hasOrdinaryText() || areVersionsInOrder(values)) {
            return Optional.empty();
        }
        if (!values.stream().allMatch(text -> NumberText.parse(text) != null)) {
            return notations.describeCauses();
        }
        return Comparators.isInOrder(
                        values.stream().sorted().map(BigDecimal::new).toList(), Comparator.naturalOrder())
                ? Optional.empty()
                : Optional.of("numbers that are not all integers, or markers such as null among numbers");
    }
}
