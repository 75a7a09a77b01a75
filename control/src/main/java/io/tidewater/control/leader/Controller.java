package io.tidewater.control.leader;

import io.tidewater.control.plan.Autoscaler;
import io.tidewater.control.plan.Homes;
import io.tidewater.control.plan.MoveBudget;
import io.tidewater.control.plan.PlacementPlanner;
import io.tidewater.control.plan.ReadRoles;
import io.tidewater.control.plan.WeakNodes;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.state.StateDraft;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.ErrorCode;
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
 * The controller's decisions during one term as Raft leader. One thread owns it. That thread calls {@link #advanceTo}
 * before each event and {@link #act} after it, and calls both at least every {@link #TICK_MILLIS} unless it
 * {@link #isQuiet}.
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

        /** It is followed by {@link Controller#answered} or, after the timeout at the latest, {@link Controller#failed}. */
        void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis);

        boolean isStoreKnownDown();
    }

    private record Adoption(ClusterRecord record, int epochFloor, CompletableFuture<ControlState> done) {}

    private record Proposal(
            StateDelta change, byte[] bytes, boolean adopting, List<CompletableFuture<ControlState>> waiters) {}

    private final Effects effects;
    private final int logNodes;
    private final HeartbeatManager heartbeats;
    private final NodeRegistrations registrations;
    private final PendingRequests requests;
    private final LeaseManager leases;
    private final Autoscaler autoscaler;
    private final ReadRoles readRoles;
    private final WeakNodes weakNodes = new WeakNodes();
    private final MoveBudget moveBudget = new MoveBudget();
    private final Homes homes;
    private final long startedAtMillis;
    private final List<CompletableFuture<ControlState>> waiters = new ArrayList<>();

    private static final String RECORD = "the object store to show that this cluster has not been replaced";

    private static final String STORE = "the object store to say what it holds";

    private static final String STORE_OR_WORD = STORE
            + ", since most voters have restarted and their disks may be old. Bring the store back. Or, if "
            + OperatorAdvice.TRUST_DISKS;

    private ControlState state;
    /** While this is set, the state cannot be trusted and nothing is decided or sent. */
    private @Nullable String waitingFor;

    /** What {@link ControllerMetadata#replaced} is to say. */
    private boolean replaced;

    /**
     * Whether the Raft log may lack committed entries, after most voters have restarted. The voters forget that as
     * soon as any change commits, so none does until the store's record is adopted, or an operator has vouched for the disks.
     */
    private boolean inDoubt;

    /** Whether the store or a node has shown that it does lack some. */
    private boolean knownOld;

    private NodeListing listing;

    private @Nullable PlacementSurvey survey;
    private @Nullable Adoption adoption;
    private @Nullable Proposal inFlight;
    private ClusterRecord stored = ClusterRecord.NONE;
    private Map<String, String> forgottenPlaces = Map.of();

    /** The record that this leader last tried to start an incarnation from, or has adopted. */
    private ClusterRecord latest = ClusterRecord.NONE;

    private long nowMillis;
    private long tickedAtMillis = NodeSession.NEVER;
    private long plannedAtMillis = NodeSession.NEVER;
    private long balancedAtMillis;
    private boolean planWanted;
    private boolean unresolved;
    private boolean unbalanced = true;

    /** With {@code inDoubt}, it does nothing until it has adopted the store's record, or has an operator's word. */
    public Controller(
            ControlState state,
            List<String> voters,
            ControllerTimeouts timeouts,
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
        autoscaler = new Autoscaler(moveBudget, nowMillis);
        homes = new Homes(moveBudget, nowMillis);
        readRoles = new ReadRoles(autoscaler, moveBudget, nowMillis);
        heartbeats = new HeartbeatManager(state, timeouts, effects, nowMillis);
        registrations = new NodeRegistrations(voters);
        leases = new LeaseManager(state, heartbeats, nowMillis);
        requests = new PendingRequests(voters, heartbeats, leases);
        replaced = state.metadata().replaced();
        this.inDoubt = inDoubt;
        listing = new NodeListing(state);
        waitingFor = state.incarnation() == 0 ? STORE : inDoubt ? (replaced ? STORE : STORE_OR_WORD) : null;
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
            registrations.forgetOperatorsWord();
            waitingFor = null;
            planWanted = true;
        }
    }

    /** What the nodes have said of the placement since this leader last served. */
    public PlacementSurvey survey() {
        survey = survey != null ? survey : new PlacementSurvey(state, registrations);
        return survey;
    }

    /** A node or the store knows of changes that the log lacks. */
    private void doubt() {
        if (!knownOld) {
            inDoubt = true;
            knownOld = true;
            waitingFor = STORE;
        }
    }

    public boolean isInDoubt() {
        return inDoubt;
    }

    /** Returns whether the nodes have shown where the replicas of this record's cluster are. A later record stops it from serving. */
    public boolean prepareLeap(ClusterRecord record) {
        if (record.version() > state.version()) {
            doubt();
        }
        // A change in flight would start the survey afresh.
        if (!inDoubt || inFlight != null) {
            return false;
        }
        String obstacle = survey().obstacle(record);
        waitingFor = Objects.requireNonNullElse(obstacle, knownOld ? STORE : STORE_OR_WORD);
        return obstacle == null;
    }

    /** See {@link NodeListing#dueVersion}. */
    public long listingVersion() {
        return listing.dueVersion();
    }

    /** What the record has shown. It goes into the log, since the next leader may find the store down, but not while that would end a doubt. */
    public void noteReplaced(boolean value) {
        if (value != replaced) {
            replaced = value;
            planWanted = true;
        }
    }

    public void advanceTo(long millis) {
        nowMillis = millis;
        heartbeats.advanceTo(millis);
    }

    /** The node hears that it is registered from the first sync after that has committed. */
    public VoterResponse register(ControlProtocol.Registration registration) {
        ControlProtocol.Known saved = registration.saved();
        // As a member it would discard the replicas that this older state does not give it.
        if (saved != null && saved.isHistoryOf(state) && isLost(saved.version())) {
            doubt();
        }
        String obstacle = waitingFor != null ? null : registrations.obstacle(registration, state, heartbeats);
        if (obstacle == null) {
            registrations.add(registration, nowMillis);
            planWanted = true;
            obstacle = Objects.requireNonNullElse(waitingFor, "the controller to record this node's registration");
        }
        return VoterResponse.waiting(obstacle).withVerdict(verdictOn(registration));
    }

    private VoterResponse.Verdict verdictOn(ControlProtocol.Registration registration) {
        if (NodeRegistrations.isReplaced(registration.identity(), latest, state)
                || NodeRegistrations.hasLostId(registration, state)) {
            return VoterResponse.Verdict.REPLACED;
        }
        Member holder = state.members().get(registration.member().id());
        return NodeIdTakeover.isTaken(registration, holder, heartbeats)
                ? VoterResponse.Verdict.TAKEN
                : VoterResponse.Verdict.NONE;
    }

    /** By ID, where the voters run that are asking to register. */
    public Map<String, String> places() {
        return registrations.places();
    }

    public CompletableFuture<VoterResponse> request(ControlProtocol.Request request) {
        if (request.command() instanceof Command.TrustDisks
                && inDoubt
                && adoption == null
                && state.incarnation() != 0) {
            if (knownOld || replaced || survey().refutesLog()) {
                return CompletableFuture.completedFuture(VoterResponse.refused(Problem.of(
                        ErrorCode.INVALID_REQUEST,
                        "The store or a node knows of changes that the voters' disks lack. Waiting for "
                                + waitingFor)));
            }
            inDoubt = false;
            waitingFor = RECORD;
        }
        if (waitingFor != null) {
            VoterResponse answer = VoterResponse.waiting(waitingFor);
            if (request.command() instanceof Command.DiscardLogs) {
                registrations.discardLogs();
                answer = adoption == null ? answer : answer.withVerdict(VoterResponse.Verdict.RESTORING);
            } else if (request.command() instanceof Command.DeclareGone(String nodeId) && inDoubt) {
                survey().declareGone(nodeId);
            }
            return CompletableFuture.completedFuture(answer);
        }
        // The sender's cluster may have been restored from a copy of the store, and so be another one with the same ID.
        if (request.incarnation() > state.incarnation()) {
            return CompletableFuture.completedFuture(
                    VoterResponse.waiting("a controller of incarnation %s, while this one is of %s"
                            .formatted(request.incarnation(), state.incarnation())));
        }
        planWanted = true;
        return requests.add(request, nowMillis);
    }

    /** The node has something to report, or a connection to it has broken. */
    public void syncSoon(String nodeId) {
        if (waitingFor == null) {
            heartbeats.syncSoon(nodeId);
        }
    }

    /**
     * The node was the previous leader, and has not answered since {@code sinceMillis}. It may have refused connections
     * too.
     */
    public void noteSilence(String nodeId, long sinceMillis, boolean refusing) {
        heartbeats.noteSilence(nodeId, sinceMillis, refusing);
    }

    /** The node has been down since before this leadership. */
    public void noteDownSince(String nodeId, long sinceMillis) {
        heartbeats.noteDownSince(nodeId, sinceMillis);
    }

    /** By ID, the native addresses that this leader's {@code cluster.voters} gives. */
    public void noteVoterAddresses(Map<String, String> addresses) {
        registrations.noteVoterAddresses(addresses);
    }

    public void answered(Member member, SyncReport report) {
        if (report.runId() == member.runId() && isLost(report.version())) {
            doubt();
        }
        heartbeats.answered(member.id(), member.runId(), report);
    }

    /** Whether a state that a node has heard is one that this leader neither has nor has proposed. */
    private boolean isLost(long version) {
        return version > state.version()
                && (inFlight == null || inFlight.change().version() < version);
    }

    public void failed(Member member, boolean refused) {
        heartbeats.failed(member.id(), member.runId(), refused);
    }

    /** Completes with the state once a change proposed after this call has committed. */
    public CompletableFuture<ControlState> confirm() {
        waiters.add(new CompletableFuture<>());
        planWanted = true;
        return waiters.getLast();
    }

    /** Stops serving. It returns the incarnation to start from this record, or 0 while the nodes do not allow that. */
    public long prepareBootstrap(ClusterRecord record, @Nullable String objection) {
        latest = record;
        String obstacle = registrations.obstacleToBootstrap(record, objection, nowMillis - startedAtMillis, nowMillis);
        waitingFor = Objects.requireNonNullElse(
                obstacle, "the object store to take the new incarnation, and the old one's leases to run out");
        return obstacle != null ? 0 : Math.max(record.incarnation(), registrations.highestLogIncarnation()) + 1;
    }

    /** Goes on from a record that has just been written to the store. It completes once that has committed. */
    public CompletableFuture<ControlState> adopt(ClusterRecord record, int epochFloor) {
        latest = record;
        adoption = new Adoption(record, epochFloor, new CompletableFuture<>());
        waitingFor = "%s ingest nodes to restore the tables on".formatted(PlacementPlanner.REPLICAS);
        planWanted = true;
        return adoption.done();
    }

    /** The store has this record's epoch ceiling, ID, listed nodes and displaced runs. */
    public void recordStored(ClusterRecord record) {
        stored = record;
        listing.recordStored(record);
        leases.recordStored(record.displacedRuns(), nowMillis);
        planWanted = true;
    }

    /** The store's record no longer lists these places. */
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
                registrations.forgetOperatorsWord();
            }
            unbalanced = true;
        }
        // After lost changes, a node's version may stand for another state than here.
        StateDelta news =
                proposal.adopting() ? StateDelta.whole(proposal.change().applyTo(state)) : proposal.change();
        boolean changed = news.version() != state.version();
        state = heartbeats.committed(news, proposal.adopting() ? news.encode() : proposal.bytes());
        if (proposal.adopting()) {
            listing = new NodeListing(state);
        } else if (changed) {
            listing.committed(state);
        }
        survey = changed ? null : survey;
        leases.committed(state, nowMillis);
        if (waitingFor == null) {
            heartbeats.proved();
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
                heartbeats.syncAll();
            }
            requests.release(nowMillis);
            planWanted |= leases.settle(nowMillis);
        }
        planWanted |= isProofDue();
        long sincePlanMillis = nowMillis - plannedAtMillis;
        planWanted |= heartbeats.takeChanged() || sincePlanMillis >= (isUnsettled() ? RECHECK_MILLIS : BALANCE_MILLIS);
        if (planWanted && inFlight == null && sincePlanMillis >= ControllerTimeouts.changeGapMillis(size)) {
            planWanted = false;
            plannedAtMillis = nowMillis;
            plan();
        }
    }

    /** Whether only heartbeats are due, which may wait for a few ticks. */
    public boolean isQuiet() {
        return !planWanted && !isUnsettled() && heartbeats.isQuiet();
    }

    private boolean isProofDue() {
        return waitingFor == null && leases.isProofDue(nowMillis);
    }

    private boolean isUnsettled() {
        return unresolved
                || state.metadata().unsettledVersion() != 0
                || heartbeats.hasSuspicions()
                || heartbeats.isWatchingLateNodes()
                || !requests.isEmpty();
    }

    private void plan() {
        StateDraft draft = new StateDraft(state);
        PlacementPlanner planner = new PlacementPlanner(draft, heartbeats, logNodes);
        boolean awaited = false;
        boolean adopting = false;
        if (adoption != null && canPlace(adoption.record())) {
            adopt(adoption, draft, planner);
            waiters.add(adoption.done());
            adoption = null;
            adopting = true;
            replaced = false;
            inDoubt = false;
            knownOld = false;
        } else if (waitingFor == null) {
            awaited |= decide(draft, planner);
        }
        if (adopting || waitingFor == null) {
            leases.record(draft, nowMillis);
        }
        if (!inDoubt) {
            draft.setMetadata(draft.metadata().withReplaced(replaced));
        }
        StateDelta change = draft.toChange();
        if (awaited || isProofDue() || !waiters.isEmpty() || change.version() != state.version()) {
            inFlight = new Proposal(change, change.encode(), adopting, List.copyOf(waiters));
            waiters.clear();
            leases.proposed(nowMillis);
            effects.propose(inFlight.bytes());
        }
    }

    private boolean decide(StateDraft draft, PlacementPlanner planner) {
        if (stored.epochCeiling() > draft.metadata().epochCeiling()) {
            draft.setMetadata(draft.metadata().withEpochCeiling(stored.epochCeiling()));
        }
        if (draft.metadata().clusterId() == 0) {
            draft.setMetadata(draft.metadata().withClusterId(stored.clusterId()));
        }
        registrations.admitInto(draft, state.incarnation(), heartbeats);
        if (!forgottenPlaces.isEmpty()
                && forgottenPlaces.equals(draft.metadata().places())) {
            draft.setMetadata(draft.metadata().withPlaces(Map.of()));
        }
        forgottenPlaces = Map.of();
        registrations.offerPlaces(draft);
        heartbeats.updateMembers(draft);
        planner.assignDuties();
        boolean awaited = requests.decide(draft, planner, nowMillis - startedAtMillis, effects.isStoreKnownDown());
        heartbeats.forEachReport((nodeId, report) -> {
            forEachCurrent(draft, nodeId, report, report.started(), StateDraft.Table::activate);
            forEachCurrent(
                    draft,
                    nodeId,
                    report,
                    report.exhausted(),
                    (table, partition) -> table.issueEpoch(
                            partition, nodeId, table.get(partition).replicas()));
        });
        unresolved = planner.failOver(homes);
        // A node enters the ring in the change that shows it as up, or others would take it for one that is left to
        // queries.
        planner.maintainRing(autoscaler, homes, weakNodes, listing::isListed, nowMillis);
        listing.record(draft, effects.isStoreKnownDown());
        if (!draft.ring().equals(state.ring())) {
            unbalanced = true;
            autoscaler.noteReplicasMoving(nowMillis);
        }
        boolean isRound = nowMillis - balancedAtMillis >= BALANCE_MILLIS;
        if (isRound) {
            balancedAtMillis = nowMillis;
            planner.beginRound(moveBudget, nowMillis);
        }
        planner.assignReads(readRoles, isRound, nowMillis);
        if (isRound && (planner.reviewHomes(homes, nowMillis) || unbalanced)) {
            balance(planner);
        }
        List<Member> cut = heartbeats.hasSuspicions() ? planner.cutFromLeaders() : List.of();
        Stream.concat(planner.awaitedForZones().stream(), cut.stream())
                .forEach(member -> draft.members().put(member.id(), Members.with(member, member.state(), false)));
        return awaited;
    }

    private void balance(PlacementPlanner planner) {
        PlacementPlanner.Spread spread = planner.balance(homes, nowMillis);
        unbalanced = spread != PlacementPlanner.Spread.EVEN;
        if (spread == PlacementPlanner.Spread.REPLICAS_AWAY) {
            autoscaler.noteReplicasMoving(nowMillis);
        }
    }

    private boolean canPlace(ClusterRecord record) {
        Collection<Member> members =
                record.incarnation() == state.incarnation() ? survey().newest().members() : List.of();
        ControllerMetadata metadata =
                record.incarnation() == state.incarnation() ? state.metadata() : ControllerMetadata.EMPTY;
        return record.tables().isEmpty()
                || registrations.countIngestNodes(members, record.incarnation(), adopted(metadata, record))
                        >= PlacementPlanner.REPLICAS;
    }

    private ControllerMetadata adopted(ControllerMetadata metadata, ClusterRecord record) {
        ControllerMetadata owned = metadata.withClusterId(record.clusterId())
                .withPlaces(record.places())
                .withSpares(List.of());
        return registrations.areLogsDiscarded() ? owned.withLogsDiscarded() : owned;
    }

    private void adopt(Adoption next, StateDraft draft, PlacementPlanner planner) {
        ClusterRecord record = next.record();
        boolean resumes = record.incarnation() == state.incarnation();
        if (resumes) {
            draft.resume(survey().newest(), record.tables());
        }
        draft.leap(record.incarnation(), record.version(), next.epochFloor(), record.epochCeiling());
        draft.setMetadata(adopted(draft.metadata(), record));
        registrations.admitInto(draft, record.incarnation(), heartbeats);
        for (StateDraft.Table table : draft.tables().values()) {
            table.appointCommitter(table.committer());
            for (int partition = 0; partition < table.size(); partition++) {
                table.issueEpoch(
                        partition,
                        table.get(partition).leader(),
                        table.get(partition).replicas());
            }
        }
        if (!record.tables().isEmpty()) {
            planner.ensureRingOfAll();
        }
        ControllerMetadata.Pending pending = state.metadata().pending();
        DefinitionEdits.copy(record, draft, planner);
        // Its sender may still be asking, and must not make it a second time.
        draft.setMetadata(
                resumes && pending != null && record.hasDefinitionsOf(ClusterRecord.of(state))
                        ? draft.metadata().withFinished(pending.requestId())
                        : draft.metadata().withPending(null));
    }

    /** Acts on the reported epochs that are still the newest, and were issued to the run that reports them. */
    private static void forEachCurrent(
            StateDraft draft,
            String nodeId,
            SyncReport report,
            List<SyncReport.Epochs> reported,
            ObjIntConsumer<StateDraft.Table> action) {
        for (SyncReport.Epochs epochs : reported) {
            StateDraft.Table table = draft.tables().get(epochs.tableId());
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
