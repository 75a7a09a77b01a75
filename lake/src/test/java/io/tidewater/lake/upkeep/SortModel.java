package io.tidewater.lake.upkeep;

import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.Sorting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The real {@link SortPolicy} and {@link CommitPlan} on a made-up clock, with files that are lists of rows. */
final class SortModel {
    static final int FILE_ROWS = 1_024;
    static final long PAUSE_MILLIS = 30_000;
    private static final long TICK_MILLIS = 1_000;

    private record Running(FileMergePolicy.Job job, long endMillis) {}

    private final LakeSettings settings = Tables.settings("compaction.target_bytes", FILE_ROWS * Row.BYTES + "B");
    private final Random random;
    private final int workers;
    private final Map<String, List<FileEntry>> manifests = new HashMap<>();
    private final Map<String, List<Row>> rows = new HashMap<>();
    private final List<Running> running = new ArrayList<>();
    private final List<TableUpdate> updates = new ArrayList<>();
    private SortPolicy policy = new SortPolicy(settings, PAUSE_MILLIS);
    private Root root = Root.beforeFirst(Tables.readings(1));

    /** Since the start of day 100. */
    long nowMillis;

    long addedRows;
    long mergedRows;
    long writtenFiles;
    int mostRunning;

    SortModel(Random random, int workers) {
        this.random = random;
        this.workers = workers;
    }

    /** Adds settled files, each of which has rows of the whole hour. */
    void add(int day, int hour, int files, int rowsEach, LongSupplier keys) {
        List<FileEntry> added = new ArrayList<>();
        for (int file = 0; file < files; file++) {
            long micros = day * Tables.DAY + hour * (Tables.DAY / 24);
            List<Row> own = Stream.generate(() -> new Row(0, ++addedRows, keys.getAsLong(), micros))
                    .limit(rowsEach)
                    .toList();
            added.add(new FileEntry(store(own, false), day, 0, 0));
        }
        TableUpdate.Append empty = Tables.append(root, added.getFirst().file());
        updates.add(new TableUpdate.Append(empty.spans(), empty.state(), added));
        commit();
    }

    /** The merges that are running are lost too. */
    void changeCommitter() {
        policy = new SortPolicy(settings, PAUSE_MILLIS);
        running.clear();
    }

    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            tick();
        }
    }

    /** Fails if the sorting does not end. */
    void settle() {
        run((int) (PAUSE_MILLIS / TICK_MILLIS) + 2);
        while (policy.hasWork() || !running.isEmpty()) {
            if (mergedRows > 20 * addedRows || nowMillis > Tables.DAY / 100) {
                throw new AssertionError("The sorting does not end");
            }
            tick();
        }
    }

    /** Of some keys that the table has, the most files of one day whose bounds allow a key and that have others too. */
    long filesPerKey() {
        List<FileEntry> files = files();
        return files.stream()
                .limit(300)
                .mapToLong(sample -> {
                    List<Row> own = rows.get(sample.key());
                    long key = own.get(own.size() / 2).key();
                    return files.stream()
                            .filter(file -> file.day() == sample.day())
                            .map(file -> Objects.requireNonNull(KeyRange.of(file, Tables.KEY)))
                            .filter(range -> !range.isPoint()
                                    && Sorting.numberOf(range.lower()) <= key
                                    && key <= Sorting.numberOf(range.upper()))
                            .count();
                })
                .max()
                .orElseThrow();
    }

    double rewrites() {
        return (double) mergedRows / (double) addedRows;
    }

    List<FileEntry> files() {
        return root.manifests().stream().flatMap(ref -> read(ref).stream()).toList();
    }

    private void tick() {
        nowMillis += TICK_MILLIS;
        running.stream().filter(job -> job.endMillis() <= nowMillis).forEach(job -> finish(job.job()));
        running.removeIf(job -> job.endMillis() <= nowMillis);
        commit();
        Set<String> busy = new HashSet<>();
        running.forEach(job -> job.job().inputs().forEach(input -> busy.add(input.key())));
        SortPlan.Terms terms = new SortPlan.Terms(root, settings, file -> busy.contains(file.key()), _ -> 1 << 30);
        int room = workers - running.size();
        SortPolicy.Now now = new SortPolicy.Now(nowMillis, 100 * (Tables.DAY / 1_000) + nowMillis);
        policy.plan(terms, this::read, List.of(), room, now).stream()
                .limit(room)
                .forEach(job -> running.add(new Running(job, nowMillis + random.nextLong(1_000, 5_000))));
        mostRunning = Math.max(mostRunning, running.size());
    }

    private void finish(FileMergePolicy.Job job) {
        List<Row> all = job.inputs().stream()
                .flatMap(input -> rows.remove(input.key()).stream())
                .toList();
        List<FileEntry> outputs = FakeFiles.sorted(all, job.sorting(), settings.targetFileBytes()).stream()
                .map(own -> new FileEntry(store(own, true), job.day(), 0, 0))
                .toList();
        mergedRows += all.size();
        writtenFiles += outputs.size();
        updates.add(new TableUpdate.Replace(job.inputs(), outputs));
    }

    private DataFile store(List<Row> own, boolean isSorted) {
        String key = ObjectKeys.dataFile(
                Tables.ID, root.version(), random.nextLong(), 1, true, isSorted ? new byte[0] : null, "n1");
        rows.put(key, own);
        return ObjectKeys.describe(key, (long) Row.BYTES * own.size(), own.size(), FakeFiles.boundsOf(own));
    }

    private void commit() {
        if (updates.isEmpty()) {
            return;
        }
        CommitPlan plan = new CommitPlan(root, this::read, settings);
        if (!updates.stream().allMatch(plan::offer)) {
            throw new AssertionError("A change was refused");
        }
        updates.clear();
        CommitPlan.Prepared prepared = plan.prepare(random.nextLong(), nowMillis, key -> key);
        root = prepared.root();
        manifests.putAll(prepared.manifests());
        prepared.retired().forEach(object -> manifests.remove(object.key()));
    }

    private List<FileEntry> read(ManifestRef ref) {
        return manifests.get(ref.key());
    }
}
