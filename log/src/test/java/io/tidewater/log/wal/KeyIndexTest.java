package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
    private static final int PER_SEGMENT = 2_000;
    private static final long FIRST_NUMBER = (1L << 40) - 5_000;

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void everyKeyOfAKeptSegmentIsFoundAmongAFewCandidates(long freeBytes, @TempDir Path folder) {
        long[] keys = new Random(1).longs(10 * PER_SEGMENT).toArray();
        try (FileDisk disk = new FileDisk(folder, Runnable::run, () -> freeBytes)) {
            KeyIndex index = new KeyIndex(disk.scratch(), 16 << 10);
            for (int at = 0; at < keys.length; at++) {
                index.add(keys[at], FIRST_NUMBER + at, Wal.location(at / PER_SEGMENT, 0));
                if (at == keys.length / 2) {
                    index.trimThrough(2);
                }
            }

            long last = FIRST_NUMBER + keys.length;
            AtomicInteger candidates = new AtomicInteger();
            for (int at = 3 * PER_SEGMENT; at < keys.length; at++) {
                long number = FIRST_NUMBER + at;
                assertThat(index.find(keys[at], last, found -> candidates.incrementAndGet() > 0 && found == number))
                        .hasValue(number);
            }
            assertThat(candidates).hasValueLessThan(7 * PER_SEGMENT + 20);
            assertThat(index.find(keys[0], last, _ -> true)).isEmpty();
            assertThat(folder).isEmptyDirectory();
        }
    }
}
