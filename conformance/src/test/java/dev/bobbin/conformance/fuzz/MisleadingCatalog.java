package dev.bobbin.conformance.fuzz;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.split.SplitSource;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Reports statistics that are drawn from the session's seed, so that small tables get the plans of large ones. */
record MisleadingCatalog(Catalog delegate) implements Catalog {
    @Override
    public List<String> listSchemas() {
        return delegate.listSchemas();
    }

    @Override
    public List<String> listTables(String schema) {
        return delegate.listTables(schema);
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String table) {
        return delegate.findTable(session, schema, table)
                .map(found -> new MisleadingTable(found, session.randomSeed() * 31 + table.hashCode()));
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        return delegate.openSplit(table, split, request);
    }

    private record MisleadingTable(Table delegate, long seed) implements Table {
        @Override
        public TableHandle getHandle() {
            return delegate.getHandle();
        }

        @Override
        public List<Column> getColumns() {
            return delegate.getColumns();
        }

        @Override
        public long getRowCount() {
            return (long) Math.pow(10, new SplittableRandom(seed).nextDouble(1, 9));
        }

        @Override
        public ColumnStatistics getColumnStatistics(Column column) {
            double exponent = new SplittableRandom(seed + column.name().hashCode()).nextDouble(0.1, 1.3);
            return new ColumnStatistics(
                    Math.pow((double) getRowCount(), Math.min(1, exponent)),
                    exponent % 0.25,
                    8,
                    Value.NULL,
                    Value.NULL);
        }

        @Override
        public Batch getSample(List<Column> columns) {
            return delegate.getSample(columns);
        }

        @Override
        public SplitSource openSplitSource(List<Column> columns, Expression filter) {
            return delegate.openSplitSource(columns, filter);
        }
    }
}
