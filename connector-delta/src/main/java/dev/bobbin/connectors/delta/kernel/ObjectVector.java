package dev.bobbin.connectors.delta.kernel;

import com.google.common.collect.Lists;
import io.delta.kernel.data.ArrayValue;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.MapValue;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A column of values as a JSON parser returns them: structs and maps are a {@link Map}, and arrays a {@link List}. */
record ObjectVector(DataType type, List<?> values) implements ColumnVector {
    /** Returns a view, since Kernel requests a field of the whole batch for each row. */
    static ObjectVector extractField(StructField field, List<?> structs) {
        return new ObjectVector(
                field.getDataType(),
                Lists.<Object, @Nullable Object>transform(
                        Collections.unmodifiableList(structs),
                        struct -> struct == null ? null : ((Map<?, ?>) struct).get(field.getName())));
    }

    @Override
    public DataType getDataType() {
        return type;
    }

    @Override
    public int getSize() {
        return values.size();
    }

    @Override
    public boolean isNullAt(int row) {
        return values.get(row) == null;
    }

    @Override
    public boolean getBoolean(int row) {
        return (Boolean) values.get(row);
    }

    @Override
    public int getInt(int row) {
        return Math.toIntExact(getLong(row));
    }

    @Override
    public long getLong(int row) {
        return ((Number) values.get(row)).longValue();
    }

    @Override
    public String getString(int row) {
        return (String) values.get(row);
    }

    @Override
    public ColumnVector getChild(int index) {
        return extractField(((StructType) type).at(index), values);
    }

    @Override
    public ArrayValue getArray(int row) {
        List<?> elements = (List<?>) values.get(row);
        return new ArrayValue() {
            @Override
            public int getSize() {
                return elements.size();
            }

            @Override
            public ColumnVector getElements() {
                return new ObjectVector(((ArrayType) type).getElementType(), elements);
            }
        };
    }

    @Override
    public MapValue getMap(int row) {
        Map<?, ?> entries = isNullAt(row) ? Map.of() : (Map<?, ?>) values.get(row);
        return new MapValue() {
            @Override
            public int getSize() {
                return entries.size();
            }

            @Override
            public ColumnVector getKeys() {
                return new ObjectVector(((MapType) type).getKeyType(), new ArrayList<>(entries.keySet()));
            }

            @Override
            public ColumnVector getValues() {
                return new ObjectVector(((MapType) type).getValueType(), new ArrayList<>(entries.values()));
            }
        };
    }

    @Override
    public void close() {}
}
