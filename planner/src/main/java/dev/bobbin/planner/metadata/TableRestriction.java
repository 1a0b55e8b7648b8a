package dev.bobbin.planner.metadata;

import dev.bobbin.spi.TableDefinition;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Node;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table or view that a user may read. Column names are in lower case.
 *
 * @param masks the expressions that replace columns
 * @param requiredColumns the columns that the table must have, since a misspelled or renamed one would be unprotected
 */
public record TableRestriction(
        @Nullable RuleExpression filter,
        Map<String, RuleExpression> masks,
        Set<String> deniedColumns,
        Set<String> requiredColumns) {
    /** @param user the user with whose rights sub-queries read, or null for the session's */
    public record RuleExpression(String sql, @Nullable String user) {
        public Node parseExpression() {
            return new SqlParser().createExpression(sql);
        }
    }

    public boolean isDenied(String column) {
        return deniedColumns.contains(column.toLowerCase(Locale.ROOT));
    }

    public Optional<RuleExpression> findMask(String column) {
        return Optional.ofNullable(masks.get(column.toLowerCase(Locale.ROOT)));
    }

    boolean hasColumnRule(String column) {
        return isDenied(column) || findMask(column).isPresent();
    }

    /** Removes the denied columns, and the properties, which can name them. */
    TableDefinition restrictDefinition(TableDefinition definition) {
        return deniedColumns.isEmpty()
                ? definition
                : new TableDefinition(
                        definition.columns().stream()
                                .filter(column -> !isDenied(column.name()))
                                .toList(),
                        definition.comment(),
                        Collections.emptySortedMap());
    }
}
