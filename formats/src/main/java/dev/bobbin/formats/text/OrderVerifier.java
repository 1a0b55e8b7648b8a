package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.TextNotation;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies an {@link OrderCheck} to the values of one split, for a query that depends on their order. It reports the form of those that
 * it accepts, which the query compares with the forms of the other splits.
 */
public final class OrderVerifier {
    /** Reads one column of the split's whole file. */
    public interface FileSearch {
        /** Returns whether the inference from the rows up to some row satisfies {@code condition}. */
        boolean anyMatch(Predicate<TypeInference> condition);
    }

    private static final int MAX_NAME_LENGTH = 200;

    private final TextColumn column;
    private final List<Integer> path;
    private final Supplier<Boolean> fileHasOrdinaryText;
    private final long partId;
    private final String partName;
    private final Consumer<TextNotation> formListener;
    private @Nullable TextNotation reportedForm;
    private LocalNotations notations;
    private String lastText = "";
    private boolean isOrdinaryText;

    public OrderVerifier(
            String tableLocation,
            TextColumn column,
            OrderCheck check,
            FileSearch search,
            Consumer<TextNotation> formListener) {
        this.column = column;
        this.formListener = formListener;
        path = check.path();
        partId = Hashing.farmHashFingerprint64()
                .hashString(String.join("\0", tableLocation, path.toString(), column.name()), UTF_8)
                .asLong();
        partName = "%scolumn %s of %s"
                .formatted(
                        path.isEmpty() ? "" : "a field in ",
                        Texts.truncate(column.name(), MAX_NAME_LENGTH, "..."),
                        Texts.truncate(tableLocation, MAX_NAME_LENGTH, "..."));
        notations = new LocalNotations(check.inspectedValues());
        fileHasOrdinaryText =
                Suppliers.memoize(() -> search.anyMatch(inference -> inference.hasOrdinaryText(column.type(), path)));
    }

    /** Returns whether the part is known to be ordinary text, so that no value can fail. */
    public boolean isFinished() {
        return isOrdinaryText;
    }

    /** Fails if inference would have refused the order after seeing {@code value}, which is the column's in {@code row}. */
    public void verifyValue(TextRecord row, Value value) {
        verifyPart(row, column.type(), 0, value);
    }

    private void verifyPart(TextRecord row, Type type, int depth, Value value) {
        if (isOrdinaryText || Value.isNull(value)) {
            return;
        }
        switch (type) {
            case ArrayType array ->
                ((Value.ArrayValue) value)
                        .elements()
                        .forEach(each -> verifyPart(row, array.elementType(), depth, each));
            case MapType map ->
                ((Value.MapValue) value).values().forEach(each -> verifyPart(row, map.valueType(), depth, each));
            case RowType rowType -> {
                int index = path.get(depth);
                verifyPart(
                        row,
                        rowType.fields().get(index).type(),
                        depth + 1,
                        ((Value.RowValue) value).fields().get(index));
            }
            default -> verifyText(row, new String(((Value.BytesValue) value).value(), UTF_8).strip());
        }
    }

    /** A refused value leaves the state unchanged, since a scan continues after the error in a row that the user may not see. */
    private void verifyText(TextRecord row, String text) {
        if (text.isEmpty() || text.equals(lastText) || notations.hasTimestampFormatOf(lastText, text)) {
            return;
        }
        LocalNotations extended = new LocalNotations();
        extended.addAll(notations);
        extended.addValue(text, false);
        Optional<String> causes = extended.describeLateCauses(notations);
        if (causes.isPresent() && !fileHasOrdinaryText.get()) {
            BobbinException error = row.createError(
                    "cannot order, compare or copy %scolumn %s: it is read as text, but with this row it has %s. Convert it in the query, or declare its type in %s, as varchar to compare the text"
                            .formatted(
                                    path.isEmpty() ? "" : "a field in ",
                                    column.name(),
                                    causes.get(),
                                    TextOptions.DECLARATION_FILE_NAME));
            throw new BobbinException(
                    StandardErrorCode.TYPE_MISMATCH, error.getFailure().message());
        }
        if (!extended.hasOrdinaryText()) {
            notations = extended;
        }
        // The text in the first row may be a unit.
        isOrdinaryText = causes.isPresent() || (extended.hasOrdinaryText() && !notations.hasTextInFirstRow());
        lastText = text;
        reportForm(text);
    }

    private void reportForm(String text) {
        TextNotation form = isOrdinaryText
                ? new TextNotation(partId, partName, TextNotation.Kind.ORDINARY_TEXT, null)
                : notations.toForm(partId, partName);
        // Without inspected values, the reader accepts a number only as a JSON string or beside other text, so it has
        // no conflict.
        if (!form.equals(reportedForm) && (isOrdinaryText || !isFiniteNumber(text))) {
            reportedForm = form;
            formListener.accept(form);
        }
    }

    private static boolean isFiniteNumber(String text) {
        NumberText number = NumberText.parse(text);
        return number != null && number.notation() != NumberText.Notation.NON_FINITE;
    }
}
