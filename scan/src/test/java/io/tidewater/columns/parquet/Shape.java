package io.tidewater.columns.parquet;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.table.TableDefinition;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Tables and writes within the limits, each of which takes far more once it is decoded than some count of it suggests. */
enum Shape {
    /** Millions of rows in one batch, which has one column of a wide table. */
    TALL(ColumnType.Kind.BOOLEAN, 997, 1) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            for (int row = random.nextInt(5_000_000, 6_000_000); row > 0; row--) {
                rows.column(VALUE).addBoolean(row % 3 == 0);
            }
            batches.add(rows.buildForWrite());
        }
    },
    /** Tiny batches that each fill another column. */
    SPARSE(ColumnType.Kind.DOUBLE, 997, 1) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            for (int batch = 0; batch < 1_200; batch++) {
                int column = random.nextInt(VALUE, rows.columnCount());
                for (int row = random.nextInt(20, 48); row > 0; row--) {
                    rows.column(KEY).addLong(random.nextInt(1_000));
                    rows.column(column).addDouble(random.nextDouble());
                }
                batches.add(rows.buildForWrite());
            }
        }
    },
    /** Short texts, but for those of one key. */
    SKEWED(ColumnType.Kind.TEXT, 1, 8) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            String large = "x".repeat(random.nextInt(50_000, 100_000));
            for (int row = 0; row < 40_000; row++) {
                rows.column(KEY).addLong(row % 200 == 0 ? 7 : random.nextInt(1_000_000));
                rows.column(VALUE).add(row % 200 == 0 ? large + row : "short " + row);
            }
            batches.add(rows.buildForWrite());
        }
    },
    /** The largest write, in one value that does not compress. */
    HUGE_VALUE(ColumnType.Kind.BLOB, 1, 2) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            byte[] value = new byte[ColumnBatch.MAX_WRITE_BYTES - 100];
            random.nextBytes(value);
            rows.column(VALUE).addBytes(MemorySegment.ofArray(value));
            batches.add(rows.buildForWrite());
        }
    },
    /** Texts that a dictionary makes tiny in each sealed file, and that are too many for one once they are merged. */
    SWELLING(ColumnType.Kind.BLOB, 6, 12) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            byte[] pool = new byte[1_000];
            for (int batch = 0; batch < 12; batch++) {
                random.nextBytes(pool);
                for (int row = 0; row < 1_500; row++) {
                    rows.column(KEY).addLong(row);
                    for (int column = VALUE; column < rows.columnCount(); column++) {
                        rows.column(column).addBytes(MemorySegment.ofArray(pool).asSlice(random.nextInt(150), 250));
                    }
                }
                batches.add(rows.buildForWrite());
            }
        }

        @Override
        <T> List<T> batchesOf(int seal, List<T> all) {
            return List.of(all.get(seal));
        }
    },
    /** Years of a wide table. */
    MANY_DAYS(ColumnType.Kind.INTEGER, 250, 2) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            for (int day = random.nextInt(700, 1_000); day > 0; day--) {
                rows.column(TIME).addLong(day * MICROS_PER_DAY);
                for (int column = VALUE; column < rows.columnCount(); column++) {
                    rows.column(column).addInt(random.nextInt());
                }
            }
            batches.add(rows.buildForWrite());
        }
    },
    /** Three days, some rows without a time, and many from clocks that are off by up to thousands of years. */
    WILD_CLOCKS(ColumnType.Kind.INTEGER, 1, 2) {
        @Override
        void write(Random random, BatchBuilder rows, List<ColumnBatch> batches) {
            for (int row = 0; row < 200_000; row++) {
                long day = row % 2 == 0 ? random.nextInt(3) : random.nextInt(-700_000, 2_900_000);
                rows.column(TIME).addLong(day * MICROS_PER_DAY);
                rows.column(VALUE).addInt(row);
            }
            rows.column(VALUE).addInt(-1);
            batches.add(rows.buildForWrite());
        }
    };

    static final long MICROS_PER_DAY = 86_400_000_000L;

    private static final int KEY = 0;
    private static final int TIME = 1;
    private static final int VALUE = 2;

    private final ColumnType.Kind kind;
    private final int valueColumns;
    final int seals;

    Shape(ColumnType.Kind kind, int valueColumns, int seals) {
        this.kind = kind;
        this.valueColumns = valueColumns;
        this.seals = seals;
    }

    TableDefinition table() {
        List<ColumnType> types = new ArrayList<>(List.of(ColumnType.BIGINT, ColumnType.TIMESTAMP));
        types.addAll(Collections.nCopies(valueColumns, ColumnType.of(kind)));
        return SampleRows.table(seals, 4, 3, SampleRows.schema(1, types.toArray(ColumnType[]::new)));
    }

    abstract void write(Random random, BatchBuilder rows, List<ColumnBatch> batches);

    /** Those that one seal takes, as the rows of a partition of its own. */
    <T> List<T> batchesOf(int seal, List<T> all) {
        return all;
    }
}
