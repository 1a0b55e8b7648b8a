package dev.bobbin.formats.text;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the values of a column or of a nested field, and finds a type that holds all of them without loss. */
public final class TypeInference {
    /** Objects with more distinct keys are maps if each has less than {@link #MAX_MAP_KEY_FRACTION} of them on average. */
    private static final int MIN_MAP_KEY_COUNT = 200;

    private static final double MAX_MAP_KEY_FRACTION = 0.1;

    /** Objects with more distinct keys are always maps. */
    private static final int MAX_FIELD_COUNT = 2000;

    enum Kind {
        BOOLEAN,
        NUMBER,
        DATE,
        TIMESTAMP,
        TEXT,
        ARRAY,
        OBJECT
    }

    private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    private final NumberInference numbers = new NumberInference();
    private final LocalNotations notations = new LocalNotations();
    private final Map<String, TypeInference> fields = new LinkedHashMap<>();

    /** The elements of arrays, or the values of maps. */
    private @Nullable TypeInference elements;

    private boolean map;

    /** Whether a value is {@code inf} or {@code nan}, which is a number only beside other numbers. */
    private boolean hasNonFiniteWord;

    private long objectCount;
    private long entryCount;

    void addKind(Kind kind) {
        kinds.add(kind);
    }

    /** @param mayBeCode false if the file's syntax says that digits are a number */
    void addText(String text, boolean mayBeCode) {
        if (kinds.contains(Kind.TEXT)) {
            return;
        }
        NumberText number = NumberText.parse(text);
        if (number == null) {
            kinds.add(TextValues.classifyText(text));
        } else {
            kinds.add(number.isCode() ? Kind.TEXT : Kind.NUMBER);
            numbers.addNumber(number, mayBeCode);
        }
    }

    /** Adds a number or a boolean of a JSON file. */
    void addLiteral(String text) {
        addText(text, false);
        notations.addValue(text, false);
    }

    /** Returns whether the values so far leave the type open, or whether their order as text is right. */
    public boolean needsLaterValues() {
        return kinds.isEmpty()
                || notations.hasOnlyMarkers()
                || notations.mayChangeOffset()
                || (elements != null && elements.needsLaterValues())
                || fields.values().stream().anyMatch(TypeInference::needsLaterValues);
    }

    /** Adds a cell of a CSV file. */
    void addCell(String text, boolean isInFirstRow) {
        if (NumberText.isNonFiniteWord(text) && NumberText.parse(text) == null) {
            hasNonFiniteWord = true;
        } else {
            addText(text, true);
        }
        notations.addValue(text, isInFirstRow);
    }

    /** Adds a string of a JSON file, whose syntax says that it is no number. */
    void addString(String text) {
        Kind kind = TextValues.classifyText(text);
        kinds.add(kind == Kind.DATE || kind == Kind.TIMESTAMP ? kind : Kind.TEXT);
        notations.addString(text);
    }

    /** Registers a code that looks like a number. */
    void addCode() {
        kinds.add(Kind.TEXT);
        notations.addOrdinaryText();
    }

    /** Returns why parts of the column are {@code varchar} although their values are numbers or dates, by the indexes of the row fields that lead to them. */
    public Map<List<Integer>, String> listTextCauses(boolean complete) {
        Map<List<Integer>, String> causes = new LinkedHashMap<>();
        visitTextParts(
                getType(complete),
                List.of(),
                (path, part) -> part.findTextCause().ifPresent(cause -> causes.put(path, cause)));
        return causes;
    }

    /** Returns the parts that have no {@linkplain #listTextCauses cause} so far, but can get one from the rows that were not inspected. */
    public List<OrderCheck> listOrderChecks(boolean complete) {
        List<OrderCheck> checks = new ArrayList<>();
        visitTextParts(getType(complete), List.of(), (path, part) -> {
            if (!complete
                    && !part.notations.hasOrdinaryText()
                    && part.findTextCause().isEmpty()) {
                checks.add(new OrderCheck(path, part.notations.summarizeValues()));
            }
        });
        return checks;
    }

    private void visitTextParts(Type type, List<Integer> path, BiConsumer<List<Integer>, TypeInference> visitor) {
        switch (type) {
            case VarcharType _ -> visitor.accept(path, this);
            case ArrayType array -> getElements().visitTextParts(array.elementType(), path, visitor);
            case MapType mapType -> getElements().visitTextParts(mapType.valueType(), path, visitor);
            case RowType row -> {
                int index = 0;
                for (TypeInference field : fields.values()) {
                    field.visitTextParts(
                            row.fields().get(index).type(),
                            Stream.concat(path.stream(), Stream.of(index++)).toList(),
                            visitor);
                }
            }
            default -> {}
        }
    }

