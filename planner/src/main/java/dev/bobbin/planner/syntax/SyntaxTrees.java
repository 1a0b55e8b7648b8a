package dev.bobbin.planner.syntax;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.bobbin.core.thread.ThreadControl;
import io.trino.sql.tree.DataType;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.JsonPathParameter;
import io.trino.sql.tree.JsonTable;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.PatternRecognitionRelation;
import io.trino.sql.tree.Pivot;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Row;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.WindowDefinition;
import io.trino.sql.tree.WindowFrame;
import io.trino.sql.tree.WindowOperation;
import io.trino.sql.tree.WindowReference;
import io.trino.sql.tree.WindowSpecification;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Traverses and compares syntax trees by the fields of their nodes. The parser's own methods are incomplete:
 * {@code getChildren} omits grouping sets and properties, among others, and {@code equals} ignores the quotes of an identifier.
 */
public final class SyntaxTrees {
    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            List<Field> fields = Stream.<Class<?>>iterate(
                            type,
                            owner -> !owner.equals(Node.class) && !owner.equals(Object.class),
                            Class::getSuperclass)
                    .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .toList();
            fields.forEach(field -> field.setAccessible(true));
            return fields;
        }
    };

    private SyntaxTrees() {}

    /** Returns {@code root} and its descendants, each parent before its children. */
    public static Stream<Node> streamNodes(Node root) {
        return Streams.stream(Traverser.<Object>forTree(SyntaxTrees::listParts).depthFirstPreOrder(root))
                .filter(Node.class::isInstance)
                .map(Node.class::cast);
    }

    /**
     * Returns a value that is equal for two nodes only if they differ in nothing but their locations, the case of qualified names,
     * and quotes that do not change the meaning of an identifier.
     */
    public static Object getStructure(Node node) {
        return describePart(node, false);
    }

    private static Object describePart(Object part, boolean comparesQuotes) {
        ThreadControl.yieldIfNeeded();
        if (part instanceof Identifier identifier) {
            return List.of(
                    Identifier.class.getName(), identifier.getValue(), comparesQuotes && identifier.isDelimited());
        }
        if (part instanceof byte[] bytes) {
            return ByteBuffer.wrap(bytes);
        }
        if (!hasSyntaxFields(part) && !(part instanceof List<?>) && !(part instanceof Optional<?>)) {
            return part;
        }
        List<Object> parts = listParts(part).stream()
                .map(child -> describePart(child, comparesQuotes || hasCaseSensitiveNames(part)))
                .toList();
        return hasSyntaxFields(part) ? List.of(part.getClass().getName(), parts) : parts;
    }

    /** Returns whether quotes can decide the case of a name in {@code part}. The names of columns and relations ignore case. */
    private static boolean hasCaseSensitiveNames(Object part) {
        return switch (part) {
            case Row.Field field -> field.getName().isPresent();
            case WindowSpecification window -> window.getExistingWindowName().isPresent();
            case WindowFrame frame -> frame.getPattern().isPresent();
            case DataType _,
                    JsonPathParameter _,
                    JsonTable _,
                    PatternRecognitionRelation _,
                    Pivot _,
                    TableFunctionInvocation _,
                    WindowDefinition _,
                    WindowOperation _,
                    WindowReference _ -> true;
            default -> false;
        };
    }

    private static List<?> listParts(Object part) {
        return switch (part) {
            case List<?> elements -> elements;
            case Optional<?> optional ->
                optional.filter(value -> !(value instanceof NodeLocation)).stream()
                        .toList();
            default ->
                hasSyntaxFields(part)
                        ? FIELDS.get(part.getClass()).stream()
                                .map(field -> readField(field, part))
                                .toList()
                        : List.of();
        };
    }

    private static boolean hasSyntaxFields(Object part) {
        return part.getClass().getPackageName().equals(Node.class.getPackageName())
                && !(part instanceof Enum<?>)
                && !(part instanceof QualifiedName);
    }

    private static Object readField(Field field, Object owner) {
        try {
            Object value = field.get(owner);
            return value == null || value instanceof NodeLocation ? Optional.empty() : value;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("Cannot read " + field, e);
        }
    }
}
