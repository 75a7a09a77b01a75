package io.tidewater.control.store;

import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to start an incarnation from the record: a first start, or a restore.
 *
 * <p>A cluster writes nothing to show that it lives. A restore asks instead: it puts a claim into the record, which a
 * live cluster's keeper erases at its next check. The incarnation is raised under the claim's ETag, so it is raised only
 * if nobody has written since. Then the leases that the old cluster's nodes may still hold are waited out.
 */
final class Founding {
    static final long POLL_MILLIS = 50;

    /** Where the attempt stands after a step. */
    enum Status {
        WAITING,
        /** The record is of the new incarnation, and no lease of an older one is left. */
        READY,
        /** Another has changed the record, so it must be read again. */
        OVERTAKEN,
        /** A live cluster has erased the claim. */
        CONTESTED
    }

    private final RecordStore records;
    private final RecordKeeper.Leader leader;
    private final RecordKeeper.Times times;
    private final Map<String, String> voters;
    private final LongSupplier clockMillis;
    private final ClusterRecord found;
    private final long nonce;
    private final @Nullable String objection;

    private RecordStore.Stored held;
    private boolean claimed;
    private boolean raised;
    private long dueMillis;

    /**
     * @param nonce random and not 0. It is the claim, and the ID of a cluster that has none
     * @param objection why only an operator can allow this, if that is known already
     */
    Founding(RecordKeeper.Surroundings around, RecordStore.Stored read, long nonce, @Nullable String objection) {
        this.records = new RecordStore(around.store());
        this.leader = around.leader();
        this.times = around.times();
        this.voters = around.voters();
        this.clockMillis = around.clockMillis();
        this.found = read.record();
        this.held = read;
        this.nonce = nonce;
        this.objection = objection == null ? objectionToOtherVoters() : objection;
    }

    /** The record that it started from. */
    ClusterRecord found() {
        return found;
    }

    RecordStore.Stored held() {
        return held;
    }

    /** After a failure, call it again. */
    Status step() {
        if (raised) {
            if (clockMillis.getAsLong() < dueMillis) {
                return Status.WAITING;
            }
            return records.read().equals(held) ? Status.READY : Status.OVERTAKEN;
        }
        boolean restoring = found.incarnation() != 0;
        if (restoring && objection == null && !claimed) {
            claimed = write(found.withClaim(nonce), times.claimMillis());
            return claimed ? Status.WAITING : Status.OVERTAKEN;
        }
        boolean listening = claimed && clockMillis.getAsLong() < dueMillis;
        long incarnation = leader.prepareFounding(
                found, listening ? "the store to show that no live cluster is using it" : objection);
        if (incarnation == 0) {
            return Status.WAITING;
        }
        long clusterId = found.clusterId() == 0 ? nonce : found.clusterId();
        // The claim stays in, or two who raised the same record at once would each take the result for their own.
        raised = write(
                found.leap(incarnation).ownedBy(clusterId, voters).withClaim(nonce),
                restoring ? times.outlastMillis() : 0);
        if (raised) {
            return Status.WAITING;
        }
        boolean erased = claimed && held.record().claim() == 0 && held.record().incarnation() == found.incarnation();
        return erased ? Status.CONTESTED : Status.OVERTAKEN;
    }

    private boolean write(ClusterRecord next, long thenWaitMillis) {
        held = records.replace(held, next);
        dueMillis = clockMillis.getAsLong() + thenWaitMillis;
        return held.record().equals(next);
    }

    /** Empty disks say nothing about a cluster whose voters are elsewhere. A record of release 0.2.0 names none. */
    private @Nullable String objectionToOtherVoters() {
        return found.voters().isEmpty() || found.voters().equals(voters)
                ? null
                : RecordKeeper.needsOperator("the store holds a cluster whose voters are at " + found.voters());
    }
}
