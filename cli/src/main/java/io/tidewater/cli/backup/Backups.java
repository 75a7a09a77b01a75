package io.tidewater.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.parquet.Footer;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.Root;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.objects.s3.StoreSettings;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;

/** Takes and restores backups through the store alone, so it works whether or not the cluster runs. */
public final class Backups implements AutoCloseable {
    private static final int MAX_PASSES = 8;
    private static final long LIST_MILLIS = 60_000;

    /** In a restored store, it holds the time at which its backup was taken. */
    private static final String ORIGIN_KEY = "cluster/origin";

    /** {@code copiedFiles} leaves out those that an earlier backup had. */
    public record Summary(String takenAt, int tables, int files, int copiedFiles, int keys) {}

    /** The backup that a run replaces. */
    private record Earlier(Map<String, Long> checksums, List<Root> roots, History history) {}

    private final StoreClient client;
    private final ObjectStore store;
    private final RecordStore records;
    private final TableImages images;
    private final boolean isSharded;

    public Backups(Settings settings) {
        this(settings, UnaryOperator.identity());
    }

    Backups(Settings settings, UnaryOperator<ObjectStore> way) {
        client = new StoreClient(settings, new Metrics());
        store = way.apply(client.store());
        records = new RecordStore(store);
        images = new TableImages(store, settings);
        isSharded = settings.get(StoreSettings.URL).size() > 1;
    }

    public Summary take(Path directory) throws IOException {
        return take(new BackupFolder(directory));
    }

    public Summary take(StoreAddress address) throws IOException {
        return take(bucketAt(address));
    }

    public Summary restore(Path directory) throws IOException {
        return restore(new BackupFolder(directory));
    }

    public Summary restore(StoreAddress address) throws IOException {
        return restore(bucketAt(address));
    }

    private BackupPlace bucketAt(StoreAddress address) {
        if (isSharded) {
            throw new IllegalArgumentException("A backup to an address needs one store, and store.url has several");
        }
        return new BackupBucket(address.asFolder(), client.external().open(address.asFolder()));
    }

    /** Objects never change, so a pass that finds its version gone leaves the next one only what is new. */
    private Summary take(BackupPlace folder) throws IOException {
        try (Closeable _ = folder.openToWrite(() -> {
            Earlier earlier = ownBackupIn(folder);
            inPasses(() -> choose(earlier, folder));
        })) {
            Earlier earlier = ownBackupIn(folder);
            Map<String, Long> held = new ConcurrentHashMap<>(earlier.checksums());
            return inPasses(() -> copy(folder, held, earlier));
        }
    }

    private static <T> T inPasses(IOSupplier<T> work) throws IOException {
        for (int pass = 1; ; pass++) {
            try {
                return work.get();
            } catch (TidewaterException e) {
                boolean overtaken = e.code() == ErrorCode.NOT_FOUND || TableStore.isMissingFile(e);
                if (!overtaken || pass == MAX_PASSES) {
                    throw e;
                }
                Threads.backOff(100L * pass);
            }
        }
    }

    private Earlier ownBackupIn(BackupPlace folder) throws IOException {
        BackupFolder.Index index = earlierIn(folder).orElse(null);
        if (index == null) {
            return new Earlier(Map.of(), List.of(), History.NONE);
        }
        requireOwn(index, folder);
        return new Earlier(
                index.checksums(),
                index.tables().stream()
                        .flatMap(table -> folder.rootOf(table).stream())
                        .toList(),
                index.cluster().history());
    }

    private BackupContents choose(Earlier earlier, BackupPlace folder) {
        BackupContents selection = BackupContents.of(this::recordOfExistingTables, images::lease);
        requireNothingLost(selection, earlier, folder);
        return selection;
    }

    /** The cluster's record goes last, so no node can start from a part of the backup, and a failed restore can be run again. */
    private Summary restore(BackupPlace folder) throws IOException {
        try (Closeable _ = folder.openToRead()) {
            BackupFolder.Index index =
                    folder.index().orElseThrow(() -> new IllegalArgumentException("There is no backup in " + folder));
            RecordStore.requireFitForNewCluster(store.locationOf(""));
            if (!isRestored(index)) {
                install(folder, index);
            }
            return summarize(index, index.objects().size());
        }
    }

    /** Whether an earlier run has taken the last step, and no cluster has changed the store since. */
    private boolean isRestored(BackupFolder.Index index) {
        return isOrigin(index)
                && records.find().filter(ClusterRecord::isPlanted).isPresent();
    }

