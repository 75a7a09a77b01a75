package io.tidewater.query;

import static io.tidewater.query.Readings.INDEX;
import static io.tidewater.query.Readings.PER_FEEDER;
import static io.tidewater.query.Readings.PER_MINUTE;
import static io.tidewater.query.StageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.derived.search.IndexKind;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.ManifestStore;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** That pieces really spare the work, from CREATE to DROP. */
class DerivedLifecycleTest {
    private static final long INDEX_PIECES = IndexKind.storageId(INDEX);

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    private StageCluster cluster;
    private TableModel table;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void backfillsHistoryAndNeverComputesItAgain() {
        start(List.of(), List.of());
        write(12, 3_000);
        table.move(0, "n2");
        write(6, 3_000);
        table.seal();
        table.seal();

        table.define(Readings.table(2, 0, List.of(PER_MINUTE), List.of(INDEX)));
        write(6, 100);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);
        assertThat(table.backfilledRows).hasValueGreaterThan(50_000);

        table.seal();
        table.backfilledRows.set(0);
        cluster.running().forEach(cluster::kill);
        StageCluster.NODES.forEach(cluster::start);
        table.move(1, "n3");
        cluster.awaitCaughtUp(PER_MINUTE.id());
        cluster.awaitCaughtUp(INDEX.id());
        assertAnswersFromPiecesAlone(PER_MINUTE);
        assertThat(Readings.search(cluster, "n2", "oil", table.cut()))
                .isNotEmpty()
                .isEqualTo(Readings.testEveryRow(cluster, "oil", table.cut()));
        assertThat(table.queriedRows).hasValue(0);
        assertThat(table.backfilledRows).hasValue(0);
    }

    /** With the store down nothing is saved, and the rows have left the hot tier, so only the first pieces can answer. */
    @Test
    void leadersMoveWithoutAnyRowBeingReadAgain() {
        start(List.of(PER_MINUTE), List.of(INDEX));
        write(6, 10);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);
        cluster.store.setDown(true);
        for (String leader : List.of("n2", "n3", "n1", "n2")) {
            write(12, 100);
            cluster.awaitCaughtUp(PER_MINUTE.id());
            cluster.awaitCaughtUp(INDEX.id());
            table.seal();
            table.seal();
            table.move(0, leader);
            table.move(1, table.leader(5));
            table.move(5, leader);
            cluster.awaitCaughtUp(PER_MINUTE.id());
            cluster.awaitCaughtUp(INDEX.id());
            assertAnswersFromPiecesAlone(PER_MINUTE);
            assertThat(Readings.search(cluster, "n3", "oil", table.cut()))
                    .isEqualTo(Readings.testEveryRow(cluster, "oil", table.cut()));
            assertThat(table.queriedRows).hasValue(0);
        }
        cluster.store.setDown(false);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);
        assertAnswersFromPiecesAlone(PER_MINUTE);
        assertThat(table.backfilledRows).hasValue(0);
    }

    @Test
    void othersReadThePiecesThatTheirWritersFullDiskCannotTake() {
        start(List.of(PER_MINUTE), List.of());
        write(6, 10);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));

        for (String full : StageCluster.NODES) {
            cluster.kill(full);
            cluster.start(full);
            cluster.node(full).cache().isFull().set(true);
            cluster.awaitCaughtUp(PER_MINUTE.id());

            assertAnswersFromPiecesAlone(PER_MINUTE);
            cluster.node(full).cache().isFull().set(false);
        }
    }

    @Test
    void onlyTheRowsOfALostNodeAreReadAgain() {
        start(List.of(PER_MINUTE), List.of());
        write(6, 10);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));
        cluster.store.setDown(true);
        write(12, 100);
        cluster.awaitCaughtUp(PER_MINUTE.id());
        table.seal();
        table.seal();
        table.move(0, "n2");
        cluster.awaitCaughtUp(PER_MINUTE.id());
        write(12, 100);
        cluster.awaitCaughtUp(PER_MINUTE.id());

        cluster.kill("n1");
        table.setMember("n1", Member.State.DOWN);
        table.move(3, "n3");
        cluster.store.setDown(false);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));

        // Partitions 0 and 3 had 200 rows each that had left the hot tier, and 3 had 200 more that may have.
        assertThat(table.backfilledRows).hasValueBetween(400, 2 * 600);
    }

    @Test
    void anIndexWithAnEarlierReleasesWordsIsMadeAgain() {
        start(List.of(), List.of(INDEX));
        write(6, 100);
        cluster.awaitSaved(INDEX_PIECES);
        table.seal();
        cluster.running().forEach(cluster::kill);
        Deadline deadline = Deadline.afterMillis(10_000);
        String earlier = "derived/7/%x/".formatted(INDEX.id());
        for (String key : cluster.objects()) {
            byte[] bytes = cluster.store.get(key, deadline).orElseThrow().bytes();
            cluster.store.delete(List.of(key), deadline);
            cluster.store.put(earlier + key.substring(key.lastIndexOf('/') + 1), bytes, deadline);
        }
        table.backfilledRows.set(0);

        StageCluster.NODES.forEach(cluster::start);

        assertThat(Readings.search(cluster, "n2", "oil", table.cut()))
                .isNotEmpty()
                .isEqualTo(Readings.testEveryRow(cluster, "oil", table.cut()));
        cluster.awaitSaved(INDEX_PIECES);
        assertThat(table.backfilledRows).hasPositiveValue();
        await("the old pieces are deleted", () -> cluster.objects().stream().noneMatch(key -> key.startsWith(earlier)));
    }

    @Test
    void mergesPiecesAndDeletesThemWhenReplacedOrDropped() {
        start(List.of(PER_MINUTE), List.of(INDEX));
        for (int round = 0; round < 20; round++) {
            write(6, 5);
            cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);
        }
        // Each of two stages saved 60 pieces, and each of three nodes keeps fewer than six of its own.
        await("replaced pieces are deleted", () -> cluster.objects().size() <= 2 * (1 + 3 * 5));
        assertAnswersFromPiecesAlone(PER_MINUTE);
        List<ColumnFilter> oneFeeder = List.of(new ColumnFilter(4, null, null, List.of(3L)));
        assertThat(Readings.read(cluster, "n1", PER_MINUTE, table.cut(), oneFeeder, "feeder = 3"))
                .isEqualTo(Readings.recompute(cluster, PER_MINUTE, table.cut(), "feeder = 3"));

        table.define(Readings.table(2, 0, List.of(), List.of(INDEX)));
        await(
                "the view is deleted",
                () -> cluster.objects().stream()
                        .allMatch(key -> key.startsWith("derived/7/%x/".formatted(INDEX_PIECES))));
        assertThat(cluster.objects()).isNotEmpty();
        table.drop();
        await("the index is deleted", () -> cluster.objects().isEmpty());
    }

    @Test
    void aRowThatFailsHoldsBackOnlyItsPartitionOfItsView() {
        ViewDefinition fragile =
                Readings.view(105, "SELECT sum(CAST(note AS INTEGER)) AS total FROM readings WHERE feeder = 99");
        start(List.of(fragile, PER_MINUTE), List.of());
        write(6, 10);
        cluster.awaitCaughtUp(fragile.id());
        long stuckAt = table.cut().position(3);

        table.write(
                3,
                new BatchBuilder(Readings.COLUMNS)
                        .addRow(Readings.NOW, 99, 1, "many")
                        .build());
        write(12, 10);

        long[] expected = table.cut().positions();
        expected[3] = stuckAt;
        await("the others advance", () -> Arrays.equals(cluster.watermarks(fragile.id()), expected));
        await(
                "a reason is given",
                () -> cluster.progress(3, fragile.id()).reason().contains("partition 3"));
        assertThat(cluster.progress(3, fragile.id()).reason()).contains("many");
        cluster.awaitCaughtUp(PER_MINUTE.id());
    }

    @Test
    void keepsUpWhileTheStoreIsDown() {
        start(List.of(PER_MINUTE), List.of(INDEX));
        write(6, 10);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);
        cluster.store.setDown(true);
        for (int round = 0; round < 60; round++) {
            write(6, 10);
            cluster.awaitCaughtUp(PER_MINUTE.id());
            cluster.awaitCaughtUp(INDEX.id());
        }
        assertAnswersFromPiecesAlone(PER_MINUTE);
        assertThat(Readings.search(cluster, "n3", "leak", table.cut()))
                .isEqualTo(Readings.testEveryRow(cluster, "leak", table.cut()));
        assertThat(table.queriedRows).hasValue(0);
    }

    /** The second node has many pages more to send than the first, so it is cut off after one piece and inside the next. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadGoesOnElsewhereWhenANodeDiesAfterItsFirstRows(boolean saved) {
        ViewDefinition perRow = Readings.view(106, "SELECT feeder, wh, count(*) AS n FROM readings GROUP BY ALL");
        start(List.of(perRow), List.of(INDEX));
        int[] firstRows = {0, 60_000, 160_000, 360_000};
        for (int piece = 0; piece < 3; piece++) {
            int partition = Math.min(piece, 1);
            BatchBuilder rows = new BatchBuilder(Readings.COLUMNS);
            for (int row = firstRows[piece]; row < firstRows[piece + 1]; row++) {
                rows.addRow(Readings.NOW, partition, row, "oil");
            }
            table.write(partition, rows.build());
            cluster.awaitCaughtUp(perRow.id());
            cluster.awaitCaughtUp(INDEX.id());
        }
        if (saved) {
            cluster.awaitSaved(ViewKind.storageId(perRow), INDEX_PIECES);
            // The third node commits the manifests, so after one more save it is sure to know of the first.
            table.move(2, "n3");
            cluster.awaitSaved(ViewKind.storageId(perRow), INDEX_PIECES);
        }

        try (BatchStream partials = Readings.partials(cluster, "n3", perRow, table.cut(), List.of());
                BatchStream hits = Readings.hits(cluster, "n3", "oil", table.cut())) {
            Map<BatchStream, List<ColumnBatch>> read = Map.of(partials, new ArrayList<>(), hits, new ArrayList<>());
            read.forEach((stream, batches) -> {
                while (batches.stream().mapToInt(ColumnBatch::rowCount).sum() < firstRows[2]) {
                    batches.add(stream.next());
                }
            });
            cluster.kill("n2");
            read.forEach((stream, batches) -> {
                batches.addAll(stream.drain());
                int wh = stream.equals(partials) ? 1 : 4;
                long[] values = batches.stream()
                        .flatMapToLong(
                                batch -> IntStream.range(0, batch.rowCount()).mapToLong(batch.column(wh)::longAt))
                        .sorted()
                        .toArray();
                assertThat(Arrays.equals(
                                values, LongStream.range(0, firstRows[3]).toArray()))
                        .as("each row comes once, of %d", values.length)
                        .isTrue();
            });
        }
        assertThat(table.queriedRows.get() == 0).isEqualTo(saved);
    }

    /** The offset is that of a flipped bit in the header, in a column or, from the end, in the footer; 0 deletes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 12, 200, -30})
    void rebuildsWhenAPieceIsLostOrDamagedInTheStore(int offset) {
        start(List.of(PER_MINUTE), List.of());
        write(6, 100);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));
        table.seal();
        cluster.running().forEach(cluster::kill);
        List<String> pieces =
                cluster.objects().stream().filter(key -> key.endsWith(".piece")).toList();
        Deadline deadline = Deadline.afterMillis(60_000);
        for (String key : pieces) {
            byte[] bytes =
                    cluster.store.get(key, deadline).orElseThrow().bytes().clone();
            bytes[Math.floorMod(offset, bytes.length)] ^= 0x40;
            cluster.store.put(key, bytes, deadline);
        }
        cluster.store.delete(offset == 0 ? pieces : List.of(), deadline);
        StageCluster.NODES.forEach(cluster::start);
        cluster.awaitCaughtUp(PER_MINUTE.id());

        var truth = Readings.recompute(cluster, PER_MINUTE, table.cut(), "true");
        await("reads use pieces again", () -> {
            table.queriedRows.set(0);
            assertThat(Readings.read(cluster, "n1", PER_MINUTE, table.cut())).isEqualTo(truth);
            assertThat(cluster.watermarks(PER_MINUTE.id()))
                    .isEqualTo(table.cut().positions());
            return table.queriedRows.get() == 0;
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "earlier", "cut short"})
    void rebuildsWhenTheStoreLosesItsManifest(String how) {
        start(List.of(PER_MINUTE), List.of());
        write(6, 100);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));
        Deadline deadline = Deadline.afterMillis(60_000);
        String key = "derived/7/%x/manifest".formatted(ViewKind.storageId(PER_MINUTE));
        byte[] earlier = cluster.store.get(key, deadline).orElseThrow().bytes();
        write(6, 100);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));

        switch (how) {
            case "earlier" -> cluster.store.put(key, earlier, deadline);
            case "cut short" -> cluster.store.put(key, Arrays.copyOf(earlier, 20), deadline);
            default -> cluster.store.delete(List.of(key), deadline);
        }
        byte[] left = cluster.store
                .get(key, deadline)
                .map(ObjectStore.Versioned::bytes)
                .orElse(null);
        write(6, 100);
        table.seal();

        await(
                "it is written anew",
                () -> cluster.store
                        .get(key, deadline)
                        .filter(now -> !Arrays.equals(now.bytes(), left))
                        .isPresent());

        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE));
        assertAnswersFromPiecesAlone(PER_MINUTE);
    }

    /** The table's boundary may have passed the lost rows, in a new epoch, before any node looks at the pieces. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void piecesWithRowsThatAnOldCopyOfTheTableLacksAreMadeAgain(boolean hasGoneOn) {
        start(List.of(PER_MINUTE), List.of(INDEX));
        write(6, 100);
        long[] copied = table.cut().positions();
        write(1, 100);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);
        cluster.running().forEach(cluster::kill);
        table.restore(copied);
        if (hasGoneOn) {
            write(6, 10);
            table.seal();
        }

        StageCluster.NODES.forEach(cluster::start);
        cluster.awaitSaved(ViewKind.storageId(PER_MINUTE), INDEX_PIECES);

        assertThat(Readings.search(cluster, "n2", "oil", table.cut()))
                .isNotEmpty()
                .isEqualTo(Readings.testEveryRow(cluster, "oil", table.cut()));
        assertAnswersFromPiecesAlone(PER_MINUTE);
    }

    @Test
    void anIndexIsMadeAgainIfAnOldCopyOfTheTableHasAColumnThatItsPiecesLack() {
        goOnFromACopyWithADroppedColumn();
        for (int round = 0; round < 8; round++) {
            write(1, 50);
            cluster.awaitSaved(INDEX_PIECES);
        }

        awaitSearchFromPieces();
    }

    @Test
    void aSearchFindsOutThatAPieceWhichIsNeverMergedLacksAColumn() {
        goOnFromACopyWithADroppedColumn();

        awaitSearchFromPieces();
    }

    private void goOnFromACopyWithADroppedColumn() {
        start(List.of(), List.of(INDEX));
        TableDefinition copied = table.definition();
        Schema narrower = new Schema(2, List.of(Readings.TS, Readings.FEEDER, Readings.NOTE), 6);
        table.define(new TableDefinition(
                7, "readings", 2, 6, List.of(copied.schema(), narrower), 3, 0, 0, List.of(), List.of(INDEX)));
        write(1, 50);
        cluster.awaitSaved(INDEX_PIECES);
        cluster.running().forEach(cluster::kill);
        table.define(copied);
        table.restore();
        StageCluster.NODES.forEach(cluster::start);
    }

    private void awaitSearchFromPieces() {
        List<List<Object>> expected = Readings.testEveryRow(cluster, "oil", table.cut());
        await("its pieces answer", () -> {
            table.queriedRows.set(0);
            assertThat(Readings.search(cluster, "n2", "oil", table.cut())).isEqualTo(expected);
            return table.queriedRows.get() == 0;
        });
    }

    @Test
    void everyNodeMakesItsPiecesAgainWhenOneIsLostFromAnIdleTable() throws InterruptedException {
        start(List.of(), List.of(INDEX));
        write(6, 50);
        cluster.awaitSaved(INDEX_PIECES);
        // Many times as long as a node takes to hear that all is saved, after which it asks no more.
        Thread.sleep(500);

        StageId stage = new StageId(7, INDEX_PIECES);
        Peers peers = cluster.node("n1").loopback().context().peers();
        Manifest saved = peers.call("n3", ManifestStore.KNOWN, new ManifestStore.Question(stage, -1), 60_000)
                .join()
                .whole();
        Edit lose = new Edit.Lose(saved.pieces().getFirst().key());
        peers.call("n3", ManifestStore.COMMIT, new ManifestStore.Commit(stage, lose, saved.version()), 60_000)
                .join();

        cluster.awaitSavedUnprompted(INDEX_PIECES);
        assertThat(Readings.search(cluster, "n2", "oil", table.cut()))
                .isNotEmpty()
                .isEqualTo(Readings.testEveryRow(cluster, "oil", table.cut()));
    }

    @Test
    void retentionRebuildsAViewWithoutATimeKeyAndThenExpiresItsPieces() {
        start(List.of(PER_FEEDER), List.of());
        write(6, 200);
        cluster.awaitSaved(ViewKind.storageId(PER_FEEDER));

        long retention = Duration.ofDays(20).toMillis();
        table.define(Readings.table(2, retention, List.of(PER_FEEDER.afterRetention(0, retention)), List.of()));
        assertThat(cluster.watermarks(PER_FEEDER.id())).isEqualTo(table.cut().positions());
        await("the old pieces are gone and new ones saved", () -> {
            List<String> objects = cluster.objects();
            return objects.size() > 3
                    && objects.stream()
                            .noneMatch(
                                    key -> key.startsWith("derived/7/%x/".formatted(ViewKind.storageId(PER_FEEDER))));
        });
        for (long daysKept : List.of(20, 3, 0)) {
            table.setFloor(Readings.NOW_MICROS
                    - Duration.ofDays(daysKept).plusMinutes(7).toNanos() / 1_000);
            assertThat(Readings.read(cluster, "n1", PER_FEEDER, table.cut()))
                    .isEqualTo(Readings.recompute(cluster, PER_FEEDER, table.cut(), "true"));
        }
    }

    @Test
    void anIndexGivesEachCutTheColumnsOfItsSchema() {
        start(List.of(), List.of(INDEX));
        write(6, 50);
        Cut before = table.cut();
        cluster.awaitSaved(INDEX_PIECES);

        List<Column> columns = new ArrayList<>(Readings.COLUMNS);
        columns.set(1, new Column(4, "feeder", ColumnType.BIGINT, true));
        columns.set(2, new Column(7, "crew", ColumnType.TEXT, true));
        TableDefinition old = table.definition();
        List<Schema> schemas = List.of(old.schema(), new Schema(2, columns, 7));
        table.define(new TableDefinition(7, "readings", 2, 6, schemas, 3, 0, 0, List.of(), List.of(INDEX)));
        for (int round = 0; round < 8; round++) {
            table.write(
                    0,
                    new BatchBuilder(columns)
                            .addRow(Readings.NOW, 1L << 40, "north", "oil")
                            .build());
            cluster.awaitSaved(INDEX_PIECES);
            for (Cut cut : List.of(before, table.cut())) {
                assertThat(Readings.search(cluster, "n2", "oil", cut))
                        .isEqualTo(Readings.testEveryRow(cluster, "oil", cut));
            }
        }
    }

    private void start(List<ViewDefinition> views, List<IndexDefinition> indexes) {
        cluster = new StageCluster(directory, Readings.table(1, 0, views, indexes), new MemoryObjectStore());
        table = cluster.table;
    }

    private void write(int batches, int rowCount) {
        for (int batch = 0; batch < batches; batch++) {
            table.write(batch % 6, Readings.randomBatch(random, rowCount));
        }
    }

    private void assertAnswersFromPiecesAlone(ViewDefinition view) {
        table.queriedRows.set(0);
        assertThat(Readings.read(cluster, "n1", view, table.cut()))
                .isNotEmpty()
                .isEqualTo(Readings.recompute(cluster, view, table.cut(), "true"));
        assertThat(table.queriedRows).hasValue(0);
    }
}
