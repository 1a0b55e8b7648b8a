package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.Update;
import dev.bobbin.connectors.iceberg.schema.IcebergViews;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.spi.View;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.view.ViewMetadata;

/** The changes of views. */
public final class ViewChange {
    private ViewChange() {}

    public record CreateView(QualifiedName name, View view, SaveMode mode) implements CatalogChange {
        @Override
        public CommitDecision decideUpdate(CommitAttempt attempt) {
            Metastore metastore = attempt.metastore();
            ViewMetadata base = metastore.findView(name).orElse(null);
            if (base != null && mode == SaveMode.IGNORE) {
                return CommitDecision.NO_EFFECT;
            }
            if (base == null || mode == SaveMode.FAIL) {
                CatalogChecks.checkNameAvailable(metastore, name);
            }
            return CommitDecision.of(new Update.PutView(
                    name,
                    mode == SaveMode.REPLACE ? base : null,
                    IcebergViews.toDefinition(view, base, attempt.key())));
        }

        @Override
        public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
            return findViewEffect(metastore, name, key);
        }
    }

    public record CommentView(QualifiedName name, String uuid, TableAlteration.SetComment change)
            implements CatalogChange {
        @Override
        public CommitDecision decideUpdate(CommitAttempt attempt) {
            ViewMetadata base = attempt.metastore()
                    .findView(name)
                    .filter(found -> found.uuid().equals(uuid))
                    .orElseThrow(() -> CatalogChecks.createMissingError("View", name));
            if (base.currentVersion().representations().size() > 1) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED, "View %s has texts in several dialects".formatted(name));
            }
            View view = IcebergViews.describeView(name, base);
            Map<String, String> columnComments = new HashMap<>(view.columnComments());
            if (change.column() != null) {
                if (view.columns().stream().noneMatch(column -> column.name().equals(change.column()))) {
                    throw new BobbinException(
                            StandardErrorCode.COLUMN_NOT_FOUND,
                            "Column '%s' does not exist".formatted(change.column()));
                }
                columnComments.remove(change.column());
                if (change.comment() != null) {
                    columnComments.put(change.column(), change.comment());
                }
            }
            if (!attempt.metastore().hasLedger()) {
                return CommitDecision.of(new Update.PutView(
                        name, base, IcebergViews.setCommentProperty(name, base, change, attempt.key())));
            }
            View commented = new View(
                    view.sql(),
                    view.columns(),
                    view.catalog(),
                    view.schema(),
                    view.owner(),
                    change.column() == null ? change.comment() : view.comment(),
                    columnComments,
                    view.outerNames());
            return CommitDecision.of(
                    new Update.PutView(name, base, IcebergViews.toDefinition(commented, base, attempt.key())));
        }

        @Override
        public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
            return findViewEffect(metastore, name, key);
        }
    }

    private static Optional<ChangeOutcome> findViewEffect(Metastore metastore, QualifiedName name, String key) {
        return CatalogChange.toEffect(metastore
                .findView(name)
                .filter(found -> key.equals(found.properties().get(Metastore.KEY_PROPERTY)))
                .isPresent());
    }
}
