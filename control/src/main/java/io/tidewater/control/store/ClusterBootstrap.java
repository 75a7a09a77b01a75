package io.tidewater.control.store;

import io.tidewater.spi.cluster.History;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to start a new incarnation of the cluster from the store's record: a first start, or a restore after the
 * voters have lost their disks.
 *
 * <p>From the store, a cluster that is cut off looks dead. So a restore needs an operator, unless all voters run in the
 * very {@link ListenerIdentity}s of the recorded ones. A machine can be cloned with its memory, so it also asks: it puts a claim into
 * the record, which a live cluster's keeper erases at its next check. The incarnation is raised under the claim's ETag, so it is raised only
 * if nobody has written since. Then the leases that the old cluster's nodes may still hold are waited out.
 * If an earlier leader has got that far and gives its incarnation up, there is nobody to ask, and only the rest of its wait is left.
 * If it has died instead, the voters that witnessed its incarnation stand in for the operator.
 */
final class ClusterBootstrap {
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
    private final InstantSource wallClock;
    private final ClusterRecord found;
    private final long nonce;
    private final long historyId;
    private final @Nullable String objection;
    private final PendingIncarnation pendingIncarnation;
    private final PendingIncarnation.Voters others;

    /** When the last lease ends, if the record's incarnation has been given up before it started. */
    private OptionalLong leasesEndMillis = OptionalLong.empty();

    /** The voters that were present when that was last asked for. */
    private Map<String, String> askedAmong = Map.of();

    /** Whether a leader of these very voters wrote the record's incarnation. Their log lacks it, so no voter serves it. */
    private boolean witnessed;

    private RecordStore.Stored held;
    private boolean claimed;
    private boolean raised;
    private long dueMillis;
    private int epochFloor;

    /**
     * @param nonce random and not 0. It is the claim, the draw of the first epoch, and the ID of a cluster that has none
     * @param objection why only an operator can allow this, if that is known already
     */
    ClusterBootstrap(
            RecordKeeper.Dependencies dependencies, RecordStore.Stored read, long nonce, @Nullable String objection) {
        this.records = new RecordStore(dependencies.store());
        this.leader = dependencies.leader();
        this.times = dependencies.times();
        this.voters = dependencies.voters();
        this.clockMillis = dependencies.clockMillis();
        this.wallClock = dependencies.wallClock();
        this.found = read.etag() == null ? ClusterRecord.noneAt(dependencies.initialLevel()) : read.record();
        this.held = read;
        this.nonce = nonce;
        this.historyId = dependencies.random().nextLong(1, Long.MAX_VALUE);
        this.objection = objection == null ? objectionToRecord() : objection;
        this.pendingIncarnation = dependencies.pendingIncarnation();
        this.others = dependencies.others();
        askForPromise();
        this.dueMillis = clockMillis.getAsLong() + times.checkMillis();
    }

    /** Once it is ready, no epoch of an earlier incarnation is above this. */
    int epochFloor() {
        return epochFloor;
    }

