package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and changes one stage's manifest in the store. Edits go to the table's committer, which makes one conditional PUT
 * of all that have come. That only spares the store a race between every node: two committers at once are safe.
 */
public final class ManifestStore implements AutoCloseable {
    /** @param knownVersion of the asking node's manifest, here and below */
    public record Commit(StageId stage, Edit edit, long knownVersion) {}

    public record Question(StageId stage, long knownVersion) {}

    public static final Method<Commit, ManifestLog.News> COMMIT = Method.of(
                    600, "commit pieces", Method.Lane.BULK, Commit.class, ManifestLog.News.class)
            .withDetours();

    public static final Method<Question, ManifestLog.News> KNOWN = Method.of(
                    601, "known pieces", Method.Lane.BULK, Question.class, ManifestLog.News.class)
            .withDetours();

    /**
     * From the committer, when the manifest has lost pieces or a layer has been finished. A node that took all rows for saved asks no
     * more by itself.
     */
    public static final Method<StageId, Empty> EMPTIED =
            Method.of(604, "pieces lost", Method.Lane.BULK, StageId.class, Empty.class);

    private static final Logger LOG = LoggerFactory.getLogger(ManifestStore.class);
    private static final long COMMIT_MILLIS = 20_000;
    private static final long LOAD_MILLIS = 2_000;
    private static final long MAX_READ_MILLIS = 120_000;
    private static final int MAX_WAITING_EDITS = 4_096;

    /** @param isWhole false if the manifest lacks slices that the store's copy names */
    private record Stored(Manifest manifest, @Nullable String etag, List<LayerPages.Known> pages, boolean isWhole) {
        Stored(Manifest manifest, @Nullable String etag) {
            this(manifest, etag, List.of(), true);
        }
    }

    private record Waiting(Commit commit, CompletableFuture<ManifestLog.News> outcome) {}

    private final StageId id;
    private final int partitionCount;
    private final ObjectStore store;
    private final Catalog catalog;
    private final Cluster cluster;
    private final Peers peers;
    private final String self;
    private final ManifestFiles files;
    private final LayerPages pages;
    private final ManifestLog log = new ManifestLog();
    private final Consumer<Manifest> committed;
    private final BlockingQueue<Waiting> waiting = new ArrayBlockingQueue<>(MAX_WAITING_EDITS);
    private final Task committing;

    /** Short at first, since the committer may answer sooner than the store. It grows until a slow store can meet it. */
    private volatile long readMillis = LOAD_MILLIS;

    /** What this node last wrote. Only {@link #committing} uses it. */
    private @Nullable Stored written;

    /** @param committed hears the manifest after each commit that this node makes */
    public ManifestStore(
            StageId id,
            int partitionCount,
            StageDependencies parts,
            StageThreads workers,
            Consumer<Manifest> committed) {
        this.id = id;
        this.partitionCount = partitionCount;
        this.store = parts.store();
        this.catalog = parts.catalog();
        this.cluster = parts.cluster();
        this.peers = parts.node().peers();
        this.committed = committed;
        this.files = new ManifestFiles(parts.node().directory(), cluster);
        this.pages = new LayerPages(id, store);
        this.self = parts.node().nodeId();
        this.committing = parts.node()
                .background()
                .task("Committing " + id.manifestKey(), id.tableId(), workers.waiting, this::commitWaiting);
    }

    /** The committer's manifest. The store's is read by the committer itself, and when that does not answer. */
    public Manifest load() {
        if (!committer().equals(self)) {
            try {
                return askCommitter();
            } catch (TidewaterException _) {
                // It has just started, or is about to be replaced.
            }
        }
        Deadline deadline = Deadline.afterMillis(readMillis);
        if (store.isKnownDown()) {
            return log.version() == ManifestLog.UNKNOWN ? loadWithoutStore(deadline) : knownBy(self, deadline);
        }
        try {
            return log.learn(ManifestLog.News.of(read(deadline).manifest));
        } finally {
            if (deadline.hasPassed()) {
                readMillis = Math.min(2 * readMillis, MAX_READ_MILLIS);
            }
        }
    }

    /**
     * The copy on this node's disk, or else some node's, which is another at the next attempt. A copy was in use in this history, so
     * the table has its rows, even if the version of the table that this node has saved is too old to show them.
     */
    private Manifest loadWithoutStore(Deadline deadline) {
        Optional<Manifest> own = files.read(id);
        if (own.isPresent()) {
            return log.learn(ManifestLog.News.of(own.get()));
        }
        List<String> running =
                List.copyOf(PieceOwners.of(cluster.state(), Set.of(), self).running());
        return knownBy(
                running.isEmpty()
                        ? self
                        : running.get(ThreadLocalRandom.current().nextInt(running.size())),
                deadline);
    }

    /** It never waits for the store. */
    public Manifest askCommitter() {
        String committer = committer();
        if (!PieceOwners.of(cluster.state(), Set.of(), self).running().contains(committer)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The table's committer is down");
        }
        return knownBy(committer, Deadline.afterMillis(LOAD_MILLIS));
    }

