package io.tidewater.scan.batch;

import com.github.benmanes.caffeine.cache.Cache;
import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Method;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.batch.ReadBatcher.Batch;
import io.tidewater.scan.batch.ReadSource.BaseSnapshot;
import io.tidewater.scan.cache.Caches;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.PartitionsByLeader;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.HedgeDelay;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.stage.Cuts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues this node's short reads, and starts their batches. The work is done on one thread, which also has the sockets for it. */
public final class BatchScheduler implements AutoCloseable {
    /** A read with less time could not be run again if its batch declined it. */
    public static final long LEAST_TIMEOUT_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(BatchScheduler.class);
    private static final long EXPIRY_MILLIS = 250;

    /** Every batch keeps every leader busy, so beyond this many nodes the coordinators share the places that these would have. */
    private static final int SMALL_CLUSTER_NODES = 24;

    private static final int QUEUES_AT_ONCE = 4;

    private static final int MAX_FETCHING_READS = 2 * ReadBatcher.MAX_BATCH_SIZE;
    private static final int REMEMBERED_QUEUES = 256;

    /** However slow the reads are, a batch that ends finds the next. */
    private static final ReadQueue.Limits QUEUE_LIMITS = new ReadQueue.Limits(4, ReadAdmission.MAX_READS);

    private final NodeContext node;
    private final ReadAdmission admission;
    private final Cluster cluster;
    private final EventExecutor loop;
    private final BatchExecution.Dependencies dependencies;
    private final LongAdder batches;

    // Owned by the loop.
    private final Map<Long, ReadBatcher<PendingRead<?, ?>>> batchers = new HashMap<>();
    private final Map<Long, PartitionsByLeader> leaders = new HashMap<>();
    private final Cache<Object, HedgeDelay> hedgeDelays = Caches.ofCount(REMEMBERED_QUEUES);
    private boolean expiring;
    private boolean starting;

    /** @param cuts is asked only once the node serves reads, and must not block then */
    public BatchScheduler(NodeContext node, Cluster cluster, Supplier<Cuts> cuts, ReadAdmission admission) {
        this.admission = admission;
        this.node = node;
        this.cluster = cluster;
        this.loop = node.peers().loopOf(Method.Lane.TRIPS);
        this.batches = node.metrics().counter("trips_total", "Batches of short reads that this node has run");
        this.dependencies = new BatchExecution.Dependencies(
                node,
                cluster,
                cuts,
                loop,
                new RemainderScans(node),
                new Semaphore(MAX_FETCHING_READS),
                node.memory().newSpare(node.bytesFor(MemoryShare.ROWS_OF_BATCHES), Long.MAX_VALUE),
                node.metrics()
                        .counter(
                                "trip_retries_total",
                                "Further rounds that batched reads needed, for a late node or a missing file"));
    }

    /** The same for all reads that the nodes do on the same threads, whatever their shapes. */
    public <S> ReadQueue queueFor(ReadRequest<S, ?> request) {
        return admission.queue(
                List.of(
                        request.source(),
                        request.open().tableId(),
                        request.source().scans(request.shape())),
                "reads of this table",
                QUEUE_LIMITS);
    }

    /**
     * Reads at a cut with all that was replicated before this call. The result is empty if the read is to be run by itself. It fails
     * with OVERLOADED, which it may also throw, or with UNAVAILABLE if this node is cut off. Any thread may call, and what follows must be short.
     */
    public CompletableFuture<Optional<ReadResult>> submit(
            ReadRequest<?, ?> request, ReadQueue queue, Object caller, int timeoutMillis) {
        if (queue.isStanding()) {
            admission.noteSlowBatches();
        }
        PendingRead<?, ?> read = new PendingRead<>(request, queue, caller, timeoutMillis);
        Object queueKey = request.queueKey();
        long tableId = request.open().tableId();
        loop.execute(() -> {
            batchers.computeIfAbsent(tableId, _ -> new ReadBatcher<>()).add(queueKey, read, Deadline.nowMillis());
            startBatches(tableId);
        });
        return read.answer;
    }

    @Override
    public void close() {
        dependencies.remainders().close();
    }

    private void startBatches(long tableId) {
        ReadBatcher<PendingRead<?, ?>> batcher = batchers.get(tableId);
        if (batcher == null || starting) {
            return;
        }
        starting = true;
        ReadBatcher.Limits limits = limits();
        for (Batch<PendingRead<?, ?>> next; (next = batcher.next(limits, Deadline.nowMillis())) != null; ) {
            Batch<PendingRead<?, ?>> batch = next;
            batch.reads.sort(Comparator.comparingLong(PendingRead::windowStart));
            start(batch.reads.getFirst().request, batch).thenRun(() -> {
                batcher.ended(batch);
                startBatches(tableId);
            });
        }
        starting = false;
        if (batcher.isIdle()) {
            batchers.remove(tableId);
        } else {
            expireSoon();
        }
    }

    /** How many nodes share a cluster's places for short reads with this one, itself included. */
    public static int coordinatorsBeside(String nodeId, ClusterState state) {
        List<String> readers = state.reads().readers();
        return readers.contains(nodeId) ? readers.size() : state.members().size();
    }

    private ReadBatcher.Limits limits() {
        int nodes = Math.max(coordinatorsBeside(node.nodeId(), cluster.state()), SMALL_CLUSTER_NODES);
        int ofQueue = Math.clamp(node.cores() / 2, 2, 16);
        return new ReadBatcher.Limits(
                Math.max(1, ofQueue * SMALL_CLUSTER_NODES / nodes),
                Math.max(QUEUES_AT_ONCE, QUEUES_AT_ONCE * ofQueue * SMALL_CLUSTER_NODES / nodes));
    }

    @SuppressWarnings("unchecked") // The reads of a queue have one source.
    private <S, P> CompletableFuture<Void> start(ReadRequest<S, P> first, Batch<PendingRead<?, ?>> batch) {
        BaseSnapshot<P> snapshot = null;
        try {
            TablePlacement table = cluster.state().tables().get(first.open().tableId());
            snapshot = table == null ? null : first.source().snapshotFor(first);
            if (table != null && snapshot != null) {
                batches.increment();
                HedgeDelay delay = hedgeDelays.get(batch.queueKey, _ -> new HedgeDelay());
                return new BatchExecution<>(dependencies, (Batch<PendingRead<S, P>>) (Batch<?>) batch, snapshot, delay)
                        .start(leadersOf(table));
            }
        } catch (RuntimeException e) {
            LOG.warn("A batch of reads could not start, so each is run by itself", e);
            if (snapshot != null) {
                snapshot.close();
            }
        }
        batch.reads.forEach(PendingRead::decline);
        return CompletableFuture.completedFuture(null);
    }

    private Map<String, int[]> leadersOf(TablePlacement table) {
        long tableId = table.definition().id();
        if (!leaders.containsKey(tableId)) {
            leaders.keySet().retainAll(cluster.state().tables().keySet());
        }
        return leaders.computeIfAbsent(tableId, _ -> new PartitionsByLeader()).of(table.assignments());
    }

    private void expireSoon() {
        if (!expiring) {
            expiring = true;
            loop.schedule(this::expire, EXPIRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void expire() {
        expiring = false;
        for (long tableId : List.copyOf(batchers.keySet())) {
            Objects.requireNonNull(batchers.get(tableId)).expire(Deadline.nowMillis());
            startBatches(tableId);
        }
    }
}
