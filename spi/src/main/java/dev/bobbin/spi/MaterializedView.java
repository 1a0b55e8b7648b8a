package dev.bobbin.spi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query whose result is stored in a table of the same name. Catalogs store the names of these components.
 *
 * @param catalog the default for the names in {@code sql}, like {@code schema}
 * @param owner the user whose access rights {@code sql} runs with
 * @param gracePeriodMillis how long after a refresh its rows are used even if they are stale; null for no limit
 * @param failsWhenStale whether a read fails, instead of running {@code sql}, if the rows are not used
 * @param refresh null unless the table has the rows of a refresh
 * @param outerNames see {@link View}
 * @param checkpoint that of {@code refresh}; null if the next one must recompute all rows
 */
public record MaterializedView(
        String sql,
        @Nullable String catalog,
        @Nullable String schema,
        String owner,
        @Nullable Long gracePeriodMillis,
        boolean failsWhenStale,
        @Nullable Refresh refresh,
        @Nullable List<String> outerNames,
        @Nullable Checkpoint checkpoint) {
    /** One version of a materialized view, with the definition and the rows of its table. */
    public record Stored(MaterializedView view, TableDefinition definition, Table table) {
        public View toView() {
            return new View(
                    view.sql,
                    table.getColumns(),
                    view.catalog,
                    view.schema,
                    view.owner,
                    definition.comment(),
                    Map.of(),
                    view.outerNames);
        }
    }

    /**
     * @param isRepeatable whether the rows depend only on the other components, apart from the time
     * @param timeZone that of the refresh's session, or null if the rows do not depend on it, like {@code locale}
     * @param catalogProperties those of the refresh's session that can change the rows of a source. Null in a refresh of release 0.4.0,
     *     which has not recorded all that its rows depend on
     * @param functionPath the schemas of {@code sql.path}, or null if no stored function was found through it
     * @param analysisVersion {@link #ANALYSIS_VERSION}, or null in a refresh of a release up to 0.5.0
     */
    public record Refresh(
            long startEpochMillis,
            boolean isRepeatable,
            List<Source> sources,
            @Nullable String timeZone,
            @Nullable String locale,
            @Nullable Map<String, String> catalogProperties,
            @Nullable List<String> functionPath,
            @Nullable Integer analysisVersion) {
        public static final int ANALYSIS_VERSION = 1;
    }

    /**
     * What the next refresh needs in order to keep some of the rows.
     *
     * @param digest of all that the rows and their files depend on, apart from the rows of the tables in {@code tables}
     * @param tables the {@linkplain Table#findCheckpoint checkpoint} of each source that has one, in the order of the sources
     */
    public record Checkpoint(String digest, List<String> tables) {}

    public enum SourceKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW,
        FUNCTION
    }

    /**
     * An object that a refresh has used, directly or not.
     *
     * @param grantor the owner of the view that names it
     * @param version a digest that any change alters, or null if changes are not tracked
     * @param identity see {@link Catalog#findIdentity}
     * @param origin null for a view or a function, and in a refresh of release 0.4.0
     */
    public record Source(
            SourceKind kind,
            String catalog,
            String schema,
            String name,
            @Nullable String grantor,
            @Nullable String version,
            @Nullable String identity,
            @Nullable TableOrigin origin) {
        public Source withoutVersion() {
            return new Source(kind, catalog, schema, name, grantor, null, identity, origin);
        }
    }

    public MaterializedView withRefresh(@Nullable Refresh newRefresh) {
        return withRefresh(newRefresh, null);
    }

    public MaterializedView withRefresh(@Nullable Refresh newRefresh, @Nullable Checkpoint newCheckpoint) {
        return new MaterializedView(
                sql, catalog, schema, owner, gracePeriodMillis, failsWhenStale, newRefresh, outerNames, newCheckpoint);
    }
}
