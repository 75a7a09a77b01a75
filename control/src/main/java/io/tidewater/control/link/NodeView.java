package io.tidewater.control.link;

import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.control.plan.NodeUtilization;
import io.tidewater.control.protocol.ControlProtocol.Grant;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import io.tidewater.spi.cluster.WorkTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node's copy of the state, and what it has to tell the controller. It does no I/O, and its owner guards it. */
public final class NodeView {
    /** A suspicion that has not been repeated for this long is over. */
    private static final long SUSPICION_MILLIS = 1_000;

    private final String nodeId;
    private final long runId;
    private final Map<PartitionId, Integer> started = new HashMap<>();
    private final Map<PartitionId, Integer> exhausted = new HashMap<>();
    private final Map<String, Long> suspectedAtMillis = new TreeMap<>();

    private final NodeLease lease = new NodeLease();

    private ControlState state = ControlState.EMPTY;
    private long memoryBytes = Long.MAX_VALUE;
    private boolean displaced;
    private boolean applying;
    private List<String> awaited = List.of();
    private boolean caughtUp;
    private boolean leaving;
    private boolean impaired;
    private boolean cold;
    private boolean prepared;
    private int cpuPercent;
    private NodeUtilization usage = NodeUtilization.NONE;
    private Map<String, Integer> answerMicros = Map.of();
    private @Nullable WorkTimes workTimes;
    private @Nullable LeaderLoad unreportedLoad;

    public NodeView(String nodeId, long runId) {
        this.nodeId = nodeId;
        this.runId = runId;
    }

    public void setMemoryBytes(long value) {
        memoryBytes = value;
    }

    public ControlState state() {
        return state;
    }

    public NodeLease lease() {
        return lease;
    }

    /** Takes a renewal of the lease, if it is meant for this run. */
    public void renew(long addressedRunId, @Nullable Grant grant) {
        if (grant != null && addressedRunId == runId) {
            lease.offer(grant, served());
        }
    }

    /** If it shows this run, clients must be served from the new state already. */
    public void setState(ControlState value) {
        state = value;
        prepared &= isPreparing();
        dropSettled();
        lease.follow(served());
    }

    /** Whether the state shows this run. If so it is no older than this run's registration, and may be acted on. */
    public boolean isRegistered() {
        return isShownIn(state);
    }

    boolean isShownIn(ControlState candidate) {
        Member member = candidate.members().get(nodeId);
        return member != null && member.runId() == runId && member.state() != Member.State.GONE;
    }

    /** Hears which run a sync is meant for. */
    public void noteAddressee(long addressedRunId) {
        displaced = addressedRunId != runId;
    }

    /**
     * An earlier run's registration can arrive late and replace this one's. The leader then sends this run no more
     * changes, so its state does not show that.
     */
    public boolean mustRegister() {
        return displaced || !isRegistered();
    }

    /** Returns whether the value has changed. */
    public boolean setApplying(boolean value) {
        boolean changed = applying != value;
        applying = value;
        return changed;
    }

    public void activate(Map<PartitionId, Integer> epochs) {
        epochs.forEach((partition, epoch) -> started.merge(partition, epoch, Math::max));
    }

    public void requestEpochs(Map<PartitionId, Integer> epochs) {
        epochs.forEach((partition, epoch) -> exhausted.merge(partition, epoch, Math::max));
    }

    /** Returns whether the suspicion is new. */
    public boolean suspect(String peerId, long nowMillis) {
        Long before = suspectedAtMillis.put(peerId, nowMillis);
        return before == null || nowMillis - before > SUSPICION_MILLIS;
    }

    /** Returns whether the value has changed. */
    public boolean setCaughtUp(boolean value) {
        boolean changed = caughtUp != value;
        caughtUp = value;
        return changed;
    }

    public void setAwaited(List<String> nodeIds) {
        awaited = nodeIds;
    }

