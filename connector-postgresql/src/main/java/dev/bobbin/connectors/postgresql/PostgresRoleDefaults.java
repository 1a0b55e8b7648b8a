package dev.bobbin.connectors.postgresql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Restores the time zone and the order of date fields that the role has in PostgreSQL's own clients. The driver overrides both when it
 * connects, and the expressions of views and policies depend on them.
 */
final class PostgresRoleDefaults {
    /** In PostgreSQL's order: the role in the database, the role, the database, and all roles. */
    private static final String ROLE_SETTING = """
            SELECT substr(entry, strpos(entry, '=') + 1) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) entry
            WHERE lower(split_part(entry, '=', 1)) = ?
                AND setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user))
                AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
            ORDER BY setrole DESC, setdatabase DESC""";

    /** The server's command line outranks its files, and shows only in the source of {@code log_timezone}. */
    private static final String USABLE_FILES = """
            SELECT 'usable' FROM pg_catalog.pg_settings WHERE name = 'log_timezone' AND source <> 'command line'
                AND has_function_privilege('pg_catalog.pg_show_all_file_settings()', 'EXECUTE')""";

    private static final String FILE_SETTING = """
            SELECT setting FROM pg_catalog.pg_show_all_file_settings() WHERE lower(name) = ? AND error IS NULL ORDER BY seqno DESC""";

    private static final Pattern FIELD_ORDER = Pattern.compile("(?i)\\b(DMY|MDY|YMD|US|(Non)?Euro(pean)?)\\b");

    private PostgresRoleDefaults() {}

    /** Takes the transaction's snapshot. */
    static void applyDefaults(Connection connection) throws SQLException {
        Optional<String> zone = findValue(connection, ROLE_SETTING, "timezone");
        if (zone.isEmpty() && findValue(connection, USABLE_FILES).isPresent()) {
            zone = findValue(connection, FILE_SETTING, "timezone");
        }
        // initdb gives log_timezone the server's zone, and every role can read it.
        findValue(
                connection,
                "SELECT set_config('TimeZone', coalesce(?, current_setting('log_timezone')), true)",
                zone.orElse(null));
        Optional<String> dateStyle = findValue(connection, ROLE_SETTING, "datestyle");
        if (dateStyle.isPresent()) {
            // The driver closes a connection whose output format is not ISO.
            findValue(
                    connection,
                    "SELECT set_config('DateStyle', 'ISO' || coalesce(', ' || ?, ''), true)",
                    findFieldOrder(dateStyle.get()));
        }
    }

    private static @Nullable String findFieldOrder(String dateStyle) {
        Matcher order = FIELD_ORDER.matcher(dateStyle);
        if (order.find()) {
            return order.group();
        }
        return dateStyle.toLowerCase(Locale.ROOT).contains("german") ? "DMY" : null;
    }

    private static Optional<String> findValue(Connection connection, String query, @Nullable String... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
            }
            try (ResultSet rows = statement.executeQuery()) {
                return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
            }
        }
    }
}
