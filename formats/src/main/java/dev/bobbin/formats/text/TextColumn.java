package dev.bobbin.formats.text;

import dev.bobbin.core.error.Texts;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
import java.util.Optional;

/**
 * A column of a text table, with the spellings that it accepts.
 *
 * @param type has {@code unknown} in place of each {@code varchar} of which the sample has no value
 * @param inferred whether the type comes from a sample. Such a column refuses a value that would have changed its type, as {@code 02134} would.
 * @param paddedScale the number of fractional digits to which the sample pads numbers with zeros, or {@link #ANY_SCALE}
 * @param mayGroupDigits whether the sample leaves open if {@code 1.234} in a CSV file is a fraction or the integer 1234
 */
public record TextColumn(String name, Type type, boolean inferred, int paddedScale, boolean mayGroupDigits) {
    public static final int ANY_SCALE = 0;

    /** Creates a column of which a sample says no more than its type. */
    public static TextColumn of(String name, Type type, boolean inferred) {
        return new TextColumn(name, type, inferred, ANY_SCALE, false);
    }

    /** Returns the value that {@code text} spells in {@code valueType}, which is the column's type or a part of it. */
    Optional<Value> parseValue(Type valueType, String text) {
        if (inferred && valueType instanceof TimestampType && text.indexOf(':') < 0) {
            return Optional.empty();
        }
        if (inferred && Types.isNumeric(valueType) && !NumberText.isNonFiniteWord(text)) {
            NumberText number = NumberText.parse(text);
            if (number == null
                    || number.isCode()
                    || (Types.isIntegral(valueType) && !number.isPlainInteger())
                    || !number.isPaddedTo(paddedScale)
                    || (valueType == SimpleType.DOUBLE && !number.fitsDouble())) {
                return Optional.empty();
            }
        }
        return TextValues.parse(valueType, text)
                .or(() -> inferred ? Optional.empty() : TextValues.parseExtendedYear(valueType, text));
    }

    /** @param valueType the column's type, or the part of it that {@code text} does not fit */
    String describeMismatch(Type valueType, String text) {
        if (valueType == SimpleType.UNKNOWN) {
            return "the value '%s' of column %s is not text, but the first rows of the table's files have no value from which to infer its type; declare the column's type in %s"
                    .formatted(Texts.truncate(text, 100, "..."), name, TextOptions.DECLARATION_FILE_NAME);
        }
        return "the value '%s' of column %s is not a %s%s"
                .formatted(
                        Texts.truncate(text, 100, "..."),
                        name,
                        type,
                        inferred
                                ? " like those in the first rows of the table's files; declare the column's type in "
                                        + TextOptions.DECLARATION_FILE_NAME
                                : ", its type in " + TextOptions.DECLARATION_FILE_NAME);
    }
}
