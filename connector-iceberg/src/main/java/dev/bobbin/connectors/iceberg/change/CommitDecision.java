package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.Update;
import org.apache.iceberg.TableMetadata;

/** An update, and the outcome of the change if the update succeeds. */
public record CommitDecision(Update update, ChangeOutcome outcome) {
    static final CommitDecision NO_EFFECT = of(new Update.None());

    static CommitDecision of(Update update) {
        return new CommitDecision(update, ChangeOutcome.ofRows(0, null));
    }

    static CommitDecision ofMetadata(QualifiedName name, TableMetadata base, TableMetadata updated) {
        return updated.changes().isEmpty() ? NO_EFFECT : of(new Update.PutTable(name, base, updated));
    }
}