    public Manifest knownBy(String node, Deadline deadline) {
        return ask(node, KNOWN, new Question(id, log.version()), deadline.atMostMillis(LOAD_MILLIS));
    }

    /** Returns a manifest that has the edit, or to which it did not apply. After a failure it may still be made. */
    public Manifest commit(Edit edit) {
        return ask(committer(), COMMIT, new Commit(id, edit, log.version()), Deadline.afterMillis(COMMIT_MILLIS));
    }

    private String committer() {
        return cluster.state().table(id.tableId()).committer();
    }

    private <Q> Manifest ask(String node, Method<Q, ManifestLog.News> method, Q request, Deadline deadline) {
        return log.learn(deadline.await(peers.call(node, method, request, deadline.remainingMillis())));
    }

    public ManifestLog.News answer(Question question) {
        return log.since(question.knownVersion);
    }

    /** Commits an edit on this node. It does not block. */
    public CompletableFuture<ManifestLog.News> accept(Commit commit) {
        CompletableFuture<ManifestLog.News> outcome = new CompletableFuture<>();
        if (!waiting.offer(new Waiting(commit, outcome))) {
            outcome.completeExceptionally(
                    new TidewaterException(ErrorCode.OVERLOADED, "Too many pieces are waiting for the store"));
        }
        committing.wake();
        return outcome;
    }

    private long commitWaiting() {
        List<Waiting> batch = new ArrayList<>();
        waiting.drainTo(batch);
        if (!batch.isEmpty()) {
            try {
                long knownVersion =
                        batch.stream().mapToLong(one -> one.commit.knownVersion).reduce(log.version(), Math::max);
                PositionRanges before = log.covered();
                PositionRanges layeredBefore = log.madeLayers();
                Manifest after = log.learn(
                        write(batch.stream().map(one -> one.commit.edit).toList(), knownVersion));
                committed.accept(after);
                if (!log.covered().encloses(before) || !layeredBefore.equals(log.madeLayers())) {
                    PieceOwners.of(cluster.state(), Set.of(), self)
                            .running()
                            .forEach(node -> peers.send(node, EMPTIED, id));
                }
                batch.forEach(one -> one.outcome.complete(log.since(one.commit.knownVersion)));
            } catch (RuntimeException e) {
                batch.forEach(one -> one.outcome.completeExceptionally(e));
            }
        }
        return Task.SLEEP;
    }

    /** @param knownVersion one that the store has had. If it now has an earlier one or none, the pieces are made again */
    private ManifestLog.News write(List<Edit> edits, long knownVersion) {
        Deadline deadline = Deadline.afterMillis(COMMIT_MILLIS);
        while (!deadline.hasPassed()) {
            Stored remembered = written;
            written = null;
            Stored current = remembered == null ? read(step()) : remembered;
            boolean isLost = current.manifest.version() < knownVersion;
            Manifest base = isLost || current.manifest.version() == 0
                    ? emptyAfter(current.manifest, knownVersion)
                    : current.manifest;
            Manifest edited = base;
            List<Edit> applied = new ArrayList<>();
            for (Edit edit : backedByStore(edits)) {
                Manifest next = edit.applyTo(edited);
                if (next.version() != edited.version()) {
                    applied.add(edit);
                }
                edited = next;
            }
            ManifestLog.News news = new ManifestLog.News(base, base.version(), applied);
            if (!applied.isEmpty() || base.version() != current.manifest.version()) {
                Optional<Stored> stored = put(edited, current, step());
                if (stored.isPresent()) {
                    written = stored.get();
                    if (isLost) {
                        LOG.warn("The store has lost {}, so its pieces are made again", id.manifestKey());
                    }
                    return news;
                }
            } else if (remembered == null) {
                // Only a manifest fresh from the store can show that the edits are in it, or never will be.
                return news;
            }
        }
        throw new TidewaterException(
                ErrorCode.UNAVAILABLE, "The store did not confirm a change to " + id.manifestKey());
    }

    /** Each step of a commit has its own time, so on a slow store the commit outlasts its caller's wait but is made. */
    private static Deadline step() {
        return Deadline.afterMillis(COMMIT_MILLIS);
    }

    /**
     * A piece may have gone to a copy of this store, from another node or before a failover. Its writer then saves it
     * again.
     */
    private List<Edit> backedByStore(List<Edit> edits) {
        List<String> absent = store.absent(
                edits.stream().flatMap(edit -> edit.uploads().stream()).toList(), COMMIT_MILLIS);
        if (!absent.isEmpty()) {
            LOG.warn("{} lacks the new pieces {}, so they are saved again", store.address(), absent);
        }
        return edits.stream()
                .filter(edit -> edit.uploads().stream().noneMatch(absent::contains))
                .toList();
    }

