package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.mirror.LoadProtocol.Receipt;
import io.tidewater.reads.mirror.LoadProtocol.RowChunk;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Three shards of four share a scan. Each finds every key as often as the others do. */
class LoadExchangeTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(3, "k", ColumnType.BIGINT, true), new Column(4, "v", ColumnType.BIGINT, true));
    private static final Subject WHOLE = new Subject(1, 1, 0, null, COLUMNS, 0, -1, 0, 1);
    private static final int SHARDS = 4;
    private static final int JOINED = 3;
    private static final int KEYS = 1_000;
    private static final int BATCHES = 150;
    private static final Bytes BATCH = oneRowOfEachKey();
    private static final LoadProtocol.Plan PLAN = new LoadProtocol.Plan(
            1,
            new byte[0],
            Subject.ALWAYS,
            IntStream.range(0, JOINED)
                    .mapToObj(shard -> new LoadProtocol.Share("n" + shard, shard, new int[0]))
                    .toList());

    private final BitSet gone = new BitSet();
    private List<LoadExchange> exchanges = newExchanges();
    private int chunks;
    private int failingChunk = -1;
    private boolean failingChunkArrives;
    private int scannedBatches;

    @Test
    void eachShardGetsItsOwnRowsFromAllAndOnlyOnceAllHaveScanned() {
        scan(0);
        scan(1);
        assertThat(exchanges).noneMatch(exchange -> exchange.loaded.isDone());
        scan(2);
        IntStream.range(0, JOINED).forEach(this::assertWhole);
    }

    @Test
    void anOwnerThatGivesItsMirrorUpStillScansForTheOthers() {
        exchanges.get(1).loaded.completeExceptionally(Mirrors.tooLarge());
        IntStream.range(0, JOINED).forEach(this::scan);
        assertWhole(0);
        assertWhole(2);
    }

    @Test
    void nothingIsScannedIfAllHaveGivenUp() {
        exchanges.forEach(exchange -> exchange.loaded.completeExceptionally(Mirrors.tooLarge()));
        IntStream.range(0, JOINED).forEach(this::scan);
        assertThat(scannedBatches).isZero();
    }

    @Test
    void oneFailedScanFailsAll() {
        scan(0);
        exchanges.get(1).scatter(out -> {
            out.accept(BATCH);
            throw Mirrors.tooLarge();
        });
        assertThat(exchanges).allMatch(exchange -> exchange.loaded.isCompletedExceptionally());
    }

    @Test
    void whicheverChunkOrReceiptIsLostEachShardIsWholeOrFails() {
        IntStream.range(0, JOINED).forEach(this::scan);
        for (int fault = 2 * chunks - 1; fault >= 0; fault--) {
            exchanges = newExchanges();
            gone.clear();
            chunks = 0;
            failingChunk = fault / 2;
            failingChunkArrives = fault % 2 == 0;
            IntStream.range(0, JOINED).forEach(this::scan);
            IntStream.range(0, JOINED)
                    .forEach(
                            shard -> gone.set(shard, exchanges.get(shard).loaded.isDone()));
            exchanges.forEach(LoadExchange::probe);

            assertThat(exchanges).allMatch(exchange -> exchange.loaded.isDone());
            IntStream.range(0, JOINED)
                    .filter(shard -> !exchanges.get(shard).loaded.isCompletedExceptionally())
                    .forEach(this::assertWhole);
        }
    }

    private List<LoadExchange> newExchanges() {
        return IntStream.range(0, JOINED)
                .mapToObj(shard ->
                        new LoadExchange(PLAN, new RowLayout(WHOLE.inShard(shard, SHARDS)), (_, chunk) -> post(chunk)))
                .toList();
    }

    private CompletableFuture<Receipt> post(RowChunk chunk) {
        boolean fails = chunks++ == failingChunk;
        Receipt receipt = gone.get(chunk.toShard()) || (fails && !failingChunkArrives)
                ? Receipt.UNKNOWN
                : exchanges.get(chunk.toShard()).receive(chunk);
        return fails
                ? CompletableFuture.failedFuture(new IllegalStateException("Lost"))
                : CompletableFuture.completedFuture(receipt);
    }

    private void scan(int shard) {
        exchanges.get(shard).scatter(out -> {
            for (int batch = 0; batch < BATCHES; batch++) {
                scannedBatches++;
                out.accept(BATCH);
            }
        });
    }

    private void assertWhole(int shard) {
        assertThat(exchanges.get(shard).loaded).isCompleted();
        int rowBytes = BATCH.at / KEYS - Long.BYTES;
        for (long key = 0; key < KEYS; key++) {
            KeyRows rows = exchanges.get(shard).loaded.join().find(key);
            assertThat(rows == null ? 0 : rows.sizeBytes() / rowBytes)
                    .isEqualTo(Subject.shardOf(key, SHARDS) == shard ? JOINED * BATCHES : 0);
        }
    }

    private static Bytes oneRowOfEachKey() {
        BatchBuilder batch = new BatchBuilder(COLUMNS);
        LongStream.range(0, KEYS).forEach(key -> batch.addRow(key, key));
        Bytes entries = new Bytes();
        new EntryExtractor(new RowLayout(WHOLE)).addMade(batch.build(), Subject.ALWAYS, entries);
        return entries;
    }
}
