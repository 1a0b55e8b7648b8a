package dev.bobbin.http.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QueryListingTest {
    @Test
    void finishedQueryBlocksADrainUnlessTheClusterListsItsUnreadResults() {
        QueryId queryId = new QueryId("20270108_120000_00001_t1_c1");
        List<QuerySummary> queries = List.of(new QuerySummary(
                queryId, "ann", null, "SELECT 1", "FINISHED", false, null, 0, 0, 1, 0, 0, 0, 0, 0, null, null));

        assertThat(new QueryListing(0, queries, null, null, null).listBlockingQueryIds(Set.of()))
                .containsExactly(queryId);
        assertThat(new QueryListing(0, queries, null, null, null).listBlockingQueryIds(Set.of(queryId)))
                .isEmpty();
        assertThat(new QueryListing(0, queries, List.of(), true, null).listBlockingQueryIds(Set.of()))
                .isEmpty();
    }
}
