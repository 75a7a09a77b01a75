package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One table's commits under changes of retention, backfills, merges and jumps of three clocks, drawn from a seed. The
 * decisions of {@link Retention} and {@link CommitPlan} are the real ones, and reach the catalog late and out of order.
 * Readers hear of the catalog and of the definition separately, and as late as their leases allow.
 */
final class RetentionSimulation {
    enum Bug {
        NONE,
        FLOOR_WITHOUT_END,
        ONE_CLOCK,
        FLOOR_OUTLIVES_ITS_RETENTION,
        ANNOUNCEMENT_NOT_SETTLED,
        READER_GOES_BY_ITS_CATALOG
    }

    private static final long DAY_MILLIS = Tables.DAY / 1_000;
    private static final int PARTITIONS = 2;
    private static final LakeSettings SETTINGS = Tables.settings();

    private record Read(long[] positions, Floors floors, Set<Row> rows) {}

    /** What one node has heard. Without a lease it answers nothing. */
    private final class Reader {
        Root catalog = root;
        TableDefinition table = published;
        boolean hasLease = true;
    }

    private final Random random;
    private final Bug bug;
    private final Map<String, List<FileEntry>> manifests = new HashMap<>();
    private final Map<String, List<Row>> contents = new HashMap<>();
    private final List<TableUpdate> underWay = new ArrayList<>();
    private final List<Row> written = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();
    private final long[] aheadMillis = new long[3];

    /** The rows that, since they were written, have been past the age then in force by a majority of the clocks. */
    private final Set<Row> aged = new HashSet<>();

    private Root root = Root.beforeFirst(Tables.readings(PARTITIONS, 10 * DAY_MILLIS));
    private long nowMillis = 1_000 * DAY_MILLIS;

    /** The catalog gets each definition first. */
    private TableDefinition published = root.table();

    private final List<Reader> readers = List.of(new Reader(), new Reader());

    /** What a deposed committer may still be going by. */
    private Root earlierRoot = root;

    /** The floors of all reads so far. */
    private Floors seen = Floors.NONE;

    RetentionSimulation(long seed, Bug bug) {
        this.random = new Random(seed);
        this.bug = bug;
    }

    void run() {
        for (int step = 0; step < 150; step++) {
            switch (random.nextInt(12)) {
                case 0, 1 -> write();
                case 2 -> setRetention(List.of(0, 3, 10, 30, 90).get(random.nextInt(5)));
                case 3 ->
                    aheadMillis[random.nextInt(3)] = random.nextInt(3) > 0 ? 0 : random.nextInt(-60, 60) * DAY_MILLIS;
                case 4 -> nowMillis += random.nextLong(2 * DAY_MILLIS);
                case 5 ->
                    merge(files().stream().filter(_ -> random.nextBoolean()).toList());
                case 6, 7, 8 -> decide();
                default -> commitOne();
            }
            check();
            for (int event = 0; event < 3; event++) {
                switch (random.nextInt(6)) {
                    case 0 -> published = root.table();
                    case 1 -> highestSeenCommit(readers.get(random.nextInt(readers.size())));
                    case 2 -> earlierRoot = root;
                    default -> stepFloor(random.nextInt(4) == 0 ? earlierRoot : root);
                }
                check();
            }
        }
        Arrays.fill(aheadMillis, 0);
        setRetention(10);
        for (int round = 0; round < 4; round++) {
            decide();
            while (!underWay.isEmpty() || FloorStep.isUnderWay(root)) {
                published = root.table();
                stepFloor(root);
                commitOne();
                check();
            }
        }
        assertThat(stored())
                .as("old rows leave the store")
                .allMatch(row -> row.timeMicros() >= (nowMillis - 11 * DAY_MILLIS) * 1_000)
                .isEqualTo(read(root.boundary(), root.removed()));
    }

