package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.AbsentObjects;
import io.tidewater.lake.catalog.CatalogIncarnation;
import io.tidewater.lake.catalog.CommitHighWaterMark;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits changes to one table in four round trips: the new metadata, a look for all new objects, the pointer, and a last look. The conditional
 * PUT alone keeps any number of writers safe; terms only stop a deposed one from competing. One thread uses it.
 */
public final class TableWriter {
    /** For a writer that is not the committer. It leaves the pointer's term as it is. */
    public static final long NO_TERM = -1;

    private static final Logger LOG = LoggerFactory.getLogger(TableWriter.class);
    private static final long RETRY_MILLIS = 10;

    /** How long the committer waits for one step while the store is up. */
    private static final long STEP_MILLIS = 240_000;

    private static final long LAST_LOOK_MILLIS = 30_000;
    private static final long RELOCATE_MILLIS = 60_000;

    /**
     * @param version a committed version that holds the changes taken, and against which the others were refused
     * @param taken for each change. One that is refused may have been taken before, by an attempt whose outcome was
     *     lost
     * @param retired the objects that this version stopped needing
     * @param absent keys that the store was found to lack. A change that names one is refused
     */
    public record Result(long version, List<Boolean> taken, List<RetiredObject> retired, Set<String> absent) {
        Result lacking(Set<String> keys) {
            return new Result(version, taken, retired, Set.copyOf(keys));
        }
    }

    /** What the nodes know of a table, against which the store's pointer is checked before a commit. */
    public interface RollbackDetector {
        /** Blocks until this node may write. */
        Seen highestSeenCommit(Deadline deadline);

        /** Starts to ask whether the other nodes' store has an upload. Running the result blocks, and fails if it has not. */
        default Runnable askAbout(String key) {
            return () -> {};
        }
    }

    /**
     * @param records as {@link CommitHighWaterMark} counts them, a number that have been committed
     * @param version one that a node has in memory. A second version of that number would mix two histories there
     */
    public record Seen(long records, long version) {
        static final Seen NOTHING = new Seen(0, 0);

        Seen max(Seen other) {
            return new Seen(Math.max(records, other.records), Math.max(version, other.version));
        }
    }

    private final long tableId;
    private final NodeCatalog catalog;
    private final TableStore store;
    private final LakeSettings settings;
    private final long incarnation;
    private final long term;
    private final RollbackDetector rollbackDetector;

    /** As this writer last left it, or null if it must be read. */
    private TableStore.@Nullable Head lastHead;

    private boolean hasCommitted;

    public TableWriter(long tableId, NodeCatalog catalog, LakeSettings settings, long incarnation, long term) {
        this(tableId, catalog, settings, incarnation, term, _ -> Seen.NOTHING);
    }

    public TableWriter(
            long tableId,
            NodeCatalog catalog,
            LakeSettings settings,
            long incarnation,
            long term,
            RollbackDetector rollbackDetector) {
        this.rollbackDetector = rollbackDetector;
        this.tableId = tableId;
        this.catalog = catalog;
        this.store = catalog.store();
        this.settings = settings;
        this.incarnation = incarnation;
        this.term = term;
    }

    /** Commits the first version, unless the table has a pointer. */
    public void create(TableDefinition table, Deadline deadline) {
        untilSettled(deadline, _ -> true, _ -> {
            if (store.head(tableId, deadline).isEmpty()) {
                CommitPlan plan = new CommitPlan(Root.beforeFirst(table), _ -> List.of(), settings);
                plan.offer(new TableUpdate.Define(table));
                write(plan, null, List.of(), () -> {}, deadline);
            }
            // An earlier attempt may have left its pointer in a copy.
            rollbackDetector.askAbout(ObjectKeys.pointer(tableId)).run();
            return table;
        });
    }

    /**
     * Takes the definition too, if it is newer, and refuses a change whose uploads the store lacks. If this fails, the changes may be
     * committed all the same, now or later.
     *
     * @param deadline for the committer, it ends only waits for other nodes, further attempts, and an outage. See {@link #forStep}
     */
    public Result commit(TableDefinition table, List<TableUpdate> changes, Deadline deadline) {
        return commit(table, changes, () -> {}, _ -> true, deadline);
    }

    /**
     * @param beforeLook runs between each attempt's uploads and its look for them, and may wait for those of the changes
     * @param isUploaded false for a key that may still be on its way
     */
    Result commit(
            TableDefinition table,
            List<TableUpdate> changes,
            Runnable beforeLook,
            Predicate<String> isUploaded,
            Deadline deadline) {
        return untilSettled(deadline, isUploaded, absent -> {
            Result result = attempt(table, changes, absent, beforeLook, deadline);
            return result == null ? null : result.lacking(absent);
        });
    }

