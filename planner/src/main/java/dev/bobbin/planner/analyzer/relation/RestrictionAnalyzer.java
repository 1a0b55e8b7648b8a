package dev.bobbin.planner.analyzer.relation;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.ConnectorProperties;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzer.expression.ExpressionAnalyzer;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.ExpressionScope;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.NameContext;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.metadata.TableRestriction;
import dev.bobbin.planner.metadata.TableRestriction.RuleExpression;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the row filter and the column rules of a table or view. The filter and the masks see the stored values of all columns. */
final class RestrictionAnalyzer {
    private static final Logger LOG = LoggerFactory.getLogger(RestrictionAnalyzer.class);

    private final TableName name;
    private final Relation source;
    private final AnalysisContext context;
    private boolean needsRuleSession;

    private RestrictionAnalyzer(TableName name, Relation source, AnalysisContext context) {
        this.name = name;
        this.source = source;
        this.context = context;
    }

    /** Returns {@code rows} as a view that protects what they hide. */
    static AnalyzedNode createSecureView(AnalyzedNode rows, boolean needsRuleSession, AnalysisContext context) {
        return new AnalyzedNode.SecureView(
                rows,
                needsRuleSession
                        ? context.getResolver()
                                .metadata()
                                .getRuleSession()
                                .timeZone()
                                .getId()
                        : null);
    }

    /** Returns the part of {@code source} that the user may read. */
    static Relation restrictRelation(TableName name, Relation source, AnalysisContext context) {
        if (isRestrictionLifted(name, context)) {
            return source;
        }
        return context.getResolver()
                .metadata()
                .findRestriction(name)
                .map(new RestrictionAnalyzer(name, source, context)::applyRestriction)
                .orElse(source);
    }

    private static boolean isRestrictionLifted(TableName name, AnalysisContext context) {
        List<TableName> views = context.getNames().enclosingViews();
        return !views.isEmpty() && context.getResolver().metadata().isRestrictionLifted(name, views.getLast());
    }

    /**
     * Records a reference to {@code name} in the inputs of the enclosing text. It refuses the session properties that could map the
     * hidden values of a table to its visible columns.
     */
    static void recordRead(TableName name, boolean isTable, AnalysisContext context) {
        Metadata metadata = context.getResolver().metadata();
        DefinitionInputs inputs = context.getNames().inputs();
        inputs.addRelation(metadata.isDeniedToUser(name) || isRestrictionLifted(name, context));
        if (Metadata.isBuiltIn(name)) {
            inputs.addBuiltInTable();
        }
        Set<String> properties = ConnectorProperties.listReadValues(context.getSession(), name.catalog())
                .keySet();
        if (isTable && !properties.isEmpty()) {
            String reason = "depends on the session properties %s. Reset them".formatted(properties);
            if (!metadata.canReadDirectly(name) && !context.getNames().insideRule() && !metadata.isDeniedToUser(name)) {
                throw createDeviationError("The restriction of table " + name, reason);
            }
            inputs.addDeviation(reason);
        }
    }

    static BobbinException createDeviationError(String subject, String deviation) {
        return new BobbinException(
                StandardErrorCode.PERMISSION_DENIED,
                "Access Denied: %s cannot be applied, because it %s".formatted(subject, deviation));
    }

