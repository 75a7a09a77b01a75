package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.testing.Tables;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SetbacksTest {
    private final Setbacks setbacks = new Setbacks();
    private final MergePolicy.Job job = jobOf(Stream.generate(() -> Tables.file(1, 0, 100, 0, 1))
            .limit(9)
            .map(file -> new FileEntry(file, FileEntry.UNSPLIT, 1, 1))
            .toList());

    @Test
    void aMergeThatEndsItsWorkersIsHalvedAndThenParkedForLongerEachTime() {
        assertThat(setbacks.parts(job)).containsExactly(job.inputs());
        setbacks.lost(job, new Setbacks.Worker("a", 1), 0);
        assertThat(setbacks.parts(job)).extracting(List::size).containsExactly(4, 4);

        MergePolicy.Job half = jobOf(setbacks.parts(job).getFirst());
        setbacks.lost(half, new Setbacks.Worker("b", 1), 0);
        MergePolicy.Job pair = jobOf(setbacks.parts(half).getFirst());
        assertThat(pair.inputs()).hasSize(2);
        assertThat(setbacks.parked(0)).isEmpty();

        setbacks.lost(pair, new Setbacks.Worker("a", 2), 0);
        assertThat(setbacks.parked(29_999))
                .containsExactlyInAnyOrderElementsOf(
                        pair.inputs().stream().map(FileEntry::key).toList());
        assertThat(setbacks.parked(30_000)).isEmpty();
        setbacks.lost(pair, new Setbacks.Worker("b", 2), 30_000);
        assertThat(setbacks.parked(89_999)).hasSize(2);
        setbacks.succeeded(pair);
        assertThat(setbacks.parked(89_999)).isEmpty();
    }

    @Test
    void oneDeadNodeThatIsAskedAgainAndAgainParksNothing() {
        for (int second = 0; second < 10; second++) {
            setbacks.lost(job, new Setbacks.Worker("a", 1), 1_000L * second);
        }
        assertThat(setbacks.parked(10_000)).isEmpty();
    }

    @Test
    void aLargeMergeThatKeepsFailingIsTriedSeldom() {
        MergePolicy.Job large = jobOf(List.of(new FileEntry(Tables.file(1, 1, 8 << 20, 0, 1), 0, 1, 1)));
        setbacks.failed(large, 0);
        setbacks.failed(large, 0);
        assertThat(setbacks.isPaused(large, 0)).isFalse();
        setbacks.failed(large, 0);
        assertThat(setbacks.isPaused(large, 16_000)).isTrue();
        assertThat(setbacks.isPaused(large, 17_000)).isFalse();
    }

    @Test
    void aMergeThatRanOutOfTimeGetsMore() {
        setbacks.timedOut(job, 0);
        setbacks.timedOut(job, 0);
        assertThat(setbacks.timeoutMillis(job, 60_000)).isEqualTo(240_000);
        assertThat(setbacks.parts(job)).containsExactly(job.inputs());
    }

    private static MergePolicy.Job jobOf(List<FileEntry> inputs) {
        return new MergePolicy.Job(inputs, false, FileEntry.UNSPLIT, Floors.NONE);
    }
}
