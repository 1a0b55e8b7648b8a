package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.scheduler.query.QueryOwner;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The owners whose queries and results share a limit. It also identifies that limit.
 *
 * @param groupName null for every resource group
 * @param user null for every user
 */
record QuotaScope(@Nullable String groupName, @Nullable String user) implements Predicate<QueryOwner> {
    static final QuotaScope WHOLE_SPOOL = new QuotaScope(null, null);

    @Override
    public boolean test(QueryOwner owner) {
        return (groupName == null || owner.groupName().equals(groupName))
                && (user == null || owner.user().equals(user));
    }
}