    /**
     * The only way by which a manifest comes from the store. One with rows that the table lacks, as an old copy of that does,
     * or with another history's, is replaced at once by one with only the layers that are still true.
     */
    private Stored read(Deadline deadline) {
        while (true) {
            Stored found = fetch(deadline);
            Optional<Manifest> heir =
                    found.etag == null ? heirOf(id, erasures().removed(), deadline) : Optional.empty();
            if (heir.isPresent() && isTrue(heir.get(), deadline)) {
                Optional<Stored> first = put(heir.get().inherited(System.currentTimeMillis()), found, deadline);
                if (first.isPresent()) {
                    return first.get();
                }
                continue;
            }
            long version = found.manifest.version();
            boolean isTrue = version == 0 || isTrue(found.manifest, deadline);
            if (isTrue && found.isWhole) {
                return found;
            }
            Optional<Stored> kept =
                    put(isTrue ? found.manifest.raised() : truePartOf(found.manifest, deadline), found, deadline);
            if (kept.isPresent()) {
                LOG.warn(
                        isTrue
                                ? "A page of {} is lost, so its days are made again"
                                : "{} has rows that its table lacks, so their pieces are made again",
                        id.manifestKey());
                return kept.get();
            }
        }
    }

    /** Leaves the manifest with which a successor starts, once the ERASEs up to this one have been removed. */
    public void bequeath(Manifest heir, int erasure, StageId successor) {
        store.put(successor.heirKey(erasure), inThisHistory(heir).toBytes(), step());
    }

    /** The keys of the pieces that this stage needs, by the store, and that its successor is about to. Some may lie in other folders. */
    public Set<String> neededKeys(StageId successor) {
        Set<String> keys = new HashSet<>(read(step()).manifest.keys());
        if (!erasures().inRewrite().isEmpty()) {
            heirOf(successor, erasures().rewriting(), step()).ifPresent(heir -> keys.addAll(heir.keys()));
        }
        return keys;
    }

    private Optional<Manifest> heirOf(StageId stage, int erasure, Deadline deadline) {
        return erasure == 0
                ? Optional.empty()
                : store.get(stage.heirKey(erasure), deadline).flatMap(object -> Manifest.parse(object.bytes()));
    }

    private Erasures erasures() {
        return cluster.state().table(id.tableId()).definition().erasures();
    }

    private Manifest inThisHistory(Manifest manifest) {
        ClusterState state = cluster.state();
        return manifest.writtenIn(
                state.history().id(),
                state.table(id.tableId()).definition().schema().version());
    }

    private boolean isTrue(Manifest manifest, Deadline deadline) {
        return manifest.isSharedBy(cluster.state().history(), id.tableId())
                && catalog.isDurable(id.tableId(), manifest.ends(), deadline);
    }

    private Manifest truePartOf(Manifest manifest, Deadline deadline) {
        Manifest empty = emptyAfter(Manifest.empty(partitionCount), manifest.version());
        if (manifest.layers() == null) {
            return empty;
        }
        // Pieces that were made under a later floor than the table has now lack rows that are back.
        try (TableVersion table = deadline.await(catalog.pinCurrent(id.tableId(), deadline))) {
            if (manifest.floorMicros() > table.floors().highest()) {
                return empty;
            }
        }
        for (int count = manifest.allLayers().size(); count > 0; count--) {
            Manifest part = manifest.withFirstLayers(count, empty.version());
            if (isTrue(part, deadline)) {
                return part;
            }
        }
        return empty;
    }

    private Optional<Stored> put(Manifest manifest, Stored before, Deadline deadline) {
        List<LayerPages.Known> known = pages.write(manifest, before.pages, deadline);
        byte[] bytes = inThisHistory(manifest)
                .withPages(known.stream().map(LayerPages.Known::page).toList())
                .toBytes();
        return store.putIf(id.manifestKey(), bytes, before.etag, deadline)
                .map(etag -> new Stored(manifest, etag, known, true));
    }

    private static Manifest emptyAfter(Manifest manifest, long knownVersion) {
        return manifest.anew(Math.max(knownVersion + 1, System.currentTimeMillis()));
    }

    /** A damaged manifest counts as lost. */
    private Stored fetch(Deadline deadline) {
        Stored root = fetchRoot(deadline);
        List<LayerPages.Page> named = root.manifest.pages();
        if (named == null) {
            return root;
        }
        return pages.read(named, deadline)
                .map(loaded ->
                        new Stored(root.manifest.with(loaded.layers()), root.etag, loaded.pages(), loaded.isWhole()))
                .orElseGet(() -> new Stored(root.manifest.anew(root.manifest.version()), root.etag, List.of(), false));
    }

    /** The keys of the pages that the store's manifest names now. */
    public Set<String> pageKeys() {
        return Stream.ofNullable(fetchRoot(step()).manifest.pages())
                .flatMap(List::stream)
                .map(LayerPages.Page::key)
                .collect(Collectors.toSet());
    }

    private Stored fetchRoot(Deadline deadline) {
        return store.get(id.manifestKey(), deadline)
                .map(object -> new Stored(
                        Manifest.parse(object.bytes()).orElseGet(() -> Manifest.empty(partitionCount)), object.etag()))
                .orElseGet(() -> new Stored(Manifest.empty(partitionCount), null));
    }

    @Override
    public void close() {
        committing.close();
    }
}
