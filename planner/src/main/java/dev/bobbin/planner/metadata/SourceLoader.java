package dev.bobbin.planner.metadata;

import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.Table;
import java.util.Optional;

/** Loads the present versions of a materialized view's sources. Each method takes the metadata of the view that names the source. */
public interface SourceLoader {
    /** Asks the catalog each time. */
    SourceLoader UNCACHED = new SourceLoader() {
        @Override
        public Optional<Table> loadTable(Metadata metadata, TableName name) {
            return metadata.findTable(name.catalog(), name.schema(), name.table(), null);
        }

        @Override
        public Optional<MaterializedView.Stored> loadMaterializedView(Metadata metadata, TableName name) {
            return metadata.getMaterializedViews().findView(name);
        }
    };

    Optional<Table> loadTable(Metadata metadata, TableName name);

    Optional<MaterializedView.Stored> loadMaterializedView(Metadata metadata, TableName name);
}
