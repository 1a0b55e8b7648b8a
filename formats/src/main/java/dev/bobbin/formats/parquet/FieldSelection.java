package dev.bobbin.formats.parquet;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.FieldColumns;
import dev.bobbin.spi.ScanRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The bindings of a scan that reads {@linkplain FieldColumns fields} of row columns.
 *
 * @param extractedFields by column, the fields whose binding is a row that has only that field. The other fields are bound like top-level columns.
 * @param pruningPredicate the part of the request's that the statistics of these bindings can decide
 */
record FieldSelection(List<ColumnBinding> bindings, Map<Integer, Column> extractedFields, Expression pruningPredicate) {
    static FieldSelection of(ParquetFooter.RowGroup rowGroup, List<ColumnBinding> rowBindings, ScanRequest request) {
        if (request.fieldsByColumn().isEmpty()) {
            return new FieldSelection(rowBindings, Map.of(), request.pruningPredicate());
        }
        List<ColumnBinding> bindings = new ArrayList<>(rowBindings);
        Map<Integer, Column> extractedFields = new HashMap<>();
        request.fieldsByColumn().forEach((index, field) -> {
            // An ORC column has no entry where its parent is null, so it cannot be read without the parent.
            Optional<ColumnBinding> direct = bindings.get(index) instanceof ColumnBinding.Stored stored
                    ? findBinding(stored.field(), field)
                            .filter(_ -> rowGroup.layoutOpener().equals(ParquetLayout.OPENER))
                    : Optional.of(bindConstant((ColumnBinding.Constant) bindings.get(index), field));
            if (direct.isEmpty()) {
                extractedFields.put(index, field);
            }
            bindings.set(
                    index,
                    direct.orElseGet(() -> new ColumnBinding.Stored(
                            FieldColumns.toNarrowRow(field), ((ColumnBinding.Stored) bindings.get(index)).field())));
        });
        // Writers disagree on whether the null count of a field includes the null rows.
        List<Expression> conjuncts = Expressions.splitConjuncts(request.pruningPredicate()).stream()
                .filter(conjunct -> !readsAny(conjunct, extractedFields.keySet())
                        && !CallProperties.containsCall(
                                conjunct,
                                call -> call.name().equals(Operators.IS_NULL)
                                        && readsAny(
                                                call, request.fieldsByColumn().keySet())))
                .toList();
        return new FieldSelection(bindings, extractedFields, Expressions.combineConjuncts(conjuncts));
    }

    private static boolean readsAny(Expression expression, Set<Integer> columns) {
        return Expressions.getReferencedColumns(expression).stream().anyMatch(columns::contains);
    }

    /** Returns empty if the file has something other than a struct on the field's path. */
    private static Optional<ColumnBinding> findBinding(ParquetField row, Column field) {
        List<String> path = FieldColumns.getPath(field);
        ParquetField stored = row;
        for (String name : path.subList(1, path.size())) {
            if (!(stored instanceof ParquetField.Struct struct)) {
                return Optional.empty();
            }
            Optional<ParquetField> child = struct.findField(name);
            if (child.isEmpty()) {
                return Optional.of(new ColumnBinding.Constant(field, Value.NULL));
            }
            stored = child.get();
        }
        return Optional.of(new ColumnBinding.Stored(field, stored));
    }

    private static ColumnBinding bindConstant(ColumnBinding.Constant row, Column field) {
        Type type = row.column().type();
        return new ColumnBinding.Constant(
                field,
                FieldColumns.extractField(field, type, Vector.of(type, List.of(row.value())))
                        .getValue(0));
    }
}
