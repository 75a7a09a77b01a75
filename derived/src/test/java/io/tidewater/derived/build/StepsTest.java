package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How work is divided into pieces. */
class StepsTest {
    private static final ColumnBatch KILOBYTE = ColumnBatch.of(new byte[1_000]);

    @Test
    void aPartitionWithABacklogGetsItsShareAndDelaysNoOther() {
        List<HotBatch> held = new ArrayList<>();
        for (int batch = 0; batch < 100; batch++) {
            held.add(new HotBatch(0, 1 + 10 * batch, KILOBYTE, 0, 10));
        }
        held.add(new HotBatch(1, 6, KILOBYTE, 0, 5));
        held.add(new HotBatch(2, 1, KILOBYTE, 0, 10));
        long[] through = {1_000, 10, 10, Position.of(1, 0)};
        PositionRanges wanted = PositionRanges.between(new long[4], through);
        PositionRanges covered = PositionRanges.between(new long[] {0, 5, 0, 0}, through);

        LiveStep step = LiveStep.plan(wanted, covered, held, 10_000);

        assertThat(step.ranges()).isEqualTo(PositionRanges.between(new long[4], new long[] {30, 0, 10, Position.of(1, 0)
        }));
        assertThat(step.batches()).containsExactly(held.get(0), held.get(1), held.get(2), held.getLast());
        assertThat(step.cold()).isEqualTo(PositionRanges.of(1, 0, 10));
        assertThat(step.hasMore()).isTrue();
    }

    @Test
    void historyIsDividedByItsRowsThoughPositionsJump() {
        PositionRanges all =
                PositionRanges.between(new long[3], new long[] {Position.of(9_000, 50), Position.of(2, 0), 7});
        PositionRanges rows = new PositionRanges.Builder()
                .add(0, Position.of(1, 0), Position.of(1, 250))
                .add(0, Position.of(9_000, 0), Position.of(9_000, 50))
                .add(1, Position.of(1, 400), Position.of(1, 500))
                .build();
        Backlog backlog = new Backlog(all, rows);
        long[] reached = new long[3];
        List<Long> sizes = new ArrayList<>();
        while (!backlog.ranges().isEmpty()) {
            PositionRanges step = backlog.nextStep(100);
            assertThat(step.advance(reached)).isTrue();
            sizes.add(backlog.only(step).rowCount());
            backlog = backlog.minus(step);
        }
        assertThat(sizes).containsExactly(100L, 100L, 100L, 100L);
        assertThat(PositionRanges.between(new long[3], reached)).isEqualTo(all);
    }
}
