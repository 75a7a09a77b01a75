package io.tidewater.scan.coordinator;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Opens the decisions of {@link ReadPlanner} and {@link FileQueue} to a simulation that does the reading. */
public final class PlannedScan {
    /**
     * What to read at one catalog version.
     *
     * @param hot by node
     * @param fileFilter null if every row of the files is wanted
     * @param skippedThrough null if no file may be left out
     */
    public record Round(
            Map<String, PositionRanges> hot, PositionRanges cold, PositionRanges fileFilter, long[] skippedThrough) {}

    private PlannedScan() {}

    /** With {@code only}, just those ranges of the cut are wanted. */
    public static ScanProgress progressOf(Cut cut, PositionRanges only, long deadlineMillis) {
        return new ScanProgress(ReadPlanner.wanted(cut, only), only != null, deadlineMillis);
    }

    public static Round begin(ScanProgress progress, long version, long[] boundary, ClusterState state, int attempt) {
        ReadPlanner.Split split = progress.beginRound(version, boundary);
        return new Round(
                assignHot(split.hot(), state, attempt),
                split.cold(),
                split.fileFilter(),
                split.skippedThrough(boundary));
    }

    public static Map<String, PositionRanges> assignHot(PositionRanges hot, ClusterState state, int attempt) {
        return ReplicaSelector.assign(hot, state.table(TABLE).assignments(), state.members(), Set.of(), attempt);
    }

    /** The files of each task. */
    public static List<List<DataFile>> tasks(
            List<DataFile> files, ClusterState state, String coordinator, long cacheBytes) {
        List<FilePart> whole = files.stream().map(FilePart::whole).toList();
        FileQueue queue = new FileQueue(
                ReadPlanner.assignFiles(whole, state.members(), Set.of(), coordinator),
                FileQueue.Use.SUMMARY,
                ReadPlanner.taskSizes(FileQueue.Use.SUMMARY, cacheBytes, 1));
        return queue.nodes().stream()
                .sorted()
                .flatMap(node -> Stream.generate(() -> queue.take(node)).takeWhile(task -> !task.isEmpty()))
                .map(task -> task.stream().map(FilePart::file).toList())
                .toList();
    }
}