    private void write() {
        int partition = random.nextInt(PARTITIONS);
        LogMark from = root.end(partition);
        List<Row> rows = new ArrayList<>();
        for (int count = random.nextInt(1, 4); rows.size() < count; ) {
            long ageMillis = random.nextLong(random.nextBoolean() ? DAY_MILLIS : 100 * DAY_MILLIS);
            rows.add(new Row(partition, from.position() + rows.size() + 1, 0, (nowMillis - ageMillis) * 1_000));
        }
        written.addAll(rows);
        LogMark to = new LogMark(from.recordNumber() + 1, rows.getLast().position());
        commit(Tables.append(List.of(new PartitionState(partition, from, to, new long[0], List.of())), file(rows, 0)));
    }

    private void highestSeenCommit(Reader reader) {
        if (random.nextBoolean()) {
            reader.catalog = root;
        } else {
            reader.table = published;
            reader.hasLease = true;
        }
    }

    private void stepFloor(Root known) {
        FloorStep step = FloorStep.next(known, published);
        if (step == FloorStep.ADOPT) {
            underWay.add(new TableUpdate.AdoptFloor(known.table().floorCount()));
        } else if (step != FloorStep.NONE
                && step != FloorStep.WAIT
                && root.table().equals(published)) {
            if (step == FloorStep.ENFORCE && bug != Bug.ANNOUNCEMENT_NOT_SETTLED) {
                readers.forEach(reader -> reader.hasLease &= reader.table.equals(published));
            }
            commit(new TableUpdate.Define(step.appliedTo(published)));
        }
    }

    /** The controller makes one edit at a time, so it first publishes the last. */
    private void setRetention(int days) {
        TableDefinition old = root.table();
        published = old;
        commit(new TableUpdate.Define(
                old.next().retentionMillis(days * DAY_MILLIS).build()));
    }

    private void decide() {
        List<Long> clocks =
                Arrays.stream(aheadMillis).mapToObj(ahead -> nowMillis + ahead).collect(Collectors.toList());
        if (random.nextBoolean()) {
            clocks.remove(random.nextInt(3));
        }
        long agreed = bug == Bug.ONE_CLOCK ? clocks.getFirst() : Retention.agreedMillis(clocks, 3);
        Retention retention = new Retention(root, Tables.TIME, Retention.targetMicros(root, agreed));
        files().stream()
                .collect(Collectors.groupingBy(retention::needOf, TreeMap::new, Collectors.toList()))
                .forEach((need, files) -> {
                    switch (need) {
                        case NOTHING -> {}
                        case FLOOR -> underWay.add(retention.newFloor());
                        case REMOVAL -> underWay.add(new TableUpdate.Expire(files));
                        case REWRITE -> files.forEach(file -> merge(List.of(file)));
                    }
                });
    }

    private void merge(List<FileEntry> inputs) {
        Floors floors = root.removed();
        List<Row> kept = inputs.stream()
                .flatMap(input -> contents.get(input.key()).stream())
                .filter(row -> !floors.removes(row.partition(), row.position(), row.timeMicros()))
                .toList();
        if (!inputs.isEmpty()) {
            underWay.add(new TableUpdate.Replace(
                    inputs,
                    kept.isEmpty() ? List.of() : List.of(new FileEntry(file(kept, 1), FileEntry.UNSPLIT, 0, 0))));
        }
    }

    private DataFile file(List<Row> rows, int level) {
        LongSummaryStatistics times = rows.stream().mapToLong(Row::timeMicros).summaryStatistics();
        DataFile file = Tables.file(root.version(), level, rows.size(), times.getMin(), times.getMax());
        contents.put(file.key(), rows);
        return file;
    }

