package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.scan.IcebergFilters;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.StoredTable;
import java.time.ZoneId;
import java.util.List;
import org.apache.iceberg.Schema;

/** A deterministic predicate over {@code columns}, and the session in which it is evaluated. */
public record RowFilter(Session session, List<Column> columns, Expression predicate) {
    public static RowFilter of(StoredTable table, Expression predicate) {
        return new RowFilter(table.session(), table.getAllColumns(), predicate);
    }

    IcebergFilters createTranslator(Schema schema) {
        return new IcebergFilters(schema.asStruct(), columns, ZoneId.of(session.timeZone()));
    }
}
