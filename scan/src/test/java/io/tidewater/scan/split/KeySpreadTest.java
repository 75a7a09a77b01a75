package io.tidewater.scan.split;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.worker.LocalTables;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySpreadTest {
    @Test
    void filesThatEachHoldEveryKeyHaveManyValues() {
        assertThat(ofFiles(page -> new LocalTables.Sample(4_096L * page, 4_096L * page + 4_095, 4_096))
                        .hasMoreValuesThan(100_000))
                .isTrue();
        assertThat(ofFiles(page -> new LocalTables.Sample(4_096L * page, 4_096L * page, 4_096))
                        .hasMoreValuesThan(100_000))
                .isFalse();
        assertThat(ofFiles(_ -> new LocalTables.Sample(0, 1_000_000, 4_096)).hasMoreValuesThan(100_000))
                .isFalse();
    }

    private static KeySpread ofFiles(IntFunction<LocalTables.Sample> page) {
        return new KeySpread(IntStream.range(0, 8 * 100)
                .map(index -> index % 100)
                .mapToObj(page)
                .toList());
    }
}
