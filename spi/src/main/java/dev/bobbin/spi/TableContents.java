package dev.bobbin.spi;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import java.util.List;

/** The session-independent description of one version of a stored table. */
public interface TableContents extends TableDescription {
    /** @param session that in which {@code filter} is evaluated on partition values */
    List<Split> listSplits(Session session, List<Column> columns, Expression filter);
}