    private void install(BackupPlace folder, BackupFolder.Index index) {
        requireUnused(index);
        claimFor(index);
        index.objects().stream()
                .gather(Gatherers.mapConcurrent(folder.width(), object -> {
                    folder.copyOut(object.getKey(), object.getValue(), store);
                    return object;
                }))
                .forEach(_ -> {});
        index.tables().forEach(table -> folder.requireSoundIn(store, () -> partsOf(table, index.cluster())));
        requireAgreement(folder, index);
        images.noteUnfinishedCopies(index.tables(), index.cluster().tables());
        Instant takenAt = Instant.parse(index.takenAt());
        ClusterRecord record = index.cluster().restoredAt(Instant.now(), takenAt);
        index.tables().forEach(table -> images.install(table, record.incarnation(), records::requireNone));
        records.plant(record, takenAt);
    }

    @Override
    public void close() {
        client.close();
    }

    /** A backup with a damaged index is of no use, and must not keep the next from being taken. */
    private static Optional<BackupFolder.Index> earlierIn(BackupPlace folder) throws IOException {
        try {
            return folder.index();
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** A cluster replaces only its own backup, or the very one that it was restored from. Before 0.3.0 clusters had no ID. */
    private void requireOwn(BackupFolder.Index earlier, BackupPlace directory) {
        ClusterRecord then = earlier.cluster();
        ClusterRecord now = record();
        boolean own = then.clusterId() != 0
                ? then.clusterId() == now.clusterId()
                : then.tables().isEmpty()
                        || then.tables().stream()
                                .anyMatch(table -> now.tables().stream().anyMatch(other -> other.id() == table.id()));
        if (!own && !isOrigin(earlier)) {
            throw new IllegalArgumentException(
                    "%s holds another cluster's backup, of %s. Name another folder, or empty this one"
                            .formatted(directory, earlier.takenAt()));
        }
    }

    /** An earlier release's index has no checksum, but each table's version has one, and holds the definition too. */
    private void requireAgreement(BackupPlace folder, BackupFolder.Index index) {
        Map<Long, TableDefinition> stored = index.tables().stream()
                .map(images::definitionIn)
                .collect(Collectors.toMap(TableDefinition::id, table -> table));
        for (TableDefinition table : index.cluster().tables()) {
            TableDefinition other = stored.get(table.id());
            if (other == null || (other.revision() >= table.revision() && !other.equals(table))) {
                throw folder.damagedIndex("it does not agree with the files of table " + table.name());
            }
        }
    }

    /** The earlier backup may be the only place left that has the rows, DELETEs or ERASEs which an old copy of the store lacks. */
    private void requireNothingLost(BackupContents selection, Earlier replaced, BackupPlace directory) {
        Map<Long, TableImages.Image> chosen =
                selection.images().stream().collect(Collectors.toMap(TableImages.Image::tableId, image -> image));
        for (Root earlier : replaced.roots()) {
            long tableId = earlier.table().id();
            TableImages.Image image = chosen.get(tableId);
            boolean isLost = image != null
                    ? images.lacksRecordsOf(image, earlier)
                    : !selection.record().droppedTables().contains(tableId) && !images.isPurged(tableId);
            // A controller that runs on an old copy writes its own definitions to the record, so the files must show
            // them too.
            if (isLost
                    || (image != null
                            && !sharesRemovals(
                                    earlier.table(),
                                    replaced.history(),
                                    selection.record().history()))
                    || (image != null && lacksRemovalsOf(earlier.table(), images.definitionIn(image)))
                    || selection.record().tables().stream()
                            .anyMatch(table -> table.id() == tableId && lacksRemovalsOf(earlier.table(), table))) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        "%s lacks %s of table %s that the backup in %s has, so that is kept. Is the store an old copy? To back it up as it is, name another folder"
                                .formatted(
                                        store.address(),
                                        isLost ? "rows" : "a DELETE or ERASE",
                                        earlier.table().name(),
                                        directory));
            }
        }
    }

    private static boolean lacksRemovalsOf(TableDefinition earlier, TableDefinition table) {
        return table.erasures().latest() < earlier.erasures().latest()
                || !earlier.deletions().stream()
                        .allMatch(old -> table.deletions().stream()
                                .anyMatch(deletion -> deletion.schemaVersion() == old.schemaVersion()
                                        && deletion.boundary().equals(old.boundary())));
    }

