package io.tidewater.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceFile;
import io.tidewater.derived.search.IndexKind;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views and indexes over history: what making them reads, what a loss costs, and that they are exact throughout. */
class LayersTest {
    private static final List<ViewDefinition> VIEWS = List.of(Readings.PER_MINUTE, Readings.PER_FEEDER, Readings.TOTAL);
    private static final long INDEX_STORAGE = IndexKind.storageId(Readings.INDEX);
    private static final long MINUTES_STORAGE = ViewKind.storageId(Readings.PER_MINUTE);
    private static final int BATCH_ROWS = 50;

    private final List<Cut> cuts = new ArrayList<>();
    private final AtomicLong fetchedBytes = new AtomicLong();
    private final AtomicLong refusedPieces = new AtomicLong();
    private final Set<String> shownMeanwhile = ConcurrentHashMap.newKeySet();
    private volatile long mostPieceBytes = Long.MAX_VALUE;
    private Random random = new Random(1);
    private StageCluster cluster;
    private TableModel table;

    @TempDir
    Path directory;

    @AfterEach
    void close() {
        cluster.close();
    }

    private void start(long retentionMillis) {
        start(retentionMillis, "1h");
    }

    private void start(long retentionMillis, String foldInterval) {
        cluster = new StageCluster(
                directory,
                Readings.table(1, retentionMillis, List.of(), List.of()),
                new MemoryObjectStore() {
                    @Override
                    public byte[] getRange(String key, long offset, int length, Deadline deadline) {
                        fetchedBytes.addAndGet(length);
                        return super.getRange(key, offset, length, deadline);
                    }

                    @Override
                    public void putFile(String key, CheckedFile file, Deadline deadline) {
                        if (file.sizeBytes() > mostPieceBytes) {
                            refusedPieces.incrementAndGet();
                            throw new TidewaterException(ErrorCode.TOO_LARGE, "No room for so large a piece");
                        }
                        if (refusedPieces.get() > 0) {
                            shownMeanwhile.addAll(failingWork());
                        }
                        super.putFile(key, file, deadline);
                    }
                },
                Map.of("view.fold_interval", foldInterval));
        table = cluster.table;
    }

    /** Rows of thirty days, in several epochs, of which none is left in the hot tier. */
    private int writeHistory(int batches) {
        for (int batch = 0; batch < batches; batch++) {
            write();
            if (batch % 10 == 9) {
                table.move(random.nextInt(table.definition().partitionCount()), pick(StageCluster.NODES));
                table.seal();
            }
        }
        table.seal();
        table.seal();
        return batches * BATCH_ROWS;
    }

    /** The same number of rows in each of some days that are over a month apart, from every partition. Nearly each is a group of its own. */
    private int writeMonths(int months, int rowsEach) {
        int partitions = table.definition().partitionCount();
        for (int partition = 0; partition < partitions; partition++) {
            BatchBuilder batch = new BatchBuilder(Readings.COLUMNS);
            for (int row = 0; row < months * rowsEach; row++) {
                LocalDateTime time =
                        Readings.NOW.minusDays(40L * (1 + row % months)).minusMinutes(random.nextInt(600));
                batch.addRow(time, random.nextInt(1_000), 1L, pick(Readings.SEARCHES));
            }
            table.write(partition, batch.buildForWrite());
        }
        return partitions * months * rowsEach;
    }

    private void write() {
        table.write(random.nextInt(table.definition().partitionCount()), Readings.randomBatch(random, BATCH_ROWS));
        cuts.add(table.cut());
    }

