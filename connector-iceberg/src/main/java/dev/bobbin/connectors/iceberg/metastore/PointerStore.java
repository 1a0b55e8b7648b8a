package dev.bobbin.connectors.iceberg.metastore;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.bobbin.connectors.iceberg.metastore.LedgerFormat.Entry;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stores schema names, the location of each table's and view's current metadata file, and a ledger of outcomes. */
public interface PointerStore {
    /** The names are those of the JDBC catalog's column {@code iceberg_type}. */
    enum Kind {
        TABLE,
        VIEW
    }

    record Pointer(QualifiedName name, Kind kind, String metadataLocation) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    sealed interface Mutation {}

    /** Requires that the schema does not exist. */
    record AddSchema(String schema) implements Mutation {}

    /** Requires that the schema exists and is empty. */
    record RemoveSchema(String schema) implements Mutation {}

    /** Requires that {@code removed} is current, and that the name of {@code added} is then free in an existing schema. Either may be null. */
    record SwapPointer(@Nullable Pointer removed, @Nullable Pointer added) implements Mutation {}

    /**
     * The state of a store at one moment.
     *
     * @param writer stores that state in a directory, in the form from which it is restored
     */
    record Checkpoint(List<Pointer> pointers, Consumer<Path> writer) {}

    /**
     * @param location the original's configured location; empty if it had none
     * @param copyId identifies the copy; null if its database may be the original's
     */
    record OriginalStore(String location, @Nullable String copyId) {}

    Checkpoint createCheckpoint();

    default boolean supportsViews() {
        return true;
    }

    /**
     * Returns the store of which this one may be a copy.
     *
     * @param directories those of a table or view that the store may no longer list
     */
    default Optional<OriginalStore> findOriginal(Collection<String> directories) {
        return Optional.empty();
    }

    List<String> listSchemas();

    List<Pointer> listPointers(String schema);

    /** Returns the pointers of all schemas, nested namespaces included, as of one moment. */
    List<Pointer> listAllPointers();

    Optional<Pointer> findPointer(QualifiedName name);

    Optional<ChangeOutcome> findOutcome(String key);

    /**
     * Applies {@code mutation} and records {@code outcome}, atomically and durably. It returns false and changes nothing if
     * {@code key} has an outcome or the mutation's requirement does not hold.
     */
    boolean apply(String key, ChangeOutcome outcome, Mutation mutation);

    /**
     * Applies the entries that remove the pointers of {@code schema}, and then removes it like {@link #apply}, if it exists. No change by this
     * process comes between them. A store with transactions applies all or none of them.
     *
     * @param removals returns those entries for the schema's current pointers, or empty if one of the pointers must stay
     */
    boolean removeSchema(
            String key, ChangeOutcome outcome, String schema, Function<List<Pointer>, Optional<List<Entry>>> removals);
}
