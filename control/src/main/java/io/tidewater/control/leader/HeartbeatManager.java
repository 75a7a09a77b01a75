package io.tidewater.control.leader;

import io.tidewater.control.plan.CpuLoad;
import io.tidewater.control.plan.NodeUtilization;
import io.tidewater.control.plan.ObservedHealth;
import io.tidewater.control.plan.PartitionWeights;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.DeltaBuffer;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the controller's heartbeats and decides which members are alive, with a {@link NodeSession} for each. The
 * heartbeat is called a <em>sync</em>: it carries state changes out and the node's report back. A node is marked down
 * only if it ignores or refuses syncs. A peer's suspicion or a broken connection brings the next sync forward, and a
 * suspected node gets less time to answer it.
 */
final class HeartbeatManager implements ObservedHealth {
    /** The logs of a full ring fall silent for seconds, and each failover for that fills it further. */
    private static final long OVERLOADED_LINK_MILLIS = 3_000;

    private static final long ARRIVAL_MILLIS = 2_000;
    /** The leader is called far more often than this, so a longer gap means that it was paused itself. */
    private static final long OWN_PAUSE_MILLIS = 150;
    /** When one node in this many answers late, the cause is probably shared, and all nodes get the longer timeout. */
    private static final int SHARED_ONE_IN = 32;

    private final ControllerTimeouts timeouts;
    private final Controller.Effects effects;
    private final DeltaBuffer deltas;
    private final StateDistributor distributor;
    private final NavigableMap<String, NodeSession> sessions = new TreeMap<>();
    private final BrokenLinkDetector linkDetector = new BrokenLinkDetector();
    private final PartitionedNodes partitionedNodes;
    private final SlowNodeDetector slowNodes = new SlowNodeDetector();

    /** Runs that have just registered, and so are known to be alive before their first report. */
    private final Set<String> newcomers = new HashSet<>();

    private final PartitionWeights weights;
    private boolean isOverloaded;

    private ControlState state;
    private List<String> awaited = List.of();
    private long nowMillis;
    private long arrivedAtMillis;
    private long caughtUpPublishedAtMillis;
    private long sharedExtraMillis;
    private boolean changed = true;
    private boolean quiet;
    private boolean leaseShort;

    HeartbeatManager(ControlState state, ControllerTimeouts timeouts, Controller.Effects effects, long nowMillis) {
        this.state = state;
        this.timeouts = timeouts;
        this.effects = effects;
        this.partitionedNodes = new PartitionedNodes(timeouts.replaceAfterMillis());
        this.weights = new PartitionWeights(state, nowMillis);
        this.deltas = new DeltaBuffer(state);
        this.distributor = new StateDistributor(deltas, nowMillis);
        this.nowMillis = nowMillis;
        this.caughtUpPublishedAtMillis = nowMillis;
        this.arrivedAtMillis = nowMillis;
        followMembers();
    }

    void advanceTo(long millis) {
        long gapMillis = millis - nowMillis;
        if (gapMillis > OWN_PAUSE_MILLIS) {
            sessions.values().forEach(session -> session.excuse(gapMillis));
        }
        nowMillis = millis;
    }

    /** Returns the state after the change, which may be an empty one. */
    ControlState committed(StateDelta change, byte[] encoded) {
        if (change.version() != state.version()) {
            state = deltas.take(change, encoded);
            weights.follow(state, nowMillis);
            followMembers();
        }
        return state;
    }

    /** A change is being proposed. */
    void beginProof() {
        leaseShort = false;
        sessions.values().forEach(NodeSession::beginProof);
    }

    /** That change has committed. The syncs that follow renew the leases. */
    void proved() {
        sessions.values().forEach(session -> session.proved(state));
        // Writes and reads wait until these have the news, so they get it first, and within the leader's own budget.
        Stream.of(
                        state.ring(),
                        state.cluster().reads().hubs(),
                        state.cluster().reads().readers())
                .flatMap(List::stream)
                .filter(sessions::containsKey)
                .forEach(nodeId -> syncIfDue(nodeId, Objects.requireNonNull(sessions.get(nodeId))));
        syncAll();
    }

    /** Whether a node has reported an overdue lease since the last change was proposed. */
    boolean isAnyLeaseShort() {
        return leaseShort;
    }

    /** A run's registration is being recorded. */
    void admit(Member member) {
        sessions.put(
                member.id(), new NodeSession(member.runId(), false, sessions.get(member.id()), timeouts, nowMillis));
        forget(member.id());
        slowNodes.admit(member.id(), null, nowMillis);
        newcomers.add(member.id());
        arrivedAtMillis = nowMillis;
    }

