package dev.bobbin.formats.text;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.vector.Value;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** One row of a CSV or JSON Lines file. */
public interface TextRecord {
    /** Adds each field's value to the inference that {@code inferences} returns for its lower-case name, if {@code includesField} accepts that. */
    void describeFields(Predicate<String> includesField, Function<String, TypeInference> inferences);

    /** Fails if the record has data in a field that is not among {@code columnNames}, which is the same for all rows of a scan. */
    void requireKnownFields(Set<String> columnNames);

    /** Returns empty if the record has no field of the column's name, and fails if its value is not of that type. */
    Optional<Value> findValue(TextColumn column);

    /** Returns the approximate size of the record in its file. */
    long getSizeBytes();

    /** Returns an error that names the file and the record's first line. */
    BobbinException createError(String cause);
}
