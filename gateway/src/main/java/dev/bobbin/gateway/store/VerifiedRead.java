package dev.bobbin.gateway.store;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs a query of the embedded store on its {@link StoreReplica} too, so that a damaged or missing row is never served. */
final class VerifiedRead {
    private static final Pattern REPLICATED_TABLE =
            Pattern.compile("(?<=FROM )(%s)\\b".formatted(String.join("|", StoreReplica.DATA_TABLES)));

    private VerifiedRead() {}

    static boolean readsReplicatedTable(String sql) {
        return REPLICATED_TABLE.matcher(sql).find();
    }

    /**
     * Returns empty if the two results differ. The files commit one after the other, so that proves damage only if
     * {@code excludeWriters} is true. After an {@code SQLException}, the connection may have an open transaction.
     */
    static <T> Optional<List<T>> readRows(
            PreparedStatement query,
            String sql,
            Database.RowMapper<T> mapper,
            @Nullable Object[] parameters,
            boolean excludeWriters)
            throws SQLException {
        Connection connection = query.getConnection();
        try (Statement control = connection.createStatement()) {
            if (!StoreReplica.isAttached(control)) {
                return Optional.of(Database.mapRows(query, mapper, parameters));
            }
            control.execute(excludeWriters ? "BEGIN IMMEDIATE" : "BEGIN");
            try (PreparedStatement replicaQuery = connection.prepareStatement(
                    REPLICATED_TABLE.matcher(sql).replaceAll(StoreReplica.TABLE_PREFIX + "$0"))) {
                Optional<List<T>> rows = computeChecksum(query, parameters) == computeChecksum(replicaQuery, parameters)
                        ? Optional.of(Database.mapRows(query, mapper, parameters))
                        : Optional.empty();
                control.execute("ROLLBACK");
                return rows;
            } catch (RuntimeException e) {
                control.execute("ROLLBACK");
                throw e;
            }
        }
    }

    /** The checksum does not depend on the order of the rows, since the two files can have different plans. */
    private static long computeChecksum(PreparedStatement query, @Nullable Object[] parameters) throws SQLException {
        long checksum = 0;
        try (ResultSet rows = Database.bindParameters(query, parameters).executeQuery()) {
            while (rows.next()) {
                Hasher hasher = Hashing.murmur3_128().newHasher();
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    byte[] value = rows.getBytes(column);
                    hasher.putBoolean(value == null);
                    if (value != null) {
                        hasher.putInt(value.length).putBytes(value);
                    }
                }
                checksum += hasher.hash().asLong();
            }
        }
        return checksum;
    }
}
