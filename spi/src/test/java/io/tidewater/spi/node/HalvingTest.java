package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HalvingTest {
    @Test
    void itHalvesWhatWasTriedDownToTheLeastAndGrowsBackToTheMost() {
        Halving rows = new Halving(1, Long.MAX_VALUE);
        List<Long> sizes = new ArrayList<>();
        while (rows.halve(Math.min(11, rows.size()))) {
            sizes.add(rows.size());
        }

        assertThat(sizes).containsExactly(5L, 2L, 1L);
        assertThat(rows.size()).isOne();
        for (int piece = 0; piece < 70; piece++) {
            rows.relax();
        }
        assertThat(rows.size()).isEqualTo(Long.MAX_VALUE);
    }
}
