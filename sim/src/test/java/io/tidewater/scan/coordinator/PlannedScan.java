package io.tidewater.scan.coordinator;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.task.Tiling;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One scan's decisions, by {@link ReadPlanner} and {@link Tiling}, for a simulation that does the reading. */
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

    private final Tiling tiling;

    /** With {@code only}, just those ranges of the cut are wanted. */
    public PlannedScan(Cut cut, PositionRanges only) {
        tiling = new Tiling(ReadPlanner.wanted(cut, only));
    }

    public Round plan(long[] boundary, ClusterState state, int attempt) {
        ReadPlanner.Split split = ReadPlanner.split(tiling.unread(), boundary);
        return new Round(
                ReadPlanner.assignHot(split.hot(), state.table(TABLE).assignments(), state.members(), attempt),
                split.cold(),
                split.fileFilter(),
                split.skippedThrough(boundary));
    }

    /** The files of each task. */
    public List<List<DataFile>> tasks(List<DataFile> files, ClusterState state, String coordinator, long cacheBytes) {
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

    public void cover(PositionRanges ranges) {
        tiling.cover(ranges);
    }

    public boolean isWhole() {
        return tiling.unread().isEmpty();
    }
}