    private Relation applyRestriction(TableRestriction restriction) {
        context.addPrivilegedRead();
        checkRequiredColumns(restriction);
        AnalyzedNode rows = restriction.filter() == null
                ? source.node()
                : new AnalyzedNode.Filter(
                        source.node(),
                        analyzeExpression(
                                restriction.filter(),
                                SimpleType.BOOLEAN,
                                SemanticErrorCode.INVALID_ROW_FILTER,
                                "The row filter"));
        List<Field> allowedFields = new ArrayList<>();
        // A file's path has partition values, and the positions of rows count the filtered ones.
        List<Field> deniedFields = new ArrayList<>(source.hiddenFields().stream()
                .map(field -> copyField(field, true))
                .toList());
        List<Expression> values = new ArrayList<>();
        for (Field field : source.fields()) {
            String column = requireNonNull(field.name());
            if (restriction.isDenied(column)) {
                deniedFields.add(copyField(field, true));
                context.getNames().inputs().addDeniedColumn(column.toLowerCase(Locale.ROOT));
            } else {
                allowedFields.add(copyField(field, false));
                values.add(restriction
                        .findMask(column)
                        .map(mask -> analyzeExpression(
                                mask,
                                field.symbol().type(),
                                SemanticErrorCode.INVALID_COLUMN_MASK,
                                "The mask for column " + column))
                        .orElse(field.symbol()));
            }
        }
        if (allowedFields.isEmpty()) {
            throw new BobbinException(
                    StandardErrorCode.PERMISSION_DENIED, "Access Denied: cannot read any column of table " + name);
        }
        // A denied column keeps its name, which could otherwise resolve to a column of an outer query, but has no
        // values.
        deniedFields.forEach(
                field -> values.add(ExpressionFactory.createNull(field.symbol().type())));
        List<ColumnReference> symbols = Stream.concat(allowedFields.stream(), deniedFields.stream())
                .map(Field::symbol)
                .toList();
        AnalyzedNode result =
                createSecureView(new AnalyzedNode.Project(rows, symbols, values), needsRuleSession, context);
        List<ColumnReference> maskedColumns = allowedFields.stream()
                .filter(field ->
                        restriction.findMask(requireNonNull(field.name())).isPresent())
                .map(Field::symbol)
                .toList();
        context.getNames().inputs().addRestrictedRelation(result, restriction.filter() != null, maskedColumns);
        return new Relation(result, allowedFields, deniedFields);
    }

    private void checkRequiredColumns(TableRestriction restriction) {
        Set<String> missingColumns = new TreeSet<>(restriction.requiredColumns());
        source.fields()
                .forEach(field ->
                        missingColumns.remove(requireNonNull(field.name()).toLowerCase(Locale.ROOT)));
        if (!missingColumns.isEmpty()) {
            LOG.warn(
                    "Table {} lacks the columns {} of an access rule. Correct each name, or set \"optional\": true",
                    name,
                    missingColumns);
            throw new BobbinException(
                    SemanticErrorCode.INVALID_COLUMN_MASK,
                    "An access rule has a column that table %s lacks. The coordinator's log has its name"
                            .formatted(name));
        }
    }

    private Field copyField(Field field, boolean denied) {
        return new Field(
                field.qualifier(),
                field.name(),
                context.createSymbol(field.symbol().type()),
                new Field.Origin(name, requireNonNull(field.name()), denied));
    }

    private Expression analyzeExpression(RuleExpression rule, Type type, ErrorCode errorCode, String subject) {
        if (context.getNames().enclosingViews().contains(name)) {
            throw new BobbinException(errorCode, "%s of table %s is recursive".formatted(subject, name));
        }
        NameContext names = context.getNames().enterRule(name, rule.user());
        Expression expression = analyzeText(rule.parseExpression(), names, type, errorCode, subject);
        needsRuleSession |= DeviationFinder.checkRule(
                expression, errorCode == SemanticErrorCode.INVALID_ROW_FILTER, source.node(), names.inputs(), context);
        Optional<String> deviation = names.inputs().findDeviation();
        if (deviation.isPresent()) {
            throw createDeviationError("%s of table %s".formatted(subject, name), deviation.get());
        }
        return expression;
    }

    private Expression analyzeText(Node node, NameContext names, Type type, ErrorCode errorCode, String subject) {
        ExpressionScope scope = ExpressionScope.of(context, Scope.createRoot().withRelation(source), subject);
        try {
            return context.analyzeWithNames(
                    names,
                    () -> ExpressionFactory.coerce(ExpressionAnalyzer.analyze(node, scope), type, node, subject));
        } catch (BobbinException e) {
            // The message can quote the rule, and name what the user cannot read.
            LOG.warn(
                    "{} of table {} failed for user {}: {}",
                    subject,
                    name,
                    context.getSession().user(),
                    e.getMessage());
            if (e.getFailure().type() != ErrorType.USER_ERROR) {
                throw new BobbinException(Redaction.redactFailure(e.getFailure()), e);
            }
            throw new BobbinException(
                    errorCode,
                    "%s of table %s is invalid. The coordinator's log has the reason".formatted(subject, name));
        }
    }
}
