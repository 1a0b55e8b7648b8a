package dev.bobbin.metastore.thrift;

import com.google.common.collect.Lists;
import dev.bobbin.metastore.MetastoreCalls;
import dev.bobbin.metastore.MetastoreColumn;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * An {@code alter_table} request that the server applies only while a parameter of the table has an expected value. Hive 2.3.10 and 4.0 check
 * that condition (HIVE-26882); other versions ignore it.
 */
public final class ConditionalTableUpdate {
    private static final String CONFLICT_MESSAGE = "The table has been modified";
    private static final int INVALID_OPERATION_FIELD = 1;
    private static final int META_EXCEPTION_FIELD = 2;

    private final ThriftClient client;
    private final MetastoreCalls calls;
    private final ThriftStruct table;
    private final String conditionKey;

    ConditionalTableUpdate(ThriftClient client, MetastoreCalls calls, ThriftStruct table, String conditionKey) {
        this.client = client;
        this.calls = calls;
        this.table = table;
        this.conditionKey = conditionKey;
    }

    public Map<String, String> getParameters() {
        return table.getStringMap(ThriftModel.TABLE_PARAMETERS);
    }

    public List<MetastoreColumn> getColumns() {
        return ThriftModel.toTable(table).storage().columns();
    }

    /** Returns this request with {@code columns} in the table's storage descriptor. */
    public ConditionalTableUpdate withColumns(List<MetastoreColumn> columns) {
        List<ThriftStruct> structs = columns.stream()
                .map(column -> column.comment() == null
                        ? ThriftStruct.of(column.name(), column.type())
                        : ThriftStruct.of(column.name(), column.type(), column.comment()))
                .toList();
        return new ConditionalTableUpdate(
                client,
                calls,
                table.withField(
                        ThriftModel.TABLE_STORAGE,
                        table.getStruct(ThriftModel.TABLE_STORAGE).withField(ThriftModel.STORAGE_COLUMNS, structs)),
                conditionKey);
    }

    /** Sends a false condition with a new partition key. Every version refuses the key, so the request has no effect, and the error shows which check came first. */
    public boolean isConditionChecked() {
        ThriftStruct invalid = table.withField(
                ThriftModel.TABLE_PARTITION_KEYS,
                Lists.asList(
                        ThriftStruct.of("bobbin_probe", "string"),
                        table.getList(ThriftModel.TABLE_PARTITION_KEYS, ThriftStruct.class)
                                .toArray()));
        return isConflict(calls.call(
                "check for conditional updates",
                UncheckedIOException.class::isInstance,
                () -> sendRequest(invalid, "bobbin_probe")));
    }

    /**
     * Sends the request once, and returns false if the parameter does not have {@code expectedValue}.
     *
     * @throws UnsupportedOperationException if the server refused it. After any other exception, its effect is unknown.
     */
    public boolean replaceParameters(String expectedValue, Map<String, String> parameters) {
        ThriftStruct result = sendRequest(table.withField(ThriftModel.TABLE_PARAMETERS, parameters), expectedValue);
        if (result.fields().isEmpty() || isConflict(result)) {
            return result.fields().isEmpty();
        }
        if (result.fields().containsKey(INVALID_OPERATION_FIELD)) {
            throw new UnsupportedOperationException(
                    result.getStruct(INVALID_OPERATION_FIELD).getString(1));
        }
        throw new IllegalStateException(result.getStruct(META_EXCEPTION_FIELD).getString(1));
    }

    private static boolean isConflict(ThriftStruct result) {
        return result.getStruct(META_EXCEPTION_FIELD).getString(1).contains(CONFLICT_MESSAGE);
    }

    private ThriftStruct sendRequest(ThriftStruct newTable, String expectedValue) {
        ThriftStruct context = ThriftStruct.of(Map.of(
                "DO_NOT_UPDATE_STATS",
                "true",
                "expected_parameter_key",
                conditionKey,
                "expected_parameter_value",
                expectedValue));
        return client.callMethod(
                "alter_table_with_environment_context",
                ThriftStruct.of(
                        table.getString(ThriftModel.TABLE_DATABASE),
                        table.getString(ThriftModel.TABLE_NAME),
                        newTable,
                        context));
    }
}
