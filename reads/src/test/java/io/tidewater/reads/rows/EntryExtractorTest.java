package io.tidewater.reads.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryExtractorTest {
    private static final Column KEY = new Column(3, "k", ColumnType.BIGINT, true);
    private static final Column NOTE = new Column(4, "note", ColumnType.TEXT, true);
    private static final Column UNSENT = new Column(5, "id", ColumnType.UUID, true);
    private static final RowLayout LAYOUT =
            new RowLayout(new Subject(1, 1, 0, null, List.of(KEY, NOTE, UNSENT), 0, -1, 0, 1));
    private static final int ROWS = 100_000;
    private static final int ANSWER_BYTES = 512 << 10;

    /** Each partition has the whole batch, from position 1. */
    private record Pinned(PositionRanges covered, ColumnBatch batch) implements HotRows {
        @Override
        public List<HotBatch> batches() {
            List<HotBatch> batches = new ArrayList<>();
            for (int range = 0; range < covered.size(); range++) {
                batches.add(new HotBatch(
                        covered.partition(range), 1, batch, (int) covered.after(range), (int) covered.through(range)));
            }
            return batches;
        }

        @Override
        public void close() {}
    }

    @Test
    void largeBatchesComeInSmallAnswersThatHaveEachRowOnce() {
        BatchBuilder builder = new BatchBuilder(List.of(KEY));
        for (long key = 0; key < ROWS; key++) {
            builder.column(0).addLong(key);
        }
        ColumnBatch batch = builder.build();
        int[] timesSeen = new int[ROWS];

        for (PositionRanges left = PositionRanges.upTo(new long[] {ROWS, ROWS}); !left.isEmpty(); ) {
            Bytes out = new Bytes();
            left = left.minus(
                    new EntryExtractor(LAYOUT).addHot(new Pinned(left, batch), Subject.ALWAYS, out, ANSWER_BYTES));
            assertThat(out.at).isBetween(1, 2 * ANSWER_BYTES);
            for (int at = 0; at < out.at; at += Long.BYTES + LAYOUT.sizeAt(out.array, at + Long.BYTES)) {
                timesSeen[(int) (long) Bytes.LONG.get(out.array, at)]++;
            }
        }

        assertThat(timesSeen).containsOnly(2);
    }

    @Test
    void sharedBuffersCarryNothingOverFromAnotherLayout() {
        RowLayout reversed = new RowLayout(new Subject(1, 1, 0, null, List.of(NOTE, KEY), 1, -1, 0, 1));
        BatchBuilder builder = new BatchBuilder(List.of(KEY, NOTE));
        Pinned rows = new Pinned(
                PositionRanges.of(0, 0, 3),
                builder.addRow(1L, null).addRow(2L, "two").addRow(null, "none").build());
        EntryExtractor.Buffers buffers = new EntryExtractor.Buffers();

        for (RowLayout layout : List.of(LAYOUT, reversed, LAYOUT)) {
            Bytes shared = new Bytes();
            Bytes alone = new Bytes();
            new EntryExtractor(layout, buffers).addHot(rows, Subject.ALWAYS, shared, ANSWER_BYTES);
            buffers.trim();
            new EntryExtractor(layout).addHot(rows, Subject.ALWAYS, alone, ANSWER_BYTES);
            assertThat(shared.at).isPositive().isEqualTo(alone.at);
            assertThat(shared.array).isEqualTo(alone.array);
        }
    }

    @Test
    void aHugeRowIsLeftToTheGeneralPath() {
        ColumnBatch batch = new BatchBuilder(List.of(KEY, NOTE))
                .addRow(1L, "x".repeat(3 << 20))
                .build();
        Pinned rows = new Pinned(PositionRanges.of(0, 0, 1), batch);

        assertThatThrownBy(() -> new EntryExtractor(LAYOUT).addHot(rows, Subject.ALWAYS, new Bytes(), ANSWER_BYTES))
                .hasMessageContaining("too large for a mirror");
    }
}
