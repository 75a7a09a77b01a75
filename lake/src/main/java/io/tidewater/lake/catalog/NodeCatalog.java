package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The versions that this node knows, of all tables. Only committed versions of its own incarnation come here, so they form one history. */
public final class NodeCatalog {
    private static final long LOAD_TIMEOUT_MILLIS = 30_000;
    private static final long RETRY_MILLIS = 100;

    /** Copies of replaced files stay cached this long, for the queries that are already running. */
    private static final long UNCACHE_MILLIS = 10_000;

    /** Asks which versions a node may read, and makes it promise to take up no other below {@code horizon}. */
    public record PinQuery(long tableId, long horizon) {
        /** The horizon of a dropped table. */
        public static final long DROPPED = Long.MAX_VALUE;
    }

    /** In rising order. */
    public record PinReport(List<Long> versions) {}

    public static final GroupMethod<PinQuery, Empty, PinReport> PINS = new GroupMethod<>(
            303,
            "lake.pins",
            Method.Lane.CONTROL,
            Codec.of(PinQuery.class),
            Codecs.NOTHING,
            Codec.of(PinReport.class),
            false);

    private final TableStore store;
    private final FileCache files;
    private final DefinitionObjects definitionObjects;
    private final Threads threads;
    private final ManifestPlanners planners;
    private final ManifestCache cache;
    private final CatalogIncarnation incarnation;
    private final Map<Long, KnownTable> tables = new ConcurrentHashMap<>();
    private final List<LongConsumer> listeners = new CopyOnWriteArrayList<>();

    public NodeCatalog(
            TableStore store,
            FileCache files,
            DefinitionObjects definitionObjects,
            Threads threads,
            long cacheBytes,
            long residentBytes,
            ManifestPlanners planners,
            CatalogIncarnation incarnation) {
        this(
                store,
                files,
                definitionObjects,
                threads,
                new ManifestCache(store, cacheBytes, residentBytes),
                planners,
                incarnation);
    }

    private NodeCatalog(
            TableStore store,
            FileCache files,
            DefinitionObjects definitionObjects,
            Threads threads,
            ManifestCache cache,
            ManifestPlanners planners,
            CatalogIncarnation incarnation) {
        this.incarnation = incarnation;
        this.planners = planners;
        this.files = files;
        this.definitionObjects = definitionObjects;
        this.store = store;
        this.threads = threads;
        this.cache = cache;
    }

    /** This catalog if it is of that incarnation, and else a new one, whose versions nothing else on this node sees. */
    public NodeCatalog in(long wanted) {
        return wanted == incarnation.number()
                ? this
                : new NodeCatalog(
                        store, files, definitionObjects, threads, cache, planners, CatalogIncarnation.fixed(wanted));
    }

    public CatalogIncarnation incarnation() {
        return incarnation;
    }

    public ErasureConditions erasureConditions() {
        return new ErasureConditions(store.objects(), definitionObjects);
    }

    public DefinitionObjects definitionObjects() {
        return definitionObjects;
    }

    public TableStore store() {
        return store;
    }

    public @Nullable KnownVersion newest(long tableId) {
        KnownTable table = tables.get(tableId);
        return table == null ? null : table.newest();
    }

    public long @Nullable [] knownBoundary(long tableId) {
        KnownVersion known = newest(tableId);
        return known == null ? null : known.sharedBoundary();
    }

    public void onVersion(LongConsumer listener) {
        listeners.add(listener);
    }

    /** Null if no version is known. */
    public @Nullable PinnedVersion pinKnown(long tableId) {
        return table(tableId).pin(planners);
    }

    /** The oldest remembered version whose boundary covers the ranges. Nothing keeps its files from being deleted. */
    public @Nullable PinnedVersion oldestWith(long tableId, PositionRanges ranges) {
        KnownVersion known = table(tableId).oldestWith(ranges);
        return known == null ? null : new PinnedVersion(known, planners, () -> {});
    }

    void forgetRemembered(long tableId, Predicate<Root> test) {
        table(tableId).forgetRemembered(test);
    }

    VersionHistory history(long tableId) {
        return VersionHistory.of(incarnation.number(), table(tableId).history());
    }

    /** Remembers what an earlier run did, unless that was of another incarnation. */
    void recall(long tableId, VersionHistory history) {
        if (history.incarnation() == incarnation.number()) {
            table(tableId).recall(history.byTurn(cache));
        }
    }

    /** Blocks until it has a version with every commit made before this call. Only the store can prove that. */
    public PinnedVersion pinCurrent(long tableId, Deadline deadline) {
        while (true) {
            PinnedVersion pinned = refresh(tableId, deadline) ? pinKnown(tableId) : null;
            if (pinned != null) {
                return pinned;
            }
            TableStore.requireTime(tableId, deadline);
            Threads.backOff(RETRY_MILLIS);
        }
    }

