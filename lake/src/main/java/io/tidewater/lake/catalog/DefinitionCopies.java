package io.tidewater.lake.catalog;

import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StreamCorruptedException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's copies of the objects that definitions name, and of the positions that a fresh cut needs of a table's edits. It fetches each as soon as it hears of it, and keeps it just as long as it is
 * named, so that its tables can be read in an outage, also after a restart. A new object is on two nodes before anything names it, and the
 * others can get it from those. Any thread may call, and calls block.
 */
public final class DefinitionCopies {
    private static final String FOLDER = "removals";
    private static final long FETCH_MILLIS = 60_000;

    /** An edit's object is kept this long without being named, and the newest ones up to this size. */
    private static final long AHEAD_MILLIS = 60_000;

    private static final long MAX_AHEAD_BYTES = 256 << 20;

    /** The other nodes' copies. */
    interface Others {
        /** Returns once so many other nodes have it on disk, or no more can. */
        void spread(StoredObject object, int disks, Deadline deadline);

        /** The checked bytes. */
        Optional<byte[]> fetch(StoredObject object);
    }

    private final Path folder;
    private final ObjectStore store;
    private final FileCache cache;
    private final Supplier<ClusterState> state;
    private final IntSupplier featureLevel;
    private volatile LongFunction<@Nullable Root> newestRoots = _ -> null;

    /** Those whose copies this run has checked or written. */
    private final Set<StoredObject> kept = ConcurrentHashMap.newKeySet();

    private final Set<StoredObject> refused = ConcurrentHashMap.newKeySet();

    /** Those of edits that have not been named yet, oldest first. Guarded by this. */
    private final SequencedMap<StoredObject, Deadline> ahead = new LinkedHashMap<>();

    private volatile @Nullable Others others;

    public DefinitionCopies(
            Path nodeDirectory,
            ObjectStore store,
            FileCache cache,
            Supplier<ClusterState> state,
            IntSupplier featureLevel) {
        this.folder = nodeDirectory.resolve(FOLDER);
        this.store = store;
        this.cache = cache;
        this.state = state;
        this.featureLevel = featureLevel;
    }

    /** @param roots gives the newest version of a table that this node knows */
    public void followEditsOf(LongFunction<@Nullable Root> roots) {
        newestRoots = roots;
    }

    void shareWith(Others nodes) {
        others = nodes;
    }

    /** Puts an object that is about to be named on two disks. If there are no two that take it, the store's copy must do. */
    void spread(StoredObject object, byte[] bytes, Deadline deadline) {
        Others nodes = others;
        if (nodes == null || featureLevel.getAsInt() < PeerCopies.LEVEL) {
            return;
        }
        int disks = 2;
        try {
            keepAhead(object, bytes);
            disks--;
        } catch (IOException e) {
            FailureTracker.report("Keeping a copy of " + object.key(), e);
        }
        nodes.spread(object, disks, deadline);
    }

    /** Saves an object that may be named soon. One that comes after its time is left out, since a scrub may have passed. */
    void keepAhead(StoredObject object, byte[] bytes) throws IOException {
        // Statements that come together do not wait for each other's syncs.
        if (writeAhead(object, bytes)) {
            sync(object);
        }
    }

    private synchronized boolean writeAhead(StoredObject object, byte[] bytes) throws IOException {
        ClusterState now = state.get();
        boolean isOfEdit = now.tables().keySet().stream().anyMatch(id -> isOfEdits(fileOf(object), id));
        if (!kept.contains(object) && (isOfEdit || isOfLaterDefinition(fileOf(object), now))) {
            if (isOfEdit) {
                ahead.put(object, Deadline.afterMillis(AHEAD_MILLIS));
            }
            while (ahead.size() > 1
                    && ahead.keySet().stream()
                                    .mapToLong(StoredObject::sizeBytes)
                                    .sum()
                            > MAX_AHEAD_BYTES) {
                ahead.pollFirstEntry();
            }
            write(object, bytes);
            return true;
        }
        return false;
    }

