package dev.bobbin.formats.orc;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.orc.stream.BitRunDecoder;
import dev.bobbin.formats.orc.stream.ByteRunDecoder;
import dev.bobbin.formats.orc.stream.IndexedStream;
import dev.bobbin.formats.orc.stream.OrcStream;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import dev.bobbin.formats.parquet.type.HiveCoercions;
import dev.bobbin.formats.parquet.type.ValueConverter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.orc.OrcProto;
import org.apache.orc.OrcProto.Stream.Kind;
import org.jspecify.annotations.Nullable;

/** Decodes one column of a stripe, at any depth: it selects rows, converts their values to the table's type and inserts the nulls. */
final class OrcColumn {
    private final OrcStripe stripe;
    private final int columnId;
    private final Type type;
    private final OrcValues values;
    private final ValueConverter converter;
    private final @Nullable BitRunDecoder presence;

    private OrcColumn(OrcStripe stripe, int columnId, Type type, OrcValues values, ValueConverter converter) {
        this.stripe = stripe;
        this.columnId = columnId;
        this.type = type;
        this.values = values;
        this.converter = converter;
        presence = stripe.hasStream(columnId, Kind.PRESENT)
                ? new BitRunDecoder(stripe.openStream(columnId, Kind.PRESENT))
                : null;
    }

    /** Reads no bytes of the file. */
    static OrcColumn create(OrcStripe stripe, int columnId, ParquetField field, Type type) {
        if (!stripe.getType(columnId).hasKind() || !stripe.getEncoding(columnId).hasKind()) {
            throw new ParquetErrors.UnsupportedFeatureException("an unknown type or encoding");
        }
        if (field instanceof ParquetField.Primitive primitive) {
            return createPrimitive(stripe, columnId, primitive, type);
        }
        List<Integer> childIds = stripe.getType(columnId).getSubtypesList();
        OrcValues values = switch (field) {
            case ParquetField.Struct struct
            when type instanceof RowType row -> new OrcStructs(stripe, childIds, struct, row);
            case ParquetField.ListField list
            when type instanceof ArrayType(Type elementType) ->
                new OrcCollections(
                        stripe, columnId, List.of(create(stripe, childIds.getFirst(), list.element(), elementType)));
            case ParquetField.MapField map
            when type instanceof MapType mapType ->
                new OrcCollections(
                        stripe,
                        columnId,
                        List.of(
                                create(stripe, childIds.getFirst(), map.key(), mapType.keyType()),
                                create(stripe, childIds.get(1), map.value(), mapType.valueType())));
            case ParquetField.Ambiguous _ -> throw createUnreadableError(field);
            default -> new OrcMismatchedValues(field.getType(), type);
        };
        return new OrcColumn(stripe, columnId, type, values, ValueConverter.IDENTITY);
    }

    private static OrcColumn createPrimitive(OrcStripe stripe, int columnId, ParquetField.Primitive field, Type type) {
        OrcProto.Type.Kind kind = stripe.getType(columnId).getKind();
        ValueConverter converter =
                kind == OrcProto.Type.Kind.BINARY && field.isCoerced() && HiveCoercions.isTextType(type)
                        ? HiveCoercions.createBinaryFormatter(type)
                        : field.createConverter(type, stripe.getProperties().getCalendar(columnId));
        OrcValues values = switch (kind) {
            case BOOLEAN -> new OrcBooleans(new BitRunDecoder(stripe.openStream(columnId, Kind.DATA)));
            case BYTE -> new OrcIntegers(new ByteRunDecoder(stripe.openStream(columnId, Kind.DATA)));
            case SHORT, INT, LONG, DATE -> new OrcIntegers(stripe.openIntegers(columnId, Kind.DATA, true));
            case FLOAT -> new OrcFloats(stripe.openStream(columnId, Kind.DATA), Float.BYTES);
            case DOUBLE -> new OrcFloats(stripe.openStream(columnId, Kind.DATA), Double.BYTES);
            case DECIMAL -> new OrcDecimals(stripe, columnId, field.element().scale);
            case TIMESTAMP, TIMESTAMP_INSTANT -> new OrcTimestamps(stripe, field, type);
            case STRING, VARCHAR, CHAR, BINARY ->
                switch (stripe.getEncoding(columnId).getKind()) {
                    case DIRECT, DIRECT_V2 -> new OrcStrings(stripe, columnId, Kind.DATA);
                    case DICTIONARY, DICTIONARY_V2 -> new OrcDictionary(stripe, columnId, type, converter);
                };
            default -> throw new ParquetErrors.UnsupportedFeatureException("the type " + kind);
        };
        return new OrcColumn(
                stripe,
                columnId,
                type,
                values,
                switch (values) {
                    case OrcTimestamps timestamps -> field.addSubstitution(timestamps::convertValues, type);
                    case OrcDictionary _ -> ValueConverter.IDENTITY;
                    default -> converter;
                });
    }

    static RuntimeException createUnreadableError(ParquetField field) {
        return new ParquetErrors.UnsupportedFeatureException(
                "an empty struct, or names that differ only in letter case, in the field "
                        + field.header().name());
    }

    int getColumnId() {
        return columnId;
    }

    Type getType() {
        return type;
    }

