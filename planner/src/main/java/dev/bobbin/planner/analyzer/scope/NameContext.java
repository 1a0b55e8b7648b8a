package dev.bobbin.planner.analyzer.scope;

import com.google.common.collect.ImmutableList;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.metadata.TableResolver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the table names of a statement, or of a view's query inside it, are resolved.
 *
 * @param session has the default catalog and schema
 * @param enclosingViews outermost first, with the tables whose row filter or mask is being analyzed
 * @param insideRule whether a row filter or a mask encloses the names, also through views
 * @param inputs those of the innermost text
 */
public record NameContext(
        TableResolver resolver,
        Session session,
        List<TableName> enclosingViews,
        boolean insideRule,
        DefinitionInputs inputs) {
    NameContext(TableResolver resolver, Session session, List<TableName> enclosingViews, boolean insideRule) {
        this(resolver, session, enclosingViews, insideRule, new DefinitionInputs());
    }

    /**
     * A view never inherits the rights of an enclosing view's owner, or whoever can replace it could use them.
     *
     * @param owner null for a view that has only the user's rights
     */
    public NameContext enterView(TableName view, Session viewSession, @Nullable String owner) {
        return enterRelation(view, viewSession, resolver.metadata().withGrantor(owner), insideRule, inputs.enterView());
    }

    /**
     * The names in a row filter or a mask belong to the table's schema, since the user chooses the session's.
     *
     * @param user null for the rights of the session's user
     */
    public NameContext enterRule(TableName table, @Nullable String user) {
        return enterRelation(
                table,
                session.withSchema(table.catalog(), table.schema()),
                resolver.metadata().withReader(user),
                true,
                inputs.enterRule());
    }

    private NameContext enterRelation(
            TableName name,
            Session innerSession,
            Metadata metadata,
            boolean innerInsideRule,
            DefinitionInputs innerInputs) {
        return new NameContext(
                new TableResolver(metadata),
                innerSession,
                ImmutableList.<TableName>builder()
                        .addAll(enclosingViews)
                        .add(name)
                        .build(),
                innerInsideRule,
                innerInputs);
    }
}