    private Optional<String> findTextCause() {
        return kinds.equals(EnumSet.of(Kind.NUMBER))
                ? Optional.of("numbers that may be codes, such as 10.50 beside 3.5, or that have too many digits")
                : notations.describeCauses();
    }

    /** Returns whether the part at {@code path} has had ordinary text. {@code type} is the column's, which other rows have determined. */
    boolean hasOrdinaryText(Type type, List<Integer> path) {
        return switch (type) {
            case ArrayType array -> getElements().hasOrdinaryText(array.elementType(), path);
            case MapType mapType -> {
                convertToMap();
                yield getElements().hasOrdinaryText(mapType.valueType(), path);
            }
            case RowType row -> {
                RowType.Field field = row.fields().get(path.getFirst());
                yield getField(requireNonNull(field.name()))
                        .hasOrdinaryText(field.type(), path.subList(1, path.size()));
            }
            default -> notations.hasOrdinaryText();
        };
    }

    /** See {@link NumberInference#addDecimalComma}. */
    void addDecimalComma() {
        numbers.addDecimalComma();
    }

    /** Registers an object, whose values the caller then adds to {@link #getField}. */
    void addObject(Set<String> keys) {
        kinds.add(Kind.OBJECT);
        objectCount++;
        entryCount += keys.size();
        if (keys.contains("")
                || keys.stream()
                                .map(key -> key.toLowerCase(Locale.ROOT))
                                .distinct()
                                .count()
                        < keys.size()) {
            convertToMap();
        }
    }

    TypeInference getField(String key) {
        if (fields.size() > MAX_FIELD_COUNT) {
            convertToMap();
        }
        return map ? getElements() : fields.computeIfAbsent(key.toLowerCase(Locale.ROOT), _ -> new TypeInference());
    }

    TypeInference getElements() {
        if (elements == null) {
            elements = new TypeInference();
        }
        return elements;
    }

    public void addAll(TypeInference other) {
        kinds.addAll(other.kinds);
        numbers.addAll(other.numbers);
        notations.addAll(other.notations);
        hasNonFiniteWord |= other.hasNonFiniteWord;
        objectCount += other.objectCount;
        entryCount += other.entryCount;
        if (other.map) {
            convertToMap();
        }
        if (other.elements != null) {
            getElements().addAll(other.elements);
        }
        other.fields.forEach((name, field) -> getField(name).addAll(field));
    }

    /** @param complete whether every row of the table was inspected */
    public TextColumn toColumn(String name, boolean complete) {
        Type type = getType(complete, complete ? VarcharType.VARCHAR : SimpleType.UNKNOWN);
        return new TextColumn(name, type, true, numbers.getPaddedScale(complete), numbers.mayGroupDigits());
    }

    /** Returns the SQL type, in which a column or field without values is {@code varchar}. */
    public Type getType(boolean complete) {
        return getType(complete, VarcharType.VARCHAR);
    }

    /** Returns the type of a column that has exactly the values {@code texts}. */
    public static Type inferType(Collection<String> texts) {
        TypeInference inference = new TypeInference();
        texts.forEach(text -> inference.addText(text, true));
        return inference.getType(true);
    }

    /** @param emptyType the type of a column or field without values */
    private Type getType(boolean complete, Type emptyType) {
        if (hasNonFiniteWord) {
            return kinds.equals(EnumSet.of(Kind.NUMBER))
                    ? numbers.getTypeBesideNonFinite(complete)
                    : VarcharType.VARCHAR;
        }
        if (kinds.isEmpty()) {
            return emptyType;
        }
        return switch (kinds.size() == 1 ? Iterables.getOnlyElement(kinds) : Kind.TEXT) {
            case BOOLEAN -> SimpleType.BOOLEAN;
            case NUMBER -> numbers.getType(complete);
            case DATE -> SimpleType.DATE;
            case TIMESTAMP -> TextValues.INFERRED_TIMESTAMP;
            case TEXT -> VarcharType.VARCHAR;
            case ARRAY -> new ArrayType(getElements().getType(complete, emptyType));
            case OBJECT -> getObjectType(complete, emptyType);
        };
    }

    private Type getObjectType(boolean complete, Type emptyType) {
        if (fields.size() > MIN_MAP_KEY_COUNT
                && (double) entryCount / objectCount < MAX_MAP_KEY_FRACTION * fields.size()) {
            convertToMap();
        }
        if (map) {
            return new MapType(VarcharType.VARCHAR, getElements().getType(complete, emptyType));
        }
        return fields.isEmpty()
                ? emptyType
                : new RowType(fields.entrySet().stream()
                        .map(field -> new RowType.Field(
                                field.getKey(), field.getValue().getType(complete, emptyType)))
                        .toList());
    }

    private void convertToMap() {
        map = true;
        fields.values().forEach(field -> getElements().addAll(field));
        fields.clear();
    }
}