    /** Returns whether the value has changed. */
    public boolean setImpaired(boolean value) {
        boolean changed = impaired != value;
        impaired = value;
        return changed;
    }

    /** Returns whether the value has changed. */
    public boolean setCold(boolean value) {
        boolean changed = cold != value;
        cold = value;
        return changed;
    }

    /** Whether the controller waits for {@link #notePrepared}. */
    public boolean mustPrepare() {
        return isPreparing() && !prepared;
    }

    /** Returns whether the controller waits for that. */
    public boolean notePrepared() {
        prepared = isPreparing();
        return prepared;
    }

    public void setAnswerMicros(Map<String, Integer> byPeer) {
        answerMicros = byPeer;
    }

    public void setWorkTimes(WorkTimes times) {
        workTimes = times;
    }

    public void setPressure(int busyPercent, int backlogPercent) {
        usage = new NodeUtilization(busyPercent, backlogPercent, usage.mirrors());
    }

    public void setMirrors(MirrorUsage mirrors) {
        usage = new NodeUtilization(usage.cpuPercent(), usage.backlogPercent(), mirrors);
    }

    public void setCpuPercent(int value) {
        cpuPercent = value;
    }

    public void setLoad(LeaderLoad load) {
        unreportedLoad = load;
    }

    public void leave() {
        leaving = true;
    }

    /** Whether the controller knows that this node is leaving, and has moved all leaderships that another can take. */
    public boolean hasHandedOver() {
        Member self = state.members().get(nodeId);
        return self == null
                || (self.state() != Member.State.UP
                        && state.tables().values().stream()
                                .flatMap(table -> table.assignments().stream())
                                .noneMatch(
                                        assignment -> assignment.leader().equals(nodeId) && hasSuccessor(assignment)));
    }

    public SyncReport report(long nowMillis) {
        dropSettled();
        suspectedAtMillis.values().removeIf(atMillis -> nowMillis - atMillis > SUSPICION_MILLIS);
        LeaderLoad load = unreportedLoad;
        unreportedLoad = null;
        return new SyncReport(
                runId,
                state.version(),
                nowMillis,
                memoryBytes,
                lease.isShort(nowMillis),
                applying,
                caughtUp,
                leaving,
                impaired,
                cold,
                prepared,
                cpuPercent,
                usage,
                answerMicros,
                List.copyOf(suspectedAtMillis.keySet()),
                awaited,
                SyncReport.Epochs.group(started),
                SyncReport.Epochs.group(exhausted),
                load,
                state.metadata().featureLevel() >= 7 ? workTimes : null);
    }

    private boolean isPreparing() {
        Member self = served().members().get(nodeId);
        return self != null && self.duty() == Member.Duty.PREPARING;
    }

    private ControlState served() {
        return isRegistered() ? state : ControlState.EMPTY;
    }

    /** A planned move needs two replicas that stay up, or the partition would stop with this node anyway. */
    private boolean hasSuccessor(Assignment assignment) {
        return assignment.replicas().stream()
                        .map(state.members()::get)
                        .filter(member -> member != null && member.state() == Member.State.UP)
                        .count()
                >= 2;
    }

    private void dropSettled() {
        started.entrySet()
                .removeIf(entry -> newest(entry)
                        .filter(assignment -> !assignment.isActive())
                        .isEmpty());
        exhausted.entrySet().removeIf(entry -> newest(entry).isEmpty());
    }

    /** The partition's assignment, if it is still at the reported epoch. */
    private Optional<Assignment> newest(Map.Entry<PartitionId, Integer> reported) {
        PartitionId id = reported.getKey();
        return Optional.ofNullable(state.tables().get(id.tableId()))
                .filter(table -> id.partition() >= 0
                        && id.partition() < table.assignments().size())
                .map(table -> table.assignments().get(id.partition()))
                .filter(assignment -> assignment.epoch() == reported.getValue());
    }
}
