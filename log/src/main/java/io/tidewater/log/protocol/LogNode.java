package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.replica.Backlog;
import io.tidewater.log.replica.HotReader;
import io.tidewater.log.replica.ProducerBudget;
import io.tidewater.log.replica.Replay;
import io.tidewater.log.replica.Trimmer;
import io.tidewater.log.wal.Disk;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.Original;
import io.tidewater.spi.node.Metrics;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of one node's log. A driver calls {@link #replay} once, and then works in turns: it hands in whatever events
 * have gathered and calls {@link #finishTurn}, which writes and sends for all of them together. If any call throws, the
 * driver must call {@link #stop} and nothing else ever again.
 */
public final class LogNode {
    private static final long UPKEEP_MILLIS = 200;

    private final Local local;
    private final HotReader reader;
    private final Partitions partitions;
    private final Leaders leaders;
    private final Recoveries recoveries;
    private final Trimmer trimmer;
    private final Admission admission;
    private final Sequencer sequencer;
    private final BatchSearches searches;
    private final Lobby lobby;
    private final Proofs proofs;
    private final Tails tails;
    private final Vouching vouching;
    private final Senders senders = new Senders();
    private final Map<String, Upstream> upstreams = new TreeMap<>();

    private long tickedMillis;
    private long upkeepMillis;
    private long seenWalEnd;
    private long writtenMillis;
    private boolean draining;
    private @Nullable Boolean reportedCaughtUp;

    private volatile Load load = Load.IDLE;
    private volatile long producersOnHeap;

    public LogNode(
            String nodeId,
            long runId,
            Limits limits,
            Disk disk,
            Surroundings world,
            RandomGenerator random,
            Metrics metrics) {
        Wal wal = new Wal(disk, limits.segmentBytes(), random);
        Backlog backlog =
                new Backlog(limits.heapRecords(), new ProducerBudget(limits.producers(), limits.shelfBytes()));
        local = new Local(
                nodeId,
                runId,
                this::stateVersion,
                this::history,
                limits,
                world,
                random,
                wal,
                backlog,
                new FairShares(backlog, limits.backlogBytes()));
        reader = new HotReader(wal);
        partitions = new Partitions(local, reader);
        leaders = new Leaders(local, partitions);
        recoveries = new Recoveries(local, partitions, leaders);
        trimmer = new Trimmer(wal, backlog, limits.backlogBytes(), limits.windowBytes(), limits.segmentBytes());
        admission = new Admission(local, leaders, trimmer, metrics);
        searches = new BatchSearches(local);
        sequencer = new Sequencer(local, admission, searches, metrics);
        lobby = new Lobby(local);
        proofs = new Proofs(local, partitions);
        tails = new Tails(local, partitions, admission::fill);
        vouching = new Vouching(local, partitions, leaders, tails);
        tickedMillis = local.now();
        upkeepMillis = tickedMillis;
    }

    public static Problem notLeader(String nodeId, int partition) {
        return Problem.of(ErrorCode.NOT_LEADER, "Node " + nodeId + " does not lead partition " + partition + " now")
                .withOutcome(Outcome.NOT_WRITTEN);
    }

    /** For any thread. */
    public HotReader reader() {
        return reader;
    }

    /** For any thread. */
    public Load load() {
        return load;
    }

    /** For any thread, which may see a figure that is a moment old. */
    public long producersOnHeap() {
        return producersOnHeap;
    }

    /** Reads what earlier runs left on the disk. */
    public void replay() {
        partitions.restore(Replay.run(local.wal(), local.backlog(), admission::onReplayedNote));
        admission.countReplayed();
    }

    /** The first state must be no older than this run's registration. Until then the node says nothing to anyone. */
    public void onState(ClusterState state) {
        if (state.incarnation() == 0) {
            return;
        }
        partitions.apply(state, this::onAssignment);
        Set<String> peers = new HashSet<>();
        for (Partition partition : partitions.all()) {
            peers.addAll(partition.assignment().replicas());
            peers.addAll(partition.assignment().activeReplicas());
        }
        peers.remove(local.nodeId());
        leaders.setPeers(peers);
        recoveries.wake();
    }

    public void onMessage(String from, Envelope envelope) {
        if (!isRegistered()
                || envelope.incarnation() != partitions.state().incarnation()
                || !senders.hears(from, envelope, partitions.state(), upstreams.get(from), local.now())) {
            return;
        }
        switch (envelope.message()) {
            case Message.Ping ping -> upstream(from, envelope.runId()).onPing(ping, admission.fill());
            case Message.Push push -> {
                Upstream upstream = upstreams.get(from);
                if (upstream != null) {
                    upstream.onPush(push);
                }
            }
            case Message.Pong pong -> leaders.link(from).onPong(pong);
            case Message.SessionEnded _ -> leaders.link(from).ping();
            case Message.Ack ack -> leaders.onAck(leaders.link(from), ack);
            case Message.Ask ask -> {
                leaders.link(from).noteAsked(ask.items());
                Witness.answer(local, partitions, from, envelope.runId(), ask.items());
            }
            case Message.Tell tell -> recoveries.onTell(from, envelope.runId(), tell.items());
            case Message.Compare compare -> tails.onCompare(from, compare);
            case Message.Compared compared -> vouching.onCompared(from, compared);
            case Message.Inquiry inquiry -> proofs.onInquiry(from, inquiry);
            case Message.Vouched vouched -> proofs.onVouched(vouched);
        }
    }

    public void onDisconnect(String nodeId) {
        leaders.link(nodeId).onDisconnect();
        recoveries.wake();
    }

    /** {@code checksum} is the batch's, which the caller's thread has time to compute. */
    public void append(WriteRequest request, int checksum, Call<WriteAck> call) {
        Runnable write = () -> {
            Leadership leadership = serving(request.tableId(), request.partition(), call, true);
            if (leadership != null) {
                sequencer.append(leadership, request, checksum, call);
            }
        };
        Partition partition = partitions.find(request.tableId(), request.partition());
        if (partition == null || draining) {
            write.run();
        } else {
            lobby.enter(partition, request.batch().sizeBytes(), call, write);
        }
    }

    public void status(StatusRequest request, Call<WriteStatus> call) {
        Leadership leadership = serving(request, call);
        if (leadership != null) {
            sequencer.status(leadership, request, call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#recall}. */
    public void recall(StatusRequest request, Call<Original> call) {
        Leadership leadership = serving(request, call);
        if (leadership != null) {
            sequencer.recall(leadership, request, call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#await}. */
    public void await(Token.Mark mark, Level level, Call<Void> call) {
        Leadership leadership = serving(mark.tableId(), mark.partition(), call, false);
        if (leadership != null) {
            sequencer.await(leadership, mark.position(), level, call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#awaitDurable}. */
    public void awaitDurable(long tableId, int partition, Call<Void> call) {
        Leadership leadership = serving(tableId, partition, call, false);
        if (leadership != null) {
            sequencer.awaitDurable(leadership, leadership.partition.replica.committedNumber(), call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#prove}. */
    public void prove(long tableId, Consumer<List<LedPartition>> answer) {
        proofs.prove(tableId, answer);
    }

    /** The same without the partitions whose followers would have to be asked. */
    public List<LedPartition> prove(long tableId) {
        return proofs.proveAtOnce(tableId);
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#provePositionsFor}. */
    public void proveFor(long tableId, String leaderId, Consumer<long[]> answer) {
        vouching.prove(tableId, leaderId, answer);
    }

    /** See {@link io.tidewater.spi.log.HotTier#lastRowsBefore}. */
    public long lastRowBefore(Token.Mark start) {
        Partition partition = partitions.find(start.tableId(), start.partition());
        return partition == null ? Token.UNKNOWN : partition.replica.lastRowBefore(start.position());
    }

    /** See {@link io.tidewater.spi.log.HotTier#keepAfter}. */
    public void keepAfter(long tableId, long @Nullable [] positions) {
        trimmer.keepAfter(tableId, positions);
    }

    /**
     * See {@link Wal#retireFiles}. It is also -1 while a row of the table up to the boundary could still be written here.
     *
     * @param boundary by partition, durable positions. It is empty for a purged table
     */
    public int retireFiles(long tableId, List<Long> boundary) {
        boolean mayWriteMore = partitions.replicas().stream()
                .anyMatch(replica -> replica.id().tableId() == tableId
                        && (boundary.isEmpty()
                                || replica.durablePosition()
                                        < boundary.get(replica.id().partition())));
        return !isRegistered() || mayWriteMore ? -1 : local.wal().retireFiles();
    }

    /** Frees the retired segments up to this one, and says whether their files are gone. */
    public boolean deleteFilesThrough(int segment) {
        trimmer.freeThrough(segment);
        return local.wal().hasDeletedThrough(segment);
    }

    /** See {@link io.tidewater.spi.log.SealSource#markDurable}. */
    public void markDurable(long tableId, List<LogMark> ends) {
        for (int number = 0; number < ends.size(); number++) {
            Partition partition = partitions.find(tableId, number);
            if (partition != null && partition.leadership != null) {
                partition.leadership.learnDurable(ends.get(number));
            } else if (partition != null) {
                partition.replica.learnDurable(ends.get(number));
            }
        }
    }

    /** Takes no more writes, and says whether all that were accepted are safe on other nodes. */
    public boolean drain() {
        draining = true;
        return partitions.all().stream().noneMatch(Partition::owesRows);
    }

    /** Whether each partition whose accepted rows may be here alone has a replica that could still take them. */
    public boolean canHandOver() {
        return partitions.all().stream()
                .filter(Partition::owesRows)
                .allMatch(partition -> partition.assignment().replicas().stream()
                        .anyMatch(nodeId -> !nodeId.equals(local.nodeId())
                                && leaders.link(nodeId).mayBeAliveSince(Long.MIN_VALUE, local.now())));
    }

    /** Whether a partition that has been assigned to another node has yet to be taken over from this one. */
    public boolean awaitsSuccessor() {
        return partitions.all().stream()
                .anyMatch(partition -> partition.leadership != null
                        && partition.leadership.epoch() < partition.assignment().epoch());
    }

    /** Fails every request in hand. It touches no disk. */
    public void stop() {
        partitions.all().forEach(Partition::stopLeading);
        lobby.abandon();
        searches.abandon();
        proofs.abandon();
        vouching.abandon();
    }

    /** To be called every {@link Timing#TICK_MILLIS}. */
    public void tick() {
        long now = local.now();
        if (now - tickedMillis > Timing.PING_MILLIS) {
            leaders.forgive(now - tickedMillis);
        }
        tickedMillis = now;
        if (local.wal().end() != seenWalEnd) {
            seenWalEnd = local.wal().end();
            writtenMillis = now;
        }
        if (!isRegistered()) {
            return;
        }
        leaders.tick(now);
        searches.tick();
        proofs.tick();
        recoveries.wake();
        local.backlog().producers().step(partitions.replicas());
        trimmer.step(partitions.replicas());
        load = admission.tick(now);
        producersOnHeap = local.backlog().producers().onHeap();
        if (now - upkeepMillis >= UPKEEP_MILLIS) {
            upkeepMillis = now;
            local.wal().tick(now, local.limits().residentBytes());
            double maxFiles = (double) local.limits().unmergedFiles()
                    * partitions.state().members().size();
            partitions
                    .tables()
                    .forEach(table -> table.compactionFill = local.world().unmergedFiles(table.id) / maxFiles);
        }
        reportCaughtUp();
    }

    /** Whether nothing has been written lately and nothing waits for time to pass, so that a few ticks may be left out. */
    public boolean isIdle() {
        return local.wal().end() == seenWalEnd
                && tickedMillis - writtenMillis > Timing.SILENCE_MILLIS
                && recoveries.isIdle()
                && searches.isIdle()
                && proofs.isIdle()
                && vouching.isIdle()
                && leaders.isIdle();
    }

    /** Whether it is idle and holds no replica, so that it has no lease to keep and no peer to watch. */
    public boolean isUnused() {
        return partitions.all().isEmpty() && isIdle();
    }

    /** Whether there are entries that no sync has taken in yet. */
    public boolean awaitsSync() {
        return local.wal().end() > local.wal().syncStarted();
    }

    public void finishTurn() {
        finishTurn(false);
    }

    /** With {@code gathering} the sync is put off until every leader that this node follows has records in it. */
    public void finishTurn(boolean gathering) {
        vouching.finishTurn();
        if (!isRegistered()) {
            return;
        }
        recoveries.finishTurn();
        lobby.advance();
        admission.noteReserve();
        // The disk starts on the turn's records before they are sent, and the two then work side by side.
        if (!gathering || upstreams.values().stream().allMatch(Upstream::awaitsSync)) {
            local.wal().sync();
        }
        float fill = admission.fill();
        upstreams.values().forEach(upstream -> upstream.acknowledge(fill));
        tails.finishTurn();
        leaders.finishTurn();
        proofs.finishTurn();
        local.wal().finishTurn();
    }

    private long stateVersion() {
        return partitions.state().version();
    }

    private boolean isRegistered() {
        return partitions.state().incarnation() != 0;
    }

    private void onAssignment(Partition partition, @Nullable Assignment previous) {
        Assignment assignment = partition.assignment();
        if (previous != null
                && !previous.replicas().contains(local.nodeId())
                && !previous.activeReplicas().contains(local.nodeId())) {
            partition.markNewcomer();
        }
        partition.readyToYield(assignment.epoch());
        if (previous != null && previous.epoch() == assignment.epoch()) {
            if (partition.leadership != null) {
                partition.leadership.advance();
            }
        } else if (assignment.leader().equals(local.nodeId()) && assignment.leaderRunId() == local.runId()) {
            recoveries.begin(partition, previous);
        }
    }

    private Upstream upstream(String nodeId, long runId) {
        Upstream known = upstreams.get(nodeId);
        if (known == null || known.runId() != runId) {
            known = new Upstream(local, partitions, nodeId, runId);
            upstreams.put(nodeId, known);
        }
        return known;
    }

    private @Nullable Leadership serving(StatusRequest request, Call<?> call) {
        Table table = partitions.table(request.tableId());
        int partition = table == null
                ? 0
                : PartitionId.ofProducer(ProducerNames.idOf(request.producer()), table.partitions.length);
        return serving(request.tableId(), partition, call, true);
    }

    /** Refuses the call if it returns null. */
    private @Nullable Leadership serving(long tableId, int number, Call<?> call, boolean mayWrite) {
        Partition partition = partitions.find(tableId, number);
        Leadership leadership = partition == null ? null : partition.leadership;
        Problem refusal = leadership == null || !leadership.isServing() || (draining && mayWrite)
                ? explained(notLeader(local.nodeId(), number))
                : admission.admitWaiter();
        if (refusal != null) {
            call.refuse(refusal);
            return null;
        }
        return leadership;
    }

    private Problem explained(Problem refusal) {
        return refusal.withCode(refusal.code(), local.world().explain(refusal.message()));
    }

    /** A replica that counts may still be far behind, as after a pause. Made leader, it would stall writes while it fetched. */
    private void reportCaughtUp() {
        Boolean caughtUp = partitions.allCount() && upstreams.values().stream().noneMatch(Upstream::isBehind);
        if (!caughtUp.equals(reportedCaughtUp)) {
            reportedCaughtUp = caughtUp;
            local.world().reportCaughtUp(caughtUp);
        }
    }

    private History history() {
        return partitions.state().history();
    }
}
