package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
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
 * Restores the time zone and the order of date fields that the role has in PostgreSQL's own clients. The driver overrides the order when it
 * connects, and the zone unless a {@link StartupMessageFilter} removes it. The expressions of views and policies depend on them.
 */
final class PostgresRoleDefaults {
    /** In PostgreSQL's order: the role in the database, the role, the database, and all roles. */
    private static final String ROLE_SETTING = """
            SELECT substr(entry, strpos(entry, '=') + 1) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) entry
            WHERE lower(split_part(entry, '=', 1)) = ?
                AND setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user))
                AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
            ORDER BY setrole DESC, setdatabase DESC""";

    private static final String CLIENT_ZONE =
            "SELECT setting FROM pg_catalog.pg_settings WHERE name = 'TimeZone' AND source = 'client'";

    private static final Pattern FIELD_ORDER = Pattern.compile("(?i)\\b(DMY|MDY|YMD|US|(Non)?Euro(pean)?)\\b");

    private PostgresRoleDefaults() {}

    /**
     * Takes the transaction's snapshot.
     *
     * @param maySendJvmZone whether the connection may bypass the {@link StartupMessageFilter}
     */
    static void applyDefaults(Connection connection, boolean maySendJvmZone) throws SQLException {
        if (maySendJvmZone && findValue(connection, CLIENT_ZONE).isPresent()) {
            String zone = findValue(connection, ROLE_SETTING, "timezone")
                    .orElseThrow(
                            () -> new BobbinException(
                                    ConnectorErrorCode.JDBC_NON_TRANSIENT_ERROR,
                                    "A connection with socketFactory or gssEncMode hides the server's time zone. Set one with ALTER ROLE ... SET timezone"));
            findValue(connection, "SELECT set_config('TimeZone', ?, true)", zone);
        }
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
