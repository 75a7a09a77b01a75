package io.tidewater.columns.parquet;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.Segments;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the thread CPU that a row costs in a full-sized seal and in a merge of eight. Run its main method with the test class path, and
 * the names of some shapes.
 */
public final class SealMeasurements {
    private static final long SEAL_BYTES = 64 << 20;
    private static final int SEALS = 8;
    private static final int ROUNDS = 5;
    private static final long NOW = System.currentTimeMillis() * 1_000;
    private static final long QUARTER_HOUR = 900_000_000;

    /** Each has a key, a time and a group, and then a column for each letter: see {@link #addValue}. */
    private enum Shape {
        SENSORS(125, 320, 42, "nnnnwwwic"),
        BACKFILL(5_000, 14, 75_000, "inwc"),
        LARGE(5_000, 32, 31_000, "inwc"),
        SMALL(40, 333, 3_000, "inwc"),
        TINY(8, 3_000, 333, "inwc"),
        TEXTS(100, 16, 1_000_000, "ct"),
        WIDE(100, 100, 100, "ni".repeat(48));

        final int batchRows;
        final int producers;
        final int ownKeys;
        final String values;

        Shape(int batchRows, int producers, int ownKeys, String values) {
            this.batchRows = batchRows;
            this.producers = producers;
            this.ownKeys = ownKeys;
            this.values = values;
        }
    }

    private record Pinned(List<HotBatch> batches, PositionRanges covered) implements HotRows {
        @Override
        public void close() {}
    }

    private SealMeasurements() {}

    public static void main(String[] arguments) throws IOException {
        for (String name : arguments) {
            try (Arena arena = Arena.ofShared()) {
                measure(Shape.valueOf(name), arena);
            }
        }
    }

    private static void measure(Shape shape, Arena arena) throws IOException {
        List<Column> columns = new ArrayList<>();
        Stream.concat(
                        Stream.of(ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.INTEGER),
                        shape.values.chars().mapToObj(SealMeasurements::typeOf))
                .forEach(type -> columns.add(new Column(3 + columns.size(), "c" + columns.size(), type, true)));
        Schema schema = new Schema(1, columns, columns.getLast().fieldId());
        TableDefinition table = new TableDefinition(1, "t", 1, 2_000, List.of(schema), 4, 3, 0, List.of(), List.of());
        List<Pinned> seals = IntStream.range(0, SEALS)
                .parallel()
                .mapToObj(seed -> new Pinned(batchesOf(shape, seed, columns, arena), PositionRanges.EMPTY))
                .toList();
        Path folder = Files.createTempDirectory("seals");
        TableFiles files = new TableFiles(() -> folder.resolve(UUID.randomUUID().toString()), 128 << 20);
        StringBuilder line = new StringBuilder(shape + ", ns and bytes for each row, sealed/merged:");
        for (int round = 0; round < ROUNDS; round++) {
            long startNanos = cpuNanos();
            List<Written> sealed =
                    seals.stream().map(rows -> files.seal(table, rows)).toList();
            long sealedNanos = cpuNanos();
            List<Written> merged = files.merge(
                    table,
                    sealed.stream().map(Written::path).toList(),
                    new ParquetFiles.Merge(shape == Shape.BACKFILL, 512 << 20, Floors.NONE));
            long count = sealed.stream().mapToLong(Written::rowCount).sum();
            line.append(" %d/%d".formatted((sealedNanos - startNanos) / count, (cpuNanos() - sealedNanos) / count));
            String bytes = "; %.2f/%.2f".formatted(delete(sealed) / count, delete(merged) / count);
            line.append(round == ROUNDS - 1 ? bytes : "");
        }
        Files.delete(folder);
        System.out.println(line);
    }

    /** They lie spread over three times their size, as in a log that also follows other partitions. */
    private static List<HotBatch> batchesOf(Shape shape, int seed, List<Column> columns, Arena arena) {
        SplittableRandom random = new SplittableRandom(seed);
        BatchBuilder builder = new BatchBuilder(columns);
        MemorySegment log = Segments.plain(arena.allocate(4 * SEAL_BYTES));
        List<HotBatch> batches = new ArrayList<>();
        long[] positions = new long[shape == Shape.SENSORS ? 85 : 666];
        for (long offset = 0; offset < 3 * SEAL_BYTES && batches.size() < 100_000; ) {
            int producer = batches.size() % shape.producers;
            for (int row = 0; row < shape.batchRows; row++) {
                double rank = Math.pow(random.nextDouble(), shape == Shape.SENSORS ? 1 : 4);
                long key = (long) ((3 * producer + rank) * shape.ownKeys);
                builder.column(0).addLong(key);
                builder.column(1)
                        .addLong(
                                shape == Shape.BACKFILL
                                        ? (NOW / QUARTER_HOUR - random.nextInt(14 * 96)) * QUARTER_HOUR
                                        : NOW + 3_000_000L * seed + offset / 64 - random.nextInt(2_000_000));
                builder.column(2).addInt((int) (key / shape.ownKeys));
                for (int value = 0; value < shape.values.length(); value++) {
                    addValue(shape.values.charAt(value), value % 3 == 0, builder.column(3 + value), random);
                }
            }
            MemorySegment built = builder.build().bytes();
            ColumnBatch batch =
                    new ColumnBatch(log.asSlice(offset, built.byteSize()).copyFrom(built));
            int partition = producer % positions.length;
            batches.add(new HotBatch(
                    partition, (1L << 32) + 100_000L * seed + positions[partition], batch, 0, shape.batchRows));
            positions[partition] += shape.batchRows;
            offset += 3 * built.byteSize() + 64;
        }
        batches.sort(Comparator.comparingInt(HotBatch::partition));
        return batches;
    }

    private static ColumnType typeOf(int letter) {
        return letter == 't' ? ColumnType.TEXT : letter == 'n' || letter == 'w' ? ColumnType.REAL : ColumnType.INTEGER;
    }

    private static void addValue(char letter, boolean hasNulls, ColumnBuilder out, SplittableRandom random) {
        switch (hasNulls && random.nextInt(100) == 0 ? ' ' : letter) {
            case 'n' -> out.addFloat(Math.round(random.nextGaussian(23_000, 800)) / 100f);
            case 'w' -> out.addFloat(Math.round(Math.exp(random.nextGaussian(9.1, 0.6))) / 100f);
            case 'i' -> out.addInt((int) Math.exp(random.nextGaussian(7.4, 0.6)));
            case 'c' -> out.addInt(random.nextInt(50) == 0 ? random.nextInt(8) : 0);
            case 't' ->
                out.addText(IntStream.range(0, random.nextInt(5, 200))
                        .mapToObj(_ -> "w" + (int) (Math.pow(random.nextDouble(), 3) * 9_999))
                        .collect(Collectors.joining(" ")));
            default -> out.addNull();
        }
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Returns their bytes. */
    private static double delete(List<Written> files) throws IOException {
        for (Written file : files) {
            Files.delete(file.path());
        }
        return files.stream().mapToDouble(Written::sizeBytes).sum();
    }
}
