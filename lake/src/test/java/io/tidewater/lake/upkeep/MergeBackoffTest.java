package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.testing.Tables;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergeBackoffTest {
    private final MergeBackoff backoff = new MergeBackoff();
    private final FileMergePolicy.Job job = jobOf(Stream.generate(() -> Tables.file(1, 0, 100, 0, 1))
            .limit(9)
            .map(file -> new FileEntry(file, FileEntry.UNSPLIT, 1, 1))
            .toList());

    @Test
    void aMergeThatEndsItsWorkersIsHalvedAndThenParkedForLongerEachTime() {
        assertThat(backoff.parts(job)).containsExactly(job.inputs());
        backoff.lost(job, new MergeBackoff.Worker("a", 1), 0);
        assertThat(backoff.parts(job)).extracting(List::size).containsExactly(4, 4);

        FileMergePolicy.Job half = jobOf(backoff.parts(job).getFirst());
        backoff.lost(half, new MergeBackoff.Worker("b", 1), 0);
        FileMergePolicy.Job pair = jobOf(backoff.parts(half).getFirst());
        assertThat(pair.inputs()).hasSize(2);
        assertThat(backoff.parked(0)).isEmpty();

        backoff.lost(pair, new MergeBackoff.Worker("a", 2), 0);
        assertThat(backoff.parked(29_999))
                .containsExactlyInAnyOrderElementsOf(
                        pair.inputs().stream().map(FileEntry::key).toList());
        assertThat(backoff.parked(30_000)).isEmpty();
        backoff.lost(pair, new MergeBackoff.Worker("b", 2), 30_000);
        assertThat(backoff.parked(89_999)).hasSize(2);
        backoff.succeeded(pair);
        assertThat(backoff.parked(89_999)).isEmpty();
    }

    @Test
    void oneDeadNodeThatIsAskedAgainAndAgainParksNothing() {
        for (int second = 0; second < 10; second++) {
            backoff.lost(job, new MergeBackoff.Worker("a", 1), 1_000L * second);
        }
        assertThat(backoff.parked(10_000)).isEmpty();
    }

    @Test
    void aLargeMergeThatKeepsFailingIsTriedSeldom() {
        FileMergePolicy.Job large = jobOf(List.of(new FileEntry(Tables.file(1, 1, 8 << 20, 0, 1), 0, 1, 1)));
        backoff.failed(large, 0);
        backoff.failed(large, 0);
        assertThat(backoff.isPaused(large, 0)).isFalse();
        backoff.failed(large, 0);
        assertThat(backoff.isPaused(large, 16_000)).isTrue();
        assertThat(backoff.isPaused(large, 17_000)).isFalse();
    }

    @Test
    void aMergeThatRanOutOfTimeGetsMore() {
        backoff.timedOut(job, 0);
        backoff.timedOut(job, 0);
        assertThat(backoff.timeoutMillis(job, 60_000)).isEqualTo(240_000);
        assertThat(backoff.parts(job)).containsExactly(job.inputs());
    }

    private static FileMergePolicy.Job jobOf(List<FileEntry> inputs) {
        return new FileMergePolicy.Job(inputs, false, FileEntry.UNSPLIT, Floors.NONE);
    }
}
