package io.tidewater.scan.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.batch.BatchProgress.Read;
import io.tidewater.scan.batch.BatchProgress.Round;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.BatchProtocol.Result;
import io.tidewater.scan.batch.BatchProtocol.Rows;
import io.tidewater.scan.batch.BatchProtocol.Skipped;
import io.tidewater.scan.batch.BatchProtocol.Work;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The simulation runs batches under faults, but has one schema and one read for each. */
class BatchProgressTest {
    private static final Map<String, int[]> LEADERS = Map.of("a", new int[] {0}, "b", new int[] {1});

    private final BatchProgress<String> progress = new BatchProgress<>(cut(3), new long[] {10, 20}, 2);
    private final Read<String> first = progress.add(List.of("old file"));
    private final Read<String> second = progress.add(List.of("new file"));
    private final Round<String> round = begin(LEADERS, "a", List.of(first, second));

    @Test
    void aLeaderThatKnowsALaterSchemaEndsTheBatch() {
        progress.take(round, "a", response(2, 11, Rows.NONE, Rows.NONE));
        assertThat(first.isDeclined()).isFalse();
        progress.take(round, "b", response(4, 21, Rows.NONE, Rows.NONE));
        assertThat(List.of(first, second)).allMatch(Read::isDeclined);
    }

    @Test
    void soDoesAChosenCutOfALaterSchema() {
        progress.take(round, "a", response(3, 11, Rows.NONE, Rows.NONE));
        progress.abandon(round, "b");
        progress.completeCut(cut(4, 12, 22));
        assertThat(List.of(first, second)).allMatch(Read::isDeclined);
    }

    @Test
    void aReadThatOneNodeCannotDoDoesNotSpoilTheOthers() {
        progress.take(round, "a", response(3, 11, Skipped.DECLINED, Rows.NONE));
        progress.take(round, "b", response(3, 21, Rows.NONE, Rows.NONE));

        assertThat(progress.cut()).isEqualTo(cut(3, 11, 21));
        assertThat(first.isDeclined()).isTrue();
        assertThat(second)
                .matches(read -> !read.isDeclined()
                        && read.hasAllSplits()
                        && read.unread().isEmpty());
    }

    @Test
    void onlyAFailedLeadersRowsAreAskedForAgainAndAReadThatFetchesHoldsUpNoOther() {
        progress.take(round, "a", response(3, 11, Skipped.DEFERRED, Rows.NONE));
        progress.abandon(round, "b");
        assertThat(progress.take(round, "b", response(3, 21, Rows.NONE, Rows.NONE)))
                .isFalse();
        assertThat(progress.cut()).isNull();
        progress.completeCut(cut(3, 12, 22));
        assertThat(progress.cut()).isEqualTo(cut(3, 11, 22));

        Round<String> cached = begin(Map.of(), "c", List.of(first, second));
        assertThat(cached.fetches()).isFalse();
        assertThat(cached.tasks().get("c").work()).containsExactly(new Work<>(PositionRanges.of(1, 20, 22), List.of()));

        Round<String> fetching = begin(Map.of(), "c", List.of(first));
        assertThat(fetching.fetches()).isTrue();
        assertThat(fetching.tasks().get("c").work())
                .containsExactly(new Work<>(
                        PositionRanges.between(new long[] {10, 20}, new long[] {11, 22}), List.of("old file")));
    }

    private Round<String> begin(Map<String, int[]> leaders, String reader, List<Read<String>> reads) {
        return progress.beginRound(reads, leaders, hot -> Map.of(reader, hot), files -> Map.of(reader, files));
    }

    private static Response response(int schemaVersion, long position, Result... results) {
        return new Response(schemaVersion, new long[] {position}, List.of(results));
    }

    private static Cut cut(int schemaVersion, long... positions) {
        return new Cut(1, positions, schemaVersion, Floors.NONE);
    }
}
