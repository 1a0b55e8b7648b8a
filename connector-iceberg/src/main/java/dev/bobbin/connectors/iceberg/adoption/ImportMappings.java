package dev.bobbin.connectors.iceberg.adoption;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.formats.parquet.ParquetField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The name mapping by which all engines read files without field IDs. */
public final class ImportMappings {
    private ImportMappings() {}

    /** Returns {@code table} with a mapping of its present names. It throws if its mapping gives one of them to another field. */
    public static TableMetadata ensureMapping(TableMetadata table) {
        String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        if (json == null) {
            return TableMetadata.buildFrom(table)
                    .setProperties(Map.of(
                            TableProperties.DEFAULT_NAME_MAPPING,
                            NameMappingParser.toJson(MappingUtil.create(table.schema()))))
                    .build();
        }
        checkNames(
                NameMappingParser.fromJson(json).asMappedFields(),
                table.schema().asStruct());
        return table;
    }

    /** Adds the names that {@code stored} spells differently from {@code type} to {@code spellings}, by field ID. */
    public static void collectSpellings(ParquetField stored, Type type, SetMultimap<Integer, String> spellings) {
        switch (stored) {
            case ParquetField.Struct struct
            when type.isStructType() -> {
                for (ParquetField child : struct.fields()) {
                    ParquetField.Header header = child.header();
                    Types.NestedField field = type.asStructType().caseInsensitiveField(header.name());
                    if (field != null) {
                        if (header.id() == ParquetField.NO_ID
                                && !header.storedName().equals(field.name())) {
                            spellings.put(field.fieldId(), header.storedName());
                        }
                        collectSpellings(child, field.type(), spellings);
                    }
                }
            }
            case ParquetField.ListField list
            when type.isListType() ->
                collectSpellings(list.element(), type.asListType().elementType(), spellings);
            case ParquetField.MapField map
            when type.isMapType() -> {
                collectSpellings(map.key(), type.asMapType().keyType(), spellings);
                collectSpellings(map.value(), type.asMapType().valueType(), spellings);
            }
            default -> {}
        }
    }

    /** Returns {@code table}, which has a mapping, with {@code spellings} as further names. Other engines match names by case. */
    public static TableMetadata addSpellings(TableMetadata table, SetMultimap<Integer, String> spellings) {
        if (spellings.isEmpty()) {
            return table;
        }
        NameMapping mapping = NameMappingParser.fromJson(table.property(TableProperties.DEFAULT_NAME_MAPPING, ""));
        return TableMetadata.buildFrom(table)
                .setProperties(Map.of(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        NameMappingParser.toJson(NameMapping.of(addSpellings(mapping.asMappedFields(), spellings)))))
                .build();
    }

    private static MappedFields addSpellings(MappedFields mapping, SetMultimap<Integer, String> spellings) {
        List<MappedField> fields = new ArrayList<>();
        for (MappedField field : mapping.fields()) {
            Set<String> added = field.id() == null ? Set.of() : spellings.get(field.id());
            for (String name : added) {
                if (mapping.id(name) != null && !mapping.id(name).equals(field.id())) {
                    throw createNameError(name);
                }
            }
            fields.add(MappedField.of(
                    field.id(),
                    Sets.union(field.names(), added),
                    field.nestedMapping() == null ? null : addSpellings(field.nestedMapping(), spellings)));
        }
        return MappedFields.of(fields);
    }

    private static BobbinException createNameError(String name) {
        return new BobbinException(
                StandardErrorCode.NOT_SUPPORTED,
                "The table's name mapping does not give the name '%s' to its present column, so other engines would misread the files; use INSERT"
                        .formatted(name));
    }

    private static void checkNames(@Nullable MappedFields mapping, Type.NestedType type) {
        for (Types.NestedField field : type.fields()) {
            if (mapping == null || !Objects.equals(mapping.id(field.name()), field.fieldId())) {
                throw createNameError(field.name());
            }
            if (field.type().isNestedType()) {
                checkNames(
                        mapping.field(field.fieldId()).nestedMapping(),
                        field.type().asNestedType());
            }
        }
    }
}
