package dev.bobbin.connectors.iceberg.metastore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.filesystem.OutputFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction for PostgreSQL and SQLite that replaces one catalog's rows, in its own database or in an empty one.
 *
 * @param schemaProperties rows of a namespace, a key and a value
 */
record JdbcRestoreScript(
        String catalog, boolean hasViews, List<Pointer> pointers, List<List<String>> schemaProperties) {

    private static final String FILE_NAME = "catalog-rows.sql";

    /** PostgreSQL nests comments, so it runs the statements. For SQLite the whole line is comments. */
    private static final String POSTGRES_SETTINGS =
            "/* /* PostgreSQL only */ -- */ SET client_encoding = 'UTF8'; SET standard_conforming_strings = on;\n";

    void write(Path directory) {
        StringBuilder script = new StringBuilder("""
            BEGIN;
            %2$s;
            %3$s;
            DELETE FROM iceberg_tables WHERE catalog_name = %1$s;
            DELETE FROM iceberg_namespace_properties WHERE catalog_name = %1$s;
            """.formatted(
                quoteValue(catalog), JdbcTables.getPointersDefinition(hasViews), JdbcTables.SCHEMAS_DEFINITION));
        for (List<String> row : schemaProperties) {
            script.append(formatInsert(
                    "iceberg_namespace_properties", "namespace, property_key, property_value", row.stream()));
        }
        for (Pointer pointer : pointers) {
            script.append(formatInsert(
                    "iceberg_tables",
                    "table_namespace, table_name, metadata_location" + (hasViews ? ", iceberg_type" : ""),
                    Stream.concat(
                            Stream.of(pointer.name().schema(), pointer.name().name(), pointer.metadataLocation()),
                            hasViews ? Stream.of(pointer.kind().name()) : Stream.empty())));
        }
        byte[] bytes = (POSTGRES_SETTINGS + script + "COMMIT;\n").getBytes(UTF_8);
        try (OutputFile file =
                new LocalStorage().createFile(directory.resolve(FILE_NAME).toString())) {
            file.write(bytes, 0, bytes.length);
            file.finish();
        }
    }

    private String formatInsert(String table, String columns, Stream<String> values) {
        return "INSERT INTO %s (catalog_name, %s) VALUES (%s, %s);\n"
                .formatted(
                        table,
                        columns,
                        quoteValue(catalog),
                        values.map(JdbcRestoreScript::quoteValue).collect(joining(", ")));
    }

    private static String quoteValue(@Nullable String value) {
        return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
    }
}
