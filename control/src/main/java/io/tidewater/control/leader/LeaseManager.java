package io.tidewater.control.leader;

import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The leader's side of the definitions lease, without which a node may not serve clients. The lease keeps a node that
 * is cut off from acting on an outdated name, schema or key.
 *
 * <p>Every commit proves that this leader still has a quorum, and so renews the leases of all nodes that had asked
 * before it was proposed. A change that alters or removes a definition changes a <em>meaning</em>. It is
 * <em>unsettled</em> until no node can serve the old one: until every member has the change, or their leases have run
 * out.
 *
 * <p>The store renews leases too, so a member that has been silent for hours is waited for like any other. So is a
 * process that has lost its node's ID to another, until the store has stopped renewing its lease and that has run out.
 *
 * <p>The steps of a retention floor change no meaning, so no statement waits for them. Only the floor itself waits, in the same
 * way, until every node that can serve knows that it is due.
 */
final class LeaseManager {
    /** Meanings changed in the versions {@code from} to {@code through}, which had committed by {@code atMillis}. */
    private record Unsettled(long from, long through, long atMillis) {}

    private final HeartbeatManager heartbeats;

    /** Oldest first. It holds the edits of one lease's time, each of which took a write to the store. */
    private final Deque<Unsettled> unsettled = new ArrayDeque<>();

    /** By table, the floors that are due, and those of them that a node which holds a lease may not know of. */
    private final Set<Long> dueFloors = new HashSet<>();

    private final Map<Long, Unsettled> unheardFloors = new HashMap<>();

    private long provedAtMillis = NodeSession.NEVER;
    private long proposedFrom;
    private ControllerMetadata.Displaced displaced;

    /** Since when the store's record has been known to name those runs. */
    private long shutOutAtMillis = Long.MAX_VALUE;

    /** A new leader cannot know how long its predecessor has waited, and starts again. */
    LeaseManager(ControlState state, HeartbeatManager heartbeats, long nowMillis) {
        this.heartbeats = heartbeats;
        displaced = state.metadata().displaced();
        if (state.metadata().unsettledVersion() != 0) {
            unsettled.add(new Unsettled(state.metadata().unsettledVersion(), state.version(), nowMillis));
        }
        noteFloors(state, nowMillis);
    }

    /** Whether an edit must wait until an earlier change has reached every node that can serve. */
    boolean holdsBack(Command.Edit edit, StateDraft draft) {
        if (edit instanceof Command.AlterTable(TableDefinition next)) {
            TableDefinition now =
                    Objects.requireNonNull(draft.tables().get(next.id())).definition();
            if (isFloorStep(now, next)) {
                return next.floorCount() != now.floorCount() && !isKnownDue(now.id());
            }
            if (isErasureStep(now, next) || isConversion(now, next)) {
                return false;
            }
        }
        // These can give a name a new meaning. They wait until the old one is gone everywhere, so no name has two at
        // once.
        return (edit instanceof Command.CreateTable
                        || edit instanceof Command.AlterTable
                        || edit instanceof Command.MoveViews)
                && LeaseManager.isUnsettled(draft);
    }

    private boolean isKnownDue(long tableId) {
        return dueFloors.contains(tableId) && !unheardFloors.containsKey(tableId);
    }

    /** Whether some node may still be serving a meaning that the draft no longer has. */
    private static boolean isUnsettled(StateDraft draft) {
        return draft.metadata().unsettledVersion() != 0 || changesMeaning(draft);
    }

    /** Whether a change should be proposed now, even an empty one. */
    boolean isProofDue(long nowMillis) {
        return nowMillis - provedAtMillis
                >= (heartbeats.isAnyLeaseShort()
                        ? ControllerTimeouts.HURRIED_PROOF_MILLIS
                        : ControllerTimeouts.PROOF_MILLIS);
    }