    /** A part of this node's copy, unchecked. It is empty if there is none. */
    byte[] piece(StoredObject object, int offset, int maxBytes) {
        try (InputStream in = Files.newInputStream(fileOf(object))) {
            in.skipNBytes(offset);
            return in.readNBytes(maxBytes);
        } catch (IOException _) {
            return new byte[0];
        }
    }

    /** The checked bytes, which are mapped unless no copy can be kept. */
    ByteBuffer open(StoredObject object) {
        return mapCopy(object).orElseGet(() -> {
            byte[] bytes = fetch(object);
            try {
                save(object, bytes);
            } catch (IOException _) {
                // The read needs no copy, and keep reports why there is none.
            }
            return mapCopy(object).orElse(ByteBuffer.wrap(bytes));
        });
    }

    /** Fails unless the object has a sound copy afterwards, or needs none. */
    void keep(StoredObject object) throws IOException {
        if (!kept.contains(object) && mapCopy(object).isEmpty()) {
            save(object, fetch(object));
        }
    }

    /** What the objects take that the disk has refused. */
    long uncopiedBytes() {
        return refused.stream().mapToLong(StoredObject::sizeBytes).sum();
    }

    Set<StoredObject> named() {
        return namedIn(state.get());
    }

    private Set<StoredObject> namedIn(ClusterState now) {
        return now.tables().values().stream()
                .flatMap(table -> Stream.concat(table.definition().objects(), ofEdits(table.definition())))
                .collect(Collectors.toSet());
    }

    private Stream<StoredObject> ofEdits(TableDefinition table) {
        Root root = table.isEdited() ? newestRoots.apply(table.id()) : null;
        return root == null ? Stream.empty() : root.editsOrNone().log().objectsOfFreshReads();
    }

    /** A node that starts hears of a table before it has a version of it, and must keep the copies of its edits until then. */
    private boolean mayBeNamed(Path file, ClusterState now) {
        return isOfLaterDefinition(file, now)
                || now.tables().values().stream()
                        .map(TablePlacement::definition)
                        .anyMatch(table -> table.isEdited()
                                && newestRoots.apply(table.id()) == null
                                && isOfEdits(file, table.id()));
    }

    private static boolean isOfEdits(Path file, long tableId) {
        return file.getFileName().toString().startsWith(nameOf(ObjectKeys.table(tableId) + "edits/"));
    }

    /** Every ERASE raises the schema version, so by its scrub no copy of an earlier statement passes this. */
    private static boolean isOfLaterDefinition(Path file, ClusterState now) {
        String name = file.getFileName().toString();
        return now.tables().values().stream()
                .map(TablePlacement::definition)
                .anyMatch(table -> Stream.of(
                                ObjectKeys.erasures(table.id()), ObjectKeys.table(table.id()) + "deletions/")
                        .map(DefinitionCopies::nameOf)
                        .anyMatch(prefix -> name.startsWith(prefix)
                                && ObjectKeys.version(name.substring(prefix.length()))
                                        > table.schema().version()));
    }

    /** For a scrub, which leaves nothing of an edit that failed. */
    synchronized void forgetUnnamedEdits() {
        ahead.clear();
    }

