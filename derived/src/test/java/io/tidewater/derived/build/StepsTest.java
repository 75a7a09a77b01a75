package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How work is divided into pieces. */
class StepsTest {

    @Test
    void historyIsDividedByItsRowsThoughPositionsJump() {
        PositionRanges all =
                PositionRanges.between(new long[3], new long[] {Position.of(9_000, 50), Position.of(2, 0), 7});
        PositionRanges rows = new PositionRanges.Builder()
                .add(0, Position.of(1, 0), Position.of(1, 250))
                .add(0, Position.of(9_000, 0), Position.of(9_000, 50))
                .add(1, Position.of(1, 400), Position.of(1, 500))
                .build();
        CatchUpRanges backlog = new CatchUpRanges(all, rows);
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
