package io.tidewater.control.leader;

import io.tidewater.control.plan.Autoscaler;
import io.tidewater.control.plan.Planner;
import io.tidewater.control.plan.ReadRoles;
import io.tidewater.control.protocol.Answer;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.Report;
import io.tidewater.control.state.Change;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Draft;
import io.tidewater.control.state.Identity;
import io.tidewater.control.state.Ledger;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.Problem;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of the controller. One thread owns it, and gives it the time with {@link #advanceTo} before each event
 * and calls {@link #act} after it, and does both at least every {@link #TICK_MILLIS} unless it {@link #isQuiet}.
 *
 * <p>It has at most one change in flight, and gathers all that happens meanwhile into the next. If a change fails to
 * commit, the whole object is thrown away: nothing in it is needed by the next leader.
 */
public final class Controller {
    public static final long TICK_MILLIS = 20;

    /** Situations that only time can resolve are looked at again this often. */
    private static final long RECHECK_MILLIS = 100;

    private static final long BALANCE_MILLIS = 1_000;

    /** None of these may call back into the controller before returning. */
    public interface Effects {
        /** Replicates a change. It is followed by {@link Controller#committed}, or by the end of this leadership. */
        void propose(byte[] change);

        /** It is followed by {@link Controller#answered} or {@link Controller#failed}. */
        void sync(Member member, ControlProtocol.Sync sync);

        boolean isStoreKnownDown();
    }

    private record Adoption(
            ClusterRecord record, int epochFloor, boolean newerThanState, CompletableFuture<ControlState> done) {}

    private record Proposal(
            Change change, byte[] bytes, boolean adopting, List<CompletableFuture<ControlState>> waiters) {}

    private final Effects effects;
    private final int logNodes;
    private final Roster roster;
    private final Admissions admissions;
    private final Requests requests;
    private final Leases leases;
    private final Autoscaler autoscaler;
    private final ReadRoles readRoles;
    private final long startedAtMillis;
    private final List<CompletableFuture<ControlState>> waiters = new ArrayList<>();

    private static final String RECORD = "the object store to show that this cluster has not been replaced";

    private ControlState state;
    /** While this is set, the state cannot be trusted and nothing is decided or sent. */
    private @Nullable String waitingFor;

    /** What {@link Ledger#replaced} is to say. */
    private boolean replaced;

    /** Any change ends the voters' doubt of their log, so until then the only one is the adoption. */
    private boolean inDoubt;

    private @Nullable Adoption adoption;
    private @Nullable Proposal inFlight;
    private ClusterRecord stored = ClusterRecord.NONE;
    private Map<String, String> forgottenPlaces = Map.of();

    /** The record that this leadership has last tried to found an incarnation from, or has adopted. */
    private ClusterRecord latest = ClusterRecord.NONE;

    private long nowMillis;
    private long tickedAtMillis = Contact.NEVER;
    private long plannedAtMillis = Contact.NEVER;
    private long balancedAtMillis;
    private long restUntilMillis = Contact.NEVER;
    private boolean planWanted;
    private boolean unresolved;
    private boolean unbalanced = true;

    /** With {@code inDoubt}, it does nothing until it has adopted the store's record. */
    public Controller(
            ControlState state,
            List<String> voters,
            Timing timing,
            int logNodes,
            boolean inDoubt,
            Effects effects,
            long nowMillis) {
        this.state = state;
        this.effects = effects;
        this.logNodes = logNodes;
        this.nowMillis = nowMillis;
        startedAtMillis = nowMillis;
        balancedAtMillis = nowMillis;
        autoscaler = new Autoscaler(nowMillis);
        readRoles = new ReadRoles(autoscaler, nowMillis);
        roster = new Roster(state, timing, effects, nowMillis);
        admissions = new Admissions(voters);
        leases = new Leases(state, roster, nowMillis);
        requests = new Requests(voters, roster, leases);
        replaced = state.ledger().replaced();
        this.inDoubt = inDoubt;
        waitingFor = inDoubt || state.incarnation() == 0 ? "the object store to say what it holds" : null;
    }

    public ControlState state() {
        return state;
    }

    /** What keeps the controller from serving, if anything. */
    public @Nullable String waitingFor() {
        return waitingFor;
    }

    /** While the record may show that this cluster has been replaced, it registers nobody and grants no lease. */
    public void awaitRecord(boolean isUnsure) {
        boolean waits = isUnsure || replaced;
        if (waits && waitingFor == null) {
            waitingFor = RECORD;
        } else if (!waits && RECORD.equals(waitingFor)) {
            admissions.forgetOperatorsWord();
            waitingFor = null;
            planWanted = true;
        }
    }

    /** What the record has shown. It goes into the log, since the next leader may find the store down. */
    public void noteReplaced(boolean value) {
        if (value != replaced && !inDoubt) {
            replaced = value;
            planWanted = true;
        }
    }

    public void advanceTo(long millis) {
        nowMillis = millis;
        roster.advanceTo(millis);
    }

    /** The node hears that it is registered from the first sync after that has committed. */
    public Answer register(ControlProtocol.Registration registration) {
        String obstacle = waitingFor != null ? null : admissions.obstacle(registration, state, roster);
        if (obstacle == null) {
            admissions.add(registration, nowMillis);
            planWanted = true;
            obstacle = Objects.requireNonNullElse(waitingFor, "the controller to record this node's registration");
        }
        return Answer.waiting(obstacle).withVerdict(verdictOn(registration));
    }

    private Answer.Verdict verdictOn(ControlProtocol.Registration registration) {
        if (isReplaced(registration.identity()) || Admissions.hasLostId(registration, state)) {
            return Answer.Verdict.REPLACED;
        }
        Member holder = state.members().get(registration.member().id());
        return Succession.isTaken(registration, holder, roster) ? Answer.Verdict.TAKEN : Answer.Verdict.NONE;
    }

    private boolean isReplaced(Identity node) {
        boolean founding = latest.incarnation() > state.incarnation();
        return node.livedIn() != 0
                && node.livedIn() < (founding ? latest.incarnation() : state.incarnation())
                && !node.isOfAnotherCluster(
                        founding ? latest.clusterId() : state.ledger().clusterId());
    }

    /** By ID, where the voters run that are asking to register. */
    public Map<String, String> places() {
        return admissions.places();
    }

    public CompletableFuture<Answer> request(ControlProtocol.Request request) {
        if (waitingFor != null) {
            Answer answer = Answer.waiting(waitingFor);
            if (request.command() instanceof Command.DiscardLogs) {
                admissions.discardLogs();
                answer = adoption == null ? answer : answer.withVerdict(Answer.Verdict.RESTORING);
            }
            return CompletableFuture.completedFuture(answer);
        }
        // The sender may have gone on in a copy of the store, and so mean another cluster with this ID.
        if (request.incarnation() > state.incarnation()) {
            return CompletableFuture.completedFuture(
                    Answer.waiting("a controller of incarnation %d, while this one is of %d"
                            .formatted(request.incarnation(), state.incarnation())));
        }
        planWanted = true;
        return requests.add(request, nowMillis);
    }

    /** The node has something to report, or a connection to it has broken. */
    public void syncSoon(String nodeId) {
        if (waitingFor == null) {
            roster.syncSoon(nodeId);
        }
    }

    /** The node led before this one, and has not been heard since then. It may have refused connections too. */
    public void noteSilence(String nodeId, long sinceMillis, boolean refusing) {
        roster.noteSilence(nodeId, sinceMillis, refusing);
    }

    /** The node has been down since before this leadership. */
    public void noteDownSince(String nodeId, long sinceMillis) {
        roster.noteDownSince(nodeId, sinceMillis);
    }

    /** By ID, the native addresses that this leader's {@code cluster.voters} gives. */
    public void noteVoterAddresses(Map<String, String> addresses) {
        admissions.noteVoterAddresses(addresses);
    }

    public void answered(Member member, Report report) {
        roster.answered(member.id(), member.runId(), report);
    }

    public void failed(Member member, boolean refused) {
        roster.failed(member.id(), member.runId(), refused);
    }

    /** Completes with the state once a change proposed after this call has committed. */
    public CompletableFuture<ControlState> confirm() {
        waiters.add(new CompletableFuture<>());
        planWanted = true;
        return waiters.getLast();
    }

    /** Stops serving. It returns the incarnation to start from this record, or 0 while the nodes do not allow that. */
    public long prepareFounding(ClusterRecord record, @Nullable String objection) {
        latest = record;
        String obstacle = admissions.obstacleToFounding(record, objection, nowMillis - startedAtMillis, nowMillis);
        waitingFor = Objects.requireNonNullElse(
                obstacle, "the object store to take the new incarnation, and the old one's leases to run out");
        return obstacle != null ? 0 : Math.max(record.incarnation(), admissions.highestLogIncarnation()) + 1;
    }

    /** Goes on from a record that has just been written to the store. It completes once that has committed. */
    public CompletableFuture<ControlState> adopt(ClusterRecord record, int epochFloor, boolean newerThanState) {
        latest = record;
        adoption = new Adoption(record, epochFloor, newerThanState, new CompletableFuture<>());
        waitingFor = "%d ingest nodes to restore the tables on".formatted(Planner.REPLICAS);
        planWanted = true;
        return adoption.done();
    }

    /** The store has this record's epoch ceiling, ID and displaced runs. */
    public void recordStored(ClusterRecord record) {
        stored = record;
        leases.recordStored(record.displacedRuns(), nowMillis);
        planWanted = true;
    }

    /** The store vouches for these places no more. */
    public void placesForgotten(Map<String, String> places) {
        forgottenPlaces = places;
        planWanted = true;
    }

    public void editStored(long requestId, @Nullable Problem refusal) {
        requests.editStored(requestId, refusal);
        planWanted = true;
    }

    /** The change in flight has committed. */
    public void committed() {
        Proposal proposal = Objects.requireNonNull(inFlight);
        inFlight = null;
        if (proposal.change().version() != state.version()) {
            if (proposal.adopting()) {
                waitingFor = null;
                admissions.forgetOperatorsWord();
            }
            unbalanced = true;
        }
        state = roster.committed(proposal.change(), proposal.bytes());
        leases.committed(state, nowMillis);
        if (waitingFor == null) {
            roster.proved();
        }
        requests.committed(state.version());
        proposal.waiters().forEach(waiter -> waiter.complete(state));
    }

    /** This leadership is over. */
    public void abandon() {
        requests.abandon();
        waiters.forEach(waiter -> waiter.cancel(false));
        if (adoption != null) {
            adoption.done().cancel(false);
        }
        if (inFlight != null) {
            inFlight.waiters().forEach(waiter -> waiter.cancel(false));
        }
    }

    /** Sends and proposes whatever is due. */
    public void act() {
        int size = state.members().size();
        if (nowMillis - tickedAtMillis >= TICK_MILLIS) {
            tickedAtMillis = nowMillis;
            if (waitingFor == null) {
                roster.syncAll();
            }
            requests.release(nowMillis);
            planWanted |= leases.settle(nowMillis);
        }
        planWanted |= isProofDue();
        long sincePlanMillis = nowMillis - plannedAtMillis;
        planWanted |= roster.takeChanged() || sincePlanMillis >= (isUnsettled() ? RECHECK_MILLIS : BALANCE_MILLIS);
        if (planWanted && inFlight == null && sincePlanMillis >= Timing.changeGapMillis(size)) {
            planWanted = false;
            plannedAtMillis = nowMillis;
            plan();
        }
    }

    /** Whether only heartbeats are due, which may wait for a few ticks. */
    public boolean isQuiet() {
        return !planWanted && !isUnsettled() && roster.isQuiet();
    }

    private boolean isProofDue() {
        return waitingFor == null && leases.isProofDue(nowMillis);
    }

    private boolean isUnsettled() {
        return unresolved || state.ledger().unsettledVersion() != 0 || roster.hasSuspicions() || !requests.isEmpty();
    }

    private void plan() {
        Draft draft = new Draft(state);
        Planner planner = new Planner(draft, roster, logNodes);
        boolean awaited = false;
        boolean adopting = false;
        if (adoption != null && canPlace(adoption.record())) {
            adopt(adoption, draft, planner);
            waiters.add(adoption.done());
            adoption = null;
            adopting = true;
            replaced = false;
            inDoubt = false;
        } else if (waitingFor == null) {
            awaited |= decide(draft, planner);
        }
        if (adopting || waitingFor == null) {
            leases.record(draft, nowMillis);
        }
        draft.setLedger(draft.ledger().withReplaced(replaced));
        Change change = draft.toChange();
        if (awaited || isProofDue() || !waiters.isEmpty() || change.version() != state.version()) {
            inFlight = new Proposal(change, change.encode(), adopting, List.copyOf(waiters));
            waiters.clear();
            leases.proposed(nowMillis);
            effects.propose(inFlight.bytes());
        }
    }

    private boolean decide(Draft draft, Planner planner) {
        if (stored.epochCeiling() > draft.ledger().epochCeiling()) {
            draft.setLedger(draft.ledger().withEpochCeiling(stored.epochCeiling()));
        }
        if (draft.ledger().clusterId() == 0) {
            draft.setLedger(draft.ledger().withClusterId(stored.clusterId()));
        }
        admissions.admitInto(draft, state.incarnation(), roster);
        if (!forgottenPlaces.isEmpty() && forgottenPlaces.equals(draft.ledger().places())) {
            draft.setLedger(draft.ledger().withPlaces(Map.of()));
        }
        forgottenPlaces = Map.of();
        admissions.offerPlaces(draft);
        roster.updateMembers(draft);
        planner.assignDuties();
        boolean awaited = requests.decide(draft, planner, nowMillis - startedAtMillis, effects.isStoreKnownDown());
        roster.forEachReport((nodeId, report) -> {
            forEachCurrent(draft, nodeId, report, report.started(), Draft.Table::activate);
            forEachCurrent(
                    draft,
                    nodeId,
                    report,
                    report.exhausted(),
                    (table, partition) -> table.issueEpoch(
                            partition, nodeId, table.get(partition).replicas()));
        });
        unresolved = planner.failOver();
        // A node enters the ring in the change that shows it as up, or others would take it for one that is left to
        // queries.
        planner.maintainRing(autoscaler, nowMillis);
        if (!draft.ring().equals(state.ring())) {
            unbalanced = true;
            restUntilMillis = nowMillis;
            autoscaler.noteReplicasMoving(nowMillis);
        }
        boolean isRound = nowMillis - balancedAtMillis >= BALANCE_MILLIS;
        planner.assignReads(readRoles, isRound, nowMillis);
        if (isRound) {
            balancedAtMillis = nowMillis;
            if (unbalanced && nowMillis >= restUntilMillis) {
                balance(planner);
            }
            if (!unbalanced) {
                planner.balanceLoad(roster.loads());
            }
            planner.relieve();
        }
        List<Member> cut = roster.hasSuspicions() ? planner.cutFromLeaders() : List.of();
        Stream.concat(planner.awaitedForZones().stream(), cut.stream())
                .forEach(member -> draft.members().put(member.id(), Members.with(member, member.state(), false)));
        return awaited;
    }

    private void balance(Planner planner) {
        switch (planner.balance()) {
            case EVEN -> unbalanced = false;
            case LEADERS_AWAY -> restUntilMillis = nowMillis + planner.restMillis();
            case REPLICAS_AWAY -> autoscaler.noteReplicasMoving(nowMillis);
        }
    }

    private boolean canPlace(ClusterRecord record) {
        Collection<Member> members =
                record.incarnation() == state.incarnation() ? state.members().values() : List.of();
        Ledger ledger = record.incarnation() == state.incarnation() ? state.ledger() : Ledger.EMPTY;
        return record.tables().isEmpty()
                || admissions.countIngestNodes(members, record.incarnation(), adopted(ledger, record))
                        >= Planner.REPLICAS;
    }

    private Ledger adopted(Ledger ledger, ClusterRecord record) {
        Ledger owned = ledger.withClusterId(record.clusterId()).withPlaces(record.places());
        return admissions.areLogsDiscarded() ? owned.withLogsDiscarded() : owned;
    }

    private void adopt(Adoption next, Draft draft, Planner planner) {
        ClusterRecord record = next.record();
        draft.leap(record.incarnation(), record.version(), next.epochFloor(), record.epochCeiling());
        draft.setLedger(adopted(draft.ledger(), record));
        admissions.admitInto(draft, record.incarnation(), roster);
        for (Draft.Table table : draft.tables().values()) {
            table.appointCommitter(table.committer());
            for (int partition = 0; partition < table.size(); partition++) {
                table.issueEpoch(
                        partition,
                        table.get(partition).leader(),
                        table.get(partition).replicas());
            }
        }
        if (next.newerThanState()) {
            if (!record.tables().isEmpty()) {
                planner.ensureRingOfAll();
            }
            Edits.copy(record, draft, planner);
            draft.setLedger(draft.ledger().withPending(null));
        }
    }

    /** Acts on the reported epochs that are still the newest, and were issued to the run that reports them. */
    private static void forEachCurrent(
            Draft draft,
            String nodeId,
            Report report,
            List<Report.Epochs> reported,
            ObjIntConsumer<Draft.Table> action) {
        for (Report.Epochs epochs : reported) {
            Draft.Table table = draft.tables().get(epochs.tableId());
            if (table == null) {
                continue;
            }
            for (int partition : epochs.partitions()) {
                Assignment assignment = table.get(partition);
                if (assignment.epoch() == epochs.epoch()
                        && assignment.leader().equals(nodeId)
                        && assignment.leaderRunId() == report.runId()) {
                    action.accept(table, partition);
                }
            }
        }
    }
}