    /** Deletes the copies that this node's definitions neither name nor may yet name. None of those is saved again. */
    synchronized void prune() throws IOException {
        ClusterState now = state.get();
        boolean isKnown = now.incarnation() != 0;
        Set<StoredObject> named = namedIn(now);
        ahead.entrySet()
                .removeIf(
                        edit -> named.contains(edit.getKey()) || edit.getValue().hasPassed());
        kept.retainAll(named);
        refused.retainAll(named);
        if (!isKnown || Files.notExists(folder)) {
            return;
        }
        Set<Path> wanted = Stream.concat(named.stream(), ahead.keySet().stream())
                .map(this::fileOf)
                .collect(Collectors.toSet());
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(any -> !wanted.contains(any) && !mayBeNamed(any, now))
                    .toList()) {
                Files.delete(file);
            }
        }
    }

    /** Maps any copy of the object, and fails unless it is as it was written. */
    public static ByteBuffer mapChecked(StoredObject object, Path copy) throws IOException {
        try (FileChannel file = FileChannel.open(copy)) {
            // A bad sector is an exception if it is read, and would end the process if its mapping were checksummed.
            CheckedInputStream in = new CheckedInputStream(Channels.newInputStream(file), new CRC32C());
            long size = in.transferTo(OutputStream.nullOutputStream());
            if (size != object.sizeBytes() || (int) in.getChecksum().getValue() != object.checksum()) {
                throw new StreamCorruptedException(object.key() + " fails its checksum");
            }
            return file.map(FileChannel.MapMode.READ_ONLY, 0, size);
        }
    }

    private Optional<ByteBuffer> mapCopy(StoredObject object) {
        try {
            ByteBuffer bytes = mapChecked(object, fileOf(object));
            kept.add(object);
            return Optional.of(bytes);
        } catch (IOException _) {
            kept.remove(object);
            return Optional.empty();
        }
    }

    byte[] fetch(StoredObject object) {
        if (staysInCache()) {
            return readThroughCache(object);
        }
        try {
            return readFromStore(object);
        } catch (TidewaterException e) {
            return Optional.ofNullable(others)
                    .flatMap(nodes -> nodes.fetch(object))
                    .orElseThrow(() -> e);
        }
    }

    private byte[] readFromStore(StoredObject object) {
        if (store.isKnownDown()) {
            throw unavailable();
        }
        return store.get(object.key(), Deadline.afterMillis(FETCH_MILLIS))
                .map(ObjectStore.Versioned::bytes)
                .filter(bytes -> Checksums.crc32c(bytes) == object.checksum())
                .orElseThrow(() -> named().contains(object)
                        ? CorruptObjects.of(
                                "%s, which says what a DELETE or ERASE took, is missing or fails its checksum. Put it back from a backup"
                                        .formatted(store.locationOf(object.key())))
                        : unavailable());
    }

    /** Below level 6 a node may go back to a build that scrubs the cache, but not this folder. */
    private boolean staysInCache() {
        return featureLevel.getAsInt() < 6;
    }

    private byte[] readThroughCache(StoredObject object) {
        try (FileCache.Lease copy = cache.open(object.key(), object.sizeBytes(), Deadline.afterMillis(FETCH_MILLIS))) {
            byte[] bytes = new byte[object.sizeBytes()];
            mapChecked(object, copy.path()).get(bytes);
            return bytes;
        } catch (IOException e) {
            cache.forget(object.key(), object.sizeBytes());
            throw new TidewaterException(unavailable().problem(), e);
        }
    }

    static TidewaterException unavailable() {
        return Problem.of(
                        ErrorCode.UNAVAILABLE,
                        "This node has no copy of what a DELETE or ERASE took, and cannot get it from the store or another node now. Try again, or try another node")
                .withRetryHint()
                .toException();
    }

    private synchronized void save(StoredObject object, byte[] bytes) throws IOException {
        if (!staysInCache() && !kept.contains(object) && named().contains(object)) {
            refused.add(object);
            write(object, bytes);
            sync(object);
            refused.remove(object);
            kept.add(object);
        }
    }

    private void write(StoredObject object, byte[] bytes) throws IOException {
        Files.createDirectories(folder);
        // A damaged copy may still be mapped, so it is not written over.
        Files.deleteIfExists(fileOf(object));
        Files.write(fileOf(object), bytes);
    }

    private void sync(StoredObject object) throws IOException {
        for (Path path : List.of(fileOf(object), folder)) {
            try (FileChannel file = FileChannel.open(path)) {
                file.force(true);
            }
        }
    }

    private Path fileOf(StoredObject object) {
        return folder.resolve(nameOf(object.key()));
    }

    private static String nameOf(String key) {
        return key.replace('/', '-');
    }
}
