package io.tidewater.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * A backup in a folder of the object store, which copies the data files itself. Its index lists sizes in place of checksums.
 *
 * <p>A <em>head</em> names the index and the one run that may replace it. A later run takes the head over, so none that was killed holds up
 * the next, and the earlier one then fails to commit. A run deletes only what it had listed before its commit. Every run that wrote those
 * objects had chosen its versions earlier, so no later one needs them.
 */
final class BackupBucket implements BackupPlace {
    private static final String HEAD_KEY = "tidewater-backup";
    private static final String INDEX_PREFIX = "index-";
    private static final int PARALLEL_COPIES = 32;
    private static final long CALL_MILLIS = 120_000;
    private static final long COPY_MILLIS = 3_600_000;

    /** It is stored as these two words. The index is a dash until the first commit. */
    private record Head(String run, String index) {
        static final String NO_INDEX = "-";

        byte[] bytes() {
            return (run + " " + index).getBytes(UTF_8);
        }
    }

    private final StoreAddress address;
    private final ObjectStore folder;
    private final String run =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    private final Map<String, Long> sizes = new ConcurrentHashMap<>();
    private Head head = new Head("", Head.NO_INDEX);
    private @Nullable String headEtag;

    BackupBucket(StoreAddress address, ObjectStore folder) {
        this.address = address;
        this.folder = folder;
    }

    @Override
    public Closeable openToWrite(IORunnable beforeTakeover) throws IOException {
        readHead();
        if (headEtag == null
                && folder.listAll("", "", BackupBucket::soon)
                        .anyMatch(entry -> !entry.key().isEmpty())) {
            throw new IllegalArgumentException(
                    address + " holds other files. Name an empty folder, or an earlier backup");
        }
        if (!head.index.equals(Head.NO_INDEX)) {
            beforeTakeover.run();
        }
        for (Deadline deadline = soon(); !head.run.equals(run); readHead()) {
            var _ = folder.putIf(HEAD_KEY, new Head(run, head.index).bytes(), headEtag, deadline);
        }
        return () -> {};
    }

    @Override
    public Closeable openToRead() {
        readHead();
        list();
        return () -> {};
    }

    @Override
    public Optional<BackupFolder.Index> index() throws IOException {
        if (head.index.equals(Head.NO_INDEX)) {
            return Optional.empty();
        }
        byte[] bytes = folder.get(head.index, soon())
                .orElseThrow(() -> damagedIndex("it is missing"))
                .bytes();
        return Optional.of(BackupFolder.Index.parse(bytes, this));
    }

    @Override
    public IllegalArgumentException damagedIndex(@Nullable String sign) {
        return new IllegalArgumentException(
                "The backup's file %s is damaged: %s".formatted(folder.locationOf(head.index), sign));
    }

    @Override
    public Optional<Root> rootOf(TableImages.Image image) {
        String key = ObjectKeys.root(image.tableId(), image.pointer().commit());
        Optional<ObjectStore.Versioned> stored = folder.get(key, soon());
        try {
            return stored.map(object -> Root.fromBytes(key, object.bytes()));
        } catch (TidewaterException _) {
            return Optional.empty();
        }
    }

    @Override
    public Map<String, Long> beginPass() {
        requireHead();
        list();
        return Map.of();
    }

    /** A data file of a run that was killed counts too, since it has the size that its manifest gives. Any other object is read. */
    @Override
    public OptionalLong find(TableImages.Part part, @Nullable Long known) {
        Long expected = part.dataBytes() != null ? part.dataBytes() : known;
        return expected != null && expected.equals(sizes.get(part.key())) && isSoundIn(folder, part)
                ? OptionalLong.of(expected)
                : OptionalLong.empty();
    }

