package dev.bobbin.planner.analyzer.scope;

import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the analysis of one text has met: of a statement, a view, a stored function, a row filter or a mask. A text that hides rows from the
 * user is refused if it has a deviation, which is a reason why it can mean something else for this user than for its author.
 */
public final class DefinitionInputs {
    private record Restriction(boolean isFiltered, List<ColumnReference> maskedColumns) {
        static final Restriction NONE = new Restriction(false, List.of());
    }

    private final boolean isRule;
    /** The text whose meaning depends on this one. The meaning of a rule is checked on its own. */
    private final @Nullable DefinitionInputs dependent;

    private final IdentityHashMap<AnalyzedNode, Restriction> restrictedRelations;
    private final Set<String> deniedColumns = new HashSet<>();
    private final OuterNames outerNames = new OuterNames();
    private @Nullable String deviation;
    private boolean readsRelation;
    private boolean readsBuiltInTable;
    private boolean readsDeniedRelation;

    DefinitionInputs() {
        this(false, null, new IdentityHashMap<>());
    }

    private DefinitionInputs(
            boolean isRule,
            @Nullable DefinitionInputs dependent,
            IdentityHashMap<AnalyzedNode, Restriction> restrictedRelations) {
        this.isRule = isRule;
        this.dependent = dependent;
        this.restrictedRelations = restrictedRelations;
    }

    DefinitionInputs enterView() {
        return new DefinitionInputs(false, this, restrictedRelations);
    }

    DefinitionInputs enterRule() {
        return new DefinitionInputs(true, null, restrictedRelations);
    }

    /** @param reason completes "it ...", and names nothing that the user cannot read */
    public void addDeviation(String reason) {
        if (deviation == null) {
            deviation = reason;
        }
        if (dependent != null) {
            dependent.addDeviation(reason);
        }
    }

    public Optional<String> findDeviation() {
        return Optional.ofNullable(deviation);
    }

    /** @param isDenied whether only another user's rights allow reading the table or view, or reading it without a restriction */
    public void addRelation(boolean isDenied) {
        readsRelation = true;
        readsDeniedRelation |= isDenied;
    }

    public void addBuiltInTable() {
        readsBuiltInTable = true;
    }

    public boolean readsBuiltInTable() {
        return readsBuiltInTable;
    }

    public boolean readsDeniedRelation() {
        return readsDeniedRelation;
    }

    /** Adds the result of a row filter or of masks. */
    public void addRestrictedRelation(AnalyzedNode node, boolean isFiltered, List<ColumnReference> maskedColumns) {
        restrictedRelations.put(node, new Restriction(isFiltered, maskedColumns));
    }

    public boolean isFilteredRelation(AnalyzedNode node) {
        return restrictedRelations.getOrDefault(node, Restriction.NONE).isFiltered();
    }

    public List<ColumnReference> listMaskedColumns(AnalyzedNode node) {
        return restrictedRelations.getOrDefault(node, Restriction.NONE).maskedColumns();
    }

    /** Adds the lower-case name of a denied column of a table that the text reads. A sub-query in FROM does not pass it on. */
    public void addDeniedColumn(String name) {
        deniedColumns.add(name);
    }

    public boolean isDeniedColumn(String name) {
        return deniedColumns.contains(name);
    }

    /** Adds a {@code *} or a TABLE query over {@code relation}, whose denied columns would shift the others and merge distinct rows. */
    public void addAllColumns(Relation relation, List<String> prefix) {
        if (relation.hiddenFields().stream()
                .anyMatch(field -> field.origin() != null
                        && field.origin().denied()
                        && field.hasQualifier(prefix)
                        && deniedColumns.contains(field.getLowerCaseName()))) {
            addDeviation("has a * that covers a denied column");
        }
    }

    public OuterNames getOuterNames() {
        return outerNames;
    }

    /** In a rule, a name that a lookup table has lost would otherwise resolve to the restricted table. */
    public boolean needsQualifiedOuterColumns() {
        return isRule && readsRelation;
    }
}
