package io.tidewater.derived.read;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Lets reads wait for the nodes that take over from failed leaders. Those make the lost pieces once, where every read would scan all their
 * rows. Any thread may call. See journal/steady-ring.md.
 */
final class Successors {
    /** About twice what a failover takes. If none comes, later reads do not wait. */
    static final long FAILOVER_MILLIS = 2_500;

    /** Reads that find leaders missing within this time of each other have met the same failure. */
    private static final long SAME_FAILURE_MILLIS = 10_000;

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final long patienceMillis;

    // Guarded by this.
    private Deadline failureEnds = Deadline.afterMillis(0);
    private Deadline patienceEnds = failureEnds;

    Successors(long patienceMillis) {
        this.patienceMillis = patienceMillis;
    }

    /** It takes at most half of the time that is left. */
    void await(BooleanSupplier areMissing, Deadline deadline) {
        if (!areMissing.getAsBoolean()) {
            return;
        }
        Deadline limit = patience().atMostMillis(deadline.remainingMillis() / 2);
        while (!limit.hasPassed() && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(POLL_NANOS);
            if (!areMissing.getAsBoolean()) {
                forgetFailure();
                return;
            }
        }
    }

    private synchronized Deadline patience() {
        if (failureEnds.hasPassed()) {
            patienceEnds = Deadline.afterMillis(patienceMillis);
        }
        failureEnds = Deadline.afterMillis(SAME_FAILURE_MILLIS);
        return patienceEnds;
    }

    private synchronized void forgetFailure() {
        failureEnds = Deadline.afterMillis(0);
    }

    /** Whether one of the ranges has a leader that is down or late. */
    static boolean areMissing(ClusterState state, Set<String> late, long tableId, PositionRanges ranges) {
        TablePlacement table = state.table(tableId);
        return IntStream.range(0, ranges.size())
                .map(ranges::partition)
                // Nobody leads the partition of edits.
                .filter(partition -> partition < table.assignments().size())
                .mapToObj(table::leader)
                .anyMatch(leader -> {
                    Member member = state.members().get(leader);
                    return member == null || !member.state().isRunning() || late.contains(leader);
                });
    }
}
