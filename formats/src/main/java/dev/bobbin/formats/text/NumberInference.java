package dev.bobbin.formats.text;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;

/** Finds the type in which the numbers of a column keep their digits, and codes such as 8471.30 and 8471.3 stay distinct. */
final class NumberInference {
    private static final int MAX_TRACKED_FRACTION_COUNT = 5000;

    private final Set<NumberText.Notation> notations = EnumSet.noneOf(NumberText.Notation.class);

    /** The distinct fractions that may be codes, up to {@link #MAX_TRACKED_FRACTION_COUNT}. */
    private final Set<String> fractions = new HashSet<>();

    /** Likewise, the distinct integers. */
    private final Set<String> integers = new HashSet<>();

    private boolean fitsDouble = true;
    private boolean hasDecimalPoint;
    private boolean isAmbiguousBesideDecimalComma;
    private int maxIntegerDigitCount;
    private int maxScale;
    private int minScale = Integer.MAX_VALUE;
    private int paddedScale = 1;

    /** @param mayBeCode false if the file's syntax says that this is a number */
    void addNumber(NumberText number, boolean mayBeCode) {
        notations.add(number.notation());
        hasDecimalPoint = hasDecimalPoint || !mayBeCode || DigitGrouping.hasDecimalPoint(number.text());
        fitsDouble = fitsDouble && number.fitsDouble();
        maxIntegerDigitCount = Math.max(maxIntegerDigitCount, number.integerDigitCount());
        maxScale = Math.max(maxScale, number.scale());
        if (mayBeCode && number.notation() == NumberText.Notation.FRACTION) {
            minScale = Math.min(minScale, number.scale());
            paddedScale = Math.max(paddedScale, number.isPadded() ? number.scale() : 1);
            trackSpelling(fractions, number.text());
        } else if (mayBeCode && number.notation() == NumberText.Notation.INTEGER) {
            trackSpelling(integers, number.text());
        }
    }

    /** Registers that the file of the numbers added so far may have decimal commas. */
    void addDecimalComma() {
        isAmbiguousBesideDecimalComma = mayEveryPointGroupDigits();
    }

    /** See {@link TextColumn#mayGroupDigits}. Grouped integers, unlike fractions of a fixed scale, have no point below 1,000. */
    boolean mayGroupDigits() {
        return isAmbiguousBesideDecimalComma
                || (mayEveryPointGroupDigits()
                        && notations.contains(NumberText.Notation.INTEGER)
                        && maxIntegerDigitCount <= 3);
    }

    private boolean mayEveryPointGroupDigits() {
        return notations.contains(NumberText.Notation.FRACTION) && !hasDecimalPoint;
    }

    void addAll(NumberInference other) {
        notations.addAll(other.notations);
        fitsDouble &= other.fitsDouble;
        hasDecimalPoint |= other.hasDecimalPoint;
        isAmbiguousBesideDecimalComma |= other.isAmbiguousBesideDecimalComma;
        maxIntegerDigitCount = Math.max(maxIntegerDigitCount, other.maxIntegerDigitCount);
        maxScale = Math.max(maxScale, other.maxScale);
        minScale = Math.min(minScale, other.minScale);
        paddedScale = Math.max(paddedScale, other.paddedScale);
        other.fractions.forEach(text -> trackSpelling(fractions, text));
        other.integers.forEach(text -> trackSpelling(integers, text));
    }

    /** @param complete whether every row of the table was inspected */
    Type getType(boolean complete) {
        if (notations.equals(EnumSet.of(NumberText.Notation.INTEGER))) {
            return SimpleType.BIGINT;
        }
        if (paddedScale > minScale && !(complete && hasOneSpellingPerValue())) {
            return VarcharType.VARCHAR;
        }
        if (fitsDouble) {
            return SimpleType.DOUBLE;
        }
        boolean positional = !notations.contains(NumberText.Notation.SCIENTIFIC)
                && !notations.contains(NumberText.Notation.NON_FINITE);
        return positional && maxIntegerDigitCount + maxScale <= DecimalType.MAX_PRECISION
                ? new DecimalType(DecimalType.MAX_PRECISION, maxScale)
                : VarcharType.VARCHAR;
    }

    Type getTypeBesideNonFinite(boolean complete) {
        return fitsDouble && !getType(complete).equals(VarcharType.VARCHAR) ? SimpleType.DOUBLE : VarcharType.VARCHAR;
    }

    /** See {@link TextColumn#paddedScale}. */
    int getPaddedScale(boolean complete) {
        return complete || fractions.isEmpty() ? TextColumn.ANY_SCALE : paddedScale;
    }

    private static void trackSpelling(Set<String> spellings, String text) {
        if (spellings.size() < MAX_TRACKED_FRACTION_COUNT) {
            spellings.add(text);
        }
    }

    private boolean hasOneSpellingPerValue() {
        return fractions.size() < MAX_TRACKED_FRACTION_COUNT
                && fractions.stream()
                                .map(text -> new BigDecimal(text).stripTrailingZeros())
                                .distinct()
                                .count()
                        == fractions.size()
                && fractions.stream().noneMatch(this::mayEqualAnInteger);
    }

    /** A fraction of {@code paddedScale} digits, such as {@code 7.00} beside {@code 10.50}, is taken for a formatted amount. */
    private boolean mayEqualAnInteger(String fraction) {
        BigDecimal written = new BigDecimal(fraction);
        BigDecimal value = written.stripTrailingZeros();
        return written.scale() < paddedScale
                && value.scale() <= 0
                && (integers.size() == MAX_TRACKED_FRACTION_COUNT || integers.contains(value.toPlainString()));
    }
}
