package io.tidewater.scan.split;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.worker.LocalTables.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartsTest {
    private static final List<Part> PARTS = Part.ranges(List.of(10L, 20L, 30L));

    @Test
    void aLostPartGoesToANodeThatHasNotFailed() {
        PartQueue queue = new PartQueue(PARTS, List.of("a", "b"));
        List<Part> done = new ArrayList<>();
        assertThat(queue.take("b")).isEqualTo(PARTS.get(2));
        assertThat(queue.lost("b")).isTrue();
        assertThat(queue.take("b")).isNull();
        for (Part part = queue.take("a"); part != null; part = queue.take("a")) {
            done.add(part);
            queue.finished("a");
        }
        assertThat(done).containsExactlyInAnyOrderElementsOf(PARTS);
        assertThat(queue.isDone()).isTrue();
    }

    @Test
    void neitherRetriesNorHalvingGoOnForEver() {
        PartQueue failing = new PartQueue(PARTS, List.of("a"));
        PartQueue halving = new PartQueue(PARTS, List.of("a"));
        assertThat(IntStream.range(0, 99).takeWhile(_ -> failing.take("a") != null && failing.lost("a")))
                .hasSize(3);
        assertThat(IntStream.range(0, 99).takeWhile(_ -> halving.take("a") != null && halving.halve("a")))
                .hasSize(5);
    }

    @Test
    void rangesHaveEqualRowsUnderSkew() {
        KeySpread spread = new KeySpread(List.of(new Sample(0, 299, 3_000), new Sample(1_000, Long.MAX_VALUE, 1_000)));
        assertThat(spread.ranges(4, ColumnType.BIGINT)).isEqualTo(Part.ranges(List.of(100L, 200L, 300L)));
    }

    @Test
    void noRangeStartsAtTheEndOfItsType() {
        KeySpread spread = new KeySpread(
                List.of(new Sample(Long.MIN_VALUE, Long.MIN_VALUE, 5), new Sample(Long.MAX_VALUE, Long.MAX_VALUE, 5)));
        assertThat(spread.ranges(4, ColumnType.BIGINT)).containsExactly(Part.ALL);
    }
}
