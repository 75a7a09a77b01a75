package io.tidewater.sim;

import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Deadline;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.Seeds;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.task.Threads;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One seeded history of a table through many clusters. Each starts from the last one's store or from any earlier backup, and
 * may find an object missing. Over all of them a position names one row, a name one content, and no durable row goes.
 */
public final class EraSimulation {
    static final Seeds SEEDS = new Seeds("sim", "RestoreSimulationTest", seed -> new EraSimulation(seed).run());

    private static final Map<String, String> VOTERS = Map.of("n1", "a:7402");
    private static final Map<String, String> PLACES = Map.of("n1", "here");
    private static final List<String> LOSABLE = List.of(ObjectKeys.pointer(Site.TABLE.id()), "cluster/record.json");
    private static final int ERAS = 8;
    private static final int RESTORE_MILLIS = 40_000;

    private record Backup(
            ClusterRecord record, Instant takenAt, TableImages.Image image, Map<String, byte[]> objects, long rows) {}

    private final Scheduler scheduler;
    private final Threads threads = Threads.virtual("lake");
    private final List<Backup> backups = new ArrayList<>();
    private final Set<Long> positions = new HashSet<>();
    private final Set<Long> incarnations = new HashSet<>();

    private SharedStore store;
    private long rows;

    private EraSimulation(long seed) {
        scheduler = new Scheduler(seed);
        store = new SharedStore(scheduler, (_, _) -> {});
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        try (threads) {
            live(start());
            for (int era = 1; era < ERAS; era++) {
                if (scheduler.chance(0.5)) {
                    restore(scheduler.oneOf(backups));
                }
                live(scheduler.chance(0.4) ? startWithout(scheduler.oneOf(LOSABLE)) : start());
            }
            return scheduler.fingerprint();
        }
    }

    private Site start() {
        return new Site(scheduler, store, threads, VOTERS, PLACES);
    }

    private Site startWithout(String key) {
        byte[] lost = store.get(key, soon()).orElseThrow().bytes();
        store.delete(List.of(key), soon());
        Site site = start();
        scheduler.runFor(RESTORE_MILLIS);
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(store.get(key, soon()).isEmpty(), () -> key + " is made anew");
        store.put(key, lost, soon());
        return site;
    }

    /** The cluster writes and is backed up, and then all of it ends. */
    private void live(Site site) {
        Invariant.PROGRESS_RESUMES.require(
                scheduler.runUntil(site::hasDurableRows, RESTORE_MILLIS), () -> "The cluster does not start");
        scheduler.runFor(scheduler.between(2_000, 10_000));
        backUp(rows + site.positions.size());
        scheduler.runFor(scheduler.between(0, 10_000));
        site.loseVoters();
        site.pauseNode(Integer.MAX_VALUE);

        rows += site.positions.size();
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                site.storedRows() == rows, () -> "The table has %d rows of %d".formatted(site.storedRows(), rows));
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                site.positions.stream().allMatch(positions::add) && incarnations.add(site.incarnation()),
                () -> "Incarnation %d reuses a position or its number".formatted(site.incarnation()));
    }

    private void backUp(long durableRows) {
        TableImages.Image image = images().lease(Site.TABLE.id());
        Map<String, byte[]> objects = images().partsOf(image, _ -> {})
                .map(TableImages.Part::key)
                .collect(Collectors.toMap(
                        key -> key, key -> store.get(key, soon()).orElseThrow().bytes()));
        backups.add(new Backup(store.record(), Site.wallClock(scheduler), image, objects, durableRows));
    }

    private void restore(Backup backup) {
        store = new SharedStore(scheduler, (_, _) -> {});
        backup.objects().forEach((key, bytes) -> store.put(key, bytes, soon()));
        ClusterRecord record = backup.record().restoredAt(Site.wallClock(scheduler), backup.takenAt());
        images().install(backup.image(), record.incarnation(), new RecordStore(store)::requireNone);
        new RecordStore(store).plant(record, backup.takenAt());
        rows = backup.rows();
        for (String key : backup.objects().keySet()) {
            Invariant.TOKENS_NAME_THEIR_ROWS.require(
                    Arrays.equals(
                            store.get(key, soon()).orElseThrow().bytes(),
                            backup.objects().get(key)),
                    () -> key + " names a second content");
        }
    }

    private TableImages images() {
        return new TableImages(store, new Settings(Map.of()));
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