    void noteSilence(String nodeId, long sinceMillis, boolean refusing) {
        NodeSession session = sessions.get(nodeId);
        if (session != null) {
            session.silentSince(sinceMillis);
            if (refusing) {
                session.refusedBefore(nowMillis);
            }
        }
    }

    void noteDownSince(String nodeId, long sinceMillis) {
        NodeSession session = sessions.get(nodeId);
        if (session != null) {
            session.downSince(sinceMillis);
        }
    }

    void syncAll() {
        shareExtraTime();
        gatherAwaited();
        partitionedNodes.update(linkDetector.brokenLinks(this::areDisconnected), nowMillis);
        quiet = true;
        sessions.forEach((nodeId, session) -> {
            boolean wasDown = session.isDown();
            session.checkSilence(sharedExtraMillis, nowMillis);
            noteVerdict(nodeId, session, wasDown);
            syncIfDue(nodeId, session);
        });
    }

    void syncSoon(String nodeId) {
        NodeSession session = sessions.get(nodeId);
        if (session != null) {
            session.want();
            syncIfDue(nodeId, session);
        }
    }

    void answered(String nodeId, long runId, SyncReport report) {
        NodeSession session = awaited(nodeId, runId);
        if (session == null) {
            return;
        }
        SyncReport before = session.report();
        boolean wasDown = session.isDown();
        session.answered(report, nowMillis);
        noteVerdict(nodeId, session, wasDown);
        if (!session.isDown()) {
            leaseShort |= report.leaseShort();
            changed |= before == null
                    || before.caughtUp() != report.caughtUp()
                    || before.leaving() != report.leaving()
                    || before.impaired() != report.impaired()
                    || before.cold() != report.cold()
                    || before.prepared() != report.prepared()
                    || (SlowNodeDetector.raisesDoubt(report) && !SlowNodeDetector.raisesDoubt(before))
                    || !report.started().isEmpty()
                    || !report.exhausted().isEmpty();
            if (report.load() != null) {
                weights.hear(nodeId, report.load(), nowMillis);
            }
            if (before != null && report.version() > before.version()) {
                distributor.offer(Objects.requireNonNull(state.members().get(nodeId)), report.version());
            }
            noteSuspects(nodeId, report.suspects());
            syncIfDue(nodeId, session);
        }
    }

    void failed(String nodeId, long runId, boolean refused) {
        NodeSession session = awaited(nodeId, runId);
        if (session != null) {
            boolean wasDown = session.isDown();
            session.failed(refused, nowMillis);
            quiet = false;
            noteVerdict(nodeId, session, wasDown);
        }
    }

    /** Whether anything that could alter a decision was heard since the last call. */
    boolean takeChanged() {
        boolean result = changed;
        changed = false;
        return result;
    }

    @Override
    public PartitionWeights weights() {
        return weights;
    }

    boolean isQuiet() {
        return quiet;
    }

    boolean isWatchingLateNodes() {
        return slowNodes.isWatching();
    }

    boolean hasSuspicions() {
        return !linkDetector.isEmpty();
    }

    /** Writes the verdicts, and what the nodes say of themselves, into the members. */
    void updateMembers(StateDraft draft) {
        // When many are impaired, as in an outage of the store, moving work would help nobody. Those outside the ring
        // may not notice one.
        boolean relievesImpaired = areFewImpaired(sessions.keySet()) && areFewImpaired(draft.ring());
        boolean publishes =
                nowMillis - caughtUpPublishedAtMillis >= ControllerTimeouts.publishCaughtUpMillis(sessions.size());
        caughtUpPublishedAtMillis = publishes ? nowMillis : caughtUpPublishedAtMillis;
        Map<String, SyncReport> reports = new HashMap<>();
        forEachReport(reports::put);
        isOverloaded = weights.haveWeight() && SlowNodeDetector.areManyFull(draft.ring(), reports);
        slowNodes.judge(
                reports,
                nodeId -> matches(nodeId, session -> session.isPrompt(nowMillis)),
                List.of(draft.ring(), draft.reads().readers()),
                isOverloaded,
                nowMillis);
        draft.members().replaceAll((nodeId, member) -> {
            NodeSession session = sessions.get(nodeId);
            if (session == null || member.state() == Member.State.GONE) {
                return member;
            }
            SyncReport report = session.report();
            if (report == null) {
                return session.isDown() ? Members.with(member, Member.State.DOWN, false) : member;
            }
            boolean leaving = report.leaving()
                    || (report.impaired() && relievesImpaired)
                    || draft.metadata().draining().contains(nodeId);
            return Members.with(
                    member.with(report.cold(), member.duty()),
                    leaving ? Member.State.LEAVING : Member.State.UP,
                    publishes ? report.caughtUp() : member.caughtUp());
        });
    }

