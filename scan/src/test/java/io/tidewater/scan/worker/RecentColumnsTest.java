package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Aggregates from a start time on, over tiny batches, with different filters on one column. */
class RecentColumnsTest extends ScanFixture {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final Rollup COUNT =
            new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));

    @Test
    void anotherAggregateVisitsNoBatchThatOneHasCopied() {
        write(300, 10);

        Scans.Result first = scan(request(table.cut(), 36, 50, COUNT));
        assertThat(countOf(first)).isPositive();
        Scans.Result second = scan(request(table.cut(), 40, 100, COUNT));
        assertThat(countOf(second)).isEqualTo(countOf(scan(request(table.cut(), 40, 100, null))));

        assertThat(first.statistics().hot().bytes()).isPositive();
        assertThat(second.statistics().hot().bytes()).isZero();
    }

    @Test
    void theyAreExactThroughSealsNewEpochsAndLostRows() {
        List<Cut> cuts = new ArrayList<>();
        for (int round = 0; round < 80; round++) {
            write(40, 10);
            switch (random.nextInt(12)) {
                case 0 -> table.seal(IDS.get(random.nextInt(IDS.size())));
                case 1 -> table.startEpoch(random.nextInt(PARTITIONS));
                case 2 -> {
                    countOf(scan(request(table.cut(), 0, 0, COUNT)));
                    table.loseBacklog(random.nextInt(PARTITIONS));
                    cuts.clear();
                }
                default -> {}
            }
            cuts.add(table.cut());
            Cut cut = random.nextInt(4) == 0 ? cuts.get(random.nextInt(cuts.size())) : cuts.getLast();
            int hour = random.nextInt(48);
            long key = random.nextInt(100);

            assertThat(countOf(scan(request(cut, hour, key, COUNT))))
                    .isEqualTo(countOf(scan(request(cut, hour, key, null))));
        }
    }

    private static ScanRequest request(Cut cut, int fromHour, long fromKey, Rollup rollup) {
        List<ColumnFilter> filters = List.of(
                new ColumnFilter(TIME.fieldId(), fromHour * HOUR_MICROS, null, List.of()),
                new ColumnFilter(KEY.fieldId(), fromKey, null, List.of()));
        EngineStatement count = EngineStatement.of("SELECT count(*) FROM r WHERE epoch_us(c4) >= %d AND c3 >= %d"
                .formatted(fromHour * HOUR_MICROS, fromKey));
        return new ScanRequest(cut, null, SCHEMA.columns(), filters, new ScanRequest.Fragment("r", count, rollup));
    }

    private static long countOf(Scans.Result result) {
        return Results.rowsOf(result.drain()).stream()
                .mapToLong(row -> (Long) row.getFirst())
                .sum();
    }
}
