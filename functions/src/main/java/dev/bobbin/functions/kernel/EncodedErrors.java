package dev.bobbin.functions.kernel;

import com.google.common.base.Splitter;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.FlatVector;
import java.util.List;
import java.util.Objects;

/** Converts between a user error and the text that a row carries in its place. */
public final class EncodedErrors {
    private static final Splitter FIELD_SPLITTER = Splitter.on(' ').limit(3);

    private EncodedErrors() {}

    public static String encodeError(BobbinException error) {
        Failure failure = error.getFailure();
        return failure.name() + " " + failure.number() + " " + failure.message();
    }

    /** Returns true for each row if all of {@code errors} are null. */
    public static FlatVector raiseFirstError(FlatVector errors) {
        for (int row = 0; row < errors.size(); row++) {
            if (!errors.isNull(row)) {
                throw decodeError(errors.getValue(row).toString());
            }
        }
        return new BooleanVector(errors.size(), Objects.requireNonNull(errors.nulls()), null);
    }

    private static BobbinException decodeError(String text) {
        List<String> fields = FIELD_SPLITTER.splitToList(text);
        return new BobbinException(
                new Failure(
                        fields.get(0),
                        Integer.parseInt(fields.get(1)),
                        ErrorType.USER_ERROR,
                        false,
                        fields.get(2),
                        null),
                null);
    }
}
