package dev.bobbin.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;

/** The SQL function {@code row_checksum}: the CRC-32C of its arguments. The checksum of a file is the sum over its replicated rows. */
final class RowChecksum extends Function {
    private RowChecksum() {}

    static void registerFunction(Connection connection) throws SQLException {
        Function.create(connection.unwrap(SQLiteConnection.class), "row_checksum", new RowChecksum());
    }

    /** Returns the expression for the checksum of the row {@code rowName}, which has the columns of {@code table}. */
    static String formatRowChecksum(Statement statement, String table, String rowName) throws SQLException {
        return StoreReplica.listColumns(statement, table).stream()
                .filter(column -> !column.equals("source_rowid"))
                .map(column -> rowName + "." + column)
                .collect(Collectors.joining(", ", "row_checksum(", ")"));
    }

    /** Returns the expression that computes the checksum of a file from its rows. */
    static String formatFileChecksum(Statement statement, String tablePrefix) throws SQLException {
        List<String> sums = new ArrayList<>();
        for (String name : StoreReplica.listChecksumTables(statement, tablePrefix)) {
            sums.add("(SELECT coalesce(sum(%s), 0) FROM %s)".formatted(formatRowChecksum(statement, name, name), name));
        }
        return String.join(" + ", sums);
    }

    /** Returns the value of {@code row_checksum(text)}. */
    static long computeChecksum(String text) {
        Hasher hasher = Hashing.crc32c().newHasher();
        addValue(hasher, Codes.SQLITE_TEXT, text.getBytes(UTF_8));
        return hasher.hash().padToLong();
    }

    private static void addValue(Hasher hasher, int type, byte @Nullable [] value) {
        hasher.putInt(type);
        if (value != null) {
            hasher.putInt(value.length).putBytes(value);
        }
    }

    @Override
    protected void xFunc() throws SQLException {
        Hasher hasher = Hashing.crc32c().newHasher();
        for (int index = 0; index < args(); index++) {
            addValue(hasher, value_type(index), value_blob(index));
        }
        result(hasher.hash().padToLong());
    }
}