    private void define(List<ViewDefinition> views, List<IndexDefinition> indexes) {
        TableDefinition old = table.definition();
        table.define(Readings.table(old.revision() + 1, old.retentionMillis(), views, indexes));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyIsReadOnceHoweverItsFilesAreLaidOut(boolean isByDay) {
        start(0);
        int rows = writeHistory(60);
        if (isByDay) {
            table.compact();
        }
        define(List.of(Readings.PER_MINUTE), List.of(Readings.INDEX));
        cluster.awaitCaughtUp(Readings.PER_MINUTE.id());
        cluster.awaitCaughtUp(Readings.INDEX.id());

        assertThat(table.backfilledRows).hasValueBetween(2L * rows, 2L * rows * 5 / 4);
        cluster.awaitSaved(MINUTES_STORAGE, INDEX_STORAGE);
        check(Readings.PER_MINUTE, table.cut());
        assertThat(table.queriedRows).hasValue(0);
    }

    @Test
    void aDayThatDoesNotFitIsMadeInHalves_whoseMergeIsNotTriedForEver() {
        start(0);
        mostPieceBytes = 40_000;
        writeMonths(1, 2_000);
        table.seal();
        table.seal();
        define(List.of(Readings.PER_MINUTE), List.of(Readings.INDEX));
        cluster.awaitCaughtUp(Readings.PER_MINUTE.id());
        cluster.awaitCaughtUp(Readings.INDEX.id());
        cluster.awaitSaved(MINUTES_STORAGE, INDEX_STORAGE);

        assertThat(shownMeanwhile).anyMatch(work -> work.contains("in smaller parts"));
        assertThat(cluster.manifest(MINUTES_STORAGE).allPieces()).hasSizeBetween(2, 64);
        check(Readings.PER_MINUTE, table.cut());
        checkSearch("NOT absent", table.cut());
        assertThat(table.queriedRows).hasValue(0);
        StageCluster.await("nothing is shown as failing", () -> failingWork().isEmpty());
    }

    @Test
    void aRowThatNeverFitsIsShownAsAFailure() {
        start(0);
        mostPieceBytes = 0;
        writeMonths(1, 20);
        table.seal();
        table.seal();
        define(List.of(Readings.PER_MINUTE), List.of());

        StageCluster.await(
                "it is shown",
                () -> failingWork()
                        .contains("Making the layers of a view or search index: No room for so large a piece"));
        define(List.of(), List.of());
        StageCluster.await("it is shown no more", () -> failingWork().isEmpty());
    }

    private List<String> failingWork() {
        return cluster.running().stream()
                .flatMap(id -> cluster.node(id).loopback().context().background().failing().stream())
                .map(failing -> failing.work() + ": " + failing.error())
                .toList();
    }

    @Test
    void aLeaderReadsNoHistoryThatAnotherHasSkippedMeanwhile() {
        start(0);
        int rows = writeHistory(60);
        table.move(0, "n1");
        table.move(1, "n2");
        table.write(0, Readings.randomBatch(random, BATCH_ROWS));
        table.seal();
        table.seal();
        // All leaders but one look up their gaps' epochs only once the history is made.
        AtomicBoolean isFirst = new AtomicBoolean(true);
        ThreadLocal<Boolean> goesOn = ThreadLocal.withInitial(() -> isFirst.getAndSet(false));
        table.beforeLookingUpEpochs = () -> StageCluster.await(
                "the history is made",
                () -> goesOn.get() || cluster.running().stream().allMatch(this::hasHeardOfAMadeLayer));
        define(List.of(Readings.PER_MINUTE), List.of());
        cluster.awaitSaved(MINUTES_STORAGE);
        cluster.running().forEach(cluster::kill);

        assertThat(table.backfilledRows).hasValue(rows + BATCH_ROWS);
    }

    private boolean hasHeardOfAMadeLayer(String node) {
        return table.backfilledRows.get() > 0
                && cluster.node(node)
                        .derived()
                        .stages()
                        .progress(7, Readings.PER_MINUTE.id())
                        .reason()
                        .isEmpty();
    }

    @Test
    void belowLevelSevenTheLeadersMakeTheHistoryAndStoreNoLayer() {
        start(0);
        table.cluster().setFeatureLevel(Layer.FEATURE_LEVEL - 1);
        writeHistory(60);
        define(List.of(Readings.PER_MINUTE), List.of());
        cluster.awaitSaved(MINUTES_STORAGE);

        assertThat(cluster.manifest(MINUTES_STORAGE).layers()).isNull();
        check(Readings.PER_MINUTE, table.cut());
    }

    @Test
    void aLostPieceCostsOnlyItsDays() {
        start(0);
        int rows = writeMonths(20, 100);
        table.seal();
        table.seal();
        table.compact();
        define(List.of(), List.of(Readings.INDEX));
        cluster.awaitCaughtUp(Readings.INDEX.id());
        cluster.awaitSaved(INDEX_STORAGE);
        cluster.running().forEach(cluster::kill);
        String lost = cluster.manifest(INDEX_STORAGE)
                .allPieces()
                .findFirst()
                .orElseThrow()
                .key();
        cluster.store.delete(List.of(lost), Deadline.afterMillis(1_000));
        table.backfilledRows.set(0);
        heal();

        StageCluster.await("the piece is missed", () -> {
            checkSearch("NOT absent", table.cut());
            return !cluster.manifest(INDEX_STORAGE).keys().contains(lost);
        });
        cluster.awaitSaved(INDEX_STORAGE);
        assertThat(table.backfilledRows.get()).isBetween(1L, rows / 10L);
        checkSearch("NOT absent", table.cut());
    }

    @Test
    void allLeadersPiecesAndLateRowsEndUpAsOnePieceForEachDay() {
        start(0, "300ms");
        define(List.of(Readings.PER_MINUTE, Readings.TOTAL), List.of(Readings.INDEX));
        List<Cut> earlier = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            writeMonths(3, 300);
            earlier.add(table.cut());
            cluster.awaitSaved(MINUTES_STORAGE, INDEX_STORAGE);
        }

        for (long storageId : List.of(MINUTES_STORAGE, INDEX_STORAGE)) {
            StageCluster.await("each layer has one piece for each day", () -> {
                Manifest manifest = cluster.manifest(storageId);
                return manifest.pieces().size() < 2
                        && manifest.allLayers().stream()
                                .flatMap(layer -> layer.slices().stream())
                                .allMatch(slice -> slice.pieces().size() == 1
                                        && slice.days().first() == slice.days().last());
            });
        }
        assertThat(table.backfilledRows).hasValue(0);
        check(Readings.PER_MINUTE, table.cut());
        check(Readings.TOTAL, table.cut());
        assertThat(table.queriedRows).hasValue(0);
        earlier.forEach(cut -> check(Readings.PER_MINUTE, cut));
    }

