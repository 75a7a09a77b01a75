package io.tidewater.control.leader;

import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Draft;
import io.tidewater.control.state.Ledger;
import io.tidewater.spi.cluster.DefinitionsLease;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The leader's side of the definitions lease. Every change that commits proves the quorum, and so renews the leases of all
 * nodes that had asked before it was proposed. A change that takes away or alters a meaning is <em>unsettled</em> until no
 * node can serve the earlier one: until every member has it, or their leases have run out. The store grants leases too, so
 * a member that has been silent for hours is waited for like any other. So is a run that another has displaced, until the
 * store has stopped renewing its lease and that has run out.
 */
final class Leases {
    /** Meanings changed in the versions {@code from} to {@code through}, which had committed by {@code atMillis}. */
    private record Unsettled(long from, long through, long atMillis) {}

    private final Roster roster;

    /** Oldest first. It holds the edits of one lease's time, each of which took a write to the store. */
    private final Deque<Unsettled> unsettled = new ArrayDeque<>();

    private long provedAtMillis = Contact.NEVER;
    private long proposedFrom;
    private Ledger.Displaced displaced;

    /** Since when the store's record has been known to name those runs. */
    private long shutOutAtMillis = Long.MAX_VALUE;

    /** A new leader cannot know how long its predecessor has waited, and starts again. */
    Leases(ControlState state, Roster roster, long nowMillis) {
        this.roster = roster;
        displaced = state.ledger().displaced();
        if (state.ledger().unsettledVersion() != 0) {
            unsettled.add(new Unsettled(state.ledger().unsettledVersion(), state.version(), nowMillis));
        }
    }

    /** Whether some node may still be serving a meaning that the draft no longer has. */
    static boolean isUnsettled(Draft draft) {
        return draft.ledger().unsettledVersion() != 0 || changesMeaning(draft);
    }

    /** Whether a change should be proposed now, even an empty one. */
    boolean isProofDue(long nowMillis) {
        return nowMillis - provedAtMillis
                >= (roster.isAnyLeaseShort() ? Timing.HURRIED_PROOF_MILLIS : Timing.PROOF_MILLIS);
    }

    /** Forgets the changes that have settled, and returns whether there were any. */
    boolean settle(long nowMillis) {
        if (unsettled.isEmpty()) {
            return false;
        }
        long confirmed = displaced.mayServe() ? 0 : roster.versionConfirmedByAll();
        return unsettled.removeIf(change ->
                change.through() <= confirmed || nowMillis - change.atMillis() >= DefinitionsLease.WAIT_OUT_MILLIS);
    }

    /** Notes in a draft that is otherwise complete what is unsettled. */
    void record(Draft draft, long nowMillis) {
        if (nowMillis - DefinitionsLease.WAIT_OUT_MILLIS >= shutOutAtMillis
                && draft.ledger().displaced().equals(displaced)) {
            draft.setLedger(draft.ledger().withDisplaced(new Ledger.Displaced(displaced.runIds(), false)));
        }
        proposedFrom = changesMeaning(draft) ? draft.base().version() + 1 : 0;
        long oldest = unsettled.isEmpty() ? proposedFrom : unsettled.getFirst().from();
        draft.setLedger(draft.ledger().withUnsettledVersion(oldest));
    }

    /** The store renews the leases of these runs no more. */
    void recordStored(List<Long> displacedRuns, long nowMillis) {
        if (displacedRuns.equals(displaced.runIds())) {
            shutOutAtMillis = Math.min(shutOutAtMillis, nowMillis);
        }
    }

    void proposed(long nowMillis) {
        provedAtMillis = nowMillis;
        roster.beginProof();
    }

    /** The wait runs from here and not from the write to the store, since earlier changes renewed leases after that. */
    void committed(ControlState state, long nowMillis) {
        if (!state.ledger().displaced().equals(displaced)) {
            displaced = state.ledger().displaced();
            shutOutAtMillis = Long.MAX_VALUE;
        }
        if (proposedFrom != 0) {
            unsettled.add(new Unsettled(proposedFrom, state.version(), nowMillis));
            proposedFrom = 0;
        }
    }

    /** A new table alone changes none: a node asks the controller before it calls a name unknown. */
    private static boolean changesMeaning(Draft draft) {
        return !draft.credentials().equals(draft.base().credentials())
                || draft.base().tables().values().stream().anyMatch(before -> {
                    Draft.Table after = draft.tables().get(before.definition().id());
                    return after == null || !after.definition().equals(before.definition());
                });
    }
}