    /** Repeats an attempt until it gives a result. It is told which keys the earlier ones found absent. */
    private <T> T untilSettled(
            Deadline deadline, Predicate<String> isUploaded, Function<Set<String>, @Nullable T> attempt) {
        Set<String> absent = new HashSet<>();
        while (true) {
            try {
                T result = attempt.apply(absent);
                if (result != null) {
                    return result;
                }
            } catch (AbsentObjects e) {
                if (e.keys().stream().anyMatch(isUploaded)) {
                    LOG.warn("{}. They are made again", e.getMessage());
                }
                absent.addAll(e.keys());
            }
            TableStore.requireTime(tableId, deadline);
        }
    }

    /** Null if the table turned out to have moved on. */
    private @Nullable Result attempt(
            TableDefinition table,
            List<TableUpdate> changes,
            Set<String> absent,
            Runnable beforeLook,
            Deadline deadline) {
        boolean justRead = lastHead == null;
        // Both are taken before the pointer is read, so that no commit in between makes it look old.
        Seen seen = rollbackDetector.highestSeenCommit(deadline);
        KnownVersion known = catalog.newest(tableId);
        TableStore.Head head = lastHead == null ? readHead(forStep(deadline)) : lastHead;
        lastHead = null;
        if (head.pointer().incarnation() > incarnation) {
            // Other nodes need not read the pointer, and the controller goes on without a record that is not its own.
            announce(true);
        }
        requireNotFenced(head.pointer());
        KnownVersion base = catalog.follow(tableId, head.pointer(), forStep(deadline));
        boolean lacksSeen = base != null
                && (CommitHighWaterMark.countIn(base.root()) < seen.records()
                        || head.pointer().commit().version() < seen.version());
        if (justRead && base != null && (lacksSeen || isBehind(head.pointer(), known))) {
            announce(true);
            throw oldCopy();
        }
        if (base == null
                || lacksSeen
                || base.version() != head.pointer().commit().version()) {
            Threads.backOff(RETRY_MILLIS);
            return null;
        }
        if (table.erasures().hasRewriteBeyond(base.root().table().erasures())) {
            announce(true);
            throw oldCopy();
        }
        announce(false);
        if (store.hasMoved(tableId, head.pointer())) {
            relocate(base.root(), head);
            return null;
        }
        CommitPlan plan = new CommitPlan(base.root(), ref -> base.entries(ref, forStep(deadline)), settings);
        plan.offer(new TableUpdate.Define(table));
        List<Boolean> taken = changes.stream()
                .map(change -> change.uploads().stream().noneMatch(absent::contains) && plan.offer(change))
                .toList();
        if (!plan.hasChanges()) {
            // No PUT will test this writer's view, so only a fresh read can justify a refusal.
            if (!justRead) {
                return null;
            }
            lastHead = head;
            return new Result(head.pointer().commit().version(), taken, List.of(), Set.of());
        }
        return write(plan, head, taken, beforeLook, deadline);
    }

    /**
     * A commit that is given up starts again from nothing, with more to do, so on a slow store none would end. Each of the committer's
     * steps therefore has its own time. Reads and conditional PUTs still fail as soon as the store is known to be down.
     */
    private Deadline forStep(Deadline deadline) {
        return term == NO_TERM ? deadline : Deadline.afterMillis(STEP_MILLIS);
    }

    /** A PUT would wait out an outage, so it gets more time only while the store is up. */
    private void put(String key, byte[] bytes, Deadline deadline) {
        try {
            store.objects().put(key, bytes, deadline);
        } catch (TidewaterException e) {
            if (store.objects().isKnownDown()) {
                throw e;
            }
            store.objects().put(key, bytes, forStep(deadline));
        }
    }

    /** A copy from before the table was created has no pointer. */
    private TableStore.Head readHead(Deadline deadline) {
        return store.head(tableId, deadline).orElseThrow(() -> {
            announce(true);
            return store.missing(ObjectKeys.pointer(tableId));
        });
    }

    /** Whether the pointer cannot follow from a version that this node had before it was read. */
    private static boolean isBehind(Pointer pointer, @Nullable KnownVersion known) {
        return known != null
                && !pointer.dropped()
                && known.version() >= pointer.commit().version()
                && !known.root().snapshot().commit().equals(pointer.commit());
    }

    private TidewaterException oldCopy() {
        return CorruptObjects.ofOldCopy(store.objects().address());
    }

    /** Only the committer may report a rollback, since only it keeps checking until the store is right again. */
    private void announce(boolean hasGoneBack) {
        if (term != NO_TERM) {
            catalog.setGoneBack(tableId, hasGoneBack);
        }
    }

