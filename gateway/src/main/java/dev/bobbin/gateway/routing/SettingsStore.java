package dev.bobbin.gateway.routing;

import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.store.StoredJson;
import java.sql.SQLException;
import java.util.function.UnaryOperator;

/** The tables of clusters and routing rules. */
public final class SettingsStore {
    private final Database database;

    public SettingsStore(Database database) {
        this.database = database;
    }

    public Settings load() {
        return new Settings(
                database.query(
                        "SELECT cluster_id, definition_json FROM cluster_definition ORDER BY cluster_id",
                        StoredJson.createRowMapper("cluster_definition", ClusterDefinition.class)),
                database
                        .query("SELECT rules_json FROM routing_rules", row -> RoutingRules.parse(row.getString(1)))
                        .stream()
                        .findFirst()
                        .orElseThrow(SettingsStore::createMissingRulesError));
    }

    public void saveCluster(ClusterDefinition cluster) {
        String json = StoredJson.encode(cluster);
        if (database.update(
                        "INSERT INTO cluster_definition VALUES (?, ?) ON CONFLICT (cluster_id) DO NOTHING",
                        cluster.id(),
                        json)
                == 0) {
            database.update(
                    "UPDATE cluster_definition SET definition_json = ? WHERE cluster_id = ?", json, cluster.id());
        }
    }

    /** Replaces the cluster's definition, if it has one, unless another gateway changes it meanwhile. */
    public void updateCluster(String clusterId, UnaryOperator<ClusterDefinition> change) {
        for (String json : database.query(
                "SELECT definition_json FROM cluster_definition WHERE cluster_id = ?",
                row -> row.getString(1),
                clusterId)) {
            ClusterDefinition current =
                    StoredJson.decode(json, ClusterDefinition.class, "cluster_definition " + clusterId);
            database.update(
                    "UPDATE cluster_definition SET definition_json = ? WHERE cluster_id = ? AND definition_json = ?",
                    StoredJson.encode(change.apply(current)),
                    clusterId,
                    json);
        }
    }

    public void deleteCluster(String clusterId) {
        database.update("DELETE FROM cluster_definition WHERE cluster_id = ?", clusterId);
    }

    public void saveRules(RoutingRules rules) {
        if (database.update("UPDATE routing_rules SET rules_json = ?", StoredJson.encode(rules)) == 0) {
            throw createMissingRulesError();
        }
    }

    private static StoreUnavailableException createMissingRulesError() {
        return new StoreUnavailableException(
                new SQLException("The row of table routing_rules is missing, as during a pg_restore"));
    }
}
