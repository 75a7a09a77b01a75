package io.tidewater.core.batch;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchPackerTest {
    @Test
    void everyReadGivesTheBitsThatWereSent() {
        int packedColumns = 0;
        for (int seed = 0; seed < 600; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            ColumnBatch raw = randomBatch(random);
            ColumnBatch packed = BatchPacker.pack(raw);
            for (int index = 0; index < raw.columnCount(); index++) {
                assertThat(packed.fieldId(index)).isEqualTo(raw.fieldId(index));
                requireSame("seed " + seed, raw.column(index), packed.column(index), random);
                packedColumns += packed.column(index).isPacked() ? 1 : 0;
            }
            assertThat(packed.widenedBytes())
                    .isBetween(raw.sizeBytes() - 8L * raw.columnCount(), (long) raw.sizeBytes());
        }
        assertThat(packedColumns).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(doubles = {-0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1e30, 1e-30})
    void aFloatThatIsNoDecimalKeepsItsColumnRaw(double odd) {
        for (ColumnType type : List.of(ColumnType.REAL, ColumnType.DOUBLE)) {
            assertThat(packedColumn(type, 2_000, row -> row / 4.0).packing()).isEqualTo(new Packing(0, 1, 49_975, 2));
            assertThat(packedColumn(type, 2_000, row -> row == 1_999 ? odd : row / 4.0)
                            .isPacked())
                    .isFalse();
        }
    }

    @Test
    void aLateRowCorrectsTheExponentAndTheStep() {
        assertThat(packedColumn(ColumnType.DOUBLE, 2_000, row -> row == 1_500 ? 0.001 : 7.0)
                        .packing())
                .isEqualTo(new Packing(1, 1, 6_999, 3));
        ColumnVector times = packedColumn(
                ColumnType.TIMESTAMPTZ, 2_000, row -> Instant.ofEpochSecond(row == 1_500 ? 90 : 60L * row));
        assertThat(times.packing()).isEqualTo(new Packing(0, 30_000_000, 3_998, 0));
    }

    @Test
    void constantRowsStillCountInTheLog() {
        ColumnBatch raw = batchOf(ColumnType.BIGINT, 100_000, _ -> 5L);
        assertThat(BatchPacker.pack(raw).sizeBytes()).isEqualTo(Math.ceilDiv(raw.sizeBytes(), BatchPacker.MAX_RATIO));
    }

    @Test
    void aBatchThatWouldHardlyShrinkIsNotCopied() {
        for (ColumnBatch raw : List.of(
                batchOf(ColumnType.BIGINT, BatchPacker.MIN_ROWS - 1, _ -> 5L),
                batchOf(
                        ColumnType.TEXT,
                        100,
                        _ -> "some text of a fair length, beside which the numbers are little"))) {
            assertThat(BatchPacker.pack(raw)).isSameAs(raw);
        }
    }

    @Test
    void aPackedBatchIsRefusedUnlessItIsExpected() {
        ColumnBatch raw = batchOf(ColumnType.BIGINT, 100, row -> (long) row);
        Schema schema = new Schema(1, raw.builtFor(), 4);
        BatchCheck.verify(raw, schema);

        assertThatThrownBy(() -> BatchCheck.verify(BatchPacker.pack(raw), schema))
                .hasMessage("The batch is damaged: its layout version is unknown");
        assertThatThrownBy(() -> BatchIdentity.of(BatchPacker.pack(raw))).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void whatAWriterMayLeaveInFlagsAndNullsIsNotTakenForValues() {
        ColumnBatch raw = batchOf(ColumnType.BIGINT, 100, row -> row == 0 ? null : (Object) (long) row);
        raw.bytes().set(JAVA_BYTE, ColumnBatch.entry(0) + 5, (byte) 6);
        raw.bytes().set(ColumnBatch.LONG, raw.column(0).valuesOffset(), Long.MIN_VALUE);

        assertThat(raw.column(0).isPacked()).isFalse();
        ColumnVector packed = BatchPacker.pack(raw).column(0);
        assertThat(packed.packing()).isEqualTo(new Packing(1, 1, 98, 0));
        assertThat(packed.valueAt(0)).isNull();
        assertThat(packed.valueAt(99)).isEqualTo(99L);
    }

    @Test
    void theBytesAreAsDocumented() {
        ByteBuffer expected = ByteBuffer.allocate(66).order(ByteOrder.LITTLE_ENDIAN);
        expected.put(new byte[] {2, 0, 2, 0}).putInt(32);
        expected.putInt(3).put(new byte[] {4, 3 << 1, 0, 1}).putInt(32);
        expected.putInt(4).put(new byte[] {2, 1 << 1, 0, 0}).putInt(49);
        // The greatest distance is 3, and the rows' are 0, 1, 2, 3, 0 and so on.
        expected.putLong(10).putLong(0x9393_9393_9393_9393L).put((byte) 3).putLong(1);
        ColumnBatch raw = batchOf(ColumnType.DOUBLE, 32, row -> (10 + row % 4) / 10.0);
        raw.stamp(ColumnBatch.NO_STAMP);

        byte[] packed = BatchPacker.pack(raw).asArray();
        assertThat(packed).startsWith(expected.array()).hasSize(68);
    }

    @Test
    void aClientsPackedBatchPassesAndStatesTheIdentityOfItsRows() {
        for (int seed = 0; seed < 300; seed++) {
            ColumnBatch raw = randomBatch(new SplittableRandom(seed));
            ColumnBatch sent = BatchPacker.packToSend(raw);
            assertThat(BatchIdentity.ofArrived(sent)).isEqualTo(BatchIdentity.of(raw));
            assertThat(refusalOf(sent, raw)).as("seed %d", seed).isEqualTo(refusalOf(raw, raw));
            for (int index = 0; index < raw.columnCount(); index++) {
                assertThat(valuesOf(sent.column(index))).isEqualTo(valuesOf(raw.column(index)));
            }
        }
    }

    @Test
    void aFewBytesCannotStandForAnyNumberOfRows() {
        ColumnBatch raw = batchOf(ColumnType.BIGINT, 100, _ -> 5L);
        ColumnBatch sent = BatchPacker.packToSend(raw);
        sent.bytes().set(ColumnBatch.INT, 4, 1_000);
        assertThat(refusalOf(sent, raw)).endsWith("it lacks its padding");
        sent.bytes().set(ColumnBatch.INT, 4, Integer.MAX_VALUE);
        assertThat(refusalOf(sent, raw)).endsWith("it is too large once it is unpacked");
    }

    @Test
    void damagedBytesAreRefusedOrAreRowsThatWouldPassUnpacked() {
        int refused = 0;
        int passed = 0;
        for (int seed = 0; seed < 12_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            ColumnBatch raw = randomBatch(random);
            ColumnBatch whole = BatchPacker.packToSend(raw);
            if (!whole.isPacked() || !refusalOf(whole, raw).isEmpty()) {
                continue;
            }
            byte[] bytes = whole.asArray().clone();
            long head = whole.column(random.nextInt(whole.columnCount())).valuesOffset();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                long at = switch (random.nextInt(3)) {
                    case 0 -> random.nextLong(1, ColumnBatch.entry(whole.columnCount()));
                    case 1 -> Math.min(bytes.length - 1, head + random.nextInt(20));
                    default -> random.nextInt(1, bytes.length);
                };
                bytes[(int) at] ^= (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
            }
            ColumnBatch damaged = ColumnBatch.of(bytes);
            if (refusalOf(damaged, raw).isEmpty()) {
                assertThat(refusalOf(unpacked(damaged), raw))
                        .as("seed %d", seed)
                        .isEmpty();
                passed++;
            } else {
                refused++;
            }
        }
        assertThat(List.of(refused, passed)).allMatch(count -> count > 500);
    }

    /** It also checks that every value lies within its column's bounds, and reads alike in bulk and alone. */
    private static ColumnBatch unpacked(ColumnBatch batch) {
        BatchBuilder builder = new BatchBuilder(IntStream.range(0, batch.columnCount())
                .mapToObj(index -> new Column(
                        batch.fieldId(index), "c" + index, batch.column(index).type(), true))
                .toList());
        for (int index = 0; index < batch.columnCount(); index++) {
            ColumnVector column = batch.column(index);
            builder.column(index).addRows(column, 0, batch.rowCount());
            Packing packing = column.packing();
            long[] words = packing == null ? new long[0] : wordsOf(column, 0, batch.rowCount());
            for (int row = 0; packing != null && row < batch.rowCount(); row++) {
                long word = column.type().widthBytes() == Long.BYTES ? column.longAt(row) : column.intAt(row);
                boolean isBounded = column.isNull(row)
                        || Packing.isFloat(column.type().kind())
                        || (word >= packing.least() && word <= packing.greatest());
                if (!isBounded || word != words[row + 1]) {
                    throw new AssertionError("Row %s of column %s".formatted(row, index));
                }
            }
        }
        return builder.build();
    }

    /** Empty if it passes under the columns that the other was built for. */
    private static String refusalOf(ColumnBatch batch, ColumnBatch raw) {
        List<Column> columns = raw.builtFor();
        try {
            BatchCheck.verify(
                    batch, List.of(new Schema(1, columns, columns.getLast().fieldId())), true);
            return "";
        } catch (TidewaterException e) {
            return e.getMessage();
        }
    }

    private static void requireSame(String what, ColumnVector raw, ColumnVector packed, SplittableRandom random) {
        int from = random.nextInt(raw.rowCount());
        int count = random.nextInt(raw.rowCount() - from + 1);
        assertThat(valuesOf(packed)).as(what).isEqualTo(valuesOf(raw));
        assertThat(packed.slice(from, count).mismatch(raw.slice(from, count)))
                .as(what)
                .isEqualTo(-1);
        assertThat(copyOf(packed, from, count)).as(what).isEqualTo(copyOf(raw, from, count));
        Packing packing = packed.packing();
        if (packing != null) {
            assertThat(wordsOf(packed, from, count)).as(what).isEqualTo(wordsOf(raw, from, count));
            long[] words = wordsOf(raw, 0, raw.rowCount());
            long[] present = IntStream.range(0, raw.rowCount())
                    .filter(row -> !raw.isNull(row))
                    .mapToLong(row -> words[row + 1])
                    .sorted()
                    .toArray();
            if (present.length > 0 && !Packing.isFloat(raw.type().kind())) {
                assertThat(present).as(what).startsWith(packing.least()).endsWith(packing.greatest());
            }
        }
    }

    private static Object[] valuesOf(ColumnVector column) {
        return IntStream.range(0, column.rowCount()).mapToObj(column::valueAt).toArray();
    }

    private static long[] wordsOf(ColumnVector column, int from, int count) {
        long[] words = new long[count + 2];
        column.copyWords(from, count, words, 1, new int[count]);
        return words;
    }

    private static byte[] copyOf(ColumnVector column, int from, int count) {
        BatchBuilder builder = new BatchBuilder(List.of(new Column(3, "c", column.type(), true)));
        builder.column(0).addNull();
        builder.column(0).addRows(column, from, from + count);
        return builder.build().asArray();
    }

    private static ColumnBatch randomBatch(SplittableRandom random) {
        List<Column> columns = RandomRows.columns(random, random.nextInt(1, 9));
        BatchBuilder builder = new BatchBuilder(columns);
        int rows = random.nextInt(8) == 0 ? random.nextInt(500, 1_600) : random.nextInt(30, 140);
        for (int index = 0; index < columns.size(); index++) {
            RandomRows.fill(builder.column(index), rows, random);
        }
        return new ColumnBatch(builder.build().bytes(), columns);
    }

    private static ColumnVector packedColumn(ColumnType type, int rows, IntFunction<Object> values) {
        return BatchPacker.pack(batchOf(type, rows, values)).column(0);
    }

    /** A constant second column makes it worth packing. */
    private static ColumnBatch batchOf(ColumnType type, int rows, IntFunction<Object> values) {
        BatchBuilder builder = new BatchBuilder(
                List.of(new Column(3, "c", type, true), new Column(4, "one", ColumnType.BIGINT, false)));
        for (int row = 0; row < rows; row++) {
            builder.addRow(values.apply(row), 1L);
        }
        return builder.buildForWrite();
    }
}
