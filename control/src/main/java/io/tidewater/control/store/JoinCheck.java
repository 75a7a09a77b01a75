package io.tidewater.control.store;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.raft.Voter;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from voting and registering until its folder, its object store and the other nodes are known to belong
 * to one cluster, by a {@link StoreProof}. A node that has joined before needs no new proof while it and most voters
 * have the same store settings as then, so an outage of the store does not block its restart.
 */
public final class JoinCheck implements Voter.Voucher, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JoinCheck.class);

    /** How long a node that has a proof waits to hear whether its cluster has been replaced. */
    private static final long BRIEF_WAIT_MILLIS = 2_000;

    private static final long READ_MILLIS = 10_000;
    private static final long COMPARE_MILLIS = 120_000;
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long MAX_PAUSE_MILLIS = 500;
    /** A wrong store stays wrong until someone acts, and each attempt costs requests. */
    private static final long MAX_REFUSED_PAUSE_MILLIS = 30_000;

    private final ObjectStore store;
    private final Supplier<DurableTables> tables;
    private final Peers peers;
    private final StoreProof proof;
    private final MembershipFile file;
    private final long runId;
    private final Thread thread = Thread.ofVirtual().name("joining").unstarted(this::run);
    private final CompletableFuture<ClusterIdentity> proved = new CompletableFuture<>();

    private final CompletableFuture<Void> disproved = new CompletableFuture<>();
    private final List<String> voters;

    /** Released when a voter has restarted, perhaps with another store. */
    private final Semaphore doubts = new Semaphore(0);

    /** How many such restarts it has heard of, and after how many it has last found no reason to doubt its store. */
    private final AtomicLong restarts = new AtomicLong();

    private volatile long clearedRestarts;

    /** Whether voters have named another store, and no proof has been made since. */
    private volatile boolean contradicted;

    /** Owned by the caller of {@link #joined}. */
    private List<Long> voterRuns = List.of();

    // Once there is a proof, owned by the voter.
    private long recordedIncarnation;
    private Deadline nextLook = Deadline.afterMillis(0);

    private BooleanSupplier hearsController = () -> false;
    private LongSupplier questionPauseMillis = () -> MAX_PAUSE_MILLIS;
    private volatile String trouble = "the store has not answered yet";
    private volatile MembershipFile.Content kept;

    public JoinCheck(NodeContext context, ObjectStore store, Supplier<DurableTables> tables, List<String> voters) {
        this.tables = tables;
        this.store = store;
        this.runId = context.runId();
        this.file = new MembershipFile(context.directory());
        this.kept = file.read().withRun(runId);
        Build.THIS.requireLevel(kept.featureLevel(), "The folder " + context.directory());
        this.voters = voters;
        this.peers = context.peers();
        peers.belongTo(kept.clusterId());
        this.proof = new StoreProof(
                store,
                peers,
                voters,
                hasProof() ? Objects.requireNonNullElse(kept.aliases(), Map.of()) : Map.of(),
                () -> proved.isDone() && !proved.isCancelled());
    }

    public void start(BooleanSupplier hearsController, LongSupplier questionPauseMillis) {
        this.questionPauseMillis = questionPauseMillis;
        this.hearsController = hearsController;
        thread.start();
    }

    /** Completes once the node may vote and register. */
    public CompletableFuture<ClusterIdentity> proved() {
        return proved;
    }

    /** Completes if most voters have gone on to another store while this node ran. It must then stop at once. */
    public CompletableFuture<Void> disproved() {
        return disproved;
    }

    /** Whether the voters may have gone on to another store. */
    public boolean isInDoubt() {
        return restarts.get() != clearedRestarts || contradicted;
    }

    /** Null once the node may go on. */
    public @Nullable String waitingFor() {
        return proved.isDone() ? null : "proof that this node has the cluster's object store (%s)".formatted(trouble);
    }

    /** See {@link Member#folderId}. */
    public long folderId() {
        return kept.folderId();
    }

    /** The highest that this folder has heard of. */
    public int featureLevel() {
        return kept.featureLevel();
    }

    public ControlProtocol.Folder folder() {
        return kept.toFolder();
    }

    /**
     * Whether a voter whose log is of incarnation {@code own} may trust another voter's log, of incarnation
     * {@code offered}. The store decides, since it has each incarnation before any log does. The cluster's ID cannot: a
     * copy of the store has the same, and a new store has none. One thread calls it, once there is a proof, and it
     * blocks.
     */
    @Override
    public boolean vouchesFor(long own, long offered) {
        boolean hasNothingToLose = own == 0 && proved.join().clusterId() != 0;
        if (hasNothingToLose || offered <= Math.max(own, recordedIncarnation)) {
            return true;
        }
        if (nextLook.hasPassed()) {
            recordedIncarnation = Math.max(recordedIncarnation, read(true).incarnation());
            nextLook = Deadline.afterMillis(MAX_PAUSE_MILLIS);
        }
        return offered <= recordedIncarnation;
    }

    @Override
    public long readIncarnation() {
        if (!nextLook.hasPassed()) {
            return 0;
        }
        ClusterRecord record = read(true);
        nextLook = Deadline.afterMillis(MAX_PAUSE_MILLIS);
        boolean isOwn = !proved.join().isOfAnotherCluster(record.clusterId());
        recordedIncarnation = Math.max(recordedIncarnation, record.incarnation());
        return isOwn ? record.incarnation() : 0;
    }

    @Override
    public boolean refutes(long incarnation) {
        long stored = proved.join().incarnation();
        return kept.clusterId() != 0 && !hasProof() && stored != 0 && stored < incarnation;
    }

    /** Keeps the proof, now that this cluster has let the node in. One thread calls it. */
    public void joined(long clusterId, int featureLevel, ClusterState state) {
        peers.belongTo(clusterId);
        List<Long> runs = voters.stream()
                .map(state.members()::get)
                .filter(Objects::nonNull)
                .map(Member::runId)
                .toList();
        if (!runs.equals(voterRuns)) {
            voterRuns = runs;
            restarts.incrementAndGet();
            doubts.release();
        }
        MembershipFile.Content content = new MembershipFile.Content(
                clusterId, store.address(), proof.aliases(), kept.folderId(), runId, List.of(), featureLevel);
        if (!contradicted && !content.equals(kept)) {
            file.write(content);
            kept = content;
        }
    }

    @Override
    public void close() {
        proved.cancel(false);
        thread.interrupt();
    }

    private void run() {
        long pauseMillis = FIRST_PAUSE_MILLIS;
        while (!proved.isDone()) {
            try {
                ClusterIdentity identity = prove();
                recordRun();
                peers.belongTo(identity.clusterId());
                recordedIncarnation = identity.incarnation();
                proved.complete(identity);
            } catch (RuntimeException e) {
                TidewaterException failure = TidewaterException.from(e);
                boolean refused = !failure.code().isTransient();
                String reason = failure.problem().message();
                if (refused && !reason.equals(trouble)) {
                    LOG.error("This node cannot join: {}", reason);
                }
                trouble = reason;
                pauseMillis = Math.min(2 * pauseMillis, refused ? MAX_REFUSED_PAUSE_MILLIS : MAX_PAUSE_MILLIS);
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
            }
        }
        try {
            while (!disproved.isDone()) {
                long waitMillis = hearsController.getAsBoolean() ? MAX_PAUSE_MILLIS : questionPauseMillis.getAsLong();
                if (doubts.tryAcquire(waitMillis, TimeUnit.MILLISECONDS) || isShutOut()) {
                    doubts.drainPermits();
                    proveAgain();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Voters that share no address of the store with this node send it no news, not even of their restarts. */
    private boolean isShutOut() {
        try {
            return !hearsController.getAsBoolean() && proof.isChallenged();
        } catch (TidewaterException _) {
            return false;
        }
    }

    private void proveAgain() throws InterruptedException {
        long heard = restarts.get();
        try {
            if (!proof.stillHolds()) {
                contradicted = true;
                proof.require();
            }
            contradicted = false;
            clearedRestarts = heard;
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.INVALID_REQUEST) {
                LOG.error("This node cannot go on: {}", e.problem().message());
                disproved.complete(null);
            } else {
                // Voters that are silent say nothing against the store, and commits need no quorum.
                clearedRestarts = heard;
                Thread.sleep(MAX_PAUSE_MILLIS);
                doubts.release();
            }
        }
    }

    /**
     * A full disk must not keep the node out. If the run cannot be recorded, the folder counts as stale, and can then
     * rejoin only at the same address.
     */
    private void recordRun() {
        if (kept.toFolder().joined() == ControlProtocol.Folder.Joined.NEVER) {
            // It stays empty, so that its next run is judged as this one is.
            return;
        }
        try {
            file.write(kept);
        } catch (UncheckedIOException e) {
            LOG.warn("This run registers without a record of it in the node's folder", e);
        }
    }

    private boolean hasProof() {
        return kept.storeAddress().equals(store.address());
    }

    private ClusterIdentity prove() {
        boolean holds = hasProof() && proof.stillHolds();
        // A folder of 0.3.0 lacks the voters' names for the store, so in an outage its node joins in doubt.
        contradicted =
                !holds && hasProof() && kept.aliases() == null && read(true).incarnation() == 0;
        boolean hasProof = holds || contradicted;
        ClusterRecord record = read(hasProof);
        boolean silent = hasProof && record.incarnation() == 0;
        if (kept.clusterId() != 0 && record.clusterId() != kept.clusterId() && !silent) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT,
                            "its folder belongs to cluster %016x, which it joined at %s, but %s does not hold that cluster; correct the store's settings, or empty node.dir",
                            kept.clusterId(),
                            kept.storeAddress(),
                            store.address()));
        }
        if (!hasProof) {
            // A copy of the store has the cluster's ID too, however old it is.
            if (kept.clusterId() != 0) {
                tables.get().requireSeenVersions(Deadline.afterMillis(COMPARE_MILLIS));
            }
            if (record.incarnation() == 0) {
                requireFitForNewCluster();
            }
            proof.require();
        }
        if (contradicted) {
            peers.nameStore(Set.of());
        }
        return new ClusterIdentity(silent ? kept.clusterId() : record.clusterId(), record.incarnation(), 0);
    }

    private void requireFitForNewCluster() {
        try {
            RecordStore.requireFitForNewCluster(store.locationOf(""));
        } catch (IllegalArgumentException e) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()), e);
        }
    }

    private ClusterRecord read(boolean hasProof) {
        try {
            return new RecordStore(store)
                    .read(Deadline.afterMillis(hasProof ? BRIEF_WAIT_MILLIS : READ_MILLIS))
                    .record();
        } catch (TidewaterException e) {
            if (hasProof) {
                return ClusterRecord.NONE;
            }
            throw e;
        }
    }
}
