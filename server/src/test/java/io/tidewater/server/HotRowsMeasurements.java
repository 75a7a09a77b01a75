package io.tidewater.server;

import com.sun.management.ThreadMXBean;
import io.tidewater.columns.filter.KeyIndex;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Prints the CPU time and garbage of each reader of hot rows, for one node's share of the burst. Pinning is left out. Run its main
 * method with the test class path, and {@code meters} or {@code sensors}.
 */
public final class HotRowsMeasurements {
    private static final long SECOND = 1_000_000;
    private static final long NOW = 1_800_000_450 * SECOND;
    private static final int SECONDS = 10;
    private static final Column KEY = new Column(3, "key", ColumnType.BIGINT, false);
    private static final Column TIME = new Column(4, "ts", ColumnType.TIMESTAMP, false);
    private static final Column FEEDER = new Column(5, "feeder", ColumnType.INTEGER, false);
    private static final Column ENERGY = new Column(6, "energy", ColumnType.BIGINT, true);
    private static final Column UNREAD = new Column(7, "unread", ColumnType.UUID, true);
    private static final List<Column> READ = List.of(KEY, TIME, FEEDER, ENERGY);
    private static final List<Rollup.Measure> MEASURES = List.of(
            new Rollup.Measure(Rollup.Function.SUM, ENERGY),
            new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION));
    private static final Rollup VIEW =
            new Rollup(List.of(new Rollup.Key(TIME, 60 * SECOND), new Rollup.Key(FEEDER, 1)), MEASURES);

    private record Pinned(PositionRanges covered, List<HotBatch> batches) implements HotRows {
        @Override
        public void close() {}
    }

    private interface Reader {
        void read(List<HotBatch> step) throws IOException;
    }

    private final Random random = new Random(1);
    private final Arena log = Arena.global();
    private final SlabAllocator slabs = new SlabAllocator(64 << 20);
    private final SortedRollup view = new SortedRollup(VIEW, VIEW.resultColumns(), new SortedRollup.Window(0, 6));

    private HotRowsMeasurements() {}

    public static void main(String[] arguments) throws IOException {
        HotRowsMeasurements node = new HotRowsMeasurements();
        List<List<HotBatch>> steps = new ArrayList<>();
        for (int step = 0; step < 10 * SECONDS; step++) {
            steps.add(node.step(arguments[0].equals("meters")));
        }
        List<List<HotBatch>> chunks = steps.stream().map(node::chunk).toList();
        node.readAll("in place", steps);
        print("making chunks", steps, HotRowsMeasurements::join);
        node.readAll("chunks", chunks);
    }

    private void readAll(String source, List<List<HotBatch>> steps) throws IOException {
        print(source + ", view", steps, step -> {
            try (PieceWriter out = new PieceWriter(VIEW.resultColumns(), () -> Path.of(""), slabs)) {
                view.run(step, Long.MAX_VALUE, out::addInOrder);
                Piece piece = out.finish(PositionRanges.EMPTY, 0, 0);
                piece.close();
            }
        });
        RowLayout layout = new RowLayout(new Subject(1, 1, 2, VIEW, VIEW.resultColumns(), 1, 0, 0, 1));
        RowsByKey mirror = new RowsByKey(layout);
        EntryExtractor.Buffers buffers = new EntryExtractor.Buffers();
        Bytes entries = new Bytes();
        print(source + ", view's mirror", steps, step -> {
            for (int round = 0; round < 4; round++) {
                entries.at = 0;
                List<HotBatch> part = step.subList(round * step.size() / 4, (round + 1) * step.size() / 4);
                new EntryExtractor(layout, buffers)
                        .addHot(new Pinned(PositionRanges.EMPTY, part), NOW - 1_800 * SECOND, entries, 1 << 30);
                mirror.add(entries.array, entries.at, RowsByKey.PARTS);
            }
        });
        print(source + ", aggregate", steps, step -> {
            ColumnFilter recent = new ColumnFilter(TIME.fieldId(), NOW - 10 * SECOND, null, List.of());
            RowFilter filter = new RowFilter(READ, List.of(recent), List.of(), _ -> {});
            filter.rollUp(new Rollup(List.of(new Rollup.Key(TIME, SECOND)), MEASURES));
            filter.addAll(step, () -> {});
            filter.flush();
        });
        KeyIndex.Since since = new KeyIndex.Since(TIME, NOW - 3_900 * SECOND);
        KeyIndex index = new KeyIndex();
        print(source + ", key index", steps, step -> {
            step.forEach(batch -> index.add(KEY, batch, since, _ -> true));
            if (index.sizeBytes() > 16 << 20) {
                index.forget(new long[] {Long.MAX_VALUE});
            }
        });
    }

    /** The batches of 100 ms, which a pin gives in another order than they lie in. */
    private List<HotBatch> step(boolean ofMeters) {
        List<HotBatch> step = new ArrayList<>();
        for (int batch = 0; batch < (ofMeters ? 1_217 : 320); batch++) {
            step.add(
                    !ofMeters
                            ? batch(125, 400, 1, false)
                            : batch < 17 ? batch(5_000, 2_000, 50, true) : batch(8, 2_000, 1, false));
        }
        Collections.shuffle(step, random);
        return step;
    }

    private HotBatch batch(int rowCount, int feeders, int ownFeeders, boolean isBackfill) {
        BatchBuilder rows = new BatchBuilder(List.of(KEY, TIME, FEEDER, ENERGY, UNREAD));
        int first = random.nextInt(feeders - ownFeeders);
        for (int row = 0; row < rowCount; row++) {
            int feeder = first + random.nextInt(ownFeeders);
            rows.column(0).addLong(feeder * 1_500L + random.nextInt(feeders == 400 ? 42 : 1_500));
            rows.column(1)
                    .addLong(NOW
                            - (isBackfill
                                    ? (450 + 900L * random.nextInt(1_344)) * SECOND
                                    : random.nextLong(2 * SECOND)));
            rows.column(2).addInt(feeder);
            rows.column(3).add(random.nextInt(500) == 0 ? null : random.nextLong(1_000));
            rows.column(4).addInt128(0, 0);
        }
        return offHeap(rows.build());
    }

    private HotBatch offHeap(ColumnBatch rows) {
        ColumnBatch copy = new ColumnBatch(log.allocate(rows.sizeBytes(), 8).copyFrom(rows.bytes()));
        return new HotBatch(0, 1, copy, 0, copy.rowCount());
    }

    private List<HotBatch> chunk(List<HotBatch> step) {
        return List.of(offHeap(join(step)));
    }

    private static final BatchBuilder CHUNK = new BatchBuilder(READ);

    private static ColumnBatch join(List<HotBatch> step) {
        for (HotBatch rows : step) {
            for (int column = 0; column < READ.size(); column++) {
                CHUNK.column(column).addRows(rows.batch().column(column), 0, rows.rowCount());
            }
        }
        return CHUNK.build();
    }

    /** The best of twelve passes. */
    private static void print(String name, List<List<HotBatch>> steps, Reader reader) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long leastNanos = Long.MAX_VALUE;
        long bytes = 0;
        for (int pass = 0; pass < 12; pass++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (List<HotBatch> step : steps) {
                reader.read(step);
            }
            leastNanos = Math.min(leastNanos, threads.getCurrentThreadCpuTime() - startNanos);
            bytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        }
        System.out.printf(
                "%-24s %5.1f ms and %5.1f MB a second%n", name, leastNanos / 1e6 / SECONDS, bytes / 1e6 / SECONDS);
    }
}
