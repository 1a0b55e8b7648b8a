package dev.bobbin.formats.parquet;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.formats.parquet.type.HiveCoercions;
import dev.bobbin.formats.parquet.type.PrimitiveTypes;
import dev.bobbin.formats.parquet.type.ValueConverter;
import dev.bobbin.formats.parquet.type.ValueSubstitution;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** A column of a file or a part of one, with the legacy forms of lists and maps resolved. */
public sealed interface ParquetField {
    int NO_ID = -1;

    /**
     * @param name in lower case
     * @param storedName as the file spells it
     * @param id the field ID that table formats assign, or {@link #NO_ID}
     * @param definitionLevel the lowest definition level at which the field is not null
     */
    record Header(String name, String storedName, int id, int definitionLevel) {
        public Header withName(String newName) {
            return new Header(newName, storedName, id, definitionLevel);
        }
    }

    /**
     * The levels of a repeated group.
     *
     * @param definitionLevel the lowest definition level at which an entry exists
     */
    record Repetition(int definitionLevel, int repetitionLevel) {}

    Header header();

    /** Returns the type that the field has when no table imposes one. */
    default Type getType() {
        return getType(new BitSet());
    }

    /** Returns the field's own type, with {@code unknown} for each part that has only {@code emptyLeaves}. */
    default Type getType(BitSet emptyLeaves) {
        if (!emptyLeaves.isEmpty() && getLeafIndexes().allMatch(emptyLeaves::get)) {
            return SimpleType.UNKNOWN;
        }
        return switch (this) {
            case Primitive field -> PrimitiveTypes.getType(field.element());
            case Ambiguous _ -> VarcharType.VARCHAR;
            case Struct struct ->
                new RowType(struct.fields().stream()
                        .map(field -> new RowType.Field(field.header().name(), field.getType(emptyLeaves)))
                        .distinct()
                        .toList());
            case ListField field -> new ArrayType(field.element().getType(emptyLeaves));
            case MapField field ->
                new MapType(field.key().getType(emptyLeaves), field.value().getType(emptyLeaves));
        };
    }

    default ParquetField withHeader(Header header) {
        return switch (this) {
            case Primitive field ->
                new Primitive(
                        header,
                        field.element(),
                        field.leafIndex(),
                        field.repetitionLevel(),
                        field.isCoerced(),
                        field.dropsNanoseconds(),
                        field.substitution());
            case Struct field -> new Struct(header, field.fields());
            case Ambiguous _ -> new Ambiguous(header);
            case ListField field -> new ListField(header, field.repetition(), field.element());
            case MapField field -> new MapField(header, field.repetition(), field.key(), field.value());
        };
    }

    default ParquetField mapLeaves(UnaryOperator<Primitive> mapper) {
        return switch (this) {
            case Primitive field -> mapper.apply(field);
            case Ambiguous _ -> this;
            case Struct struct ->
                new Struct(
                        struct.header(),
                        struct.fields().stream()
                                .map(field -> field.mapLeaves(mapper))
                                .toList());
            case ListField list ->
                new ListField(list.header(), list.repetition(), list.element().mapLeaves(mapper));
            case MapField map ->
                new MapField(
                        map.header(),
                        map.repetition(),
                        map.key().mapLeaves(mapper),
                        map.value().mapLeaves(mapper));
        };
    }

    /** Returns the indexes of the chunks that hold the field. */
    default IntStream getLeafIndexes() {
        return getLeaves().mapToInt(Primitive::leafIndex);
    }

    default Stream<Primitive> getLeaves() {
        return switch (this) {
            case Primitive field -> Stream.of(field);
            case Ambiguous _ -> Stream.empty();
            case Struct field -> field.fields().stream().flatMap(ParquetField::getLeaves);
            case ListField field -> field.element().getLeaves();
            case MapField field ->
                Stream.concat(field.key().getLeaves(), field.value().getLeaves());
        };
    }

    /**
     * @param leafIndex the index of the field's chunk in each row group
     * @param isCoerced whether {@link HiveCoercions} apply
     * @param dropsNanoseconds whether an ORC or INT96 timestamp, whose precision is undeclared, is truncated to microseconds instead of refused
     * @param substitution null if a refused value fails the read
     */
    record Primitive(
            Header header,
            SchemaElement element,
            int leafIndex,
            int repetitionLevel,
            boolean isCoerced,
            boolean dropsNanoseconds,
            @Nullable ValueSubstitution substitution)
            implements ParquetField {
        public Primitive(Header header, SchemaElement element, int leafIndex, int repetitionLevel, boolean isCoerced) {
            this(header, element, leafIndex, repetitionLevel, isCoerced, false, null);
        }

        public Primitive withSubstitution(ValueSubstitution newSubstitution) {
            return new Primitive(
                    header, element, leafIndex, repetitionLevel, isCoerced, dropsNanoseconds, newSubstitution);
        }

        public Primitive dropNanoseconds() {
            return new Primitive(header, element, leafIndex, repetitionLevel, isCoerced, true, substitution);
        }

        public ValueConverter createConverter(Type target, WriterCalendar calendar) {
            return addSubstitution(
                    isCoerced
                            ? HiveCoercions.createConverter(element, target, calendar)
                            : ValueConverter.create(element, target, calendar, dropsNanoseconds),
                    target);
        }

        public ValueConverter addSubstitution(ValueConverter converter, Type target) {
            return substitution == null ? converter : substitution.wrapConverter(converter, target);
        }
    }

    /** A field whose name differs from a sibling's only in letter case. Reading it fails. */
    record Ambiguous(Header header) implements ParquetField {}

    record Struct(Header header, List<ParquetField> fields) implements ParquetField {
        /** Returns the struct of {@code fields}, in which those that share a name are {@link Ambiguous}. */
        public static Struct markAmbiguousFields(Header header, List<ParquetField> fields) {
            Map<String, Long> nameCounts = fields.stream()
                    .collect(Collectors.groupingBy(field -> field.header().name(), Collectors.counting()));
            return new Struct(
                    header,
                    fields.stream()
                            .map(field -> nameCounts.getOrDefault(field.header().name(), 0L) > 1
                                    ? new Ambiguous(field.header())
                                    : field)
                            .toList());
        }

        /** Returns the only field with this lower-case {@code name}. */
        public Optional<ParquetField> findField(String name) {
            return fields.stream()
                    .filter(field -> field.header().name().equals(name))
                    .findFirst();
        }
    }

    record ListField(Header header, Repetition repetition, ParquetField element) implements ParquetField {}

    record MapField(Header header, Repetition repetition, ParquetField key, ParquetField value)
            implements ParquetField {}
}
