package dev.bobbin.gateway.cluster;

import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.OutgoingRequest;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/** A cluster of release 0.3.0 commits only while a gateway renews its lease of 3 s. The gateways are upgraded first, so its drain needs this. */
final class LegacyCommitLease {
    private static final String PATH = "/v1/commit-lease";

    private final LeaderClient leader;
    private String tokenJson = "{\"term\": -1, \"clockMillis\": 0}";
    private long termWithoutLease = -1;

    LegacyCommitLease(LeaderClient leader) {
        this.leader = leader;
    }

    void renewLease() throws InterruptedException {
        Optional<Long> term = leader.findReport().map(LeaderReport::term);
        if (term.isEmpty()) {
            // An emptied cluster of another release can reach the same term.
            termWithoutLease = -1;
        } else if (term.get() != termWithoutLease) {
            leader.sendOnce(
                            new OutgoingRequest("PUT", PATH, HttpFields.EMPTY, tokenJson),
                            Deadline.after(Duration.ZERO))
                    .ifPresent(reply -> {
                        if (reply.status() == HttpStatus.OK_200) {
                            tokenJson = reply.getText();
                        } else if (reply.status() == HttpStatus.NOT_FOUND_404) {
                            termWithoutLease = term.get();
                        }
                    });
        }
    }
}
