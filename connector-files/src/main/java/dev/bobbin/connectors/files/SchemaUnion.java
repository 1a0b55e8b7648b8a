package dev.bobbin.connectors.files;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.type.StoredTypes;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The columns of all files of a table, matched by name, in the order of their first appearance. */
final class SchemaUnion {
    private final Map<String, Type> types = new LinkedHashMap<>();
    private final Map<String, FileEntry> definingFiles = new HashMap<>();

    private final Map<String, String> conflicts = new HashMap<>();
    private final Set<ParquetField.Struct> mergedSchemas = Collections.newSetFromMap(new IdentityHashMap<>());
    private final TableDeclaration declaration;

    SchemaUnion(TableDeclaration declaration) {
        this.declaration = declaration;
    }

    void addFile(FileEntry file, ParquetFooter footer) {
        if (mergedSchemas.add(footer.schema())) {
            footer.getColumns(file).forEach(column -> addColumn(file, column.name(), column.type()));
        }
    }

    private void addColumn(FileEntry file, String name, Type type) {
        Type known = types.getOrDefault(name, SimpleType.UNKNOWN);
        Optional<Type> common = StoredTypes.findCommonType(known, type);
        if (common.isEmpty()) {
            conflicts.putIfAbsent(
                    name,
                    "Column %s is %s in file %s, but %s in file %s"
                            .formatted(
                                    name,
                                    known,
                                    requireNonNull(definingFiles.get(name)).location(),
                                    type,
                                    file.location()));
        } else if (!common.get().equals(types.put(name, common.get()))) {
            definingFiles.put(name, file);
        }
    }

    /** Fails if two files disagree about the type of {@code column}, and no declaration decides it. */
    void requireCommonType(Column column) {
        String conflict = conflicts.get(column.name());
        if (conflict != null && !declaration.columns().containsKey(column.name())) {
            throw new BobbinException(ConnectorErrorCode.FILE_SCHEMA_MISMATCH, conflict);
        }
    }

    List<Column> getColumns(List<PartitionPath> partitions) {
        return declaration.resolveColumns(types, partitions);
    }
}
