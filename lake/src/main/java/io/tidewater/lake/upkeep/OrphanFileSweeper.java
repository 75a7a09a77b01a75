package io.tidewater.lake.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.seal.PendingSeals;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Finds orphan files by listing a table's objects and comparing them with the current version: what failed uploads and
 * commits left, and what an earlier committer had not deleted yet. One that a late commit could still add is first
 * <em>condemned</em>, once two sweeps have seen it: the catalog records that no commit may add it.
 */
final class OrphanFileSweeper implements AutoCloseable {
    private static final int MAX_SUSPECTS = 100_000;

    /** Sweeps of a huge table are spaced out, to about one page of a listing a second. */
    private static final int REST_MILLIS_PER_FILE = 1;

    /** A table that has not changed is still swept once in this many intervals, for PUTs that landed very late. */
    private static final int MAX_SKIPPED = 60;

    /** A trickle uploads little that could go astray, so it is swept once in this many intervals. */
    private static final int TRICKLE_INTERVALS = 10;

    private final CommitterTerm duty;
    private final Garbage garbage;
    private final LongSupplier oldestRunningBasis;
    private final Task task;

    // Owned by the task.
    private Set<String> suspects = Set.of();
    private long sweptVersion;
    private int skipped;
    private int trickleIntervals;

    OrphanFileSweeper(CommitterTerm duty, Garbage garbage, LongSupplier oldestRunningBasis) {
        this.duty = duty;
        this.garbage = garbage;
        this.oldestRunningBasis = oldestRunningBasis;
        this.task = duty.task("Finding stray objects", duty.pinned(this::round));
        task.wake();
    }

    private long round(KnownVersion version) {
        long intervalMillis = duty.settings().sweepIntervalMillis();
        if (duty.committer().isTrickling() && ++trickleIntervals % TRICKLE_INTERVALS != 0) {
            return intervalMillis;
        }
        // The wait doubles while nothing changes.
        if (version.version() == sweptVersion
                && suspects.isEmpty()
                && Integer.bitCount(++skipped) > 1
                && skipped % MAX_SKIPPED != 0) {
            return intervalMillis;
        }

        Set<String> ofDefinition = new HashSet<>();
        Set<String> unnamed = sweep(version, ofDefinition);

        long condemnBelow = unnamed.stream()
                .filter(suspects::contains)
                .mapToLong(key -> Math.min(ObjectKeys.version(key) + 1, oldestRunningBasis.getAsLong()))
                .max()
                .orElse(0);
        if (condemnBelow > version.root().condemnedBelow()) {
            // On a slow link a seal's upload outlasts several sweeps. If it were refused, the next sweep would find its
            // file as an orphan.
            condemnBelow = Math.min(
                    condemnBelow,
                    PendingSeals.oldestBasis(duty.node().peers(), duty.cluster().state(), duty.tableId()));
        }
        suspects = unnamed;
        if (version.version() != sweptVersion) {
            sweptVersion = version.version();
            skipped = 0;
        }
        if (condemnBelow > version.root().condemnedBelow()) {
            duty.committer().commit(new TableUpdate.Condemn(condemnBelow));
        }
        try {
            new DefinitionSweep(duty).run(version.root().table(), ofDefinition);
        } catch (TidewaterException e) {
            // An early retry would list the whole table again.
            FailureTracker.report("Sweeping the objects of DELETEs and ERASEs", e);
        }
        return Math.max(
                intervalMillis, REST_MILLIS_PER_FILE * version.root().snapshot().totalFiles());
    }

    /** Adds the condemned objects to the garbage, and returns the others that this version does not name. */
    private Set<String> sweep(KnownVersion version, Set<String> ofDefinition) {
        Root root = version.root();
        Set<String> unnamed = new HashSet<>();
        Set<String> condemned = new HashSet<>();
        forEachUnnamed(duty, version, ofDefinition::add, key -> {
            if (garbage.contains(key)) {
                return;
            }
            if (Garbage.isCondemned(key, root)) {
                if (condemned.size() < Garbage.MAX_OBJECTS) {
                    condemned.add(key);
                }
            } else if (unnamed.size() < MAX_SUSPECTS) {
                unnamed.add(key);
            }
        });
        KeptSnapshots.addFound(duty, version, condemned, garbage);
        return unnamed;
    }

    /** Lists the table's objects that can be collected, and that this version does not name. Those of DELETEs and ERASEs go apart. */
    static void forEachUnnamed(
            CommitterTerm duty, KnownVersion version, Consumer<String> ofDefinition, Consumer<String> action) {
        Root root = version.root();
        Set<StoredObject> ofEdits =
                duty.catalog().definitionObjects().editPages().objectsOf(root, CommitterTerm.STORE_TIMEOUT_MILLIS);
        // Hashes keep millions of names small. A collision only spares an object.
        long[] named = Stream.concat(
                        Stream.concat(
                                root.metadataKeys().stream(),
                                Stream.concat(
                                        ofEdits.stream().map(StoredObject::key),
                                        root.editsOrNone().pendingFiles().stream()
                                                .map(added -> added.file().key()))),
                        version.stream(
                                        root.manifests(),
                                        _ -> true,
                                        Deadline.afterMillis(60 * CommitterTerm.STORE_TIMEOUT_MILLIS))
                                .map(FileEntry::key))
                .mapToLong(OrphanFileSweeper::hash)
                .sorted()
                .toArray();
        new TableStore(duty.backgroundStore())
                .forEachPage(
                        ObjectKeys.table(duty.tableId()),
                        CommitterTerm.STORE_TIMEOUT_MILLIS,
                        keys -> keys.forEach(key -> {
                            if (ObjectKeys.isOfDefinition(key)) {
                                ofDefinition.accept(key);
                            } else if (Arrays.binarySearch(named, hash(key)) < 0 && ObjectKeys.isVersioned(key)) {
                                action.accept(key);
                            }
                        }));
    }

    private static long hash(String key) {
        return UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).getLeastSignificantBits();
    }

    @Override
    public void close() {
        task.close();
    }
}
