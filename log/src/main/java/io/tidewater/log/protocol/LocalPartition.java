package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.log.replica.Replica;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.log.LogMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This node's role in one partition. At any time it follows one leader, recovers, leads, or does none of these.
 *
 * <p>Nothing here is stored. A restarted node takes its fence from the controller, assumes that it granted a lease, and
 * does not count until it has caught up.
 */
final class LocalPartition {
    static final long UNKNOWN_HOLDER = 0;

    /** With this many replicas, the followers together are a quorum that meets every other. */
    static final int VOUCHING_REPLICAS = 3;

    /** A lease that was granted to an earlier leader. */
    private record Grant(long holderRunId, long untilMillis) {}

    /** What this node had left of its lease when the leader of that epoch fenced it. */
    record Loan(int epoch, LogMark end, long untilMillis) {}

    final LocalTable table;
    final Replica replica;

    /** Once this record is fsynced, the replica has caught up. */
    long catchUpTarget = Long.MAX_VALUE;

    /** Whether it led, and may hold accepted rows that its successor has yet to fetch. */
    boolean owesTail;

    /** Its log has gained no record from another node since this time. */
    long receivedMillis;

    @Nullable
    Leadership leadership;

    /** From the start of this node's recovery until it serves. */
    @Nullable
    InterimLease interim;

    private @Nullable Loan loan;

    private final Set<LocalPartition> behind;
    private @Nullable Assignment lastWritten;
    private boolean counts;
    private boolean newcomer;
    private boolean gaveUpLog;
    private int fence;
    private int servingEpoch;
    private long stoppedRunId;
    private int stoppedBelowEpoch;
    private long vouchedNumber;
    private @Nullable FollowerSession leader;
    private final List<Grant> grants = new ArrayList<>(1);

    /** It keeps itself in {@code behind} while it does not count. */
    LocalPartition(
            LocalTable table, Replica replica, int fence, long inheritedLeaseUntilMillis, Set<LocalPartition> behind) {
        this.behind = behind;
        this.table = table;
        this.replica = replica;
        this.fence = fence;
        grants.add(new Grant(UNKNOWN_HOLDER, inheritedLeaseUntilMillis));
        behind.add(this);
    }

    PartitionId id() {
        return replica.id();
    }

    Assignment assignment() {
        return table.assignments.get(id().partition());
    }

    /** Is told of each assignment that a later one has replaced, and keeps the one in whose epoch its log ends. */
    void noteEnded(Assignment ended) {
        if (ended.epoch() == replica.summary().lastEpoch()) {
            lastWritten = ended;
        }
    }

    /** The last assignment under which this run has seen its log grow. Any number of epochs that never started may have followed. */
    @Nullable
    Assignment lastWritten() {
        return lastWritten;
    }

    /** Whether it has caught up, and so is sure to hold all that it ever acknowledged. */
    boolean counts() {
        return counts;
    }

    /**
     * Notes that this run has seen an assignment without this node, so no commit depends on what the node acknowledged
     * before. It therefore counts toward a recovery however little it has copied yet.
     */
    void markNewcomer() {
        newcomer = true;
    }

    /** It has fsynced the whole log of a leader of this run's fence or later. */
    void caughtUp() {
        if (!counts) {
            counts = true;
            // An earlier run may have vouched for any of it.
            vouch(replica.lastNumber());
            behind.remove(this);
        }
    }

    /** Gives up the log for another, after which it has to catch up again. */
    void discard() {
        endInterim();
        counts = false;
        // A log that is not whole has acknowledged only what was committed without it.
        gaveUpLog |= replica.isWhole();
        behind.add(this);
        catchUpTarget = Long.MAX_VALUE;
        replica.discard();
    }

    /** Nothing of a lower epoch is taken. */
    int fence() {
        return fence;
    }

    boolean follows(FollowerSession followerSession, int epoch) {
        return followerSession.equals(leader) && epoch == fence;
    }

    void follow(FollowerSession followerSession) {
        leader = followerSession;
        owesTail = false;
    }

    void heardServing(long nowMillis) {
        servingEpoch = fence;
        receivedMillis = nowMillis;
    }

