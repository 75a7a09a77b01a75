package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * The hot rows that go into one new piece.
 *
 * @param ranges in each partition, a start of what was wanted
 * @param cold the wanted ranges that do not start in the hot tier
 * @param hasMore whether hot rows were left for the next step
 */
record LiveStep(PositionRanges ranges, List<HotBatch> batches, PositionRanges cold, boolean hasMore) {
    /**
     * When there is too much, each partition gets an equal share, so one with a backlog does not delay the others.
     *
     * @param wanted one range for each partition
     * @param held the batches of the covered ranges, in order
     */
    static LiveStep plan(PositionRanges wanted, PositionRanges covered, List<HotBatch> held, long maxBytes) {
        long totalBytes =
                held.stream().mapToLong(hot -> hot.batch().sizeBytes()).sum();
        long shareBytes = totalBytes <= maxBytes ? maxBytes : maxBytes / wanted.size();
        PositionRanges.Builder taken = new PositionRanges.Builder();
        PositionRanges.Builder cold = new PositionRanges.Builder();
        List<HotBatch> batches = new ArrayList<>();
        boolean hasMore = false;
        int cover = 0;
        int next = 0;
        for (int range = 0; range < wanted.size(); range++) {
            int partition = wanted.partition(range);
            while (cover < covered.size() && covered.partition(cover) < partition) {
                cover++;
            }
            if (cover == covered.size()
                    || covered.partition(cover) != partition
                    || covered.after(cover) != wanted.after(range)) {
                cold.add(partition, wanted.after(range), wanted.through(range));
                continue;
            }
            long through = covered.through(cover);
            long bytes = 0;
            for (; next < held.size() && held.get(next).partition() <= partition; next++) {
                HotBatch hot = held.get(next);
                long first = hot.firstPosition() + hot.fromRow();
                if (hot.partition() < partition || first > through) {
                    continue;
                }
                if (bytes > shareBytes) {
                    HotBatch last = batches.getLast();
                    through = last.firstPosition() + last.toRow() - 1;
                } else {
                    batches.add(hot);
                    bytes += hot.batch().sizeBytes();
                }
            }
            taken.add(partition, wanted.after(range), through);
            hasMore |= through < wanted.through(range);
        }
        return new LiveStep(taken.build(), batches, cold.build(), hasMore);
    }
}
