package dev.bobbin.planner.statement;

import dev.bobbin.core.session.Session;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.relation.QueryAnalyzer;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.TableResolver;
import dev.bobbin.planner.syntax.ParsedStatement;
import dev.bobbin.planner.syntax.SemanticErrors;
import dev.bobbin.planner.syntax.StatementParser;
import io.trino.sql.tree.AddColumn;
import io.trino.sql.tree.Analyze;
import io.trino.sql.tree.Call;
import io.trino.sql.tree.Comment;
import io.trino.sql.tree.Commit;
import io.trino.sql.tree.CreateBranch;
import io.trino.sql.tree.CreateFunction;
import io.trino.sql.tree.CreateMaterializedView;
import io.trino.sql.tree.CreateSchema;
import io.trino.sql.tree.CreateTable;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.CreateView;
import io.trino.sql.tree.Deallocate;
import io.trino.sql.tree.Delete;
import io.trino.sql.tree.DescribeInput;
import io.trino.sql.tree.DescribeOutput;
import io.trino.sql.tree.DropBranch;
import io.trino.sql.tree.DropColumn;
import io.trino.sql.tree.DropFunction;
import io.trino.sql.tree.DropMaterializedView;
import io.trino.sql.tree.DropNotNullConstraint;
import io.trino.sql.tree.DropSchema;
import io.trino.sql.tree.DropTable;
import io.trino.sql.tree.DropView;
import io.trino.sql.tree.Execute;
import io.trino.sql.tree.ExecuteImmediate;
import io.trino.sql.tree.Explain;
import io.trino.sql.tree.ExplainAnalyze;
import io.trino.sql.tree.FastForwardBranch;
import io.trino.sql.tree.Insert;
import io.trino.sql.tree.Merge;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Prepare;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.RefreshMaterializedView;
import io.trino.sql.tree.RenameColumn;
import io.trino.sql.tree.RenameMaterializedView;
import io.trino.sql.tree.RenameTable;
import io.trino.sql.tree.RenameView;
import io.trino.sql.tree.ResetSession;
import io.trino.sql.tree.Rollback;
import io.trino.sql.tree.SetColumnType;
import io.trino.sql.tree.SetProperties;
import io.trino.sql.tree.SetSession;
import io.trino.sql.tree.SetTimeZone;
import io.trino.sql.tree.ShowBranches;
import io.trino.sql.tree.ShowCatalogs;
import io.trino.sql.tree.ShowColumns;
import io.trino.sql.tree.ShowCreate;
import io.trino.sql.tree.ShowFunctions;
import io.trino.sql.tree.ShowSchemas;
import io.trino.sql.tree.ShowSession;
import io.trino.sql.tree.ShowStats;
import io.trino.sql.tree.ShowTables;
import io.trino.sql.tree.StartTransaction;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.TableExecute;
import io.trino.sql.tree.TruncateTable;
import io.trino.sql.tree.Update;
import io.trino.sql.tree.Use;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds the parameters of a statement, and passes it to the planner for its kind. */
public final class StatementPlanner {
    private final TableResolver resolver;
    private final Session session;
    private final @Nullable String changeKey;

    /** @param changeKey the idempotency key of the statement's change, or null for a new one */
    public StatementPlanner(Metadata metadata, Session session, @Nullable String changeKey) {
        this.changeKey = changeKey;
        this.resolver = new TableResolver(metadata);
        this.session = session;
    }

    public PlannedStatement planText(String sql) {
        ParsedStatement source = StatementParser.parse(sql);
        AnalysisContext context = createContext(source, Map.of());
        if (!(source.statement() instanceof ResetSession)) {
            session.properties()
                    .keySet()
                    .forEach(name -> SessionStatements.checkCatalog(name, source.statement(), context));
        }
        return planStatement(source.statement(), context);
    }

    private PlannedStatement planStatement(Statement statement, AnalysisContext context) {
        return switch (statement) {
            case Query query -> QueryStatements.planQuery(query, context);
            case Explain explain ->
                QueryStatements.planExplain(explain, bind(explain.getStatement(), context), this::planChange);
            case ExplainAnalyze explain ->
                QueryStatements.planExplainAnalyze(bind(explain.getStatement(), context), this::planChange);
            case Execute _, ExecuteImmediate _ -> {
                BoundStatement bound = bind(statement, context);
                yield planStatement(bound.statement(), bound.context());
            }
            case Prepare prepare ->
                PreparedStatements.planPrepare(prepare, context.getSource().bodyText());
            case Deallocate deallocate -> PreparedStatements.planDeallocate(deallocate, session);
            case DescribeInput describe ->
                PreparedStatements.describeInput(describe, createContext(context.getSource(), null));
            case DescribeOutput describe ->
                PreparedStatements.describeOutput(
                        describe,
                        createContext(context.getSource(), null),
                        prepared -> planStatement(prepared.statement(), createContext(prepared, null)));
            case Use use -> SessionStatements.planUse(use, context);
            case SetSession set -> SessionStatements.planSet(set, context);
            case SetTimeZone set -> SessionStatements.planSetTimeZone(set, context);
            case ResetSession reset -> SessionStatements.planReset(reset);
            case StartTransaction start -> SessionStatements.planStartTransaction(start, session);
            case Commit _ -> SessionStatements.planEndTransaction("COMMIT", statement, session);
            case Rollback _ -> SessionStatements.planEndTransaction("ROLLBACK", statement, session);
            case ShowCatalogs show -> ShowStatements.showCatalogs(show, context);
            case ShowSchemas show -> ShowStatements.showSchemas(show, context);
            case ShowTables show -> ShowStatements.showTables(show, context);
            case ShowBranches show -> ShowStatements.showBranches(show, context);
            case ShowColumns show -> ShowStatements.showColumns(show, context);
            case ShowFunctions show -> ShowStatements.showFunctions(show, context);
            case ShowSession show -> ShowStatements.showSession(show, context);
            case ShowCreate show
            when show.getType() == ShowCreate.Type.FUNCTION -> FunctionStatements.showCreate(show, context);
            case ShowCreate show -> TableDescriptions.showCreate(show, context);
            case ShowStats show -> TableDescriptions.showStats(show, context);
            case Call call ->
                IdempotentWrites.planOnce(call, context, () -> Optional.of(Procedures.planCall(call, context)))
                        .orElseThrow();
            default ->
                planChange(statement, context)
                        .orElseThrow(() -> SemanticErrors.createUnsupportedSyntaxError(statement));
        };
    }

