package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.replica.HotReader;
import io.tidewater.log.replica.LogBacklog;
import io.tidewater.log.replica.ProducerBudget;
import io.tidewater.log.replica.Replay;
import io.tidewater.log.replica.Replica;
import io.tidewater.log.replica.Trimmer;
import io.tidewater.log.wal.Disk;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.node.Metrics;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of one node's log. A driver calls {@link #replay} once, and then works in turns: it hands in whatever events
 * have gathered and calls {@link #finishTurn}, which writes and sends for all of them together. If any call throws, the
 * driver must call {@link #stop} and nothing else ever again.
 */
public final class LogNode {
    private static final long UPKEEP_MILLIS = 200;

    private final LogContext context;
    private final HotReader reader;
    private final LocalPartitions partitions;
    private final Leaders leaders;
    private final Recoveries recoveries;
    private final RecoveryResponder responder;
    private final Trimmer trimmer;
    private final WriteAdmission admission;
    private final Sequencer sequencer;
    private final RecoveryWriteQueue recoveryQueue;
    private final LeaderPositionProver prover;
    private final FollowerTailSync tailSync;
    private final FollowerVouching vouching;
    private final PeerRunTracker peerRuns = new PeerRunTracker();
    private final Map<String, FollowerSession> followerSessions = new TreeMap<>();

    private long tickedMillis;
    private long upkeepMillis;
    private long seenWalEnd;
    private long writtenMillis;
    private boolean draining;
    private @Nullable Boolean reportedCaughtUp;

    private volatile LogLimits limits;
    private volatile LogLoad load = LogLoad.IDLE;
    private volatile long producersOnHeap;
    private volatile boolean isDiskFull;
    private volatile @Nullable Map<PartitionId, Long> replayedEnds;

    public LogNode(
            String nodeId,
            long runId,
            LogLimits limits,
            Disk disk,
            LogEnvironment world,
            RandomGenerator random,
            Metrics metrics) {
        this.limits = limits;
        Wal wal = new Wal(disk, limits.segmentBytes(), random);
        LogBacklog backlog = new LogBacklog(
                limits.heapRecords(), new ProducerBudget(limits.producers(), limits.producerPageBytes()));
        context = new LogContext(
                nodeId,
                runId,
                this::stateVersion,
                this::history,
                this::limits,
                world,
                random,
                wal,
                backlog,
                new FairShares(backlog, limits.backlogBytes()));
        reader = new HotReader(wal);
        partitions = new LocalPartitions(context, reader);
        leaders = new Leaders(context, partitions);
        recoveries = new Recoveries(context, partitions, leaders);
        responder = new RecoveryResponder(context, partitions);
        trimmer = new Trimmer(wal, backlog, limits.backlogBytes(), limits.windowBytes(), limits.segmentBytes());
        admission = new WriteAdmission(context, leaders, trimmer, metrics);
        sequencer = new Sequencer(context, admission, metrics);
        recoveryQueue = new RecoveryWriteQueue(context);
        prover = new LeaderPositionProver(context, partitions);
        tailSync = new FollowerTailSync(context, partitions, admission::fill);
        vouching = new FollowerVouching(context, partitions, leaders, tailSync);
        tickedMillis = context.now();
        upkeepMillis = tickedMillis;
    }

    public static Problem notLeader(String nodeId, int partition) {
        return Problem.of(ErrorCode.NOT_LEADER, "Node " + nodeId + " does not lead partition " + partition + " now")
                .withOutcome(Outcome.NOT_WRITTEN);
    }

    /** For any thread. */
    public LogLimits limits() {
        return limits;
    }

    /** Takes a larger backlog, window and size of file. The other limits must be as they were. */
    public void raiseLimits(LogLimits larger) {
        if (larger.backlogBytes() > limits.backlogBytes()) {
            limits = larger;
            context.wal().setSegmentBytes(larger.segmentBytes());
            context.shares().setBudget(larger.backlogBytes());
            trimmer.setSizes(larger.backlogBytes(), larger.windowBytes(), larger.segmentBytes());
        }
    }

    /** For any thread. */
    public HotReader reader() {
        return reader;
    }

    /** For any thread. */
    public LogLoad load() {
        return load;
    }

    /** For any thread, which may see a figure that is a moment old. */
    public long producersOnHeap() {
        return producersOnHeap;
    }

    /** For any thread: whether writes are refused for that reason. */
    public boolean isDiskFull() {
        return isDiskFull;
    }

    /** Reads what earlier runs left on the disk. */
    public void replay() {
        List<Replica> found = Replay.run(context.wal(), context.backlog(), admission::onReplayedNote);
        replayedEnds = found.stream()
                .collect(Collectors.toUnmodifiableMap(
                        Replica::id, replica -> replica.last().position()));
        partitions.restore(found);
        admission.countReplayed();
    }

    /** For any thread. See {@link io.tidewater.spi.log.HotTier#replayedEnds}. */
    public @Nullable Map<PartitionId, Long> replayedEnds() {
        return replayedEnds;
    }

    /** The first state must be no older than this run's registration. Until then the node says nothing to anyone. */
    public void onState(ClusterState state) {
        if (state.incarnation() == 0) {
            return;
        }
        partitions.apply(state, this::onAssignment);
        Set<String> peers = new HashSet<>();
        for (LocalPartition partition : partitions.all()) {
            peers.addAll(partition.assignment().replicas());
            peers.addAll(partition.assignment().activeReplicas());
        }
        peers.remove(context.nodeId());
        leaders.setPeers(peers);
        recoveries.wake();
    }

    public void onMessage(String from, Envelope envelope) {
        if (!isRegistered()
                || envelope.incarnation() != partitions.state().incarnation()
                || !peerRuns.hears(from, envelope, partitions.state(), followerSessions.get(from), context.now())) {
            return;
        }
        switch (envelope.message()) {
            case Message.Ping ping -> followerSession(from, envelope.runId()).onPing(ping, admission.fill());
            case Message.Push push -> {
                FollowerSession followerSession = followerSessions.get(from);
                if (followerSession != null) {
                    followerSession.onPush(push);
                }
            }
            case Message.Pong pong -> leaders.link(from).onPong(pong);
            case Message.SessionEnded _ -> leaders.link(from).ping();
            case Message.Ack ack -> leaders.onAck(leaders.link(from), ack);
            case Message.Ask ask -> {
                leaders.link(from).noteAsked(ask.items());
                responder.answer(from, envelope.runId(), ask.items());
            }
            case Message.Tell tell -> recoveries.onTell(from, envelope.runId(), tell.items());
            case Message.Compare compare -> tailSync.onCompare(from, compare);
            case Message.Compared compared -> vouching.onCompared(from, compared);
            case Message.Inquiry inquiry -> prover.onInquiry(from, inquiry);
            case Message.Vouched vouched -> prover.onVouched(from, vouched);
        }
    }

    public void onDisconnect(String nodeId) {
        leaders.link(nodeId).onDisconnect();
        recoveries.wake();
    }

    /** The request's batch is stored as it is. Retries are judged by {@code sent} alone, so the batch may encode its rows anew. */
    public void append(WriteRequest request, BatchIdentity sent, PendingCall<WriteAck> call) {
        Runnable write = () -> {
            Leadership leadership = serving(request.tableId(), request.partition(), call, true);
            if (leadership != null) {
                sequencer.append(leadership, request, sent, call);
            }
        };
        LocalPartition partition = partitions.find(request.tableId(), request.partition());
        if (partition == null || draining) {
            write.run();
        } else {
            recoveryQueue.enter(partition, request.batch().sizeBytes(), call, write);
        }
    }

    public void status(StatusRequest request, PendingCall<WriteStatus> call) {
        Leadership leadership = serving(request, call);
        if (leadership != null) {
            sequencer.status(leadership, request, call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#recall}. */
    public void recall(StatusRequest request, PendingCall<OriginalBatch> call) {
        Leadership leadership = serving(request, call);
        if (leadership != null) {
            sequencer.recall(leadership, request, call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#await}. */
    public void await(Token.Mark mark, Level level, PendingCall<Void> call) {
        Leadership leadership = serving(mark.tableId(), mark.partition(), call, false);
        if (leadership != null) {
            sequencer.await(leadership, mark.position(), level, call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#awaitDurable}. */
    public void awaitDurable(long tableId, int partition, PendingCall<Void> call) {
        Leadership leadership = serving(tableId, partition, call, false);
        if (leadership != null) {
            sequencer.awaitDurable(leadership, leadership.partition.replica.committedNumber(), call);
        }
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#prove}. */
    public void prove(long tableId, Consumer<List<LedPartition>> answer) {
        prover.prove(tableId, answer);
    }

    /** The same without the partitions whose followers would have to be asked. */
    public List<LedPartition> prove(long tableId) {
        return prover.proveAtOnce(tableId);
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#provePositions}. */
    public void provePositions(long tableId, Consumer<long[]> answer) {
        prover.provePositions(tableId, answer);
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#provePositionsFor}. */
    public void proveFor(long tableId, String leaderId, Consumer<long[]> answer) {
        vouching.prove(tableId, leaderId, answer);
    }

    /** See {@link io.tidewater.spi.log.HotTier#lastRowsBefore}. */
    public long lastRowBefore(Token.Mark start) {
        LocalPartition partition = partitions.find(start.tableId(), start.partition());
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
        return !isRegistered() || mayWriteMore ? -1 : context.wal().retireFiles();
    }

    /** Frees the retired segments up to this one, and says whether their files are gone. */
    public boolean deleteFilesThrough(int segment) {
        trimmer.freeThrough(segment);
        return context.wal().hasDeletedThrough(segment);
    }

    /** See {@link io.tidewater.spi.log.SealSource#markDurable}. */
    public void markDurable(long tableId, List<LogMark> ends) {
        for (int number = 0; number < ends.size(); number++) {
            LocalPartition partition = partitions.find(tableId, number);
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
        return partitions.all().stream().noneMatch(LocalPartition::owesRows);
    }

    /** Whether each partition whose accepted rows may be here alone has a replica that could still take them. */
    public boolean canHandOver() {
        return partitions.all().stream()
                .filter(LocalPartition::owesRows)
                .allMatch(partition -> partition.assignment().replicas().stream()
                        .anyMatch(nodeId -> !nodeId.equals(context.nodeId())
                                && leaders.link(nodeId).mayBeAliveSince(Long.MIN_VALUE, context.now())));
    }

    /** Whether a partition that has been assigned to another node has yet to be taken over from this one. */
    public boolean awaitsSuccessor() {
        return partitions.all().stream()
                .anyMatch(partition -> partition.leadership != null
                        && partition.leadership.epoch() < partition.assignment().epoch());
    }

    /** Fails every pending request. It touches no disk. */
    public void stop() {
        partitions.all().forEach(LocalPartition::stopLeading);
        recoveryQueue.abandon();
        prover.abandon();
        vouching.abandon();
    }

    /** To be called every {@link LogTiming#TICK_MILLIS}. */
    public void tick() {
        long now = context.now();
        if (now - tickedMillis > LogTiming.PING_MILLIS) {
            leaders.forgive(now - tickedMillis);
        }
        tickedMillis = now;
        if (context.wal().end() != seenWalEnd) {
            seenWalEnd = context.wal().end();
            writtenMillis = now;
        }
        if (!isRegistered()) {
            return;
        }
        leaders.tick(now);
        prover.tick();
        recoveries.wake();
        context.backlog().producers().step(partitions.replicas());
        trimmer.step(partitions.replicas());
        load = admission.tick(now);
        isDiskFull = !context.wal().hasSlack();
        producersOnHeap = context.backlog().producers().onHeap();
        if (now - upkeepMillis >= UPKEEP_MILLIS) {
            upkeepMillis = now;
            context.wal().tick(now, context.limits().residentBytes());
            double maxFiles = (double) context.limits().unmergedFiles()
                    * partitions.state().members().size();
            partitions.tables().forEach(table -> {
                table.compactionFill = context.world().unmergedFiles(table.id) / maxFiles;
                table.stageFill =
                        context.world().storeKnownDown() ? 0 : context.world().stageFill(table.id);
            });
        }
        reportCaughtUp();
    }

    /** Whether nothing has been written lately and nothing waits for time to pass, so that a few ticks may be left out. */
    public boolean isIdle() {
        return context.wal().end() == seenWalEnd
                && tickedMillis - writtenMillis > LogTiming.SILENCE_MILLIS
                && recoveries.isIdle()
                && prover.isIdle()
                && vouching.isIdle()
                && leaders.isIdle();
    }

    /** Whether it is idle and holds no replica, so that it has no lease to keep and no peer to watch. */
    public boolean isUnused() {
        return partitions.all().isEmpty() && isIdle();
    }

    /** Whether there are entries that no sync has taken in yet. */
    public boolean awaitsSync() {
        return context.wal().end() > context.wal().syncStarted();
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
        writeAndSend(gathering);
        while (leaders.takeHandoverStep()) {
            responder.answerDeferred();
            recoveries.wake();
            writeAndSend(gathering);
        }
        prover.finishTurn();
        context.wal().finishTurn();
    }

    private void writeAndSend(boolean gathering) {
        recoveries.finishTurn();
        recoveryQueue.advance();
        admission.noteReserve();
        // The fsync of the turn's records starts before they are sent, so the disk and the network work in parallel.
        if (!gathering || followerSessions.values().stream().allMatch(FollowerSession::awaitsSync)) {
            context.wal().sync();
        }
        float fill = admission.fill();
        followerSessions.values().forEach(followerSession -> followerSession.acknowledge(fill));
        tailSync.finishTurn();
        leaders.finishTurn();
    }

    private long stateVersion() {
        return partitions.state().version();
    }

    private boolean isRegistered() {
        return partitions.state().incarnation() != 0;
    }

    private void onAssignment(LocalPartition partition, @Nullable Assignment previous) {
        Assignment assignment = partition.assignment();
        if (previous != null
                && !previous.replicas().contains(context.nodeId())
                && !previous.activeReplicas().contains(context.nodeId())) {
            partition.markNewcomer();
        }
        if (previous != null) {
            partition.noteEnded(previous);
        }
        partition.readyToYield(assignment.epoch());
        if (previous != null && previous.epoch() == assignment.epoch()) {
            if (partition.leadership != null) {
                partition.leadership.advance();
            }
        } else if (assignment.leader().equals(context.nodeId()) && assignment.leaderRunId() == context.runId()) {
            recoveries.begin(partition, previous);
        }
    }

    private FollowerSession followerSession(String nodeId, long runId) {
        FollowerSession known = followerSessions.get(nodeId);
        if (known == null || known.runId() != runId) {
            known = new FollowerSession(context, partitions, nodeId, runId);
            followerSessions.put(nodeId, known);
        }
        return known;
    }

    private @Nullable Leadership serving(StatusRequest request, PendingCall<?> call) {
        LocalTable table = partitions.table(request.tableId());
        int partition = table == null
                ? 0
                : PartitionId.ofProducer(ProducerNames.idOf(request.producer()), table.partitions.length);
        return serving(request.tableId(), partition, call, true);
    }

    /** Refuses the call if it returns null. */
    private @Nullable Leadership serving(long tableId, int number, PendingCall<?> call, boolean mayWrite) {
        LocalPartition partition = partitions.find(tableId, number);
        Leadership leadership = partition == null ? null : partition.leadership;
        Problem refusal = leadership == null || !leadership.isServing() || (draining && mayWrite)
                ? explained(notLeader(context.nodeId(), number))
                : admission.admitWaiter();
        if (refusal != null) {
            call.refuse(refusal);
            return null;
        }
        return leadership;
    }

    private Problem explained(Problem refusal) {
        String message = isDiskFull ? refusal.message() + ", and its disk is full" : refusal.message();
        return refusal.withCode(refusal.code(), context.world().explain(message));
    }

    /** A replica that counts may still be far behind, as after a pause. Made leader, it would stall writes while it fetched. */
    private void reportCaughtUp() {
        Boolean caughtUp =
                partitions.allCount() && followerSessions.values().stream().noneMatch(FollowerSession::isBehind);
        if (!caughtUp.equals(reportedCaughtUp)) {
            reportedCaughtUp = caughtUp;
            context.world().reportCaughtUp(caughtUp);
        }
    }

    private History history() {
        return partitions.state().history();
    }
}