    /** A cluster that goes on from an old copy gives lost schema versions out again, but in a history of its own. */
    private static boolean sharesRemovals(TableDefinition earlier, History then, History now) {
        int version = earlier.deletions().stream()
                .mapToInt(Deletion::schemaVersion)
                .reduce(earlier.erasures().latest(), Math::max);
        long madeIn = then.ancestors().stream()
                .filter(ancestor -> version <= ancestor.schemaVersions().getOrDefault(earlier.id(), 0))
                .map(History.Ancestor::id)
                .findFirst()
                .orElse(then.id());
        return version == 0 || now.sharesSchema(madeIn, earlier.id(), version);
    }

    private Stream<TableImages.Part> partsOf(TableImages.Image table, ClusterRecord record) {
        return Stream.concat(
                TableImages.partsOf(Stream.concat(
                        record.tables().stream().filter(defined -> defined.id() == table.tableId()),
                        Stream.of(images.definitionIn(table)))),
                images.partsOf(table, Footer::verifyWhole));
    }

    private Summary copy(BackupPlace folder, Map<String, Long> held, Earlier earlier) throws IOException {
        String takenAt = Instant.now().toString();
        BackupContents selection = choose(earlier, folder);
        List<TableImages.Image> tables = selection.images();
        Set<String> copied = ConcurrentHashMap.newKeySet();
        Map<String, Long> checksums = new TreeMap<>(folder.beginPass());
        for (TableImages.Image table : tables) {
            partsOf(table, selection.record())
                    .gather(Gatherers.mapConcurrent(folder.width(), part -> {
                        String key = part.key();
                        held.put(key, folder.find(part, held.get(key)).orElseGet(() -> {
                            copied.add(key);
                            return folder.copyIn(part, store);
                        }));
                        return key;
                    }))
                    .forEach(key -> checksums.put(key, held.get(key)));
        }
        BackupFolder.Index index =
                new BackupFolder.Index(BackupFolder.FORMAT, takenAt, selection.record(), tables, checksums);
        folder.commit(index);
        return summarize(index, copied.size());
    }

    private ClusterRecord record() {
        return records.find().orElseThrow(() -> new IllegalArgumentException(store.address() + " holds no cluster"));
    }

    /** A CREATE reaches the record first, and is not acknowledged until its table exists. A cluster can stop in between. */
    private ClusterRecord recordOfExistingTables() {
        ClusterRecord record = record();
        return record.withTables(record.tables().stream()
                .filter(table -> !record.createdTables().contains(table.id()) || images.exists(table.id()))
                .toList());
    }

    /** All that may be there already is what an earlier try at this restore left. */
    private void requireUnused(BackupFolder.Index index) {
        new TableStore(store)
                .forEachPage(
                        "",
                        LIST_MILLIS,
                        keys -> keys.stream()
                                .filter(key -> !key.equals(ORIGIN_KEY)
                                        && !index.checksums().containsKey(key)
                                        && index.tables().stream().noneMatch(table -> table.mayInstall(key)))
                                .findFirst()
                                .ifPresent(key -> {
                                    throw new IllegalArgumentException(
                                            "%s is in use: it holds %s. Restore to an empty bucket or store.prefix"
                                                    .formatted(store.address(), key));
                                }));
    }

    /** Another restore may have found the prefix unused at the same moment. */
    private void claimFor(BackupFolder.Index index) {
        Deadline deadline = Deadline.afterMillis(LIST_MILLIS);
        while (store.get(ORIGIN_KEY, deadline).isEmpty()) {
            var _ = store.putIf(ORIGIN_KEY, index.takenAt().getBytes(UTF_8), null, deadline);
        }
        if (!isOrigin(index)) {
            throw new IllegalArgumentException(
                    "%s is in use: a restore of another backup has begun there. Restore to an empty bucket or store.prefix"
                            .formatted(store.address()));
        }
    }

    private boolean isOrigin(BackupFolder.Index index) {
        return store.get(ORIGIN_KEY, Deadline.afterMillis(LIST_MILLIS))
                .filter(origin -> new String(origin.bytes(), UTF_8).equals(index.takenAt()))
                .isPresent();
    }

    private static Summary summarize(BackupFolder.Index index, int copiedFiles) {
        return new Summary(
                index.takenAt(), index.tables().size(), index.objects().size(), copiedFiles, (int)
                        index.cluster().credentials().values().stream()
                                .filter(value -> !value.equals(ClusterRecord.MARK))
                                .count());
    }
}
