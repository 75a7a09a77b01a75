package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads tables' objects and moves their pointers. Calls block. */
public final class TableStore {
    private static final long RETRY_MILLIS = 50;

    /** A conditional PUT that has had no answer for this long is read back. */
    private static final long FIRST_PATIENCE_MILLIS = 500;

    private static final long MAX_PATIENCE_MILLIS = 16_000;
    private static final int PATIENCE_IN_LOOKS = 6;

    private static final long STATE_BYTES_AT_ONCE = 8 << 20;

    /** A pointer as it was read or written. */
    public record Head(Pointer pointer, String etag) {}

    private final ObjectStore store;

    public TableStore(ObjectStore store) {
        this.store = store;
    }

    public ObjectStore objects() {
        return store;
    }

    public Optional<Head> head(long tableId, Deadline deadline) {
        return store.get(ObjectKeys.pointer(tableId), deadline)
                .map(found -> new Head(parse(tableId, found.bytes()), found.etag()));
    }

    /** Puts a tombstone in place of whatever is there, even if that cannot be read. */
    public void writeTombstone(long tableId, Deadline deadline) {
        byte[] tombstone = Pointer.TOMBSTONE.toBytes();
        while (true) {
            Optional<ObjectStore.Versioned> found = store.get(ObjectKeys.pointer(tableId), deadline);
            if (found.filter(object -> Arrays.equals(object.bytes(), tombstone)).isPresent()) {
                return;
            }
            String etag = found.map(ObjectStore.Versioned::etag).orElse(null);
            if (store.putIf(ObjectKeys.pointer(tableId), tombstone, etag, deadline.atMostMillis(MAX_PATIENCE_MILLIS))
                    .isPresent()) {
                return;
            }
            requireTime(tableId, deadline);
        }
    }

    /** A pointer that is missing or damaged proves no drop. */
    public boolean hasTombstone(long tableId, Deadline deadline) {
        return readablePointer(tableId, deadline).filter(Pointer::dropped).isPresent();
    }

