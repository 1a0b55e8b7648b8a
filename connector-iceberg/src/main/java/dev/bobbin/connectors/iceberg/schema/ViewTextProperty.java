package dev.bobbin.connectors.iceberg.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Optional;
import org.apache.iceberg.view.ViewMetadata;

/** A view property that describes one text of the view. It starts with a digest of that text, since it outlives a replacement by another engine. */
record ViewTextProperty(String name) {
    static final ViewTextProperty COLUMN_TYPES = new ViewTextProperty("bobbin.column-types");
    static final ViewTextProperty OUTER_NAMES = new ViewTextProperty("bobbin.outer-names");

    static String formatValue(String sql, String content) {
        return computePrefix(sql) + content;
    }

    Optional<String> findContent(ViewMetadata view, String sql) {
        String prefix = computePrefix(sql);
        return Optional.ofNullable(view.properties().get(name))
                .filter(value -> value.startsWith(prefix))
                .map(value -> value.substring(prefix.length()));
    }

    private static String computePrefix(String sql) {
        return Hashing.sha256().hashString(sql, UTF_8) + ":";
    }
}
