package dev.bobbin.planner.metadata;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import dev.bobbin.planner.syntax.StatementParser;
import dev.bobbin.spi.View;
import io.trino.sql.tree.CreateFunction;
import io.trino.sql.tree.FunctionSpecification;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The SQL functions of schemas, as one user sees them. Each overload is stored as a view with a reserved name, so it is created, replaced,
 * dropped and backed up by the same atomic steps.
 */
public final class StoredFunctions {
    private static final String VIEW_PREFIX = "bobbin_function_";
    private static final int DIGEST_LENGTH = 20;
    private static final Pattern VIEW_NAME = Pattern.compile(VIEW_PREFIX + "[0-9a-f]{" + 2 * DIGEST_LENGTH + "}");

    /** @param sql the text from the keyword FUNCTION on, as written */
    public record Definition(String sql, FunctionSpecification specification) {}

    private final Metadata metadata;
    private final FunctionPath path;

    StoredFunctions(Metadata metadata, FunctionPath path) {
        this.metadata = metadata;
        this.path = path;
    }

    /** Catalogs store this name, so its derivation must not change. */
    public static TableName getViewName(TableName function, List<Type> parameterTypes) {
        return new TableName(
                function.catalog(),
                function.schema(),
                getViewPrefix(function)
                        + computeDigest(parameterTypes.stream()
                                .map(TypeNames::getQuotedName)
                                .collect(Collectors.joining(","))));
    }

    public static View createView(TableName function, String sql) {
        return new View(
                sql,
                List.of(new Column(function.table(), VarcharType.VARCHAR)),
                function.catalog(),
                function.schema(),
                null,
                "A SQL function of Bobbin",
                Map.of());
    }

    static boolean isViewName(String name) {
        return name.startsWith(VIEW_PREFIX) && VIEW_NAME.matcher(name).matches();
    }

    /** Returns the function that a statement creates, drops or shows. */
    public TableName resolveName(QualifiedName name, Node node) {
        SchemaName schema = path.defaultSchema();
        if (name.getPrefix().isPresent()) {
            return TableName.resolve(name, metadata.getSession(), node);
        }
        if (schema == null) {
            throw createError(
                    StandardErrorCode.NOT_SUPPORTED,
                    node,
                    "Function '%s' needs a catalog and a schema, since sql.default-function-schema is not set",
                    name);
        }
        return new TableName(schema.catalog(), schema.schema(), name.getSuffix());
    }

    /** Returns the functions that a call of {@code name} can mean, in the order of their precedence. */
    public List<TableName> listCandidates(QualifiedName name, Session session) {
        List<String> parts = name.getParts();
        List<SchemaName> schemas = switch (parts.size()) {
            case 1 -> path.schemas();
            case 2 ->
                List.of(new SchemaName(
                        Strings.nullToEmpty(session.catalog()).toLowerCase(Locale.ROOT), parts.getFirst()));
            case 3 -> List.of(new SchemaName(parts.getFirst(), parts.get(1)));
            default -> List.of();
        };
        return schemas.stream()
                .map(schema -> new TableName(schema.catalog(), schema.schema(), name.getSuffix()))
                .toList();
    }

    List<String> listPathSchemas() {
        return path.schemas().stream()
                .map(schema -> schema.catalog() + "." + schema.schema())
                .toList();
    }

    public List<Definition> listOverloads(TableName function) {
        List<Definition> overloads = readDefinitions(function.getSchemaName(), getViewPrefix(function));
        overloads.forEach(overload -> metadata.reportRestriction(function, overload.sql()));
        return overloads;
    }

    public List<Definition> listFunctions(SchemaName schema) {
        return readDefinitions(schema, VIEW_PREFIX);
    }

    /** Returns whether {@code function} exists, and the user may not call it. */
    public boolean isDenied(TableName function) {
        SchemaName schema = function.getSchemaName();
        return !metadata.canCallFunctions(schema)
                && !Redaction.callRedacting(true, () -> readStoredDefinitions(schema, getViewPrefix(function)))
                        .isEmpty();
    }

    private List<Definition> readDefinitions(SchemaName schema, String viewPrefix) {
        return metadata.canCallFunctions(schema) ? readStoredDefinitions(schema, viewPrefix) : List.of();
    }

    private List<Definition> readStoredDefinitions(SchemaName schema, String viewPrefix) {
        return metadata.findStoredSchema(schema.catalog(), schema.schema()).stream()
                .flatMap(catalog -> catalog.listViews(schema.schema()).stream()
                        .filter(name -> name.startsWith(viewPrefix) && isViewName(name))
                        .flatMap(name -> catalog.findView(schema.schema(), name).stream()))
                .map(view -> parseDefinition(schema, view.sql()))
                .toList();
    }

    private static Definition parseDefinition(SchemaName schema, String sql) {
        if (!(StatementParser.parse("CREATE " + sql).statement() instanceof CreateFunction create)
                || create.getSpecification().getStatement().isEmpty()) {
            throw new BobbinException(
                    SemanticErrorCode.INVALID_VIEW,
                    "A view of schema %s has the name of a stored function, but another text".formatted(schema));
        }
        return new Definition(sql, create.getSpecification());
    }

    private static String getViewPrefix(TableName function) {
        return VIEW_PREFIX + computeDigest(function.table());
    }

    private static String computeDigest(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_LENGTH);
    }
}
