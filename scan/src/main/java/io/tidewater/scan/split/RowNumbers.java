package io.tidewater.scan.split;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the runs of a statement's parts the numbers from 0 on, each once. Those of a run that is lost go out again first. Its part needs
 * as many the next time, so no gap is left. It does no I/O, and one thread at a time calls it.
 */
final class RowNumbers {
    private final Map<Long, List<PartSink.Range>> byRun = new HashMap<>();
    private final Deque<PartSink.Range> returned = new ArrayDeque<>();
    private long end;

    List<PartSink.Range> draw(long runId, int count) {
        List<PartSink.Range> drawn = new ArrayList<>();
        int left = count;
        while (left > 0 && !returned.isEmpty()) {
            PartSink.Range range = returned.removeFirst();
            if (range.count() > left) {
                returned.addFirst(new PartSink.Range(range.first() + left, range.count() - left));
            }
            drawn.add(new PartSink.Range(range.first(), Math.min(left, range.count())));
            left -= drawn.getLast().count();
        }
        if (left > 0) {
            drawn.add(new PartSink.Range(end, left));
            end += left;
        }
        byRun.computeIfAbsent(runId, _ -> new ArrayList<>()).addAll(drawn);
        return drawn;
    }

    void keep(long runId) {
        byRun.remove(runId);
    }

    /** False if the run had none. */
    boolean takeBack(long runId) {
        List<PartSink.Range> drawn = byRun.remove(runId);
        return drawn != null && returned.addAll(drawn);
    }

    /** One beyond the highest. */
    long end() {
        return end;
    }

    boolean hasGap() {
        return !returned.isEmpty();
    }
}