    /**
     * The store has been copied here, and Iceberg's manifests name files by their whole location. So a version of its own writes
     * them again, one at a time and however long that takes. Collection finds the old ones.
     */
    private void relocate(Root base, TableStore.Head head) {
        CommitId commit =
                new CommitId(base.version() + 1, ThreadLocalRandom.current().nextLong());
        List<ManifestRef> copies = IntStream.range(0, base.manifests().size())
                .mapToObj(number -> store.copyManifest(
                        base.table(),
                        base.manifests().get(number),
                        commit,
                        number,
                        Deadline.afterMillis(RELOCATE_MILLIS)))
                .toList();
        CommitPlan plan = new CommitPlan(base.relocated(copies), _ -> List.of(), settings);
        List<String> keys = copies.stream().map(ManifestRef::key).toList();
        write(plan, commit.nonce(), keys, head, List.of(), () -> {}, Deadline.afterMillis(RELOCATE_MILLIS));
    }

    private @Nullable Result write(
            CommitPlan plan,
            TableStore.@Nullable Head head,
            List<Boolean> taken,
            Runnable beforeLook,
            Deadline deadline) {
        return write(plan, ThreadLocalRandom.current().nextLong(), plan.uploads(), head, taken, beforeLook, deadline);
    }

    private @Nullable Result write(
            CommitPlan plan,
            long nonce,
            List<String> uploads,
            TableStore.@Nullable Head head,
            List<Boolean> taken,
            Runnable beforeLook,
            Deadline deadline) {
        ObjectStore objects = store.objects();
        CommitPlan.Prepared next = plan.prepare(nonce, System.currentTimeMillis(), objects::locationOf);
        Threads.inParallel(next.objects().entrySet(), object -> {
            put(object.getKey(), object.getValue(), deadline);
            return object.getKey();
        });
        beforeLook.run();
        Pointer pointer = pointerTo(next.root().snapshot().commit(), head);
        List<String> newKeys = Stream.concat(uploads.stream(), next.objects().keySet().stream())
                .toList();
        String root = ObjectKeys.root(tableId, pointer.commit());
        Runnable approval = rollbackDetector.askAbout(root);
        TableStore.Head after = store.swap(tableId, head, pointer, newKeys, approval, forStep(deadline));
        // The PUT alone may have gone to a copy with the same pointer. That lacks the root, so nobody can follow it.
        if (!after.pointer().equals(pointer)
                || !objects.absent(
                                List.of(root),
                                forStep(Deadline.afterMillis(LAST_LOOK_MILLIS)).remainingMillis())
                        .isEmpty()) {
            return null;
        }
        lastHead = after;
        hasCommitted = true;
        catalog.adopt(next.root(), next.manifests());
        return new Result(next.root().version(), taken, next.retired(), Set.of());
    }

    /**
     * Puts this writer's term into the pointer as its last commit left it, so that no earlier committer's PUT can land any more. Returns
     * false if a new version must come first: the table has moved on, or the pointer has this term from an earlier run of this node.
     * Writing the same bytes again would leave its ETag as it is.
     */
    boolean fencePredecessors(Deadline deadline) {
        TableStore.Head head = Objects.requireNonNull(lastHead);
        Pointer own = pointerTo(head.pointer().commit(), head);
        if (own.equals(head.pointer())) {
            return hasCommitted;
        }
        lastHead = null;
        TableStore.Head after = store.swap(tableId, head, own, forStep(deadline));
        lastHead = after.pointer().equals(own) ? after : null;
        return lastHead != null;
    }

    private Pointer pointerTo(CommitId commit, TableStore.@Nullable Head head) {
        long lastTerm = head != null && head.pointer().incarnation() == incarnation
                ? head.pointer().term()
                : 0;
        return Pointer.to(
                commit,
                incarnation,
                Math.max(term, lastTerm),
                store.objects().locationOf(ObjectKeys.metadata(tableId, commit)));
    }

    /**
     * Blocks, and fails if the store shows that this writer has been replaced, or has gone back. Unlike the rest, any thread may call it.
     */
    public void confirmNotFenced(Deadline deadline) {
        KnownVersion known = catalog.newest(tableId);
        Pointer pointer = store.requireHead(tableId, deadline).pointer();
        requireNotFenced(pointer);
        if (isBehind(pointer, known)) {
            throw oldCopy();
        }
    }

    private void requireNotFenced(Pointer pointer) {
        new CatalogIncarnation(() -> incarnation, catalog.incarnation().onReplaced()).require(tableId, pointer);
        if (term != NO_TERM && pointer.incarnation() == incarnation && pointer.term() > term) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Table %s has a newer committer".formatted(tableId));
        }
    }
}
