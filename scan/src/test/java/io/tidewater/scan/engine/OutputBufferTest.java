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

class OutputBufferTest {
    private static final int MIB = 1 << 20;

    /** It lends 2 MiB to rows that wait, and admits 2 MiB of large rows. */
    private final MemoryPool pool = new MemoryPool(12 * MIB);

    private final List<OutputBuffer> deliveries = new ArrayList<>();
    private Path spools;
    private LoopbackNode node;
    private DuckEngine engine;
    private OutputBuffer.Room room;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new LoopbackNode("n1", directory, Map.of("query.spill_bytes", "64MiB"));
        engine = new DuckEngine(node.context());
        spools = directory.resolve("engine/spools");
        room = OutputBuffer.Room.of(pool, () -> engine.newSpool(List.of()));
    }

    @AfterEach
    void closingGivesAllBack() throws IOException {
        deliveries.forEach(buffer -> buffer.fail(QueryErrors.cancelled()));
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

        assertThat(inHandBytes).isLessThan(2 * MIB + 28 * BufferedPage.SLICE_BYTES);
        assertThat(pool.lentBytes()).isBetween(1L, 2L * MIB);
        pool.forBackground(pool.stepBytes());
        pool.forRequest(1).resize(pool.stepBytes() - 1);
        List<ColumnBatch> page = page(1_000, 1_000);
        assertThat(Results.rowsOf(drain(holding(page, 60_000)))).isEqualTo(Results.rowsOf(page));
    }

    @Test
    void largeRowsTakeTurnsWhileOthersPass() {
        OutputBuffer first = holding(page(1, 3 * MIB), 60_000);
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
        OutputBuffer stopped = holding(page, 50);
        assertThatThrownBy(() -> stopped.pack(page, 0))
                .hasMessage(QueryErrors.timedOut().getMessage());

        OutputBuffer reading = holding(page, 60_000);
        reading.take();
        reading.letGo();
        assertThat(reading.pack(page, 0).isCounted()).isFalse();
    }

    @Test
    void tasksAskForHugeRowsInTurn() {
        try (OutputBuffer.Arrivals first = new OutputBuffer(room, Deadline.afterMillis(60_000)).new Arrivals();
                OutputBuffer.Arrivals second = new OutputBuffer(room, Deadline.afterMillis(50)).new Arrivals()) {
            first.awaitRoomForHugeRow(() -> {});

            assertThatThrownBy(() -> second.awaitRoomForHugeRow(() -> {})).hasMessageContaining("retry later");
        }
        assertThat(room.arriving().reservedBytes()).isZero();
    }

    /** Its reader has had all the rest, but may not be back for long. */
    @Test
    void withoutRoomAHugeRowIsNotLeftUncounted() {
        holding(page(32_500, 1_000), 60_000);
        OutputBuffer away = new OutputBuffer(room, Deadline.afterMillis(50));

        assertThatThrownBy(() -> away.pack(page(1, 9 * MIB), 0))
                .hasMessage(QueryErrors.timedOut().getMessage());
    }

    @Test
    void aTaskThatIsFarAheadKeepsInStepWithTheReader() {
        List<ColumnBatch> page = page(100, 1_000);
        OutputBuffer buffer = holding(page, 50);
        buffer.put(buffer.pack(page, 0));
        buffer.take();
        buffer.letGo();

        buffer.put(buffer.pack(page, 2 * OutputBuffer.MAX_AHEAD_BYTES));
        assertThatThrownBy(() -> buffer.pack(page, 2 * OutputBuffer.MAX_AHEAD_BYTES))
                .hasMessage(QueryErrors.timedOut().getMessage());
    }

    /** The node lends 16 MiB, and admits as much in large rows. */
    @Test
    void aStatementWhoseClientHasStoppedHoldsOneLargeRowAndCountsIt() {
        EngineStatement large = EngineStatement.of("SELECT repeat('x', 10_000_000) || i FROM range(3) r(i)");
        try (BatchStream lent = engine.runForClient(large, Deadline.afterMillis(60_000));
                BatchStream admitted = engine.runForClient(large, Deadline.afterMillis(60_000))) {
            assertThat(Stream.of(lent, admitted).map(BatchStream::next)).doesNotContainNull();
            assertThat(node.context().memory().lentBytes()).isBetween(20_000_000L, 21_000_000L);

            try (BatchStream small =
                    engine.runForClient(EngineStatement.of("FROM range(500_000)"), Deadline.afterMillis(60_000))) {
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
        EngineStatement rows = EngineStatement.of(
                "SELECT CASE WHEN i < 2_000_000 THEN i ELSE error('the last row') END FROM range(2_000_001) r(i)");

        try (BatchStream streamed = engine.runForClient(rows, Deadline.afterMillis(60_000));
                BatchStream whole = engine.runForWrite(rows, Deadline.afterMillis(60_000))) {
            assertThat(streamed.next()).isNotNull();
            assertThatThrownBy(whole::next).hasMessageContaining("the last row");
        }
    }

    private OutputBuffer holding(List<ColumnBatch> page, long timeoutMillis) {
        OutputBuffer buffer = new OutputBuffer(room, Deadline.afterMillis(timeoutMillis));
        deliveries.add(buffer);
        buffer.put(buffer.pack(page, 0));
        return buffer;
    }

    private static List<ColumnBatch> drain(OutputBuffer buffer) {
        buffer.end();
        return Stream.generate(buffer::take).takeWhile(batch -> batch != null).toList();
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
