package io.tidewater.core.batch;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Columns of every type, whose numbers have any width, step and count of decimals, and now and then an outlier. */
final class RandomRows {
    private static final long[] STEPS = {1, 1, 7, 1_000, 1 << 20, 900_000_000};

    private RandomRows() {}

    static List<Column> columns(SplittableRandom random, int count) {
        ColumnType.Kind[] kinds = ColumnType.Kind.values();
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    ColumnType.Kind kind = kinds[random.nextInt(kinds.length)];
                    ColumnType type = kind == ColumnType.Kind.DECIMAL
                            ? ColumnType.decimal(random.nextBoolean() ? 18 : 30, random.nextInt(19))
                            : ColumnType.of(kind);
                    return new Column(Column.FIRST_USER_FIELD_ID + index, "c" + index, type, true);
                })
                .toList();
    }

    static void fill(ColumnBuilder column, int rows, SplittableRandom random) {
        ColumnType type = column.column().type();
        double nulls = new double[] {0, 0, 0.02, 0.9, 1}[random.nextInt(5)];
        long base = random.nextLong() >> random.nextInt(64);
        base = Packing.isFloat(type.kind()) ? base >> 44 : base;
        long mask = (1L << random.nextInt(random.nextInt(4) == 0 ? 64 : 20)) - 1;
        long step = STEPS[random.nextInt(Packing.hasStep(type.kind()) ? STEPS.length : 1)];
        double power = Math.pow(10, random.nextInt(8));
        int outlier = random.nextInt(8 * rows);
        for (int row = 0; row < rows; row++) {
            long whole = row == outlier ? random.nextLong() : base + step * (random.nextLong() & mask);
            if (random.nextDouble() < nulls) {
                column.addNull();
                continue;
            }
            switch (type.kind()) {
                case BOOLEAN -> column.addBoolean((whole & 1) == 0);
                case INTEGER, DATE -> column.addInt((int) whole);
                case REAL ->
                    column.addInt(row == outlier ? (int) whole : Float.floatToIntBits((float) (whole / power)));
                case DOUBLE -> column.addLong(row == outlier ? whole : Double.doubleToLongBits(whole / power));
                case TEXT -> column.addText(Long.toString(whole & 0xFFF));
                case BLOB -> column.add(new byte[] {(byte) whole});
                case BIGINT, TIMESTAMP, TIMESTAMPTZ, DECIMAL, UUID -> {
                    if (type.widthBytes() == Long.BYTES) {
                        column.addLong(whole);
                    } else {
                        column.addInt128(base, whole);
                    }
                }
            }
        }
    }
}
