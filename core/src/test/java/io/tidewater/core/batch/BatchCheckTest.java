package io.tidewater.core.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCheckTest {
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    new Column(3, "id", ColumnType.BIGINT, false),
                    new Column(4, "note", ColumnType.TEXT, true),
                    new Column(5, "price", ColumnType.decimal(20, 2), true),
                    new Column(6, "ts", ColumnType.TIMESTAMP, true)),
            7);

    @Test
    void aMissingRequiredValueNamesItsRowAndColumn() {
        ColumnBatch batch = new BatchBuilder(SCHEMA.columns())
                .addRow(1, "a", null, null)
                .addRow(null, "b", null, null)
                .buildForWrite();

        assertThatThrownBy(() -> BatchCheck.verify(batch, SCHEMA)).hasMessage("Row 2, column id: a value is required");
    }

    @Test
    void aDroppedColumnIsCheckedAsItLastWas() {
        List<Schema> versions = List.of(SCHEMA, new Schema(2, SCHEMA.columns().subList(0, 1), SCHEMA.lastFieldId()));
        Column id = SCHEMA.columns().getFirst();
        BatchBuilder ofAnotherTable = new BatchBuilder(List.of(id, new Column(4, "note", ColumnType.INTEGER, true)));
        BatchBuilder unchecked = new BatchBuilder(SCHEMA.columns()).addRow(1, "a", null, null);
        unchecked.column(0).addLong(2);
        unchecked.column(3).addLong(Long.MAX_VALUE);

        BatchCheck.verify(
                new BatchBuilder(SCHEMA.columns()).addRow(1, "a", null, null).build(), versions);
        assertThatThrownBy(() -> BatchCheck.verify(ofAnotherTable.addRow(1, 2).build(), versions))
                .hasMessage("Row 1, column note (dropped): a INTEGER is not a TEXT");
        assertThatThrownBy(() -> BatchCheck.verify(unchecked.build(), versions))
                .hasMessage("Row 2, column ts (dropped): the time is outside the years 1 to 9999");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 18, 19, 38})
    void aDecimalMayFillItsPrecisionAndNoMore(int precision) {
        Schema schema = new Schema(1, List.of(new Column(3, "d", ColumnType.decimal(precision, 0), true)), 3);
        BigInteger limit = BigInteger.TEN.pow(precision);
        BigInteger lowest = BigInteger.ONE.shiftLeft(precision <= 18 ? 63 : 127).negate();

        for (BigInteger fits : List.of(limit.subtract(BigInteger.ONE), BigInteger.ONE.subtract(limit))) {
            BatchCheck.verify(unchecked(schema, fits), schema);
        }
        for (BigInteger tooLong : List.of(limit, limit.negate(), lowest)) {
            assertThatThrownBy(() -> BatchCheck.verify(unchecked(schema, tooLong), schema))
                    .hasMessage("Row 1, column d: the value has too many digits");
        }
    }

    private static ColumnBatch unchecked(Schema schema, BigInteger unscaled) {
        BatchBuilder builder = new BatchBuilder(schema.columns());
        if (schema.columns().getFirst().type().widthBytes() == Long.BYTES) {
            builder.column(0).addLong(unscaled.longValue());
        } else {
            builder.column(0).addInt128(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
        }
        return builder.build();
    }

    @Test
    void aRowThatDoesNotFitLeavesTheBuilderAsItWas() {
        BatchBuilder builder = new BatchBuilder(SCHEMA.columns()).addRow(1, "kept", null, null);

        assertThatThrownBy(() -> builder.addRow(2, "dropped", new BigDecimal("0.001"), null))
                .hasMessageStartingWith("Row 2, column price");

        ColumnBatch batch = builder.addRow(3, "next", null, null).build();
        assertThat(batch.rowCount()).isEqualTo(2);
        assertThat(batch.column(1).textAt(1)).isEqualTo("next");
    }

    @Test
    void olderProducersMaySendNarrowerAndDroppedColumns() {
        ColumnBatch batch = new BatchBuilder(List.of(
                        new Column(3, "id", ColumnType.INTEGER, false), new Column(7, "gone", ColumnType.TEXT, true)))
                .addRow(5, "ignored")
                .build();

        BatchCheck.verify(batch, SCHEMA);

        BatchBuilder widened = new BatchBuilder(SCHEMA.columns());
        widened.column(0).addRows(batch.column(0), 0, 1);
        assertThat(widened.build().column(0).valueAt(0)).isEqualTo(5L);
    }

    @Test
    void aDamagedBatchIsRefusedOrCanBeReadWhole() {
        BatchBuilder builder = new BatchBuilder(SCHEMA.columns());
        for (int row = 0; row < 70; row++) {
            builder.addRow(
                    row,
                    row % 3 == 0 ? null : "é" + row,
                    BigDecimal.valueOf(row),
                    LocalDateTime.of(2027, 1, 5, 0, row % 60));
        }
        byte[] valid = builder.build().bytes().toArray(ValueLayout.JAVA_BYTE);
        SplittableRandom random = new SplittableRandom(5);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes =
                    Arrays.copyOf(valid, random.nextInt(8) == 0 ? random.nextInt(1, valid.length) : valid.length);
            bytes[random.nextInt(Math.min(bytes.length, random.nextBoolean() ? 64 : bytes.length))] =
                    (byte) random.nextInt();
            ColumnBatch batch = ColumnBatch.of(bytes);
            try {
                BatchCheck.verify(batch, SCHEMA);
            } catch (TidewaterException e) {
                refused++;
                continue;
            }
            for (int column = 0; column < batch.columnCount(); column++) {
                ColumnVector vector = batch.column(column);
                IntStream.range(0, batch.rowCount()).forEach(vector::valueAt);
            }
        }
        assertThat(refused).isBetween(1, 19_999);
    }
}