    @Test
    void aGroupsPastDayLiesInFewBlocks() throws IOException {
        start(0);
        LocalDateTime day = LocalDateTime.of(2025, 1, 1, 0, 0);
        BatchBuilder batch = new BatchBuilder(Readings.COLUMNS);
        for (int row = 0; row < 1_440 * 100; row++) {
            batch.addRow(day.plusMinutes(row / 100), row % 100, 1L, null);
        }
        table.write(0, batch.buildForWrite());
        table.seal();
        table.seal();
        define(List.of(Readings.PER_MINUTE), List.of());
        cluster.awaitCaughtUp(Readings.PER_MINUTE.id());
        cluster.awaitSaved(MINUTES_STORAGE);

        assertThat(Readings.read(cluster, "n1", Readings.PER_MINUTE, table.cut()))
                .isEqualTo(Readings.recompute(cluster, Readings.PER_MINUTE, table.cut(), "true"));
        String key = cluster.manifest(MINUTES_STORAGE)
                .allPieces()
                .max(Comparator.comparingLong(Manifest.Entry::sizeBytes))
                .orElseThrow()
                .key();
        Path copy = Files.write(
                directory.resolve("piece"),
                cluster.store
                        .get(key, Deadline.afterMillis(10_000))
                        .orElseThrow()
                        .bytes());
        try (Piece piece = PieceFile.map(copy, null, () -> {}, _ -> {})) {
            int feeder = Column.FIRST_USER_FIELD_ID + 1;
            assertThat(piece.rowCount()).isEqualTo(1_440 * 100);
            assertThat(piece.blocks().stream()
                            .filter(block -> block.bounds().low(feeder) <= 50
                                    && 50 <= block.bounds().high(feeder)))
                    .hasSizeBetween(4, 8);
        }
    }