    /** Whether it is one of just two followers of this epoch, and its log is the start of that leader's. */
    boolean mayVouch(int epoch, long nowMillis) {
        Assignment assignment = assignment();
        return epoch == fence
                && counts
                && servingEpoch == epoch
                && assignment.epoch() == epoch
                && assignment.replicas().size() == VOUCHING_REPLICAS
                && leader != null
                && nowMillis < leader.grantedUntilMillis() + LogTiming.STAND_IN_MILLIS
                && replica.isWhole()
                && Position.epoch(replica.last().position()) == epoch;
    }

    /** Whether its log ends in an epoch that has served, and whose leader had to reckon with vouching. */
    boolean followedVouchingLeader() {
        return lastWritten != null
                && lastWritten.epoch() == servingEpoch
                && lastWritten.replicas().size() == VOUCHING_REPLICAS
                && Position.epoch(replica.last().position()) == servingEpoch;
    }

    void vouch(long number) {
        vouchedNumber = Math.max(vouchedNumber, number);
    }

    /** In this epoch it has helped to vouch for no record beyond this one. */
    long vouchedNumber() {
        return vouchedNumber;
    }

    /** Hears that a run has answered the fence of this epoch. */
    void noteStopped(long runId, int epoch) {
        if (epoch >= stoppedBelowEpoch) {
            stoppedRunId = runId;
            stoppedBelowEpoch = epoch;
        }
    }

    /** The predecessor that has answered this epoch's fence, or {@link #UNKNOWN_HOLDER}. */
    long stoppedFor(int epoch) {
        return epoch == stoppedBelowEpoch ? stoppedRunId : UNKNOWN_HOLDER;
    }

    /** Whether that run is known to rely no more on any lease or acknowledgment of this epoch. */
    boolean hasStopped(long runId, int epoch) {
        return runId == stoppedRunId && epoch < stoppedBelowEpoch;
    }

    /** Shuts out the leader so far, on behalf of the given run, and remembers how long it may still rely on this node. */
    void raiseFence(int epoch, long byRunId, long nowMillis) {
        if (epoch <= fence) {
            return;
        }
        int ended = fence;
        fence = epoch;
        vouchedNumber = 0;
        catchUpTarget = Long.MAX_VALUE;
        if (interim != null && interim.epoch < epoch) {
            endInterim();
        }
        loan = leadership == null ? null : leadership.lendTo(epoch);
        if (loan != null) {
            // Whoever hears that this node has stopped does not wait for its lease, and so must hear of the borrower's.
            grants.add(new Grant(byRunId, nowMillis + LogTiming.LEASE_GRANTED_MILLIS));
        }
        stopLeadership();
        if (leader != null) {
            grants.add(new Grant(leader.runId(), leader.grantedUntilMillis()));
            // Its other partitions would all start over, which one that has stopped by itself is spared.
            if (leader.runId() != byRunId && !hasStopped(leader.runId(), ended)) {
                leader.endSession();
            }
        }
        leader = null;
        grants.removeIf(grant -> grant.untilMillis() <= nowMillis);
        if (!replica.isWhole()) {
            replica.discard();
        }
    }

    PartitionMessage.Fenced answerFence(long nowMillis) {
        List<PartitionMessage.Lease> leases = grants.stream()
                .map(grant -> new PartitionMessage.Lease(grant.holderRunId(), grant.untilMillis() - nowMillis))
                .toList();
        boolean intactNewcomer = newcomer && !gaveUpLog;
        return new PartitionMessage.Fenced(
                replica.summary(), replica.mark(replica.durableNumber()), intactNewcomer || counts, leases);
    }

    /** For the leader of this epoch, which has fenced it. */
    @Nullable
    Loan loanTo(int epoch) {
        return loan != null && loan.epoch() == epoch ? loan : null;
    }

    void endInterim() {
        if (interim != null) {
            interim.withdraw();
            interim = null;
        }
    }

    /** Whether it may hold the only copy of accepted rows. */
    boolean owesRows() {
        return owesTail || (leadership != null && leadership.owesRows());
    }

    /** Tells this node's leadership to wind up. False while it is finishing writes, which a fence would leave uncertain. */
    boolean readyToYield(int epoch) {
        return leadership == null || leadership.epoch() >= epoch || leadership.retire();
    }

    void stopLeading() {
        endInterim();
        stopLeadership();
    }

    private void stopLeadership() {
        if (leadership != null) {
            leadership.stop();
            leadership = null;
        }
    }
}
