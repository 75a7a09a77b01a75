package io.tidewater.lake.upkeep;

import static io.tidewater.lake.upkeep.SortModel.FILE_ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One merge takes 16 files. {@code -Dsort.scale=10} makes the days ten times as large, and prints their figures in place of judging them. */
class SortPolicyTest {
    private static final int SCALE = Integer.getInteger("sort.scale", 1);

    private final Random random = new Random(Long.getLong("sort.seed", 1));
    private final SortModel model = new SortModel(random, 6);

    @ParameterizedTest
    @CsvSource({
        "even, 12, 1, 1.01",
        "even, 40, 1, 2.3",
        "even, 400, 1, 2.3",
        "skewed, 400, 2, 2.3",
        "one huge key, 400, 2, 2.3",
        "three keys, 200, 2, 2.3",
        "rising, 200, 2, 2.3",
        "by node, 200, 1, 2.6"
    })
    void aPastDayEndsInDisjointFiles(String shape, int files, int filesPerKey, double rewrites) {
        model.add(50, 0, files * SCALE, FILE_ROWS, keys(shape));
        model.settle();
        report(shape + ", " + files * SCALE + " files");
        assumeTrue(SCALE == 1);
        assertThat(model.filesPerKey()).isLessThanOrEqualTo(filesPerKey);
        assertThat(model.rewrites()).isLessThan(rewrites);
        assertThat(model.files()).hasSizeLessThan(2 * files * SCALE);
        assertThat(model.mostRunning).isGreaterThanOrEqualTo(files < 200 ? 1 : 6);
    }

    @Test
    void aNewCommitterGoesOnWithTheSameCuts() {
        model.add(50, 0, 300, FILE_ROWS, keys("even"));
        for (int term = 0; term < 10; term++) {
            model.run(36);
            model.changeCommitter();
        }
        model.settle();
        report("failovers");
        assertThat(model.filesPerKey()).isEqualTo(1);
        assertThat(model.rewrites()).isLessThan(2.3);
    }

    @Test
    void lateRowsWaitBesideTheSortedOnesUntilTheyReachATenth() {
        model.add(50, 0, 100, FILE_ROWS, keys("even"));
        model.settle();
        long before = model.mergedRows;
        model.add(50, 0, 8, FILE_ROWS, keys("even"));
        model.settle();
        assertThat(model.mergedRows - before).isEqualTo(8 * FILE_ROWS);
        assertThat(model.filesPerKey()).isEqualTo(2);

        model.add(50, 0, 12, FILE_ROWS, keys("even"));
        model.settle();
        assertThat(model.filesPerKey()).isEqualTo(1);
    }

    @Test
    void aDayIsSortedWhileLateRowsKeepComing() {
        model.add(50, 0, 200, FILE_ROWS, keys("even"));
        for (int seal = 0; seal < 100; seal++) {
            model.add(50, 0, 1, FILE_ROWS / 2, keys("even"));
            model.run(15);
            assertThat(seal < 8 || model.filesPerKey() <= 7)
                    .as("After seal %s", seal)
                    .isTrue();
        }
        report("a quarter more comes late");
        assertThat(model.rewrites()).isLessThan(5);
    }

    @Test
    void aDayUnderABackfillWaits() {
        for (int seal = 0; seal < 20; seal++) {
            model.add(50, 0, 4, FILE_ROWS, keys("even"));
            model.run(15);
        }
        assertThat(model.mergedRows).isZero();
        model.settle();
        assertThat(model.filesPerKey()).isEqualTo(1);
    }

    @Test
    void theCurrentDayIsDistributedHourByHour() {
        for (int hour = 0; hour < 24; hour++) {
            model.nowMillis = (hour + 1) * 3_600_000L - 1_000;
            model.add(100, hour, 20 * SCALE, FILE_ROWS, keys("even"));
            long before = model.mergedRows;
            model.run(100);
            assertThat(model.mergedRows).isEqualTo(before);
            model.nowMillis += 900_000;
            model.run(100);
            model.settle();
            assertThat(model.filesPerKey()).isLessThanOrEqualTo(2L * SCALE * (hour + 1) + 1);
        }
        report("by the hour");
        assumeTrue(SCALE == 1);
        assertThat(model.filesPerKey()).isEqualTo(1);
        assertThat(model.rewrites()).isLessThan(2.5);
    }

    private LongSupplier keys(String shape) {
        AtomicLong count = new AtomicLong();
        return switch (shape) {
            case "even" -> random::nextLong;
            case "skewed" -> () -> (long) Math.exp(40 * Math.pow(random.nextDouble(), 2));
            case "one huge key" -> () -> random.nextInt(10) < 7 ? 1 << 29 : random.nextInt(1 << 30);
            case "three keys" -> () -> random.nextInt(3);
            case "rising" -> () -> 1_000 * (count.incrementAndGet() + random.nextInt(3 * FILE_ROWS));
            case "by node" -> () -> (count.getAndIncrement() / FILE_ROWS % 5 << 40) + random.nextLong(1L << 40);
            default -> throw new IllegalArgumentException(shape);
        };
    }

    private void report(String what) {
        if (System.getProperty("sort.scale") != null) {
            System.out.printf(
                    "%s: %.2f rewrites, %d files written, %d left, %d for a key%n",
                    what, model.rewrites(), model.writtenFiles, model.files().size(), model.filesPerKey());
        }
    }
}
