package dev.bobbin.formats.text;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.formats.text.CellFormat.Convention;
import dev.bobbin.formats.text.CellFormat.Reading;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds out whether the values of a column are numbers or dates in a local notation that allows only one reading. */
final class CellFormatInference {
    /** The values as read in each convention in which all of them are valid. */
    private final Map<Convention, TypeInference> candidates = new EnumMap<>(Convention.class);

    private String currency = "";
    private boolean isEvident;
    private boolean hasDifferentReadings;

    CellFormatInference() {
        for (Convention convention : Convention.values()) {
            candidates.put(convention, new TypeInference());
        }
    }

    void addCell(String text, boolean hasSemicolons) {
        String previous = null;
        for (Convention convention : List.copyOf(candidates.keySet())) {
            Reading reading =
                    CellFormat.parseCell(text, convention, hasSemicolons).orElse(null);
            if (reading == null) {
                candidates.remove(convention);
                continue;
            }
            requireNonNull(candidates.get(convention)).addCanonicalText(reading.text());
            isEvident |= reading.isEvident();
            hasDifferentReadings |= previous != null && !previous.equals(reading.text());
            previous = reading.text();
            if (!addCurrency(reading.currency())) {
                return;
            }
        }
    }

    /** Returns false, and rules out every convention, if the column has another currency. */
    private boolean addCurrency(String other) {
        if (currency.isEmpty()) {
            currency = other;
        } else if (!other.isEmpty() && !other.equals(currency)) {
            candidates.clear();
        }
        return !candidates.isEmpty();
    }

    /** Registers that the file of the values so far has decimal points, and no sign of decimal commas. That says nothing about its dates. */
    void addDecimalPoint() {
        if (Optional.ofNullable(candidates.get(Convention.DECIMAL_POINT_OR_MONTH_FIRST))
                .flatMap(TypeInference::findCanonicalType)
                .filter(Types::isNumeric)
                .isPresent()) {
            candidates.remove(Convention.DECIMAL_COMMA_OR_DAY_FIRST);
        }
    }

    /** Registers a value that is in no local notation. */
    void addOtherValue() {
        candidates.clear();
    }

    void addAll(CellFormatInference other) {
        candidates.keySet().retainAll(other.candidates.keySet());
        other.candidates.forEach((convention, values) ->
                Optional.ofNullable(candidates.get(convention)).ifPresent(candidate -> candidate.addAll(values)));
        isEvident |= other.isEvident;
        hasDifferentReadings |= other.hasDifferentReadings;
        var _ = addCurrency(other.currency);
    }

    /** Returns the type of the values in {@link #getFormat}, if they have one. */
    Optional<Type> findType() {
        return isEvident && (candidates.size() == 1 || !hasDifferentReadings)
                ? candidates.values().stream().findFirst().flatMap(TypeInference::findCanonicalType)
                : Optional.empty();
    }

    CellFormat getFormat() {
        return new CellFormat(List.copyOf(candidates.keySet()), currency);
    }
}
