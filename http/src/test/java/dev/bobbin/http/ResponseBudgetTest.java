package dev.bobbin.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
    private static final long MEGABYTE = 1 << 20;

    private final ResponseBudget budget = new ResponseBudget(8 * MEGABYTE, 20 * MEGABYTE);

    @Test
    void userAtTheLimitWaitsAndOthersDoNot() throws InterruptedException {
        ResponseBudget.Lease first = budget.openLease("slow");
        ResponseBudget.Lease refused = budget.openLease("slow");
        assertThat(first.tryResize(2 * MEGABYTE)).isTrue();
        assertThat(budget.openLease("slow").tryResize(2 * MEGABYTE)).isTrue();

        assertThat(refused.tryResize(MEGABYTE)).isFalse();
        assertThat(refused.awaitRoom(Duration.ZERO)).isFalse();
        assertThat(budget.openLease("slow").tryResize(1000)).isTrue();
        assertThat(budget.openLease("other").tryResize(MEGABYTE)).isTrue();

        first.release();
        assertThat(first.tryResize(MEGABYTE)).isFalse();
        assertThat(refused.awaitRoom(Duration.ZERO)).isTrue();
    }

    @Test
    void oversizedResponsesTakeTurnsAndDelayNoOrdinaryOne() {
        ResponseBudget.Lease first = budget.openLease("user");
        ResponseBudget.Lease second = budget.openLease("other");

        assertThat(first.tryResize(20 * MEGABYTE)).isTrue();
        assertThat(second.tryResize(20 * MEGABYTE)).isFalse();
        assertThat(budget.openLease("user").tryResize(MEGABYTE)).isTrue();

        first.release();
        assertThat(second.tryResize(20 * MEGABYTE)).isTrue();
    }

    @Test
    void unreadOversizedResponsesLeaveRoomForAnotherUser() {
        assertThat(budget.openLease("slow").tryResize(5 * MEGABYTE)).isTrue();
        assertThat(budget.openLease("slow").tryResize(5 * MEGABYTE)).isTrue();
        assertThat(budget.openLease("slow").tryResize(5 * MEGABYTE)).isFalse();

        assertThat(budget.openLease("other").tryResize(10 * MEGABYTE)).isTrue();
        assertThat(budget.openLease("third").tryResize(3 * MEGABYTE)).isFalse();
    }

    @Test
    void spilledResponsesDelayOnlyTheirOwnUser() {
        ResponseBudget.Lease last = budget.openLease("slow");
        for (int index = 0; index < 5; index++) {
            last = budget.openLease("slow");
            assertThat(last.tryResize(20 * MEGABYTE)).isTrue();
            last.releaseHeap();
        }
        assertThat(budget.openLease("slow").tryResize(20 * MEGABYTE)).isFalse();

        ResponseBudget.Lease other = budget.openLease("other");
        assertThat(other.tryResize(20 * MEGABYTE)).isTrue();
        other.release();
        last.release();
        assertThat(budget.openLease("slow").tryResize(20 * MEGABYTE)).isTrue();
    }

    @Test
    @ExpectedFailure("stalled-reader-blocks-large-pages")
    void spilledResponsesOfManyUsersDelayNoOtherUser() {
        for (int index = 0; index < 10; index++) {
            ResponseBudget.Lease lease = budget.openLease("slow" + index);
            var _ = lease.tryResize(20 * MEGABYTE);
            lease.releaseHeap();
        }
        assertThat(budget.openLease("other").tryResize(20 * MEGABYTE)).isTrue();
    }

    @Test
    void responseThatNeverFitsFailsByName() {
        ResponseBudget.Lease lease = budget.openLease("user");

        assertThat(lease.tryResize(21 * MEGABYTE)).isFalse();
        assertThatThrownBy(() -> lease.awaitRoom(Duration.ZERO))
                .isInstanceOf(BobbinException.class)
                .hasMessageContaining("select smaller rows");
    }
}
