package dev.bobbin.benchmark.promise.history;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A statement as a client sends it.
 *
 * @param name equal for statements that have the same answer
 * @param timeout the time after which the client abandons the query, which is a violation
 * @param allowedErrorNames the errors that the statement itself may cause
 */
public record ClientQuery(
        String name,
        String user,
        String sql,
        Map<String, String> sessionProperties,
        Duration timeout,
        Set<String> allowedErrorNames) {
    public static final String DEFAULT_USER = "promise-check";

    /** The prefix of the users whose queries arrive at a given rate. */
    public static final String ANALYST_PREFIX = "analyst-";

    /** The prefix of the users that a resource group limits to one attempt. */
    public static final String LIMITED_PREFIX = "limited-";

    public static ClientQuery create(String name, String sql, Map<String, String> sessionProperties) {
        return new ClientQuery(name, DEFAULT_USER, sql, sessionProperties, Duration.ofMinutes(10), Set.of());
    }

    /** Returns whether the query mostly waits behind its user's other queries. */
    public boolean isLimited() {
        return user.startsWith(LIMITED_PREFIX);
    }

    /** Returns whether the query spools only a few kilobytes. */
    boolean isSmall() {
        return name.equals("short_aggregate");
    }

    /** The call that resumes an INSERT has the name of that statement. */
    public boolean changesTable() {
        return sql.startsWith("INSERT ") || name.equals("insert") || isCreateTableAs() || canConflict();
    }

    private boolean isCreateTableAs() {
        return sql.startsWith("CREATE TABLE ") && sql.contains(" AS ");
    }

    /** Returns whether the statement replaces rows or files, so that a concurrent commit can fail it. */
    boolean canConflict() {
        return sql.startsWith("MERGE ") || isOptimize();
    }

    boolean isOptimize() {
        return sql.endsWith(" EXECUTE optimize");
    }

    /** Returns false for a statement that only changes a catalog. */
    boolean needsTasks() {
        return !sql.startsWith("CREATE SCHEMA ")
                && !sql.startsWith("DROP TABLE ")
                && (!sql.startsWith("CREATE TABLE ") || isCreateTableAs())
                && !sql.matches("CALL \\w+\\.system\\..*");
    }

    public ClientQuery withUser(String newUser) {
        return new ClientQuery(name, newUser, sql, sessionProperties, timeout, allowedErrorNames);
    }

    /** Returns a call of a procedure of {@code system.runtime}, with this query's name, user and session. */
    public ClientQuery withCall(String procedureName, String argument) {
        String call = "CALL system.runtime.%s('%s')".formatted(procedureName, argument.replace("'", "''"));
        return new ClientQuery(name, user, call, sessionProperties, timeout, allowedErrorNames);
    }

    public ClientQuery withSessionProperty(String property, String value) {
        Map<String, String> properties = new HashMap<>(sessionProperties);
        properties.put(property, value);
        return new ClientQuery(name, user, sql, Map.copyOf(properties), timeout, allowedErrorNames);
    }

    public ClientQuery withTimeout(Duration newTimeout) {
        return new ClientQuery(name, user, sql, sessionProperties, newTimeout, allowedErrorNames);
    }

    public ClientQuery withAllowedErrors(Set<String> errorNames) {
        return new ClientQuery(name, user, sql, sessionProperties, timeout, errorNames);
    }
}
