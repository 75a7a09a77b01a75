package io.tidewater.scan.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.task.RangeCoverage;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadPlannerTest {
    @Test
    void theTilingCatchesAGap() {
        RangeCoverage coverage = new RangeCoverage(PositionRanges.of(3, 10, 20));
        coverage.cover(PositionRanges.of(3, 10, 14));
        coverage.cover(PositionRanges.of(3, 15, 20));
        assertThatThrownBy(coverage::checkWhole).hasMessageContaining("3:(14, 15]");
        coverage.cover(PositionRanges.of(3, 14, 15));
        coverage.checkWhole();
    }

    @Test
    void theTilingCatchesAnOverlapAndRowsBeyondTheCut() {
        RangeCoverage coverage = new RangeCoverage(PositionRanges.of(3, 10, 20));
        coverage.cover(PositionRanges.of(3, 10, 15));
        assertThatThrownBy(() -> coverage.cover(PositionRanges.of(3, 14, 20))).hasMessageContaining("3:(14, 15]");
        assertThatThrownBy(() -> coverage.cover(PositionRanges.of(3, 15, 21))).hasMessageContaining("3:(20, 21]");
    }

    @Test
    void aLongBacklogIsNotHedgedToAFollower() {
        List<String> replicas = List.of("a", "b");
        List<Assignment> assignments = List.of(new Assignment(1, "a", 1, replicas, replicas));
        Map<String, Member> members = Map.of("b", new Member("b", 1, "", "", "", Set.of(), Member.State.UP, true));
        LongFunction<Task> taskOf =
                rows -> new Task(null, null, PositionRanges.of(0, 0, Position.of(3, rows)), List.of(), null, 0);

        assertThat(ReadPlanner.nodesFor("a", taskOf.apply(1_000), assignments, members))
                .containsExactly("b");
        assertThat(ReadPlanner.mayHedge(taskOf.apply(1_000))).isTrue();
        assertThat(ReadPlanner.mayHedge(taskOf.apply(50_000_000))).isFalse();
    }

    @Test
    void filesAreFilteredOnlyIfTheyMayHoldUnwantedRows() {
        PositionRanges wanted = PositionRanges.upTo(new long[] {10, 20});
        ReadPlanner.Split behind = ReadPlanner.split(wanted, new long[] {10, 15});
        assertThat(behind.fileFilter()).isNull();
        assertThat(behind.hot()).isEqualTo(PositionRanges.of(1, 15, 20));
        assertThat(ReadPlanner.split(wanted, new long[] {11, 15}).fileFilter())
                .isEqualTo(PositionRanges.upTo(new long[] {10, 15}));

        long[] boundary = {30, 40};
        assertThat(ReadPlanner.split(PositionRanges.of(1, 15, 20), boundary).skippedThrough(boundary))
                .containsExactly(30, 15);
    }

    @Test
    void aNewNodeTakesFilesOnlyForItself() {
        List<FilePart> files = files(3_000, "gone");
        Map<String, List<FilePart>> before = ReadPlanner.assignFiles(files, members("a", "b"), Set.of(), "a");
        Map<String, List<FilePart>> after = ReadPlanner.assignFiles(files, members("a", "b", "c"), Set.of(), "a");
        assertThat(after.values())
                .hasSize(3)
                .allSatisfy(share -> assertThat(share).hasSizeBetween(900, 1_100));
        assertThat(before.get("a")).containsAll(after.get("a"));
        assertThat(before.get("b")).containsAll(after.get("b"));
    }

    @Test
    void aWriterKeepsItsFilesUnlessItHasFailed() {
        List<FilePart> files = files(300, "b");
        assertThat(ReadPlanner.assignFiles(files, members("a", "b", "c"), Set.of(), "a"))
                .containsOnlyKeys("b");
        assertThat(ReadPlanner.assignFiles(files, members("a", "b"), Set.of("b"), "a"))
                .containsOnlyKeys("a");
    }

    private static List<FilePart> files(int count, String writer) {
        return IntStream.range(0, count)
                .mapToObj(number -> new DataFile("file-" + number, 100 << 20, 1, 2, writer, List.of()))
                .map(FilePart::whole)
                .toList();
    }

    private static Map<String, Member> members(String... ids) {
        return Stream.of(ids)
                .collect(Collectors.toMap(
                        id -> id,
                        id -> new Member(id, 1, "", "", "", Set.of(Member.Role.QUERY), Member.State.UP, true)));
    }
}
