package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ParquetFiles.Merge;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeTilesTest {
    private static final int METERS = 21_000;
    private static final int READINGS = 96;
    private static final long STEP_MICROS = TimeUnit.MINUTES.toMicros(15);

    private final AtomicInteger count = new AtomicInteger();
    private final Random random = new Random(1);

    @TempDir
    Path directory;

    @Test
    void anHourLiesInFewPagesAndAKeyInOneRowGroup() throws IOException {
        TableDefinition table = SampleRows.table(
                1, 4, 3, SampleRows.schema(1, ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.INTEGER));
        List<Written> sorted = sortedDay(table, 1 << 30, meter -> meter % 3);

        ColumnFilter hour = new ColumnFilter(4, 56 * STEP_MICROS, 60 * STEP_MICROS - 1, List.of());
        assertThat(rowsDecoded(sorted, table, hour, 4 * METERS)).isBetween(4L * METERS, 8L * METERS);
        ColumnFilter key = new ColumnFilter(3, null, null, List.of(1_234L));
        assertThat(rowsDecoded(sorted, table, key, READINGS)).isLessThanOrEqualTo(24 * PageValues.MAX_ROWS);
    }

    @Test
    void noTileMixesTheValuesThatATableIsClusteredBy() throws IOException {
        TableDefinition table = SampleRows.table(
                        1, 4, 3, SampleRows.schema(1, ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.INTEGER))
                .toBuilder()
                .clusterBy(List.of(5))
                .build();
        List<Written> sorted = sortedDay(table, 1 << 30, meter -> meter % 10);

        int own = METERS * READINGS / 10;
        assertThat(rowsDecoded(sorted, table, new ColumnFilter(5, null, null, List.of(3L)), own))
                .isLessThan(own + 2L * PageValues.MAX_ROWS);
        ColumnFilter hour = new ColumnFilter(4, 56 * STEP_MICROS, 60 * STEP_MICROS - 1, List.of());
        assertThat(rowsDecoded(sorted, table, hour, 4 * METERS)).isLessThan(METERS * READINGS / 3);
    }

    /** Files that overlapped would be sorted again without end. */
    @Test
    void noFileEndsAmongTheTilesOfOneRangeOfKeys() {
        TableDefinition table = SampleRows.table(
                1, 4, 3, SampleRows.schema(1, ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.TEXT));
        // Long values in one place divide the rows that are tiled together into several row groups.
        List<Written> sorted = sortedDay(table, 8 << 20, meter -> meter < 400 ? noise() : "");

        assertThat(sorted.stream()
                        .flatMap(file -> file.bounds().stream())
                        .filter(bounds -> bounds.fieldId() == 3)
                        .flatMap(bounds -> Stream.of(bounds.lower(), bounds.upper()))
                        .map(bound -> ColumnBounds.number(bound, 0)))
                .hasSizeGreaterThan(2)
                .isSorted();
    }

    private String noise() {
        return random.ints(1_000, 'a', 'z')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private List<Written> sortedDay(TableDefinition table, long targetBytes, IntFunction<Object> third) {
        TableFiles files = new TableFiles(() -> directory.resolve("f" + count.incrementAndGet()), 96 << 20);
        List<Path> sealed = new ArrayList<>();
        for (int quarter = 0; quarter < 4; quarter++) {
            BatchBuilder rows = new BatchBuilder(table.schema().columns());
            for (int row = quarter * METERS * READINGS / 4; row < (quarter + 1) * METERS * READINGS / 4; row++) {
                rows.column(0).addLong(row % METERS);
                rows.column(1).addLong(row / METERS * STEP_MICROS);
                rows.column(2).add(third.apply(row % METERS));
            }
            ColumnBatch batch = rows.build();
            HotBatch hot = new HotBatch(0, 1 + (long) quarter * batch.rowCount(), batch, 0, batch.rowCount());
            sealed.add(files.seal(table, SampleRows.pinned(List.of(hot), PositionRanges.EMPTY))
                    .path());
        }
        return files.merge(
                table, sealed, new Merge(false, targetBytes, Floors.NONE, PositionRanges.EMPTY, Sorting.whole(table)));
    }

    private static long rowsDecoded(List<Written> files, TableDefinition table, ColumnFilter wanted, int expectedRows)
            throws IOException {
        AtomicInteger found = new AtomicInteger();
        List<Column> columns = table.schema().columns();
        RowFilter filter = new RowFilter(columns, List.of(wanted), columns, batch -> found.addAndGet(batch.rowCount()));
        long decoded = 0;
        for (Written file : files) {
            try (FileSource source = new FileSource(file.path())) {
                FileRead read = new FileRead(source, Footer.read(source), filter, null);
                read.run(() -> {});
                decoded += read.rowCount();
            }
        }
        filter.flush();
        assertThat(found).hasValue(expectedRows);
        return decoded;
    }
}