    /** Reads a table's pointer, and returns whether this node now knows that version or a later one. */
    public boolean refresh(long tableId, Deadline deadline) {
        return follow(tableId, store.requireHead(tableId, deadline).pointer(), deadline) != null;
    }

    /** Reads a table's pointer in the background, if this node knows a version older than the given one. */
    void catchUp(long tableId, long version) {
        KnownVersion known = newest(tableId);
        if (known != null && known.version() < version) {
            threads.supply(() -> refresh(tableId, Deadline.afterMillis(LOAD_TIMEOUT_MILLIS)));
        }
    }

    /** The version that a pointer names or a later one, or null if the pointer is too old to use. */
    public @Nullable KnownVersion follow(long tableId, Pointer pointer, Deadline deadline) {
        if (pointer.dropped()) {
            throw TableStore.dropped(tableId);
        }
        incarnation.require(tableId, pointer);
        KnownVersion known = newest(tableId);
        if (known == null || known.version() < pointer.commit().version()) {
            String key = ObjectKeys.root(tableId, pointer.commit());
            Optional<ObjectStore.Versioned> found = store.objects().get(key, deadline);
            // A root is deleted only after the pointer has moved on.
            if (found.isEmpty()
                    && store.head(tableId, deadline)
                            .filter(head -> head.pointer().equals(pointer))
                            .isPresent()) {
                throw store.missing(key);
            }
            if (found.isPresent()) {
                Root root = Root.fromBytes(key, found.get().bytes());
                adopt(root, known == null ? Map.of() : known.fetchNewManifests(root, deadline));
            }
            known = newest(tableId);
        }
        return known != null && known.version() >= pointer.commit().version() ? known : null;
    }

    /** Takes a committed version, with whichever of its manifests the caller has at hand. */
    public void adopt(Root root, Map<String, List<FileEntry>> parsed) {
        long tableId = root.table().id();
        KnownVersion previous = newest(tableId);
        KnownVersion adopted = table(tableId).adopt(root, parsed, cache);
        if (adopted == null) {
            return;
        }
        for (ManifestRef ref : adopted.missingResidents()) {
            threads.supply(() -> adopted.entries(ref, Deadline.afterMillis(LOAD_TIMEOUT_MILLIS)));
        }
        listeners.forEach(listener -> listener.accept(tableId));
        List<DataFile> replaced = previous == null ? List.of() : adopted.replacedSince(previous);
        if (!replaced.isEmpty()) {
            CompletableFuture.delayedExecutor(UNCACHE_MILLIS, TimeUnit.MILLISECONDS, threads)
                    .execute(() -> replaced.forEach(file -> files.forget(file.key(), file.sizeBytes())));
        }
    }

    /** Blocks. This node need not know a version that has the manifest. */
    List<DataFile> prune(ManifestPlanners.Question question, Deadline deadline) {
        List<FileEntry> entries = cache.find(question.manifest());
        if (entries == null) {
            entries = cache.fetch(question.table(), question.manifest(), deadline);
            cache.put(question.manifest(), entries);
        }
        return entries.stream()
                .filter(new FilePruner(question.table(), question.filters(), question.afterVersion())::mayMatch)
                .map(entry -> ObjectKeys.describe(
                        entry.key(), entry.file().sizeBytes(), entry.file().rowCount(), List.of()))
                .toList();
    }

    public PinReport report(PinQuery query) {
        return new PinReport(table(query.tableId()).versionsInUse(query.horizon()));
    }

    public void forget(long tableId) {
        table(tableId).forget();
    }

    /** Whether the table's committer has found the store to lack commits, or the whole table. */
    public boolean hasGoneBack(long tableId) {
        KnownTable table = tables.get(tableId);
        return table != null && table.hasGoneBack();
    }

    public void setGoneBack(long tableId, boolean goneBack) {
        table(tableId).setGoneBack(goneBack);
    }

    /** Completes once a version above this one is known or {@link #hasGoneBack} says otherwise, or after the given time. */
    CompletableFuture<Void> whenNews(long tableId, long version, boolean goneBack, long timeoutMillis) {
        return table(tableId).whenNews(version, goneBack, timeoutMillis);
    }

    /** Completes at the table's next pin. */
    CompletableFuture<Void> whenPinned(long tableId) {
        return table(tableId).whenPinned();
    }

    private KnownTable table(long tableId) {
        return tables.computeIfAbsent(tableId, _ -> new KnownTable());
    }
}
