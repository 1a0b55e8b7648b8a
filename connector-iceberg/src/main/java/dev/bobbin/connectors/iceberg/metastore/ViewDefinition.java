package dev.bobbin.connectors.iceberg.metastore;

import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.view.ImmutableSQLViewRepresentation;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/** A new version of a view, in Iceberg's terms. */
public record ViewDefinition(
        String sql,
        Schema schema,
        @Nullable String defaultCatalog,
        Namespace defaultNamespace,
        Map<String, String> properties) {
    /** Bobbin uses Trino's SQL dialect, so the two engines can read each other's views. */
    public static final String DIALECT = "trino";

    /** Returns the metadata of a view whose current version is this one. {@code location} applies if it is new. */
    ViewMetadata createMetadata(@Nullable ViewMetadata base, Supplier<String> location) {
        ViewVersion version = ImmutableViewVersion.builder()
                .versionId(base == null ? 1 : base.currentVersionId() + 1)
                .schemaId(schema.schemaId())
                .timestampMillis(System.currentTimeMillis())
                .defaultCatalog(defaultCatalog)
                .defaultNamespace(defaultNamespace)
                .addRepresentations(ImmutableSQLViewRepresentation.builder()
                        .dialect(DIALECT)
                        .sql(sql)
                        .build())
                .build();
        ViewMetadata.Builder builder =
                base == null ? ViewMetadata.builder().setLocation(location.get()) : ViewMetadata.buildFrom(base);
        return builder.setProperties(properties)
                .setCurrentVersion(version, schema)
                .build();
    }
}