    @Test
    void aColdSearchFetchesOnlyTheBlocksWithHits() {
        start(0);
        BatchBuilder batch = new BatchBuilder(Readings.COLUMNS);
        for (int row = 0; row < 40_000; row++) {
            batch.addRow(
                    Readings.NOW.minusDays(9), 1, 1L, row % 15_000 == 9_000 ? "oil leak" : "a blown fuse on the pole");
        }
        table.write(0, batch.buildForWrite());
        table.seal();
        table.seal();
        define(List.of(), List.of(Readings.INDEX));
        cluster.awaitCaughtUp(Readings.INDEX.id());
        cluster.awaitSaved(INDEX_STORAGE);
        cluster.running().forEach(cluster::kill);
        heal();
        cluster.awaitCaughtUp(Readings.INDEX.id());
        long sizeBytes = cluster.manifest(INDEX_STORAGE)
                .allPieces()
                .mapToLong(Manifest.Entry::sizeBytes)
                .sum();

        fetchedBytes.set(0);
        checkSearch("oil", table.cut());
        assertThat(fetchedBytes.get()).isBetween(1L, sizeBytes / 2);
        checkSearch("NOT oil", table.cut());
    }

    @Test
    void aRestoreKeepsTheLayersWhoseRowsAreLeft() {
        start(0);
        writeHistory(60);
        define(List.of(Readings.PER_MINUTE), List.of());
        cluster.awaitCaughtUp(Readings.PER_MINUTE.id());
        write();
        table.seal();
        long[] backedUp = table.cut().positions();
        write();
        cluster.awaitSaved(MINUTES_STORAGE);
        cluster.running().forEach(cluster::kill);
        table.restore(backedUp);
        table.backfilledRows.set(0);
        heal();

        cluster.awaitCaughtUp(Readings.PER_MINUTE.id());
        assertThat(table.backfilledRows.get()).isLessThanOrEqualTo(BATCH_ROWS);
        check(Readings.PER_MINUTE, table.cut());
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    /** A seed fixes the rows and the faults, though not the threads. {@code -Dseeds=N} runs more. */
    @ParameterizedTest
    @MethodSource("seeds")
    void answersAreExactAtOldAndNewCutsWhileLayersAreMadeAndFolded(long seed) {
        random = new Random(seed);
        start(seed % 2 == 0 ? Duration.ofDays(20).toMillis() : 0, "400ms");
        writeHistory(30);
        table.compact();
        List<ViewDefinition> views = VIEWS;
        define(views, List.of(Readings.INDEX));
        for (int step = 0; step < 120; step++) {
            write();
            if (step % 25 == 24) {
                views = views.stream()
                        .map(view -> Readings.view(view.id() + 10, view.sql()))
                        .toList();
                define(views, List.of(Readings.INDEX));
            }
            disturb(step);
            Cut cut = random.nextBoolean()
                    ? table.cut()
                    : table.cut().withPositions(pick(cuts).positions());
            check(pick(views), cut);
        }
        heal();
        for (ViewDefinition view : views) {
            cluster.awaitCaughtUp(view.id());
            check(view, table.cut());
        }
    }

    private void disturb(int step) {
        int draw = random.nextInt(100);
        if (draw < 25) {
            table.seal();
        } else if (draw < 35) {
            table.compact();
        } else if (draw < 39 && cluster.running().size() > 1) {
            cluster.crash(pick(cluster.running()), () -> pick(cluster.running()));
        } else if (draw < 47) {
            heal();
        } else if (draw < 53) {
            List<String> pieces = cluster.objects().stream()
                    .filter(key -> key.endsWith(".piece"))
                    .toList();
            int index = random.nextInt(Integer.MAX_VALUE);
            if (!pieces.isEmpty()) {
                cluster.store.delete(List.of(pieces.get(index % pieces.size())), Deadline.afterMillis(1_000));
            }
        } else if (draw < 56 && table.definition().retentionMillis() > 0) {
            table.setFloor(Readings.NOW_MICROS - TimeUnit.HOURS.toMicros(5L * (130 - step)) - random.nextInt(1 << 30));
        }
    }

    private void heal() {
        StageCluster.NODES.stream()
                .filter(id -> !cluster.running().contains(id))
                .forEach(cluster::start);
    }

    private void check(ViewDefinition view, Cut cut) {
        assertThat(Readings.read(cluster, pick(cluster.running()), view, cut))
                .as("%s at %s", view.sql(), cut)
                .isEqualTo(Readings.recompute(cluster, view, cut, "true"));
        checkSearch(pick(Readings.SEARCHES), cut);
    }

    private void checkSearch(String search, Cut cut) {
        assertThat(Readings.search(cluster, pick(cluster.running()), search, cut))
                .as("%s at %s", search, cut)
                .isEqualTo(Readings.testEveryRow(cluster, search, cut));
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