    /** Forgets the changes that have settled, and returns whether there were any. */
    boolean settle(long nowMillis) {
        if (unsettled.isEmpty() && unheardFloors.isEmpty()) {
            return false;
        }
        long confirmed = displaced.mayServe() ? 0 : heartbeats.versionConfirmedByAll();
        Predicate<Unsettled> hasSettled = change ->
                change.through() <= confirmed || nowMillis - change.atMillis() >= DefinitionsLease.WAIT_OUT_MILLIS;
        boolean anyFloor = unheardFloors.values().removeIf(hasSettled);
        return unsettled.removeIf(hasSettled) || anyFloor;
    }

    /** Notes in a draft that is otherwise complete what is unsettled. */
    void record(StateDraft draft, long nowMillis) {
        if (nowMillis - DefinitionsLease.WAIT_OUT_MILLIS >= shutOutAtMillis
                && draft.metadata().displaced().equals(displaced)) {
            draft.setMetadata(
                    draft.metadata().withDisplaced(new ControllerMetadata.Displaced(displaced.runIds(), false)));
        }
        proposedFrom = changesMeaning(draft) ? draft.base().version() + 1 : 0;
        long oldest = unsettled.isEmpty() ? proposedFrom : unsettled.getFirst().from();
        draft.setMetadata(draft.metadata().withUnsettledVersion(oldest));
    }

    /** The store renews the leases of these runs no more. */
    void recordStored(List<Long> displacedRuns, long nowMillis) {
        if (displacedRuns.equals(displaced.runIds())) {
            shutOutAtMillis = Math.min(shutOutAtMillis, nowMillis);
        }
    }

    void proposed(long nowMillis) {
        provedAtMillis = nowMillis;
        heartbeats.beginProof();
    }

    /** The wait runs from here and not from the write to the store, since earlier changes renewed leases after that. */
    void committed(ControlState state, long nowMillis) {
        if (!state.metadata().displaced().equals(displaced)) {
            displaced = state.metadata().displaced();
            shutOutAtMillis = Long.MAX_VALUE;
        }
        if (proposedFrom != 0) {
            unsettled.add(new Unsettled(proposedFrom, state.version(), nowMillis));
            proposedFrom = 0;
        }
        noteFloors(state, nowMillis);
    }

    private void noteFloors(ControlState state, long nowMillis) {
        Set<Long> due = state.tables().values().stream()
                .map(table -> table.definition())
                .filter(TableDefinition::floorIsDue)
                .map(TableDefinition::id)
                .collect(Collectors.toSet());
        dueFloors.retainAll(due);
        unheardFloors.keySet().retainAll(due);
        for (long tableId : due) {
            if (dueFloors.add(tableId)) {
                unheardFloors.put(tableId, new Unsettled(state.version(), state.version(), nowMillis));
            }
        }
    }

    private static boolean isFloorStep(TableDefinition before, TableDefinition after) {
        return (after.floorCount() != before.floorCount() || after.floorIsDue() != before.floorIsDue())
                && after.equals(before.withFloors(after.floorCount(), after.floorIsDue()));
    }

    /** The progress of ERASEs that are in force already. A node that has missed it gives the same rows. */
    private static boolean isErasureStep(TableDefinition before, TableDefinition after) {
        return !after.erasures().equals(before.erasures())
                && after.erasures().latest() == before.erasures().latest()
                && !DefinitionEdits.convertsDeletions(before, after);
    }

    /** A DELETE that takes the same rows in another form. If it takes other rows, the table gets a new schema version. */
    private static boolean isConversion(TableDefinition before, TableDefinition after) {
        return after.schema().version() == before.schema().version()
                && DefinitionEdits.convertsDeletions(before, after);
    }

    /** A new table alone changes none: a node asks the controller before it calls a name unknown. */
    private static boolean changesMeaning(StateDraft draft) {
        return !draft.credentials().equals(draft.base().credentials())
                || draft.base().tables().values().stream().anyMatch(before -> {
                    StateDraft.Table after =
                            draft.tables().get(before.definition().id());
                    return after == null
                            || !(after.definition().equals(before.definition())
                                    || isFloorStep(before.definition(), after.definition())
                                    || isErasureStep(before.definition(), after.definition())
                                    || isConversion(before.definition(), after.definition()));
                });
    }
}
