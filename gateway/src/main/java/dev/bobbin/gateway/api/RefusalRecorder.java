package dev.bobbin.gateway.api;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.history.QueryHistory;
import dev.bobbin.gateway.queue.QueuedQuery;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.SessionHeaders;
import dev.bobbin.http.protocol.StatementResponse;
import java.util.Optional;
import org.eclipse.jetty.http.HttpFields;
import tools.jackson.databind.node.ObjectNode;

/** Gives a statement that is refused at its POST an ID and an entry in the history, from which its event and usage follow. */
record RefusalRecorder(QueryHistory history) {
    /** The length of the name can be the reason for the refusal, and the store indexes it. */
    private static final int MAX_USER_LENGTH = 500;

    /** Returns {@code reply}, with the new ID if it is a refusal. */
    HttpReply recordIfRefused(HttpReply reply, String sql, Principal principal, HttpFields requestHeaders) {
        return StatementResponse.findRefusal(reply)
                .map(failure -> {
                    Session session = readSession(principal, requestHeaders);
                    QueryId queryId = QueuedQuery.createQueryId(session.startEpochMillis());
                    history.addRefusal(
                            QuerySummary.ofQueued(queryId, session, sql, null).withFailure(failure));
                    return HttpReply.ofJson(reply.parseJson(ObjectNode.class).put("id", queryId.value()));
                })
                .orElse(reply);
    }

    private static Session readSession(Principal principal, HttpFields headers) {
        String user = Texts.truncate(
                Optional.ofNullable(headers.get(ProtocolHeaders.USER))
                        .filter(name -> !name.isBlank() && principal.hasAccess(name))
                        .orElse(principal.user()),
                MAX_USER_LENGTH,
                "...");
        long nowEpochMillis = System.currentTimeMillis();
        try {
            return SessionHeaders.parseSession(
                    HttpFields.build(headers).remove(ProtocolHeaders.GROUPS).put(ProtocolHeaders.USER, user),
                    nowEpochMillis,
                    0);
        } catch (BobbinException _) {
            return Session.of(user, null, null, nowEpochMillis);
        }
    }
}
