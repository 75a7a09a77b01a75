package io.tidewater.columns.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RowFilterTest {
    private static final Column ID = new Column(3, "id", ColumnType.BIGINT, true);
    private static final int SMALL_BYTES = 3 << 20;

    private final List<ColumnBatch> out = new ArrayList<>();

    static Stream<Arguments> widenings() {
        BigDecimal fits = new BigDecimal("-9999999.99");
        return Stream.of(
                Arguments.of(ColumnType.INTEGER, ColumnType.BIGINT, -7L, 1L << 32),
                Arguments.of(ColumnType.REAL, ColumnType.DOUBLE, Double.NaN, 123456789.125),
                Arguments.of(ColumnType.decimal(9, 2), ColumnType.decimal(18, 2), fits, new BigDecimal("10000000.00")),
                Arguments.of(
                        ColumnType.decimal(9, 2),
                        ColumnType.decimal(30, 2),
                        fits,
                        new BigDecimal("184467440737095523.16")),
                Arguments.of(
                        ColumnType.decimal(20, 2),
                        ColumnType.decimal(38, 2),
                        fits,
                        new BigDecimal("-1000000000000000000.00")));
    }

    /** A step has about 100 of these rows. The last of all are of another key, and must not count. */
    @Test
    void theLatestRowsOfAWideTableComeWithFewThatHaveLost() {
        Column key = new Column(4, "key", ColumnType.BIGINT, true);
        List<Column> wide = Stream.concat(
                        Stream.of(ID, key),
                        IntStream.range(5, 1_000).mapToObj(id -> new Column(id, "c" + id, ColumnType.BIGINT, true)))
                .toList();
        BatchBuilder rows = new BatchBuilder(List.of(ID, key));
        for (long id = 0; id < 201_000; id++) {
            rows.addRow(id, id < 200_000 ? 7L : 8L);
        }
        RowFilter filter =
                new RowFilter(wide, List.of(new ColumnFilter(key.fieldId(), 7L, 7L, List.of())), wide, out::add);
        assertThat(filter.keepTop(new TopN(ID, true, false, 3, wide))).isTrue();

        filter.addAll(List.of(new HotBatch(0, 1, rows.build(), 0, 201_000)), () -> {});
        filter.flush();

        assertThat(out.stream()
                        .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch.column(0)::longAt)))
                .hasSizeLessThan(50)
                .doesNotHaveDuplicates()
                .endsWith(199_997L, 199_998L, 199_999L);
    }

    @ParameterizedTest
    @MethodSource("widenings")
    void aValueThatDoesNotFitIsNeverCut(ColumnType narrow, ColumnType wide, Object fits, Object misfit) {
        ColumnBatch stored = new BatchBuilder(
                        List.of(Column.PARTITION, Column.POSITION, new Column(4, "c", wide, true)))
                .addRow(0, 1L, fits)
                .addRow(0, 2L, misfit)
                .build();
        Columns.Loader<RuntimeException> page = (fieldId, into) -> into.add(fieldId, stored, 0, 2);
        RowFilter filter = filterOf(List.of(new Column(4, "c", narrow, true)));

        filter.add(2, page, (_, position) -> position == 1);
        filter.flush();
        assertThat(out)
                .singleElement()
                .extracting(batch -> batch.column(0).valueAt(0))
                .hasToString(fits.toString());

        assertUnavailable(() -> filter.add(2, page, (_, position) -> position <= 2));
        assertUnavailable(() -> filter.add(2, page, null));
        assertUnavailable(() -> filter.addAll(List.of(new HotBatch(0, 1, stored, 0, 2)), () -> {}));
    }

    @Test
    void aTallSparseBatchLeavesInSmallOnes() {
        List<Column> wide = IntStream.range(3, 203)
                .mapToObj(fieldId -> new Column(fieldId, "c" + fieldId, ColumnType.BIGINT, true))
                .toList();
        ColumnBatch tall = ids(20_000);
        RowFilter filter = filterOf(wide);

        filter.addAll(List.of(new HotBatch(0, 1, tall, 0, tall.rowCount())), () -> {});
        filter.add(tall);
        filter.flush();

        assertThat(out).allMatch(batch -> batch.sizeBytes() < SMALL_BYTES);
        assertThat(out.stream()
                        .flatMapToLong(
                                batch -> IntStream.range(0, batch.rowCount()).mapToLong(batch.column(0)::longAt))
                        .toArray())
                .isEqualTo(IntStream.range(0, 40_000)
                        .mapToLong(row -> row % 20_000)
                        .toArray());
    }

    @Test
    void soDoesTextThatAPageHasOnlyOnce() {
        Column note = new Column(4, "note", ColumnType.TEXT, true);
        ColumnBatch entry =
                new BatchBuilder(List.of(note)).addRow("x".repeat(10_000)).build();
        RowFilter filter = filterOf(List.of(note));

        filter.add(
                2_000,
                (fieldId, into) -> {
                    into.add(fieldId, entry, 0, 1);
                    for (int row = into.grow(1_999); row < into.size; row++) {
                        into.words[row] = into.words[0];
                    }
                },
                null);
        filter.flush();

        assertThat(out).allMatch(batch -> batch.sizeBytes() < SMALL_BYTES);
        assertThat(out.stream().mapToInt(ColumnBatch::rowCount).sum()).isEqualTo(2_000);
    }

    @Test
    void eachPartOfWideRowsLoadsOnlyItsOwn() {
        List<Column> wide = IntStream.range(3, 203)
                .mapToObj(fieldId -> new Column(fieldId, "c" + fieldId, ColumnType.BIGINT, true))
                .toList();
        LongAdder loaded = new LongAdder();
        record Nulls(int count, LongAdder loaded) implements Columns.Loader<RuntimeException> {
            @Override
            public void load(int fieldId, ColumnValues into) {
                into.addNulls(count);
                loaded.add(count);
            }

            @Override
            public Columns.Part<RuntimeException> around(int fromRow, int toRow) {
                return new Columns.Part<>(fromRow, new Nulls(toRow - fromRow, loaded));
            }
        }

        filterOf(wide).add(5_000, new Nulls(5_000, loaded), null);

        assertThat(loaded.sum()).isEqualTo(5_000L * wide.size());
    }

    @Test
    void aRollupOfManyMeasuresHoldsFewGroups() {
        RowFilter filter = filterOf(List.of(ID));
        filter.rollUp(new Rollup(
                List.of(new Rollup.Key(ID, 1)), Collections.nCopies(100, new Rollup.Measure(Rollup.Function.MAX, ID))));

        filter.add(ids(20_000));
        assertThat(out.stream().mapToInt(ColumnBatch::rowCount).sum()).isGreaterThan(15_000);

        filter.flush();
        assertThat(out.stream().mapToInt(ColumnBatch::rowCount).sum()).isEqualTo(20_000);
    }

    private RowFilter filterOf(List<Column> columns) {
        return new RowFilter(columns, List.of(), columns, out::add);
    }

    private static ColumnBatch ids(int count) {
        BatchBuilder builder = new BatchBuilder(List.of(ID));
        for (long id = 0; id < count; id++) {
            builder.column(0).addLong(id);
        }
        return builder.build();
    }

    private static void assertUnavailable(ThrowingCallable read) {
        assertThatThrownBy(read)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
}