    private void commitOne() {
        if (underWay.isEmpty()) {
            return;
        }
        TableUpdate change = underWay.remove(random.nextInt(underWay.size()));
        if (change instanceof TableUpdate.ProposeFloor(long micros, long[] through, long basis, long retentionMillis)) {
            change = new TableUpdate.ProposeFloor(
                    micros,
                    bug == Bug.FLOOR_WITHOUT_END ? new long[] {Long.MAX_VALUE, Long.MAX_VALUE} : through,
                    basis,
                    bug == Bug.FLOOR_OUTLIVES_ITS_RETENTION ? root.table().retentionMillis() : retentionMillis);
        }
        commit(change);
    }

    private void commit(TableUpdate change) {
        CommitPlan plan = new CommitPlan(root, ref -> manifests.get(ref.key()), SETTINGS);
        if (plan.offer(change)) {
            CommitPlan.Prepared prepared = plan.prepare(random.nextLong(), nowMillis, key -> key);
            manifests.putAll(prepared.manifests());
            Root before = root;
            root = prepared.root();
            if (root.table().retentionMillis() == 0) {
                assertThat(root.floorsUnder(root.table()))
                        .as("no floor is set without retention")
                        .isEqualTo(before.floorsUnder(before.table()));
            }
        }
    }

    private List<FileEntry> files() {
        return root.manifests().stream()
                .flatMap(ref -> manifests.get(ref.key()).stream())
                .toList();
    }

    private Set<Row> stored() {
        return files().stream()
                .flatMap(file -> contents.get(file.key()).stream())
                .collect(Collectors.toSet());
    }

    private Set<Row> read(long[] positions, Floors floors) {
        return visible(stored(), positions, floors);
    }

    private static Set<Row> visible(Iterable<Row> rows, long[] positions, Floors floors) {
        Set<Row> seen = new HashSet<>();
        for (Row row : rows) {
            if (row.position() <= positions[row.partition()]
                    && !floors.removes(row.partition(), row.position(), row.timeMicros())) {
                seen.add(row);
            }
        }
        return seen;
    }

    private void checkReaders() {
        for (Reader reader : readers) {
            Floors floors = bug == Bug.READER_GOES_BY_ITS_CATALOG
                    ? reader.catalog.removed()
                    : reader.catalog.floorsUnder(reader.table.floorIsDue() ? published : reader.table);
            if (reader.hasLease && floors != null) {
                assertThat(floors.plus(seen))
                        .as("no reader has a row that an earlier one lacked")
                        .isEqualTo(floors);
                assertThat(written)
                        .as("no row goes before its age")
                        .allMatch(row -> aged.contains(row)
                                || !floors.removes(row.partition(), row.position(), row.timeMicros()));
                seen = floors;
            }
        }
    }

    private void check() {
        long retentionMillis = root.table().retentionMillis();
        long majorityMillis = nowMillis + Arrays.stream(aheadMillis).sorted().toArray()[1];
        written.stream()
                .filter(row -> retentionMillis > 0 && row.timeMicros() < (majorityMillis - retentionMillis) * 1_000)
                .forEach(aged::add);
        checkReaders();
        Read now = new Read(root.boundary(), root.removed(), read(root.boundary(), root.removed()));
        assertThat(written)
                .as("no row goes before its age")
                .allMatch(row -> now.rows().contains(row) || aged.contains(row));
        assertThat(now.rows())
                .as("files agree with the floors")
                .isEqualTo(visible(written, now.positions(), now.floors()));
        if (!reads.isEmpty()) {
            assertThat(visible(now.rows(), reads.getLast().positions(), Floors.NONE))
                    .as("no row comes back")
                    .allMatch(reads.getLast().rows()::contains);
            Read earlier = reads.get(random.nextInt(reads.size()));
            long expiredBefore = now.floors().highestBeyond(earlier.floors(), PositionRanges.upTo(earlier.positions()));
            Floors unread = Floors.of(expiredBefore, earlier.positions());
            assertThat(read(earlier.positions(), earlier.floors().plus(unread)))
                    .as("an earlier cut has the same rows where it has not expired")
                    .isEqualTo(visible(earlier.rows(), earlier.positions(), unread));
        }
        reads.add(now);
    }
}