    /** A damaged one concerns only its table, whose committer names it. */
    public Optional<Pointer> readablePointer(long tableId, Deadline deadline) {
        try {
            return head(tableId, deadline).map(Head::pointer);
        } catch (TidewaterException e) {
            if (!isMissingOrDamaged(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Pointer parse(long tableId, byte[] bytes) {
        try {
            return Pointer.fromBytes(bytes);
        } catch (UncheckedIOException e) {
            throw CorruptObjects.of("The file %s is damaged: %s"
                    .formatted(store.locationOf(ObjectKeys.pointer(tableId)), e.getMessage()));
        }
    }

    /** Every table that the controller shows has had a pointer, so one that is absent is a missing file. */
    public Head requireHead(long tableId, Deadline deadline) {
        return head(tableId, deadline).orElseThrow(() -> missing(ObjectKeys.pointer(tableId)));
    }

    /**
     * Tries to replace a pointer, and returns the one that the store then holds. If that is another, this one may still
     * have been applied before it, so nothing may be cleaned up. If the call fails, it may yet be applied.
     */
    public Head swap(long tableId, @Nullable Head expected, Pointer next, Deadline deadline) {
        return swap(tableId, expected, next, List.of(), () -> {}, deadline);
    }

    /**
     * The same, for a pointer that leads to new objects. They may have gone to a copy of this store, from another node or before a
     * failover, so they are looked for before each PUT. There may be thousands, so that time is added to the deadline.
     *
     * @param approval runs after the look, and its time is added too. If it fails, no PUT follows
     * @throws AbsentObjects if the store lacks some
     */
    public Head swap(
            long tableId,
            @Nullable Head expected,
            Pointer next,
            List<String> newKeys,
            Runnable approval,
            Deadline deadline) {
        byte[] bytes = next.toBytes();
        for (long patienceMillis = FIRST_PATIENCE_MILLIS;
                ;
                patienceMillis = Math.min(2 * patienceMillis, MAX_PATIENCE_MILLIS)) {
            long leftMillis = deadline.remainingMillis();
            List<String> absent = store.absent(newKeys, leftMillis);
            if (!absent.isEmpty()) {
                throw new AbsentObjects(store.address(), absent);
            }
            // A PUT that is given up costs a read and another look, and a slow store's times scatter widely.
            long lookMillis = leftMillis - deadline.remainingMillis();
            patienceMillis = Math.max(
                    patienceMillis,
                    Math.max(2 * lookMillis, Math.min(PATIENCE_IN_LOOKS * lookMillis, 2 * MAX_PATIENCE_MILLIS)));
            approval.run();
            deadline = Deadline.afterMillis(leftMillis);
            Optional<String> etag = store.putIf(
                    ObjectKeys.pointer(tableId),
                    bytes,
                    expected == null ? null : expected.etag(),
                    deadline.atMostMillis(patienceMillis));
            if (etag.isPresent()) {
                return new Head(next, etag.get());
            }
            Optional<Head> found = head(tableId, deadline);
            if (found.isEmpty() && expected != null) {
                throw missing(ObjectKeys.pointer(tableId));
            }
            if (found.isPresent() && !found.get().equals(expected)) {
                return found.get();
            }
            // The PUT may still be on its way. Repeating the same one has the same outcome whichever lands.
            requireTime(tableId, deadline);
            Threads.backOff(RETRY_MILLIS);
        }
    }

    public Root root(long tableId, CommitId commit, Deadline deadline) {
        String key = ObjectKeys.root(tableId, commit);
        return Root.fromBytes(key, read(key, deadline));
    }

    /** Writes a manifest again for this commit, with its files' locations in this store. */
    public ManifestRef copyManifest(
            TableDefinition table, ManifestRef ref, CommitId commit, int number, Deadline deadline) {
        String key = ObjectKeys.manifest(table.id(), commit, number);
        List<FileEntry> entries = ManifestCodec.decode(table, ref, read(ref.key(), deadline));
        byte[] bytes = ManifestCodec.encode(table, commit.version(), ref.shelf().byDay(), entries, store::locationOf);
        store.put(key, bytes, deadline);
        return ManifestRef.of(key, bytes, ref.shelf(), entries);
    }

    /** Whether the pointer has been copied from another store, whose locations its version's manifests still have. */
    public boolean hasMoved(long tableId, Pointer pointer) {
        return !pointer.metadataLocation().equals(store.locationOf(ObjectKeys.metadata(tableId, pointer.commit())));
    }

    /** What each of a pinned version's state files holds. They are read as they are asked for, a few at a time. */
    public Iterator<List<PartitionState>> states(List<Root.StateFile> files, long timeoutMillis) {
        Deque<Root.StateFile> unread = new ArrayDeque<>(files);
        Deque<byte[]> bodies = new ArrayDeque<>();
        return Stream.generate(() -> {
                    if (bodies.isEmpty()) {
                        bodies.addAll(readSome(unread, Deadline.afterMillis(timeoutMillis)));
                    }
                    return StateCodec.decode(bodies.removeFirst());
                })
                .limit(files.size())
                .iterator();
    }

    /** Whether a version has the record at each partition's position. One of an earlier epoch may lie beyond that epoch's end. */
    public boolean hasRecordsAt(Root root, long[] positions, long timeoutMillis) {
        Set<Integer> unproved = IntStream.range(0, positions.length)
                .filter(partition -> !Position.proves(root.boundary()[partition], positions[partition]))
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
        Iterator<List<PartitionState>> newestFirst = states(root.stateFiles().reversed(), timeoutMillis);
        while (!unproved.isEmpty() && newestFirst.hasNext()) {
            for (PartitionState state : newestFirst.next()) {
                if (Arrays.stream(state.epochEnds())
                        .anyMatch(end -> Position.proves(end, positions[state.partition()]))) {
                    unproved.remove(state.partition());
                }
            }
        }
        return unproved.isEmpty();
    }

    /** See {@link io.tidewater.spi.lake.Catalog#lastRowsBefore}. */
    public Map<Token.Mark, Long> lastRowsBefore(Root root, List<Token.Mark> starts, Deadline deadline) {
        Map<Integer, NavigableSet<Long>> ends = new HashMap<>();
        starts.forEach(
                start -> ends.put(start.partition(), new TreeSet<>(List.of(root.boundary()[start.partition()]))));
        for (Iterator<List<PartitionState>> files = states(root.stateFiles(), deadline.remainingMillis());
                files.hasNext(); ) {
            if (deadline.hasPassed()) {
                return Map.of();
            }
            for (PartitionState state : files.next()) {
                NavigableSet<Long> ofPartition = ends.get(state.partition());
                if (ofPartition != null) {
                    Arrays.stream(state.epochEnds()).forEach(ofPartition::add);
                }
            }
        }
        Map<Token.Mark, Long> lastRows = new HashMap<>();
        for (Token.Mark start : starts) {
            NavigableSet<Long> all = Objects.requireNonNull(ends.get(start.partition()));
            if (all.stream().anyMatch(end -> Position.proves(end, start.position()))) {
                lastRows.put(
                        start,
                        all.headSet(start.position(), false).descendingSet().stream()
                                .filter(end -> !Position.isStart(end))
                                .findFirst()
                                .orElse(Position.NONE));
            }
        }
        return lastRows;
    }

    private List<byte[]> readSome(Deque<Root.StateFile> unread, Deadline deadline) {
        List<Root.StateFile> files = new ArrayList<>();
        for (long bytes = 0;
                bytes < STATE_BYTES_AT_ONCE && !unread.isEmpty();
                bytes += files.getLast().sizeBytes()) {
            files.add(unread.removeFirst());
        }
        return Threads.inParallel(files, file -> SideFile.STATE.unwrap(file.key(), read(file.key(), deadline)));
    }

    public byte[] read(String key, Deadline deadline) {
        return store.get(key, deadline).orElseThrow(() -> missing(key)).bytes();
    }

    /** Visits the keys with a prefix, a page at a time. */
    public void forEachPage(String prefix, long pageTimeoutMillis, Consumer<List<String>> visitor) {
        store.pages(prefix, "", () -> Deadline.afterMillis(pageTimeoutMillis))
                .forEachOrdered(page ->
                        visitor.accept(page.stream().map(ObjectStore.Entry::key).toList()));
    }

    public static void requireTime(long tableId, Deadline deadline) {
        if (deadline.hasPassed()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "The catalog of table %s was not reached in time".formatted(tableId));
        }
    }

    /** A reader of an old version may find that, and then a retry helps. */
    public TidewaterException missing(String key) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                "The file %s is missing. If that lasts, put it back or restore a backup"
                        .formatted(store.locationOf(key)),
                new NoSuchFileException(key));
    }

    /** Whether only an operator can help, and only this table is concerned. */
    public static boolean isMissingOrDamaged(Throwable failure) {
        return isMissingFile(failure) || CorruptObjects.isCauseOf(failure);
    }

    public static boolean isMissingFile(Throwable failure) {
        return failure instanceof NoSuchFileException
                || (failure.getCause() != null && isMissingFile(failure.getCause()));
    }

    public static TidewaterException dropped(long tableId) {
        return new TidewaterException(ErrorCode.NOT_FOUND, "Table %s has been dropped".formatted(tableId));
    }
}
