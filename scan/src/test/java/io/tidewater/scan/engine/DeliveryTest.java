package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.node.MemoryPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveryTest {
    private static final int MIB = 1 << 20;

    /** It lends 2 MiB to rows that wait, and admits 2 MiB of large rows. */
    private final MemoryPool pool = new MemoryPool(12 * MIB);

    private final List<Delivery> deliveries = new ArrayList<>();
    private Path spools;
    private LoopbackNode node;
    private DuckEngine engine;
    private Delivery.Room room;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new LoopbackNode("n1", directory, Map.of("query.spill_bytes", "64MiB"));
        engine = new DuckEngine(node.context());
        spools = directory.resolve("engine/spools");
        room = Delivery.Room.of(pool, () -> engine.newSpool(List.of()));
    }

    @AfterEach
    void closingGivesAllBack() throws IOException {
        deliveries.forEach(delivery -> delivery.fail(QueryErrors.cancelled()));
        engine.close();
        node.close();
        assertThat(pool.lentBytes() + room.largeRows().reservedBytes()).isZero();
        try (Stream<Path> files = Files.list(spools)) {
            assertThat(files).isEmpty();
        }
    }

    @Test
    void stoppedReadersHoldLittleAndLeaveThePoolItsThirds() {
        long inHandBytes = 0;
        for (int reader = 0; reader < 30; reader++) {
            inHandBytes += holding(page(1_000, 1_000), 60_000).take().sizeBytes();
        }

        assertThat(inHandBytes).isLessThan(2 * MIB + 28 * Parcel.SLICE_BYTES);
        assertThat(pool.lentBytes()).isBetween(1L, 2L * MIB);
        pool.forBackground(pool.stepBytes());
        pool.forRequest(1).resize(pool.stepBytes() - 1);
        List<ColumnBatch> page = page(1_000, 1_000);
        assertThat(Results.rowsOf(drain(holding(page, 60_000)))).isEqualTo(Results.rowsOf(page));
    }

    @Test
    void largeRowsTakeTurnsWhileOthersPass() {
        Delivery first = holding(page(1, 3 * MIB), 60_000);
        first.take();

        assertThatThrownBy(holding(page(1, 3 * MIB), 50)::take).hasMessageContaining("retry later");
        assertThat(drain(holding(page(3_000, 1_000), 60_000))).isNotEmpty();
        first.letGo();
        assertThat(drain(holding(page(1, 3 * MIB), 60_000))).hasSize(1);
    }

    @Test
    void aLargeRowThatNobodyReadsYetTakesNoTurn() {
        holding(page(1, 3 * MIB), 60_000);

        assertThat(room.largeRows().reservedBytes()).isZero();
    }

    /** Readers keep them while a client is slow only if the spill folder has no room for an outbox. */
    @Test
    void aReadIsRefusedBehindReadersThatKeepTheirLargeRows() {
        // The first row lies in the spare heap, and the second takes the turn.
        holding(page(1, 3 * MIB / 2), 60_000).take();
        holding(page(1, 3 * MIB / 2), 60_000).take();

        assertThatThrownBy(holding(page(1, 3 * MIB / 2), 50)::take)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    @Test
    void withoutRoomAPageWaitsUntilTheReaderHasHadTheOneBefore() {
        holding(page(32_500, 1_000), 60_000);
        List<ColumnBatch> page = page(3_000, 1_000);
        Delivery stopped = holding(page, 50);
        assertThatThrownBy(() -> stopped.pack(page, 0))
                .hasMessage(QueryErrors.timedOut().getMessage());

        Delivery reading = holding(page, 60_000);
        reading.take();
        reading.letGo();
        assertThat(reading.pack(page, 0).isCounted()).isFalse();
    }

    @Test
    void tasksAskForHugeRowsInTurn() {
        try (Delivery.Arrivals first = new Delivery(room, Deadline.afterMillis(60_000)).new Arrivals();
                Delivery.Arrivals second = new Delivery(room, Deadline.afterMillis(50)).new Arrivals()) {
            first.awaitRoomForHugeRow(() -> {});

            assertThatThrownBy(() -> second.awaitRoomForHugeRow(() -> {})).hasMessageContaining("retry later");
        }
        assertThat(room.arriving().reservedBytes()).isZero();
    }

    /** Its reader has had all the rest, but may not be back for long. */
    @Test
    void withoutRoomAHugeRowIsNotLeftUncounted() {
        holding(page(32_500, 1_000), 60_000);
        Delivery away = new Delivery(room, Deadline.afterMillis(50));

        assertThatThrownBy(() -> away.pack(page(1, 9 * MIB), 0))
                .hasMessage(QueryErrors.timedOut().getMessage());
    }

    @Test
    void aTaskThatIsFarAheadKeepsInStepWithTheReader() {
        List<ColumnBatch> page = page(100, 1_000);
        Delivery delivery = holding(page, 50);
        delivery.put(delivery.pack(page, 0));
        delivery.take();
        delivery.letGo();

        delivery.put(delivery.pack(page, 2 * Delivery.MAX_AHEAD_BYTES));
        assertThatThrownBy(() -> delivery.pack(page, 2 * Delivery.MAX_AHEAD_BYTES))
                .hasMessage(QueryErrors.timedOut().getMessage());
    }

    /** The node lends 16 MiB, and admits as much in large rows. */
    @Test
    void aStatementWhoseClientHasStoppedHoldsOneLargeRowAndCountsIt() {
        Statement large = Statement.of("SELECT repeat('x', 10_000_000) || i FROM range(3) r(i)");
        try (BatchStream lent = engine.runForClient(large, Deadline.afterMillis(60_000));
                BatchStream admitted = engine.runForClient(large, Deadline.afterMillis(60_000))) {
            assertThat(Stream.of(lent, admitted).map(BatchStream::next)).doesNotContainNull();
            assertThat(node.context().memory().lentBytes()).isBetween(20_000_000L, 21_000_000L);

            try (BatchStream small =
                    engine.runForClient(Statement.of("FROM range(500_000)"), Deadline.afterMillis(60_000))) {
                assertThat(small.drain().stream()
                                .mapToInt(ColumnBatch::rowCount)
                                .sum())
                        .isEqualTo(500_000);
            }
        }
    }

    /** The write's own memory grows as it reads them, and the tasks behind its inputs could wait for that. */
    @Test
    void theRowsOfAWriteComeOnlyOnceItsStatementHasEnded() {
        Statement rows = Statement.of(
                "SELECT CASE WHEN i < 2_000_000 THEN i ELSE error('the last row') END FROM range(2_000_001) r(i)");

        try (BatchStream streamed = engine.runForClient(rows, Deadline.afterMillis(60_000));
                BatchStream whole = engine.runForWrite(rows, Deadline.afterMillis(60_000))) {
            assertThat(streamed.next()).isNotNull();
            assertThatThrownBy(whole::next).hasMessageContaining("the last row");
        }
    }

    private Delivery holding(List<ColumnBatch> page, long timeoutMillis) {
        Delivery delivery = new Delivery(room, Deadline.afterMillis(timeoutMillis));
        deliveries.add(delivery);
        delivery.put(delivery.pack(page, 0));
        return delivery;
    }

    private static List<ColumnBatch> drain(Delivery delivery) {
        delivery.end();
        return Stream.generate(delivery::take).takeWhile(batch -> batch != null).toList();
    }

    private static List<ColumnBatch> page(int rows, int textBytes) {
        BatchBuilder builder = new BatchBuilder(
                List.of(new Column(1, "id", ColumnType.INTEGER, true), new Column(2, "text", ColumnType.TEXT, true)));
        for (int row = 0; row < rows; row++) {
            builder.addRow(row, "x".repeat(textBytes));
        }
        return List.of(builder.build());
    }
}
