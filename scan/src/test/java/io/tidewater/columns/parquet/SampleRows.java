package io.tidewater.columns.parquet;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Seeded rows of any type, with extremes, repeats and runs of nulls. */
public final class SampleRows {
    private static final String[] WORDS = {"", "a", "meter-0000", "é", "\u0000", "日本語".repeat(30), "\uDBFF\uDFFF"};

    private SampleRows() {}

    public static TableDefinition table(int partitions, int timeFieldId, int keyFieldId, Schema... schemas) {
        return new TableDefinition(
                1, "t", 1, partitions, List.of(schemas), timeFieldId, keyFieldId, 0, List.of(), List.of());
    }

    public static Schema schema(int version, ColumnType... types) {
        List<Column> columns = new ArrayList<>();
        for (ColumnType type : types) {
            int fieldId = Column.FIRST_USER_FIELD_ID + columns.size();
            columns.add(new Column(fieldId, "c" + fieldId, type, true));
        }
        return new Schema(version, columns, columns.getLast().fieldId());
    }

    public static HotRows pinned(List<HotBatch> batches, PositionRanges covered) {
        return new HotRows() {
            @Override
            public PositionRanges covered() {
                return covered;
            }

            @Override
            public List<HotBatch> batches() {
                return batches;
            }

            @Override
            public void close() {}
        };
    }

    /** @param distinct about how many values each column has */
    static List<HotBatch> batches(Random random, Schema schema, int partition, int rows, int distinct) {
        List<HotBatch> batches = new ArrayList<>();
        BatchBuilder builder = new BatchBuilder(schema.columns());
        double[] nullShares = random.doubles(schema.columns().size())
                .map(draw -> draw < 0.4 ? 0 : draw < 0.7 ? 0.02 : draw < 0.9 ? 0.9995 : 1)
                .toArray();
        for (int done = 0; done < rows; ) {
            int size = Math.min(rows - done, 1 + random.nextInt(random.nextBoolean() ? 5 : 3000));
            int skipped = random.nextInt(3);
            for (int column = 0; column < nullShares.length; column++) {
                for (int row = 0; row < skipped + size; row++) {
                    ColumnType type = schema.columns().get(column).type();
                    builder.column(column)
                            .add(
                                    random.nextDouble() < nullShares[column]
                                            ? null
                                            : value(type, random.nextInt(distinct)));
                }
            }
            batches.add(new HotBatch(
                    partition, (1L << 32) + 1 + done - skipped, builder.buildForWrite(), skipped, skipped + size));
            done += size;
        }
        return batches;
    }

    /** Random's first draws are alike for small seeds, so this spreads them. */
    public static Random random(int seed) {
        return new Random(seed * 0x9E3779B97F4A7C15L);
    }

    /** The same number always gives the same value. */
    static Object value(ColumnType type, int number) {
        Random random = random(number);
        long whole = number % 50 == 7
                ? Long.MIN_VALUE
                : number % 50 == 8 ? Long.MAX_VALUE : random.nextLong() >> number % 64;
        return switch (type.kind()) {
            case BOOLEAN -> number % 2 == 0;
            case INTEGER -> (int) (whole >> 32);
            case BIGINT -> whole;
            case REAL -> number == 1 ? Float.NaN : number == 2 ? -0f : (float) whole;
            case DOUBLE -> number == 1 ? Double.NaN : number == 2 ? 0d : whole / 3d;
            case DECIMAL ->
                new BigDecimal(
                        new BigInteger(130, random)
                                .mod(BigInteger.TEN.pow(type.precision()))
                                .multiply(BigInteger.valueOf(number % 3 - 1)),
                        type.scale());
            case DATE -> LocalDate.ofEpochDay(random.nextInt(-3, 3));
            case TIMESTAMP, TIMESTAMPTZ -> Instant.ofEpochMilli(random.nextLong(-200_000_000, 200_000_000));
            case TEXT -> WORDS[random.nextInt(WORDS.length)] + (number % 5 == 0 ? "" : number);
            case BLOB -> BigInteger.valueOf(whole).pow(number % 4).toByteArray();
            case UUID -> new UUID(random.nextLong(), whole);
        };
    }
}
