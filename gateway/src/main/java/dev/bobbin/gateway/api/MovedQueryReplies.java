package dev.bobbin.gateway.api;

import dev.bobbin.core.error.Failure;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.security.CredentialReceipts;
import dev.bobbin.gateway.transfer.MovableReads;
import dev.bobbin.gateway.transfer.ReadMover;
import dev.bobbin.gateway.transfer.Transfer;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.StatementResponse;
import dev.bobbin.http.protocol.SubmissionTokens;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.node.ObjectNode;

/** Answers the polls of a query that has moved to another cluster. */
public final class MovedQueryReplies {
    private final ReadMover mover;
    private final MovableReads reads;

    public MovedQueryReplies(ReadMover mover, MovableReads reads) {
        this.mover = mover;
        this.reads = reads;
    }

    /** Returns the reply to {@code poll} if this gateway knows that its query has moved. */
    Optional<HttpReply> findReply(Poll poll) {
        if (poll.hasRows()) {
            reads.removeRead(poll.queryId(), poll.client().principal().createOwnerHeaders());
        }
        return mover.findKnownTransfer(poll.queryId()).map(transfer -> createReply(poll, transfer));
    }

    /** Like {@link #findReply}, but reads the store, which can have a move that this gateway has not loaded yet. */
    Optional<HttpReply> fetchReply(Poll poll) throws InterruptedException {
        return mover.verifyOwner(poll.queryId()).map(transfer -> createReply(poll, transfer));
    }

    /**
     * Returns what replaces {@code clusterReply} if its cluster no longer owns the query, or if the reply would tie the client to it without a row.
     *
     * @throws StoreUnavailableException if the owner cannot be verified
     */
    Optional<HttpReply> findReplacement(Poll poll, HttpReply clusterReply) throws InterruptedException {
        Set<String> names = poll.token() == 0 ? listPropertyNames(clusterReply) : Set.of();
        boolean last = clusterReply.headers().contains(ProtocolHeaders.LAST_RESPONSE);
        boolean isOutcome = last || names.contains("data") || clusterReply.status() == HttpStatus.NOT_FOUND_404;
        boolean mayBeRead = poll.token() == 0 && !names.contains("updateType");
        Optional<Transfer> transfer =
                isOutcome && mayBeRead ? mover.verifyOwner(poll.queryId()) : mover.findKnownTransfer(poll.queryId());
        if (transfer.isPresent()) {
            return Optional.of(createReply(poll, transfer.get()));
        }
        if (last || names.contains("data")) {
            reads.removeRead(poll.queryId(), HttpFields.EMPTY);
        } else if (mayBeRead && names.contains("columns") && !poll.client().expired()) {
            // Clients keep the first columns that they get, and those of a second run can differ.
            return Optional.of(
                    HttpReply.ofJson(clusterReply.parseJson(ObjectNode.class).without("columns")));
        }
        return Optional.empty();
    }

    boolean isAwaitingMove(Poll poll, Cluster cluster) throws InterruptedException {
        return !poll.hasRows() && mover.isAwaitingMove(cluster, poll.queryId());
    }

    /** The rows come last in a response, and are not parsed. */
    private static Set<String> listPropertyNames(HttpReply reply) {
        if (reply.status() != HttpStatus.OK_200) {
            return Set.of();
        }
        Set<String> names = new HashSet<>();
        try (JsonParser parser = Json.MAPPER.createParser(reply.body())) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                names.add(name);
                if (name.equals("data")) {
                    break;
                }
                parser.nextToken();
                parser.skipChildren();
            }
        }
        return names;
    }

    /** Only a URL that precedes the first row leads to the new query, so no client gets rows of both. */
    private static HttpReply createReply(Poll poll, Transfer transfer) {
        poll.client().principal().requireAccess(poll.queryId(), transfer.user());
        if (poll.token() == SubmissionTokens.END) {
            return new StatementResponse(poll.baseUri(), poll.queryId(), "FINISHED").detach();
        }
        if (poll.hasRows()) {
            return StatementProxy.relay(new StatementResponse(poll.baseUri(), poll.queryId(), "FAILED")
                    .fail(Failure.of(
                            GatewayErrorCode.QUERY_MOVED,
                            "Cluster %s was lost after a part of the result was sent. The query runs again as %s"
                                    .formatted(poll.queryId().getClusterId(), transfer.targetId()))));
        }
        return transfer.isSubmitterPath(CredentialReceipts.removeReceipt(poll.path()))
                ? new StatementResponse(poll.baseUri(), transfer.targetId(), "QUEUED")
                        .continueAt(poll.baseUri()
                                + CredentialReceipts.addReceipt(
                                        transfer.targetPath(), poll.client().receipt()))
                : ProcedureCalls.createAttachReply(poll.baseUri(), transfer.targetId(), poll.queryString());
    }
}