    /** The ceiling that the record had. A table with a higher epoch is newer than the record. */
    int foundCeiling() {
        return found.epochCeiling();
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
            return records.read().equals(held) && pendingIncarnation.start(PendingIncarnation.Id.of(held.record()))
                    ? Status.READY
                    : Status.OVERTAKEN;
        }
        boolean restoring = found.incarnation() != 0;
        Map<String, String> places = leader.places();
        if (!places.equals(askedAmong)) {
            askedAmong = places;
            askForPromise();
        }
        String doubt = objection != null || claimed ? objection : lackOfProof(places);
        if (restoring && doubt == null && !claimed && leasesEndMillis.isEmpty()) {
            if (witnessed) {
                // The claim replaces the one that the voters know, and this leader can die too.
                others.announce(new PendingIncarnation.Id(found.incarnation(), nonce));
            }
            claimed = write(found.withClaim(nonce), times.claimMillis());
            return claimed ? Status.WAITING : Status.OVERTAKEN;
        }
        boolean listening = claimed && clockMillis.getAsLong() < dueMillis;
        ClusterRecord from =
                found.isPlanted() ? found.takenUpAt(wallClock.instant()) : found.skippingEpochs(restoring ? nonce : 0);
        long incarnation =
                leader.prepareBootstrap(from, listening ? "the store to show that no live cluster is using it" : doubt);
        if (incarnation == 0) {
            return claimed || isUnchanged() ? Status.WAITING : Status.OVERTAKEN;
        }
        epochFloor = from.epochCeiling();
        long clusterId = found.clusterId() == 0 ? nonce : found.clusterId();
        History history = restoring
                ? found.history().fork(historyId, found.epochCeiling(), found.tables())
                : new History(historyId, List.of());
        if (hasWitnesses()) {
            others.announce(new PendingIncarnation.Id(incarnation, nonce));
        }
        // The claim stays in the record. Otherwise two leaders that raised the same record at once would write the same
        // bytes, and each take them for its own.
        raised = write(
                from.leap(incarnation)
                        .withHistory(history)
                        .ownedBy(clusterId, voters)
                        .keptAt(ListenerIdentity.vouchable(leader.places(), voters.keySet()))
                        .withClaim(nonce),
                restoring ? times.outlastMillis() : 0);
        if (raised) {
            dueMillis = leasesEndMillis.orElse(dueMillis);
            pendingIncarnation.note(PendingIncarnation.Id.of(held.record()), dueMillis);
            return Status.WAITING;
        }
        boolean erased = claimed && held.record().claim() == 0 && held.record().incarnation() == found.incarnation();
        return erased ? Status.CONTESTED : Status.OVERTAKEN;
    }

    private void askForPromise() {
        if (found.claim() != 0 && !claimed && leasesEndMillis.isEmpty()) {
            others.askToGiveUp(PendingIncarnation.Id.of(found))
                    .ifPresent(rest -> leasesEndMillis = OptionalLong.of(clockMillis.getAsLong() + rest));
            witnessed |= leasesEndMillis.isEmpty()
                    && hasWitnesses()
                    && others.haveWitnessed(PendingIncarnation.Id.of(found));
        }
    }

    private boolean hasWitnesses() {
        return found.formatVersion() >= 6;
    }

    private boolean write(ClusterRecord next, long thenWaitMillis) {
        held = records.replace(held, next);
        dueMillis = clockMillis.getAsLong() + thenWaitMillis;
        return held.record().equals(next);
    }

    /** An operator may end the wait by putting another record there. */
    private boolean isUnchanged() {
        if (clockMillis.getAsLong() < dueMillis) {
            return true;
        }
        dueMillis = clockMillis.getAsLong() + times.checkMillis();
        return records.read().equals(held);
    }

    private @Nullable String objectionToRecord() {
        if (found.incarnation() == 0 && records.showsTables()) {
            return "an operator, since the store has tables but %s is missing. Put it back, let a restore of a backup finish, or start without those tables with discard-logs"
                    .formatted(RecordStore.KEY);
        }
        return found.voters().isEmpty() || found.voters().equals(voters)
                ? null
                : RecordKeeper.needsOperator("the store holds a cluster whose voters are at " + found.voters());
    }

    /**
     * Why the old voters may still be running, if they may. A first start and a backup have no old voters. For an
     * incarnation that was given up or witnessed, the leader that wrote it has already proved that they have ended.
     */
    private @Nullable String lackOfProof(Map<String, String> places) {
        if (found.incarnation() == 0 || found.isPlanted() || leasesEndMillis.isPresent() || witnessed) {
            return null;
        }
        if (found.places().isEmpty() || !found.places().entrySet().containsAll(places.entrySet())) {
            return RecordKeeper.UNPROVED;
        }
        return places.size() == voters.size()
                ? null
                : "all voters to say where they run. If the store's cluster has stopped, discard-logs goes on without them";
    }
}
