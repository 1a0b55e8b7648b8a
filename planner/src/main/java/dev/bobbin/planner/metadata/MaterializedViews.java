package dev.bobbin.planner.metadata;

import com.google.common.collect.Lists;
import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.MaterializedView.Refresh;
import dev.bobbin.spi.MaterializedView.Source;
import dev.bobbin.spi.MaterializedView.SourceKind;
import dev.bobbin.spi.TableOrigin;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether one user may get the stored rows of a materialized view, and whether those are recent enough. */
public record MaterializedViews(Metadata metadata) {
    /** Trino's names. */
    enum Freshness {
        FRESH,
        STALE,
        UNKNOWN
    }

    public Optional<MaterializedView.Stored> findView(TableName name) {
        metadata.checkCanRead(name);
        Optional<MaterializedView.Stored> stored = findCatalog(name)
                .flatMap(catalog -> catalog.findMaterializedView(metadata.getSession(), name.schema(), name.table()));
        stored.ifPresent(found -> metadata.checkOrigin(name, found.table()));
        stored.map(MaterializedView.Stored::view)
                .ifPresent(view -> metadata.reportRestriction(
                        name,
                        view.owner(),
                        view.catalog(),
                        view.schema(),
                        view.sql(),
                        view.refresh() == null
                                ? null
                                : Lists.transform(view.refresh().sources(), Source::withoutVersion)));
        return stored;
    }

    /** Returns whether the view's query, as it was refreshed, would give this user all rows and columns of everything that it read. */
    public boolean canReadRows(Refresh refresh) {
        return refresh.sources().stream().allMatch(this::canReadSource);
    }

    /** Within the grace period, no source is opened, so the rows can be read while one is unavailable. */
    public boolean isRecentEnough(MaterializedView view, SourceLoader loader) {
        Refresh refresh = view.refresh();
        Long graceMillis = view.gracePeriodMillis();
        return refresh != null
                && matchesSession(refresh)
                && !mayHaveComparedText(refresh)
                && (graceMillis == null
                        || (graceMillis > 0
                                && metadata.getSession().startEpochMillis() - refresh.startEpochMillis() <= graceMillis)
                        || getFreshness(refresh, loader) == Freshness.FRESH);
    }

    /** The rows of such a refresh are not those of the query, whatever their age. */
    private boolean mayHaveComparedText(Refresh refresh) {
        return refresh.analysisVersion() == null
                && refresh.sources().stream()
                        .filter(source -> source.kind() == SourceKind.TABLE)
                        .anyMatch(source -> Redaction.callRedacting(
                                !metadata.canReadDirectly(RefreshSources.getName(source)),
                                () -> metadata.findCatalog(source.catalog())
                                        .filter(catalog -> catalog.hadInexactColumns(source.schema(), source.name()))
                                        .isPresent()));
    }

    /** Returns whether the session has the refresh's time zone, locale and catalog properties, as far as the rows depend on them. */
    public boolean matchesSession(Refresh refresh) {
        Session session = metadata.getSession();
        return (refresh.timeZone() == null
                        || TimeZones.getKey(refresh.timeZone()) == TimeZones.getKey(session.timeZone()))
                && (refresh.locale() == null || refresh.locale().equalsIgnoreCase(session.locale()))
                && RefreshSources.listCatalogProperties(session, refresh.sources())
                        .equals(Objects.requireNonNullElse(refresh.catalogProperties(), Map.of()));
    }

    /** Returns whether {@code refresh} has recorded all that its rows depend on, and has found its functions through the present path. */
    boolean hasCurrentAnalysis(Refresh refresh) {
        return refresh.catalogProperties() != null
                && (refresh.functionPath() == null
                        || refresh.functionPath().equals(metadata.getFunctions().listPathSchemas()));
    }

    Optional<String> findIdentity(TableName name) {
        TableName base = metadata.getBaseName(name);
        return Redaction.callRedacting(
                !metadata.canReadDirectly(base),
                () -> findCatalog(base).flatMap(catalog -> catalog.findIdentity(base.schema(), base.table())));
    }

    boolean hasView(TableName name) {
        return findCatalog(name)
                .filter(catalog -> catalog.hasMaterializedView(name.schema(), name.table()))
                .isPresent();
    }

    Freshness getFreshness(@Nullable Refresh refresh, SourceLoader loader) {
        if (refresh != null && !canReadRows(refresh)) {
            return Freshness.UNKNOWN;
        }
        if (refresh == null
                || !matchesSession(refresh)
                || !hasCurrentAnalysis(refresh)
                || mayHaveComparedText(refresh)
                || refresh.sources().stream().anyMatch(source -> hasChanged(source, loader))) {
            return Freshness.STALE;
        }
        return refresh.isRepeatable() ? Freshness.FRESH : Freshness.UNKNOWN;
    }

    private boolean hasChanged(Source source, SourceLoader loader) {
        return source.version() != null
                && !Redaction.callRedacting(
                                !metadata.canReadDirectly(RefreshSources.getName(source)),
                                () -> RefreshSources.findCurrentVersion(metadata, source, loader))
                        .equals(Optional.of(source.version()));
    }

    private boolean canReadSource(Source source) {
        Metadata inView = metadata.withGrantor(source.grantor());
        TableName name = RefreshSources.getName(source);
        if (source.kind() == SourceKind.FUNCTION) {
            return RefreshSources.isAbsentFunction(source) || inView.canCallFunctions(name.getSchemaName());
        }
        TableName base = metadata.getBaseName(name);
        return inView.canRead(base.catalog(), base.schema(), base.table())
                && inView.findRestriction(base).isEmpty()
                && inView.findRestriction(name).isEmpty()
                && !mayHaveOtherRules(base, source.identity())
                && !mayBypassRule(inView, source);
    }

    private static boolean mayBypassRule(Metadata inView, Source source) {
        TableOrigin origin = source.origin();
        return source.kind() != SourceKind.VIEW
                && inView.mayBeLimited(source.catalog())
                && (origin == null
                        || inView.findBypass(RefreshSources.getName(source), origin)
                                .isPresent());
    }

    /** Rules match names, so those of a source that was renamed since the refresh are unknown, even if its name is in use again. */
    private boolean mayHaveOtherRules(TableName name, @Nullable String identity) {
        return !metadata.canChange(name)
                && findCatalog(name).isPresent()
                && (identity == null || !findIdentity(name).equals(Optional.of(identity)));
    }

    private Optional<Catalog> findCatalog(TableName name) {
        return metadata.findStoredSchema(name.catalog(), name.schema()).filter(Catalog::supportsMaterializedViews);
    }
}