    /** Returns this column and the descendants that it reads. */
    Stream<OrcColumn> streamSubtree() {
        return Stream.concat(Stream.of(this), values.listChildren().stream().flatMap(OrcColumn::streamSubtree));
    }

    private List<IndexedStream> listIndexedStreams() {
        return Stream.<IndexedStream>concat(Stream.ofNullable(presence), values.listIndexedStreams().stream())
                .toList();
    }

    Stream<InputFile.Range> streamByteRanges() {
        return Stream.concat(
                        listIndexedStreams().stream().map(IndexedStream::getStream),
                        values.listDictionaryStreams().stream())
                .map(OrcStream::getRange);
    }

    /** Returns the bytes of the row index entries from {@code firstEntry} to before {@code endEntry}. */
    List<InputFile.Range> listByteRanges(int firstEntry, int endEntry) {
        OrcProto.RowIndex index = stripe.loadRowIndex(columnId);
        List<InputFile.Range> ranges =
                new ArrayList<>(Lists.transform(values.listDictionaryStreams(), OrcStream::getRange));
        int position = 0;
        for (IndexedStream indexed : listIndexedStreams()) {
            OrcStream stream = indexed.getStream();
            ranges.add(stream.getRange(
                    index.getEntry(firstEntry).getPositions(position),
                    endEntry < index.getEntryCount()
                            ? index.getEntry(endEntry).getPositions(position)
                            : stream.getRange().length()));
            position += indexed.getPositionCount();
        }
        return ranges;
    }

    void seekToEntry(int entry) {
        Iterator<Long> positions =
                stripe.loadRowIndex(columnId).getEntry(entry).getPositionsList().iterator();
        listIndexedStreams().forEach(stream -> stream.seekTo(positions));
    }

    void skipRows(long rowCount) {
        values.skipValues(presence == null ? rowCount : presence.skipBits(rowCount));
    }

    /** See {@code ColumnReader.read}. */
    Vector readRows(int rowCount, int @Nullable [] rows, int count) {
        if (presence == null) {
            return readSelectedValues(rowCount, rows, count);
        }
        boolean[] nulls = new boolean[rowCount];
        int valueCount = presence.readBits(nulls, rowCount, 0);
        if (valueCount == rowCount) {
            return readSelectedValues(rowCount, rows, count);
        }
        if (rows == null) {
            return insertNulls(readSelectedValues(valueCount, null, valueCount), nulls);
        }
        boolean[] selectedNulls = new boolean[count];
        int[] valueIndexes = new int[count];
        int selectedValueCount = 0;
        for (int i = 0, row = 0, valueIndex = 0; i < count; i++) {
            for (; row < rows[i]; row++) {
                valueIndex += nulls[row] ? 0 : 1;
            }
            selectedNulls[i] = nulls[row];
            valueIndexes[selectedValueCount] = valueIndex;
            selectedValueCount += nulls[row] ? 0 : 1;
        }
        return insertNulls(readSelectedValues(valueCount, valueIndexes, selectedValueCount), selectedNulls);
    }

    private Vector readSelectedValues(int valueCount, int @Nullable [] indexes, int count) {
        Vector all = values.readValues(valueCount);
        Vector selected = indexes == null ? all : all.gather(indexes, count);
        return selected instanceof FlatVector flat ? converter.convert(flat) : selected;
    }

    private Vector insertNulls(Vector dense, boolean[] nulls) {
        int size = nulls.length;
        if (dense.size() == 0) {
            return ConstantVector.of(type, Value.NULL, size);
        }
        int[] indexes = new int[size];
        for (int row = 0, index = 0; row < size; row++) {
            indexes[row] = nulls[row] ? 0 : index;
            index += nulls[row] ? 0 : 1;
        }
        return switch (dense.gather(indexes, size)) {
            case BooleanVector vector -> new BooleanVector(size, vector.values(), nulls);
            case LongVector vector -> new LongVector(size, vector.values(), nulls);
            case DoubleVector vector -> new DoubleVector(size, vector.values(), nulls);
            case Int128Vector vector -> new Int128Vector(size, vector.high(), vector.low(), nulls);
            case BytesVector vector ->
                new BytesVector(size, vector.data(), vector.starts(), fillNullRows(vector.lengths(), nulls, 0), nulls);
            case ArrayVector vector ->
                new ArrayVector(
                        size, vector.elements(), vector.starts(), fillNullRows(vector.lengths(), nulls, 0), nulls);
            case MapVector vector ->
                new MapVector(
                        size,
                        vector.keys().elements(),
                        vector.values().elements(),
                        vector.keys().starts(),
                        fillNullRows(vector.keys().lengths(), nulls, 0),
                        nulls);
            case RowVector vector -> new RowVector(size, vector.fields(), nulls);
            case DictionaryVector vector ->
                new DictionaryVector(
                        size,
                        vector.getBase(),
                        fillNullRows(vector.ids(), nulls, vector.getBase().size() - 1));
            case ConstantVector _ -> throw new IllegalStateException("A decoder returned a constant vector");
        };
    }

    private static int[] fillNullRows(int[] target, boolean[] nulls, int value) {
        for (int row = 0; row < nulls.length; row++) {
            target[row] = nulls[row] ? value : target[row];
        }
        return target;
    }
}
