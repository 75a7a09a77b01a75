package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Results;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Masks and earlier cuts leave rows of files out by deletion vectors, which later scans use again. */
class MaskedScanTest extends ScanFixture {
    @Test
    void eachMaskAndCutHasItsOwnRowsAndNoStatementSeesAMaskedOne() {
        write(20, 3_000);
        Cut first = table.cut();
        write(10, 3_000);
        Cut second = table.cut();
        write(10, 3_000);
        table.seal("n1");
        table.compact(Floors.NO_TIME);
        write(3, 100);
        List<RowMask> masks = List.of(without(7), without(5));

        for (int round = 0; round < 2; round++) {
            for (Cut cut : List.of(first, second, table.cut())) {
                assertExact(cut);
                for (int divisor : List.of(7, 5)) {
                    String failsOnMasked =
                            "FROM r WHERE (CASE WHEN c3 % " + divisor + " = 0 THEN 'x' ELSE '1' END)::INTEGER = 1";
                    List<List<Object>> live = expected(cut, null).stream()
                            .filter(row -> (Long) row.get(2) % divisor != 0)
                            .toList();
                    RowMask mask = masks.get(divisor == 7 ? 0 : 1);
                    assertThat(sorted(scan(all(cut, failsOnMasked).with(mask)))).isEqualTo(live);
                    assertThat(sorted(scan(new ScanRequest(cut, null, COLUMNS, List.of(), null).with(mask))))
                            .isEqualTo(live);
                }
            }
        }
    }

    @Test
    void duckDbReadsMaskedFilesByItself() {
        write(200, 3_000);
        table.seal("n1");
        Scans.Result counts = scan(all(table.cut(), "SELECT count(*) FROM r").with(without(7)));
        // Rows that Java had picked would come in several sets.
        assertThat(Results.rowsOf(counts.drain()))
                .containsExactly(List.of(expected(table.cut(), null).stream()
                        .filter(row -> (Long) row.get(2) % 7 != 0)
                        .count()));
    }

    private RowMask without(int divisor) {
        PositionSet.Builder dead = new PositionSet.Builder();
        expected(table.cut(), null).stream()
                .filter(row -> (Long) row.get(2) % divisor == 0)
                .forEach(row -> dead.add((Integer) row.get(0), (Long) row.get(1)));
        return new RowMask(
                TIME.fieldId(), List.of(RowList.of(dead.build(), Long.MIN_VALUE, Long.MAX_VALUE)), List.of(), false);
    }
}
