package dev.bobbin.coordinator.log;

import static dev.bobbin.coordinator.TestSupport.waitUntil;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interrupts random changes of the members with a crash, an emptied disk or a partition. The seed decides the changes, the faults and
 * the configuration entry at which each begins; the threads are real. {@code -Dmembership.seed-count} runs more seeds.
 */
class RandomMembershipTest extends MembershipTestBase {
    private static final int CHANGE_COUNT = 4;

    private enum Fault {
        RESTART,
        RESTART_WITH_EMPTY_DISK,
        PARTITION
    }

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("membership.first-seed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("membership.seed-count", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void changesSurviveFaults(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < CHANGE_COUNT; step++) {
            int targetCount = Math.clamp(memberIndexes.size() + random.nextLong(-1, 2), 3, 5);
            int addedIndex = targetCount < memberIndexes.size() ? NO_MEMBER : LogCluster.MEMBER_COUNT + step;
            int removedIndex = targetCount > memberIndexes.size() ? NO_MEMBER : pickMember(random);
            if (addedIndex != NO_MEMBER) {
                cluster.start(addedIndex);
            }
            int leaderIndex = commitNames(random.nextInt(1, 24));
            int[] victimIndexes = IntStream.of(leaderIndex, addedIndex, removedIndex, pickMember(random))
                    .filter(index -> index != NO_MEMBER)
                    .toArray();
            int victimIndex = victimIndexes[random.nextInt(victimIndexes.length)];
            AtomicInteger remainingCount = new AtomicInteger(random.nextInt(1, 7));
            cluster.beforeRequest = message -> {
                if (streamConfigurationEntries(message).findAny().isPresent()
                        && remainingCount.decrementAndGet() == 0) {
                    cluster.isolatedIndexes.add(victimIndex);
                }
            };
            waitUntil("the fault begins", () -> remainingCount.get() <= 0 || tryChange(addedIndex, removedIndex));
            remainingCount.set(0);
            injectFault(Fault.values()[random.nextInt(Fault.values().length)], victimIndex);
            changeMembers(addedIndex, removedIndex);
            commitNames(1);
            awaitMembers();
        }
    }

    private int pickMember(SplittableRandom random) {
        return Iterables.get(memberIndexes, random.nextInt(memberIndexes.size()));
    }

    /** The log must commit while the fault lasts. */
    private void injectFault(Fault fault, int victimIndex) throws IOException {
        cluster.isolatedIndexes.add(victimIndex);
        if (fault != Fault.PARTITION) {
            cluster.stop(victimIndex);
        }
        commitNames(3);
        cluster.isolatedIndexes.clear();
        if (fault == Fault.RESTART_WITH_EMPTY_DISK) {
            cluster.wipe(victimIndex);
        }
        if (fault != Fault.PARTITION) {
            cluster.start(victimIndex);
        }
    }
}
