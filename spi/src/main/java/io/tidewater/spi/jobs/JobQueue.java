package io.tidewater.spi.jobs;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Decides which node runs which of the {@link Jobs}, and what follows a failure. It reads no clock, and one thread uses it. */
final class JobQueue<T> {
    /** The pauses between a job's runs double, and so outlast about half a minute of trouble. */
    private static final int MAX_RUNS = 8;

    private static final long FIRST_PAUSE_MILLIS = 250;
    /** A node that has failed gets no job for this long, unless all have failed. So a dead one holds up few. */
    private static final long REST_MILLIS = 30_000;

    record Run<T>(T job, String node, int number) {}

    private record Waiting<T>(Run<T> lost, long untilMillis) {}

    private final Iterator<T> fresh;
    private final int width;
    private final Map<String, Integer> running = new LinkedHashMap<>();
    private final Map<String, Long> restEnds = new HashMap<>();
    private final Queue<Waiting<T>> waiting = new PriorityQueue<>(Comparator.comparingLong(Waiting::untilMillis));

    JobQueue(Iterator<T> fresh, List<String> nodes, int width) {
        this.fresh = fresh;
        this.width = width;
        nodes.forEach(node -> running.put(node, 0));
    }

    /** Null if there is none for now. No new job starts while a lost one waits, since it might fail in the same way. */
    @Nullable
    Run<T> take(long nowMillis) {
        restEnds.values().removeIf(end -> end <= nowMillis);
        if (restEnds.size() == running.size()) {
            restEnds.remove(Collections.min(restEnds.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
        String node = running.entrySet().stream()
                .filter(load -> load.getValue() < width && !restEnds.containsKey(load.getKey()))
                .min(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
        if (node == null || (waiting.isEmpty() ? !fresh.hasNext() : waiting.element().untilMillis > nowMillis)) {
            return null;
        }
        running.merge(node, 1, Integer::sum);
        Waiting<T> again = waiting.poll();
        return again == null
                ? new Run<>(fresh.next(), node, 1)
                : new Run<>(again.lost.job, node, again.lost.number + 1);
    }

    void finished(Run<T> run) {
        running.merge(run.node, -1, Integer::sum);
    }

    /** Has the job run again. False if it has failed too often. */
    boolean lost(Run<T> run, long nowMillis) {
        finished(run);
        restEnds.put(run.node, nowMillis + REST_MILLIS);
        waiting.add(new Waiting<>(run, nowMillis + (FIRST_PAUSE_MILLIS << (run.number - 1))));
        return run.number < MAX_RUNS;
    }

    boolean isDone() {
        return waiting.isEmpty() && running.values().stream().allMatch(count -> count == 0) && !fresh.hasNext();
    }
}
