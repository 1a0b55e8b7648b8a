package dev.bobbin.formats.parquet;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;
import static java.util.Objects.requireNonNull;

import dev.bobbin.formats.parquet.ParquetField.Header;
import dev.bobbin.formats.parquet.ParquetField.Repetition;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** Builds a tree of {@link ParquetField}s from a footer's depth-first list of schema elements. */
final class SchemaParser {
    private static final int MAX_DEPTH = 200;

    private record Node(
            SchemaElement element, List<Node> children, int leafIndex, int definitionLevel, int repetitionLevel) {
        boolean isRepeated() {
            return element.repetition_type == FieldRepetitionType.REPEATED;
        }

        Repetition getRepetition() {
            return new Repetition(definitionLevel, repetitionLevel);
        }

        Header createHeader(int nonNullLevel) {
            return new Header(
                    element.name.toLowerCase(Locale.ROOT),
                    element.name,
                    element.isSetField_id() ? element.field_id : ParquetField.NO_ID,
                    nonNullLevel);
        }
    }

    private final Iterator<SchemaElement> elements;
    private int leafCount;

    private SchemaParser(List<SchemaElement> elements) {
        this.elements = elements.iterator();
    }

    static ParquetField.Struct parse(List<SchemaElement> elements) {
        SchemaParser parser = new SchemaParser(elements);
        Node root = parser.readNode(0, 0, 0);
        checkFormat(!parser.elements.hasNext(), "the schema has elements outside its root");
        return toStruct(root);
    }

    private Node readNode(int depth, int parentDefinitionLevel, int parentRepetitionLevel) {
        checkFormat(elements.hasNext(), "the schema ends inside a group");
        if (depth > MAX_DEPTH) {
            throw new ParquetErrors.UnsupportedFeatureException("more than " + MAX_DEPTH + " levels of nesting");
        }
        SchemaElement element = elements.next();
        if (element.logicalType != null && !element.logicalType.isSet()) {
            // The annotation is from a newer version of the format, which says to read the physical type.
            element.unsetLogicalType();
        }
        FieldRepetitionType repetition = depth == 0 ? FieldRepetitionType.REQUIRED : element.repetition_type;
        checkFormat(repetition != null, "a field has no repetition");
        int definitionLevel = parentDefinitionLevel + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1);
        int repetitionLevel = parentRepetitionLevel + (repetition == FieldRepetitionType.REPEATED ? 1 : 0);
        List<Node> children = new ArrayList<>();
        for (int i = 0; i < element.num_children; i++) {
            children.add(readNode(depth + 1, definitionLevel, repetitionLevel));
        }
        boolean leaf = depth > 0 && children.isEmpty();
        checkFormat(!leaf || element.type != null, "a field has neither a type nor children");
        return new Node(element, children, leaf ? leafCount++ : -1, definitionLevel, repetitionLevel);
    }

    /** A repeated field outside a list or a map is a non-null list of non-null elements. */
    private static ParquetField toField(Node node) {
        if (node.isRepeated()) {
            return new ParquetField.ListField(
                    node.createHeader(node.definitionLevel() - 1), node.getRepetition(), toSingleField(node));
        }
        return toSingleField(node);
    }

    private static ParquetField toSingleField(Node node) {
        SchemaElement element = node.element();
        Header header = node.createHeader(node.definitionLevel());
        if (node.children().isEmpty()) {
            return new ParquetField.Primitive(header, element, node.leafIndex(), node.repetitionLevel(), false);
        }
        Node entry = node.children().getFirst();
        if (node.children().size() > 1 || !entry.isRepeated()) {
            return toStruct(node);
        }
        if (isMap(element) && entry.children().size() == 2) {
            return new ParquetField.MapField(
                    header,
                    entry.getRepetition(),
                    toField(entry.children().getFirst()),
                    toField(entry.children().getLast()));
        }
        if (isMap(element) || isList(element)) {
            ParquetField item =
                    isWrapper(node, entry) ? toField(entry.children().getFirst()) : toSingleField(entry);
            return new ParquetField.ListField(header, entry.getRepetition(), item);
        }
        return toStruct(node);
    }

    /** Applies the format's compatibility rules: in a legacy list, the repeated field is itself the element. */
    private static boolean isWrapper(Node list, Node entry) {
        String name = requireNonNull(entry.element().name);
        return entry.children().size() == 1
                && !entry.children().getFirst().isRepeated()
                && !name.equals("array")
                && !name.equals(list.element().name + "_tuple");
    }

    private static ParquetField.Struct toStruct(Node node) {
        return ParquetField.Struct.markAmbiguousFields(
                node.createHeader(node.definitionLevel()),
                node.children().stream().map(SchemaParser::toField).toList());
    }

    private static boolean isList(SchemaElement element) {
        return element.converted_type == ConvertedType.LIST
                || (element.logicalType != null && element.logicalType.isSetLIST());
    }

    private static boolean isMap(SchemaElement element) {
        return element.converted_type == ConvertedType.MAP
                || element.converted_type == ConvertedType.MAP_KEY_VALUE
                || (element.logicalType != null && element.logicalType.isSetMAP());
    }
}
