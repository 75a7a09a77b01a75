package io.tidewater.spi.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DayRunsTest {
    private record File(Days days, long rows) {}

    @Test
    void everyDayOfEveryFileLiesInOneRunAndRowsAreReadAQuarterMoreAtMost() {
        for (long seed = 1; seed <= 500; seed++) {
            Random random = new Random(seed);
            int widest = 1 + random.nextInt(60);
            List<File> files = Stream.generate(() -> {
                        int first = random.nextInt(100);
                        int more = random.nextInt(4) == 0 ? random.nextInt(widest) : 0;
                        return new File(new Days(first, first + more), 1 + random.nextInt(1 << random.nextInt(20)));
                    })
                    .limit(1 + random.nextInt(200))
                    .toList();
            DayRuns planner = new DayRuns(Days.ALL);
            files.forEach(file -> planner.add(file.days, file.rows));
            List<DayRuns.Run> runs = planner.runs(1);

            long readRows = 0;
            for (File file : files) {
                readRows += file.rows
                        * runs.stream()
                                .filter(run -> run.days().overlaps(file.days))
                                .count();
                IntStream.rangeClosed(file.days.first(), file.days.last())
                        .forEach(day -> assertThat(runs)
                                .filteredOn(run -> run.days().contains(day))
                                .hasSize(1));
            }
            long rows = files.stream().mapToLong(File::rows).sum();
            assertThat(readRows).as("seed %s", seed).isLessThanOrEqualTo(rows + rows / 4);
            assertThat(runs.stream().mapToLong(DayRuns.Run::rows).sum()).isEqualTo(rows);
        }
    }

    @Test
    void filesOfOneDayEachGiveOneRunForEachDay() {
        DayRuns planner = new DayRuns(Days.ALL);
        List.of(3, 3, 4, 9).forEach(day -> planner.add(new Days(day, day), 100));

        assertThat(planner.runs(1))
                .extracting(DayRuns.Run::days)
                .containsExactly(new Days(3, 3), new Days(4, 4), new Days(9, 9));
    }
}