    /** Returns nothing for a statement that does not change a catalog. Planning a change has no effect. */
    private Optional<PlannedStatement> planChange(Statement statement, AnalysisContext context) {
        return IdempotentWrites.planOnce(statement, context, () -> planNewChange(statement, context));
    }

    private Optional<PlannedStatement> planNewChange(Statement statement, AnalysisContext context) {
        AlterStatements alterations = new AlterStatements(statement, context);
        return Optional.ofNullable(
                switch (statement) {
                    case CreateSchema create -> SchemaStatements.planCreate(create, context);
                    case DropSchema drop -> SchemaStatements.planDrop(drop, context);
                    case CreateTable create -> TableStatements.planCreate(create, context);
                    case CreateTableAsSelect create -> TableStatements.planCreateAs(create, context);
                    case DropTable drop -> TableStatements.planDrop(drop, context);
                    case RenameTable rename -> TableStatements.planRename(rename, context);
                    case Insert insert -> RowStatements.planInsert(insert, context);
                    case Delete delete -> RowStatements.planDelete(delete, context);
                    case TruncateTable truncate -> RowStatements.planTruncate(truncate, context);
                    case CreateView create ->
                        ViewStatements.planCreate(create, createContext(context.getSource(), Map.of()));
                    case DropView drop -> ViewStatements.planDrop(drop, context);
                    case RenameView rename -> ViewStatements.planRename(rename, context);
                    case CreateFunction create ->
                        FunctionStatements.planCreate(create, createContext(context.getSource(), Map.of()));
                    case CreateMaterializedView create ->
                        MaterializedViewStatements.planCreate(create, createContext(context.getSource(), Map.of()));
                    case RefreshMaterializedView refresh -> MaterializedViewStatements.planRefresh(refresh, context);
                    case DropMaterializedView drop -> MaterializedViewStatements.planDrop(drop, context);
                    case RenameMaterializedView rename -> MaterializedViewStatements.planRename(rename, context);
                    case DropFunction drop -> FunctionStatements.planDrop(drop, context);
                    case Update update -> RowStatements.planUpdate(update, context);
                    case Merge merge -> RowStatements.planMerge(merge, context);
                    case AddColumn add -> alterations.planAddColumn(add);
                    case DropColumn drop -> alterations.planDropColumn(drop);
                    case RenameColumn rename -> alterations.planRenameColumn(rename);
                    case SetColumnType set -> alterations.planSetColumnType(set);
                    case DropNotNullConstraint drop -> alterations.planDropNotNull(drop);
                    case SetProperties set -> alterations.planSetProperties(set);
                    case Comment comment -> alterations.planComment(comment);
                    case CreateBranch create -> alterations.planCreateBranch(create);
                    case DropBranch drop -> alterations.planDropBranch(drop);
                    case FastForwardBranch forward -> alterations.planFastForward(forward);
                    case Analyze analyze -> AnalyzeStatement.planAnalyze(analyze, context);
                    case TableExecute execute -> TableProcedures.planExecute(execute, context);
                    default -> null;
                });
    }

    /** Replaces EXECUTE by the statement that it runs. */
    private BoundStatement bind(Statement statement, AnalysisContext context) {
        return switch (statement) {
            case Execute execute ->
                bindParameters(
                        PreparedStatements.getStatement(execute.getName(), session),
                        execute.getParameters(),
                        statement);
            case ExecuteImmediate execute ->
                bindParameters(
                        StatementParser.parse(execute.getStatement().getValue()), execute.getParameters(), statement);
            default -> new BoundStatement(statement, context);
        };
    }

    private BoundStatement bindParameters(ParsedStatement target, List<? extends Node> arguments, Node node) {
        PreparedStatements.checkPreparable(target.statement());
        return new BoundStatement(
                target.statement(),
                createContext(
                        target,
                        PreparedStatements.bindParameters(
                                target.statement(), arguments, node, createContext(target, Map.of()))));
    }

    private AnalysisContext createContext(
            ParsedStatement source, @Nullable Map<NodeRef<Parameter>, Expression> parameterValues) {
        return new AnalysisContext(QueryAnalyzer::analyzeQuery, resolver, session, source, parameterValues)
                .withChangeKey(changeKey);
    }
}
