package dev.bobbin.core.session;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The client's state for one statement. It is logged at registration, so every planner and attempt sees the same values.
 *
 * @param groups as in {@link UserIdentity}
 * @param timeZone an ID that {@link java.time.ZoneId#of} accepts
 * @param preparedStatements SQL text by statement name
 * @param startEpochMillis the value of {@code now()}
 * @param randomSeed the source of all randomness in the query
 */
public record Session(
        String user,
        @Nullable List<String> groups,
        @Nullable String source,
        @Nullable String catalog,
        @Nullable String schema,
        String timeZone,
        String locale,
        Map<String, String> properties,
        Map<String, String> preparedStatements,
        @Nullable String transactionId,
        List<String> clientTags,
        List<String> clientCapabilities,
        long startEpochMillis,
        long randomSeed) {
    public UserIdentity getIdentity() {
        return new UserIdentity(user, groups);
    }

    public Session withSchema(@Nullable String newCatalog, @Nullable String newSchema) {
        return new Session(
                user,
                groups,
                source,
                newCatalog,
                newSchema,
                timeZone,
                locale,
                properties,
                preparedStatements,
                transactionId,
                clientTags,
                clientCapabilities,
                startEpochMillis,
                randomSeed);
    }

    public Session withTimeZoneAndLocale(String newTimeZone, String newLocale) {
        return new Session(
                user,
                groups,
                source,
                catalog,
                schema,
                newTimeZone,
                newLocale,
                properties,
                preparedStatements,
                transactionId,
                clientTags,
                clientCapabilities,
                startEpochMillis,
                randomSeed);
    }

    public Session withGroups(@Nullable List<String> newGroups) {
        return new Session(
                user,
                newGroups,
                source,
                catalog,
                schema,
                timeZone,
                locale,
                properties,
                preparedStatements,
                transactionId,
                clientTags,
                clientCapabilities,
                startEpochMillis,
                randomSeed);
    }

    public Session withTransactionId(@Nullable String newTransactionId) {
        return new Session(
                user,
                groups,
                source,
                catalog,
                schema,
                timeZone,
                locale,
                properties,
                preparedStatements,
                newTransactionId,
                clientTags,
                clientCapabilities,
                startEpochMillis,
                randomSeed);
    }

    public Session withProperties(Map<String, String> newProperties) {
        return withMaps(newProperties, preparedStatements);
    }

    public Session withoutPreparedStatements() {
        return withMaps(properties, Map.of());
    }

    private Session withMaps(Map<String, String> newProperties, Map<String, String> newPreparedStatements) {
        return new Session(
                user,
                groups,
                source,
                catalog,
                schema,
                timeZone,
                locale,
                newProperties,
                newPreparedStatements,
                transactionId,
                clientTags,
                clientCapabilities,
                startEpochMillis,
                randomSeed);
    }

    /** Returns a UTC session with no properties and no prepared statements. */
    public static Session of(String user, @Nullable String catalog, @Nullable String schema, long startEpochMillis) {
        return new Session(
                user,
                List.of(),
                null,
                catalog,
                schema,
                "UTC",
                "en-US",
                Map.of(),
                Map.of(),
                null,
                List.of(),
                List.of("PARAMETRIC_DATETIME"),
                startEpochMillis,
                0);
    }
}
