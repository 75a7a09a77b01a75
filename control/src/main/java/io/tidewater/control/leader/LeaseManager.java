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
import java.util.stream.Stream;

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
    private record Unsettled(Meanings meanings, long from, long through, long atMillis) {}

    private final HeartbeatManager heartbeats;

    /** Oldest first. It holds the edits of one lease's time, each of which took a write to the store. */
    private final Deque<Unsettled> unsettled = new ArrayDeque<>();

    /** By table, the floors that are due, and those of them that a node which holds a lease may not know of. */
    private final Set<Long> dueFloors = new HashSet<>();

    private final Map<Long, Unsettled> unheardFloors = new HashMap<>();

    private long provedAtMillis = NodeSession.NEVER;
    private long proposedFrom;
    private Meanings proposed = Meanings.NONE;
    private ControllerMetadata.Displaced displaced;

    /** Since when the store's record has been known to name those runs. */
    private long shutOutAtMillis = Long.MAX_VALUE;

    /** A new leader cannot know how long its predecessor has waited, or for what, and starts again. */
    LeaseManager(ControlState state, HeartbeatManager heartbeats, long nowMillis) {
        this.heartbeats = heartbeats;
        displaced = state.metadata().displaced();
        if (state.metadata().unsettledVersion() != 0) {
            unsettled.add(new Unsettled(Meanings.ALL, state.metadata().unsettledVersion(), state.version(), nowMillis));
        }
        noteFloors(state, nowMillis);
    }

    /** Whether an edit must wait until an earlier change has reached every node that can serve. */
    boolean holdsBack(Command.Edit edit, StateDraft draft) {
        if (edit instanceof Command.AlterTable(TableDefinition next)) {
            TableDefinition now =
                    Objects.requireNonNull(draft.tables().get(next.id())).definition();
            if (Meanings.isFloorStep(now, next)) {
                return next.floorCount() != now.floorCount() && !isKnownDue(now.id());
            }
            if (Meanings.isStep(now, next)) {
                return false;
            }
        }
        return switch (edit) {
            case Command.CreateTable(TableDefinition table) -> isUnsettled(table, draft);
            case Command.AlterTable(TableDefinition table) -> isUnsettled(table, draft);
            case Command.MoveViews(TableDefinition from, TableDefinition to) ->
                isUnsettled(from, draft) || isUnsettled(to, draft);
            case Command.RaiseLevel(int level) ->
                DefinitionEdits.changedByRaise(level, draft).stream().anyMatch(table -> isUnsettled(table, draft));
            case Command.DropTable _, Command.SetCredential _ -> false;
        };
    }

    private boolean isKnownDue(long tableId) {
        return dueFloors.contains(tableId) && !unheardFloors.containsKey(tableId);
    }

    /** Whether some node may still be serving the table, or one of its names, with a meaning that the draft no longer has. */
    private boolean isUnsettled(TableDefinition table, StateDraft draft) {
        return Stream.concat(unsettled.stream().map(Unsettled::meanings), Stream.of(Meanings.changedBy(draft)))
                .anyMatch(meanings -> meanings.overlap(table));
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
        proposed = Meanings.changedBy(draft);
        proposedFrom = proposed.isEmpty() ? 0 : draft.base().version() + 1;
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
            unsettled.add(new Unsettled(proposed, proposedFrom, state.version(), nowMillis));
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
                unheardFloors.put(tableId, new Unsettled(Meanings.NONE, state.version(), state.version(), nowMillis));
            }
        }
    }
}
