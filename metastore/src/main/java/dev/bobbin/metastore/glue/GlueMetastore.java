package dev.bobbin.metastore.glue;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import dev.bobbin.metastore.HiveMetastore;
import dev.bobbin.metastore.KeyConstraint;
import dev.bobbin.metastore.MetastoreCalls;
import dev.bobbin.metastore.MetastorePartition;
import dev.bobbin.metastore.MetastoreTable;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.glue.GlueClient;
import software.amazon.awssdk.services.glue.model.Database;
import software.amazon.awssdk.services.glue.model.EntityNotFoundException;
import software.amazon.awssdk.services.glue.model.FederationSourceRetryableException;
import software.amazon.awssdk.services.glue.model.InvalidInputException;
import software.amazon.awssdk.services.glue.model.InvalidStateException;
import software.amazon.awssdk.services.glue.model.OperationTimeoutException;

/** A Glue Data Catalog. Credentials come from the default chain of the AWS SDK, as those of S3 do. */
public final class GlueMetastore implements HiveMetastore {
    private static final int PARTITION_PAGE_SIZE = 1000;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

    private final Supplier<GlueClient> client;
    private final @Nullable String catalogId;
    private final MetastoreCalls calls;

    public GlueMetastore(String region, @Nullable URI endpoint, @Nullable String catalogId, MetastoreCalls calls) {
        this.catalogId = catalogId;
        this.calls = calls;
        client = Suppliers.memoize(() -> GlueClient.builder()
                .region(Region.of(region))
                .endpointOverride(endpoint)
                .httpClientBuilder(Apache5HttpClient.builder())
                .overrideConfiguration(overrides -> overrides
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .apiCallTimeout(ATTEMPT_TIMEOUT.multipliedBy(2)))
                .build());
    }

    @Override
    public List<String> listDatabases() {
        return call(
                "list its schemas",
                () -> client.get().getDatabasesPaginator(request -> request.catalogId(catalogId)).stream()
                        .flatMap(page -> page.databaseList().stream())
                        .map(Database::name)
                        .toList());
    }

    @Override
    public List<String> listNames(String database, boolean selectsViews) {
        return listRelations(database, selectsViews).stream()
                .map(MetastoreTable::name)
                .toList();
    }

    @Override
    public List<MetastoreTable> listTables(String database) {
        return listRelations(database, false);
    }

    private List<MetastoreTable> listRelations(String database, boolean selectsViews) {
        return callIfExists(
                        "list the tables of " + database,
                        () -> client
                                .get()
                                .getTablesPaginator(
                                        request -> request.catalogId(catalogId).databaseName(database))
                                .stream()
                                .flatMap(page -> page.tableList().stream())
                                .map(table -> GlueModel.toTable(database, table))
                                .filter(table -> table.isView() == selectsViews)
                                .toList())
                .orElse(List.of());
    }

    @Override
    public Optional<MetastoreTable> findTable(String database, String name) {
        return callIfExists(
                        "load %s.%s".formatted(database, name),
                        () -> GlueModel.toTable(
                                database,
                                client.get()
                                        .getTable(request -> request.catalogId(catalogId)
                                                .databaseName(database)
                                                .name(name))
                                        .table()))
                .filter(table -> table.name().equals(name));
    }

    @Override
    public List<MetastorePartition> listPartitions(
            MetastoreTable table, List<KeyConstraint> constraints, Predicate<List<String>> filter, int maxCount) {
        String expression = GlueModel.formatExpression(table.partitionKeys(), constraints);
        return call("list the partitions of " + table.getQualifiedName(), () -> {
            try {
                return fetchPartitions(table, expression, filter, maxCount);
            } catch (InvalidInputException | InvalidStateException e) {
                // Glue refuses a key that is a reserved word, and a numeric key of a table that has a NULL partition.
                return fetchPartitions(table, "", filter, maxCount);
            }
        });
    }

    private List<MetastorePartition> fetchPartitions(
            MetastoreTable table, String expression, Predicate<List<String>> filter, int maxCount) {
        return client
                .get()
                .getPartitionsPaginator(request -> request.catalogId(catalogId)
                        .databaseName(table.database())
                        .tableName(table.name())
                        .expression(Strings.emptyToNull(expression))
                        .maxResults(PARTITION_PAGE_SIZE))
                .stream()
                .flatMap(page -> page.partitions().stream())
                .filter(partition -> filter.test(partition.values()))
                .limit(maxCount)
                .map(GlueModel::toPartition)
                .sorted(Comparator.comparing(MetastorePartition::values, MetastorePartition.VALUE_ORDER))
                .toList();
    }

    @Override
    public Optional<Long> findDistinctCount(MetastoreTable table, String column) {
        return call(
                "load the statistics of " + table.getQualifiedName(),
                () -> client
                        .get()
                        .getColumnStatisticsForTable(request -> request.catalogId(catalogId)
                                .databaseName(table.database())
                                .tableName(table.name())
                                .columnNames(column))
                        .columnStatisticsList()
                        .stream()
                        .findFirst()
                        .flatMap(statistics -> GlueModel.findDistinctCount(statistics.statisticsData())));
    }

    private <T> Optional<T> callIfExists(String action, Supplier<T> request) {
        return call(action, () -> {
            try {
                return Optional.of(request.get());
            } catch (EntityNotFoundException _) {
                return Optional.empty();
            }
        });
    }

    private <T> T call(String action, Supplier<T> request) {
        return calls.call(
                action,
                failure -> failure instanceof SdkClientException
                        || failure instanceof OperationTimeoutException
                        || failure instanceof FederationSourceRetryableException
                        || (failure instanceof AwsServiceException e
                                && (e.isThrottlingException() || e.statusCode() >= 500)),
                request);
    }
}
