package dev.bobbin.connectors.iceberg.schema;

import static com.google.common.base.Preconditions.checkArgument;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.plan.node.SortKey;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Types;

/** Converts between Iceberg's sort orders and their SQL spelling. Only an order's leading plain columns count. */
public final class SortFields {
    private static final Pattern FIELD =
            Pattern.compile("(?i)" + PartitionFields.NAME + "(?:\\s+(ASC|DESC))?(?:\\s+NULLS\\s+(FIRST|LAST))?");

    private SortFields() {}

    static SortOrder parseOrder(Schema schema, List<String> fields) {
        SortOrder.Builder builder = SortOrder.builderFor(schema).caseSensitive(false);
        try {
            for (String field : fields) {
                Matcher parts = FIELD.matcher(field.strip());
                checkArgument(
                        parts.matches(), "expected column [ASC | DESC] [NULLS FIRST | NULLS LAST], not %s", field);
                boolean ascending = !"DESC".equalsIgnoreCase(parts.group(2));
                boolean nullsFirst =
                        parts.group(3) == null ? ascending : parts.group(3).equalsIgnoreCase("FIRST");
                builder.sortBy(
                        PartitionFields.unquoteName(parts.group(1)),
                        ascending ? SortDirection.ASC : SortDirection.DESC,
                        nullsFirst ? NullOrder.NULLS_FIRST : NullOrder.NULLS_LAST);
            }
            return builder.build();
        } catch (IllegalArgumentException | ValidationException e) {
            throw new BobbinException(
                    StandardErrorCode.INVALID_TABLE_PROPERTY,
                    "Invalid sorted_by %s: %s".formatted(fields, e.getMessage()),
                    e);
        }
    }

    static List<String> formatOrder(TableMetadata table) {
        return toSortKeys(table).stream()
                .map(key -> PartitionFields.quoteName(
                                table.schema().columns().get(key.column()).name())
                        + (key.ascending() ? " ASC" : " DESC")
                        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .toList();
    }

    public static List<SortKey> toSortKeys(TableMetadata table) {
        List<Integer> ids = table.schema().columns().stream()
                .map(Types.NestedField::fieldId)
                .toList();
        return table.sortOrder().fields().stream()
                .takeWhile(field -> field.transform().isIdentity() && ids.contains(field.sourceId()))
                .map(field -> new SortKey(
                        ids.indexOf(field.sourceId()),
                        field.direction() == SortDirection.ASC,
                        field.nullOrder() == NullOrder.NULLS_FIRST))
                .toList();
    }
}