    void forEachReport(BiConsumer<String, SyncReport> action) {
        sessions.forEach((nodeId, session) -> {
            SyncReport report = session.report();
            if (report != null) {
                action.accept(nodeId, report);
            }
        });
    }

    boolean hasReports() {
        return sessions.values().stream().anyMatch(session -> session.report() != null);
    }

    /** Of the nodes that answer. */
    long smallestMemoryBytes() {
        return sessions.values().stream()
                .map(NodeSession::report)
                .mapToLong(report -> report == null ? Long.MAX_VALUE : report.memoryBytes())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The lowest version that a running member is known to have. */
    long versionKnownToAll() {
        long lowest = state.version();
        for (NodeSession session : sessions.values()) {
            SyncReport report = session.report();
            if (!session.isDown()) {
                lowest = Math.min(lowest, report == null ? 0 : report.version());
            }
        }
        return lowest;
    }

    /** The lowest version that any member is known to have, whether it seems to be running or not. */
    long versionConfirmedByAll() {
        return sessions.values().stream().anyMatch(NodeSession::isDown) ? 0 : versionKnownToAll();
    }

    boolean wasAliveWithin(String nodeId, long millis) {
        return matches(nodeId, session -> session.wasAliveAfter(nowMillis - millis));
    }

    boolean isDown(String nodeId) {
        return matches(nodeId, NodeSession::isDown) || !sessions.containsKey(nodeId);
    }

    @Override
    public boolean isAnswering(String nodeId) {
        return newcomers.contains(nodeId) || matches(nodeId, session -> session.report() != null);
    }

    @Override
    public boolean isSteady(String nodeId) {
        return matches(nodeId, session -> session.isSteady(nowMillis)) && !partitionedNodes.contains(nodeId);
    }

    @Override
    public boolean isCaughtUp(String nodeId) {
        return matches(
                nodeId, session -> session.report() != null && session.report().caughtUp());
    }

    @Override
    public boolean isStrained(String nodeId) {
        return extraMillis(nodeId) > timeouts.failureTimeoutMillis() / 2;
    }

    @Override
    public CpuLoad cpu(String nodeId) {
        NodeSession session = sessions.get(nodeId);
        return session == null ? CpuLoad.UNKNOWN : session.cpu();
    }

    @Override
    public NodeUtilization usage(String nodeId) {
        NodeSession session = sessions.get(nodeId);
        SyncReport report = session == null ? null : session.report();
        return report == null ? NodeUtilization.NONE : report.usage();
    }

    @Override
    public Member.@Nullable Work slowAt(String nodeId) {
        return slowNodes.slowAt(nodeId);
    }

    @Override
    public boolean isPrepared(String nodeId) {
        return matches(
                nodeId, session -> session.report() != null && session.report().prepared());
    }

    @Override
    public boolean isLost(String nodeId) {
        return matches(nodeId, session -> session.isDownFor(timeouts.replaceAfterMillis(), nowMillis))
                || partitionedNodes.isLost(nodeId, nowMillis);
    }

    @Override
    public boolean areDisconnected(String nodeId, String otherId) {
        return !linkDetector.isEmpty()
                && linkDetector.wasBroken(
                        nodeId,
                        otherId,
                        nowMillis
                                - Math.max(extraMillis(nodeId), extraMillis(otherId))
                                - (isOverloaded ? OVERLOADED_LINK_MILLIS : 0));
    }

    @Override
    public boolean areNodesArriving() {
        return nowMillis - arrivedAtMillis < ARRIVAL_MILLIS;
    }

    private boolean areFewImpaired(Collection<String> nodeIds) {
        return 3 * count(nodeIds, SyncReport::impaired) <= nodeIds.size();
    }

    private long count(Collection<String> nodeIds, Predicate<SyncReport> says) {
        return nodeIds.stream()
                .filter(nodeId -> matches(nodeId, session -> session.report() != null && says.test(session.report())))
                .count();
    }

    private long extraMillis(String nodeId) {
        NodeSession session = sessions.get(nodeId);
        return Math.max(sharedExtraMillis, session == null ? 0 : session.extraMillis(nowMillis));
    }

    private void gatherAwaited() {
        Set<String> nodeIds = new TreeSet<>();
        forEachReport((_, report) -> nodeIds.addAll(report.awaited()));
        nodeIds.removeIf(nodeId -> !matches(nodeId, NodeSession::isDown));
        awaited = List.copyOf(nodeIds);
    }

    private void shareExtraTime() {
        long[] earned = sessions.values().stream()
                .mapToLong(session -> session.sharedExtraMillis(nowMillis))
                .filter(millis -> millis > 0)
                .sorted()
                .toArray();
        int needed = Math.max(2, sessions.size() / SHARED_ONE_IN);
        sharedExtraMillis = earned.length < needed ? 0 : earned[earned.length - needed];
    }

    private boolean matches(String nodeId, Predicate<NodeSession> condition) {
        NodeSession session = sessions.get(nodeId);
        return session != null && condition.test(session);
    }

    private @Nullable NodeSession awaited(String nodeId, long runId) {
        NodeSession session = sessions.get(nodeId);
        return session != null && session.runId == runId && session.isInFlight() ? session : null;
    }

    private void followMembers() {
        for (String nodeId : List.copyOf(sessions.keySet())) {
            Member member = state.members().get(nodeId);
            if (member == null
                    || member.state() == Member.State.GONE
                    || matches(nodeId, session -> session.runId != member.runId())) {
                sessions.remove(nodeId);
                slowNodes.forget(nodeId);
                forget(nodeId);
            }
        }
        state.members().forEach((nodeId, member) -> {
            if (member.state() != Member.State.GONE && !sessions.containsKey(nodeId)) {
                sessions.put(
                        nodeId,
                        new NodeSession(
                                member.runId(), member.state() == Member.State.DOWN, null, timeouts, nowMillis));
                slowNodes.admit(
                        nodeId,
                        member.duty() == Member.Duty.SLOW
                                ? Objects.requireNonNullElse(member.slowAt(), Member.Work.ANSWERS)
                                : null,
                        nowMillis);
            }
        });
    }

    private void forget(String nodeId) {
        newcomers.remove(nodeId);
        linkDetector.forgetSaidBy(nodeId);
    }

    private void noteVerdict(String nodeId, NodeSession session, boolean wasDown) {
        if (session.isDown() != wasDown) {
            changed = true;
            forget(nodeId);
            // Reports about it from while it was down say nothing about the links between running nodes.
            linkDetector.forgetSaidOf(nodeId);
        }
    }

    private void noteSuspects(String reporter, List<String> suspects) {
        List<String> living =
                suspects.stream().filter(suspect -> !isDown(suspect)).toList();
        for (String suspect : linkDetector.replace(reporter, living, nowMillis)) {
            Objects.requireNonNull(sessions.get(suspect)).suspect();
            syncSoon(suspect);
        }
    }

    private void syncIfDue(String nodeId, NodeSession session) {
        SyncReport report = session.report();
        boolean behind = report != null && report.version() < state.version() && !report.applying();
        quiet &= !behind && !session.isOverdue(nowMillis);
        long heartbeatMillis = ControllerTimeouts.heartbeatMillis(sessions.size());
        Member member = session.isDue(behind, heartbeatMillis, nowMillis)
                ? state.members().get(nodeId)
                : null;
        if (member == null || member.runId() != session.runId) {
            return;
        }
        ControlProtocol.Sync sync = report == null || !behind
                ? null
                : distributor.news(
                        member, report.version(), session.wasReferredInVain(), this::isFitToServe, nowMillis);
        if (sync == null && session.isDue(false, heartbeatMillis, nowMillis)) {
            sync = ControlProtocol.Sync.carrying(List.of(), member.runId());
        }
        if (sync != null) {
            session.sent(sync, nowMillis);
            // An answer that comes after its call has ended earns no time, and the repeat adds to the load that made it
            // late.
            long timeoutMillis = timeouts.syncMillis(state.members().size()) + extraMillis(nodeId);
            effects.sync(member, sync.with(session.grant()).awaiting(awaited), timeoutMillis);
        }
    }

    /** Voters have enough to do, and one of them is the leader. */
    private boolean isFitToServe(Member source) {
        return !source.roles().contains(Member.Role.CONTROLLER)
                && matches(source.id(), session -> session.runId == source.runId() && !session.isDown());
    }
}