    @Override
    public long copyIn(TableImages.Part part, ObjectStore store) {
        Long dataBytes = part.dataBytes();
        if (dataBytes != null) {
            folder.copy(
                    StoreAddress.parse(store.locationOf(part.key())),
                    part.key(),
                    dataBytes,
                    Deadline.afterMillis(COPY_MILLIS));
            return dataBytes;
        }
        byte[] bytes = store.get(part.key(), soon())
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.NOT_FOUND, "There is no object " + store.locationOf(part.key())))
                .bytes();
        damageIn(part, bytes).ifPresent(sign -> {
            throw BackupPlace.damagedIn(store, part.key(), sign);
        });
        folder.put(part.key(), bytes, soon());
        return bytes.length;
    }

    @Override
    public void commit(BackupFolder.Index index) throws IOException {
        list();
        requireHead();
        index.objects().forEach(object -> {
            if (!object.getValue().equals(sizes.get(object.getKey()))) {
                throw CorruptObjects.of("The copy of %s lacks the size that its table gives, so no backup was made"
                        .formatted(object.getKey()));
            }
        });
        Head next = new Head(run, INDEX_PREFIX + run + ".json");
        folder.put(next.index, index.toBytes(), soon());
        for (Deadline deadline = soon(); !head.index.equals(next.index); readHead()) {
            requireOwn();
            var _ = folder.putIf(HEAD_KEY, next.bytes(), headEtag, deadline);
        }
        List<String> unused = sizes.keySet().stream()
                .filter(key -> key.startsWith(INDEX_PREFIX)
                        || (key.startsWith("tables/") && !index.checksums().containsKey(key)))
                .toList();
        // Those that the store keeps, as under an object lock, are tried again by the next backup.
        var _ = folder.delete(unused, Deadline.afterMillis(COPY_MILLIS));
    }

    @Override
    public void copyOut(String key, long listed, ObjectStore store) {
        if (sizes.getOrDefault(BackupFolder.checked(key), -1L) != listed) {
            throw BackupPlace.missingIn(folder.locationOf(key));
        }
        store.copy(address.resolve(key), key, listed, Deadline.afterMillis(COPY_MILLIS));
    }

    @Override
    public void requireSoundIn(ObjectStore store, Supplier<Stream<TableImages.Part>> parts) {
        Optional<TableImages.Part> damaged;
        try {
            damaged = parts.get()
                    .filter(part -> part.dataBytes() == null)
                    .gather(Gatherers.mapConcurrent(
                            PARALLEL_COPIES, part -> Optional.of(part).filter(_ -> !isSoundIn(store, part))))
                    .flatMap(Optional::stream)
                    .findFirst();
        } catch (TidewaterException e) {
            // The objects that name others are checked as they are read.
            throw CorruptObjects.isCauseOf(e)
                    ? new TidewaterException(
                            ErrorCode.INVALID_REQUEST,
                            "The backup in %s is damaged, as the copy of its file shows: %s"
                                    .formatted(address, e.getMessage()),
                            e)
                    : e;
        }
        damaged.ifPresent(part -> {
            throw BackupPlace.missingIn(folder.locationOf(part.key()));
        });
    }

    private static boolean isSoundIn(ObjectStore place, TableImages.Part part) {
        return part.dataBytes() != null
                || place.get(part.key(), soon())
                        .filter(object -> damageIn(part, object.bytes()).isEmpty())
                        .isPresent();
    }

    @Override
    public int width() {
        return PARALLEL_COPIES;
    }

    @Override
    public String toString() {
        return address.toString();
    }

    private static Optional<String> damageIn(TableImages.Part part, byte[] bytes) {
        try {
            Path copy = Files.createTempFile("tidewater-backup", "");
            try {
                return BackupFolder.damageIn(part, Files.write(copy, bytes));
            } finally {
                Files.delete(copy);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void requireHead() {
        readHead();
        requireOwn();
    }

    private void requireOwn() {
        if (!head.run.equals(run)) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST, "A later backup has taken %s over, so this one ends".formatted(address));
        }
    }

    private void readHead() {
        folder.get(HEAD_KEY, soon()).ifPresent(stored -> {
            String[] words = new String(stored.bytes(), UTF_8).split(" ", -1);
            if (words.length != 2) {
                throw new IllegalArgumentException("%s is damaged, or the folder is a copy of a local backup"
                        .formatted(folder.locationOf(HEAD_KEY)));
            }
            head = new Head(words[0], words[1]);
            headEtag = stored.etag();
        });
    }

    private void list() {
        sizes.clear();
        folder.listAll("", "", BackupBucket::soon).forEach(entry -> sizes.put(entry.key(), entry.sizeBytes()));
    }

    private static Deadline soon() {
        return Deadline.afterMillis(CALL_MILLIS);
    }
}
