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
import java.io.IOException;
import java.io.OutputStream;
import java.io.StreamCorruptedException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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
 * named, so that its tables can be read in an outage, also after a restart. Any thread may call, and calls block.
 */
public final class DefinitionCopies {
    private static final String FOLDER = "removals";
    private static final long FETCH_MILLIS = 60_000;

    private final Path folder;
    private final ObjectStore store;
    private final FileCache cache;
    private final Supplier<ClusterState> state;
    private final IntSupplier featureLevel;
    private volatile LongFunction<@Nullable Root> newestRoots = _ -> null;

    /** Those whose copies this run has checked or written. */
    private final Set<StoredObject> kept = ConcurrentHashMap.newKeySet();

    private final Set<StoredObject> refused = ConcurrentHashMap.newKeySet();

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
        return state.get().tables().values().stream()
                .flatMap(table -> Stream.concat(table.definition().objects(), ofEdits(table.definition())))
                .collect(Collectors.toSet());
    }

    private Stream<StoredObject> ofEdits(TableDefinition table) {
        Root root = table.isEdited() ? newestRoots.apply(table.id()) : null;
        return root == null ? Stream.empty() : root.editsOrNone().log().objectsOfFreshReads();
    }

    /** A node that starts hears of a table before it has a version of it, and must keep the copies of its edits until then. */
    private boolean mayBeNamed(Path file) {
        return state.get().tables().values().stream()
                .map(TablePlacement::definition)
                .anyMatch(table -> table.isEdited()
                        && newestRoots.apply(table.id()) == null
                        && file.getFileName().toString().startsWith(nameOf(ObjectKeys.table(table.id()) + "edits/")));
    }

    /** Deletes the copies that this node's definitions do not name. None of those is saved again. */
    synchronized void prune() throws IOException {
        boolean isKnown = state.get().incarnation() != 0;
        Set<StoredObject> named = named();
        kept.retainAll(named);
        refused.retainAll(named);
        if (!isKnown || Files.notExists(folder)) {
            return;
        }
        Set<Path> wanted = named.stream().map(this::fileOf).collect(Collectors.toSet());
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(any -> !wanted.contains(any) && !mayBeNamed(any))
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

    private byte[] fetch(StoredObject object) {
        if (staysInCache()) {
            return readThroughCache(object);
        }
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
                        "This node has no copy of what a DELETE or ERASE took, and cannot get it from the store now. Try again, or try another node")
                .withRetryHint()
                .toException();
    }

    private synchronized void save(StoredObject object, byte[] bytes) throws IOException {
        if (!staysInCache() && !kept.contains(object) && named().contains(object)) {
            refused.add(object);
            Files.createDirectories(folder);
            // A damaged copy may still be mapped, so it is not written over.
            Files.deleteIfExists(fileOf(object));
            Files.write(fileOf(object), bytes);
            try (FileChannel file = FileChannel.open(fileOf(object))) {
                file.force(true);
            }
            refused.remove(object);
            kept.add(object);
        }
    }

    private Path fileOf(StoredObject object) {
        return folder.resolve(nameOf(object.key()));
    }

    private static String nameOf(String key) {
        return key.replace('/', '-');
    }
}
