package io.tidewater.query;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.derived.search.IndexKind;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.derived.view.ViewLayouts;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.ViewCompiler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Prints the CPU time of making and merging pieces, in steps like one node's of a busy cluster. Run it with the test class path. */
public final class PieceMeasurements {
    private static final long MINUTE_MICROS = 60_000_000;
    private static final int STEPS = 100;
    private static final int ROUNDS = 7;

    private final SlabAllocator slabs = new SlabAllocator(512 << 20);
    private final Random random = new Random(1);
    private final TableDefinition table = Readings.table(1, 0, List.of(Readings.PER_MINUTE), List.of(Readings.INDEX));
    private final Path directory;

    private PieceMeasurements(Path directory) {
        this.directory = directory;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("pieces");
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                DuckEngine engine = new DuckEngine(node.context())) {
            PieceMeasurements run = new PieceMeasurements(directory);
            PieceKind view = ViewKind.bind(
                            run.table,
                            Readings.PER_MINUTE,
                            engine,
                            new ViewLayouts(engine, new ViewCompiler(engine)),
                            node.context().memory())
                    .kind();
            run.print("late rows", view, () -> run.readings(17, 5_000, 14 * 96, 15 * MINUTE_MICROS, 650));
            run.print("live rows", view, () -> run.readings(320, 125, 2_000, 1_000, 133));
            run.print(
                    "notes",
                    IndexKind.bind(Readings.INDEX, engine, node.context().memory())
                            .kind(),
                    run::notes);
        } finally {
            IOUtils.rm(directory);
        }
    }

    private void print(String name, PieceKind kind, Supplier<List<HotBatch>> step) throws IOException {
        List<List<HotBatch>> steps = Stream.generate(step).limit(STEPS).toList();
        double rows = steps.stream()
                .flatMap(List::stream)
                .mapToLong(HotBatch::rowCount)
                .sum();
        long[][] nanos = new long[3][ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long start = cpuNanos();
            List<Piece> pieces = new ArrayList<>();
            for (List<HotBatch> batches : steps) {
                try (PieceWriter out = writer(kind, slabs)) {
                    Input input = new Input.TableRows(kind.inputColumns(table), batches, List.of());
                    kind.build(input, table, out, Deadline.afterMillis(60_000));
                    pieces.add(out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0));
                }
            }
            long built = cpuNanos();
            try (Piece saved = merge(kind, pieces)) {
                pieces.forEach(Piece::close);
                long merged = cpuNanos();
                merge(kind, Collections.nCopies(6, saved)).close();
                nanos[0][round] = built - start;
                nanos[1][round] = merged - built;
                nanos[2][round] = (cpuNanos() - merged) / 6;
            }
        }
        Arrays.stream(nanos).forEach(Arrays::sort);
        System.out.printf(
                "%s, ns a row: steps %.0f, merge to save %.0f, merge of saved %.0f%n",
                name, nanos[0][ROUNDS / 2] / rows, nanos[1][ROUNDS / 2] / rows, nanos[2][ROUNDS / 2] / rows);
    }

    private Piece merge(PieceKind kind, List<Piece> pieces) throws IOException {
        try (PieceWriter out = writer(kind, null)) {
            kind.merge(pieces, PieceExpiry.NONE, out, Deadline.afterMillis(60_000));
            return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0);
        }
    }

    private PieceWriter writer(PieceKind kind, SlabAllocator memory) {
        return new PieceWriter(
                kind.pieceColumns(table),
                () -> directory.resolve(UUID.randomUUID().toString()),
                memory);
    }

    private List<HotBatch> readings(int batchCount, int rowCount, int times, long gapMicros, int feeders) {
        BatchBuilder rows = new BatchBuilder(Readings.COLUMNS.subList(0, 3));
        return Stream.generate(() -> {
                    for (int row = 0; row < rowCount; row++) {
                        rows.column(0).addLong(Readings.NOW_MICROS - gapMicros * random.nextInt(times));
                        rows.column(1).addInt(3 * random.nextInt(feeders));
                        rows.column(2).add(random.nextInt(500) == 0 ? null : random.nextInt(1_000));
                    }
                    return new HotBatch(0, 1, rows.build(), 0, rowCount);
                })
                .limit(batchCount)
                .toList();
    }

    /** Of 5 to 200 words, from a vocabulary of 20,000 in which a word's frequency falls with its rank. */
    private List<HotBatch> notes() {
        BatchBuilder rows = new BatchBuilder(Readings.COLUMNS);
        for (int row = 0; row < 167; row++) {
            String note = random.doubles(random.nextInt(5, 201))
                    .mapToObj(draw -> Integer.toString(7_919 * (int) Math.pow(20_000, draw), Character.MAX_RADIX))
                    .collect(Collectors.joining(" "));
            rows.addRow(Readings.NOW, 1, 1, note);
        }
        return List.of(new HotBatch(0, 1, rows.build(), 0, 167));
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
