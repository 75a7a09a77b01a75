package io.tidewater.scan.split;

import io.tidewater.scan.task.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which node runs which part, and what follows a failure. It does no I/O, and one thread at a time calls it. */
final class PartQueue {
    /** A part that is still too large after this many has one value with too many rows. */
    private static final int MAX_HALVINGS = 5;

    private static final int MAX_FAILURES_IN_A_ROW = 4;

    /** @param home the node that ran its like before, and so has its files */
    record Entry(Part part, String home, int halvings) {}

    private final List<Entry> waiting = new ArrayList<>();
    private final Map<String, Entry> running = new HashMap<>();

    /** Of each node that still takes parts. */
    private final Map<String, Integer> failures = new HashMap<>();

    private final Set<String> begun = new HashSet<>();

    /** Neighbouring parts share row groups, so they share a home. */
    PartQueue(List<Part> parts, List<String> nodes) {
        nodes.forEach(node -> failures.put(node, 0));
        for (Part part : parts) {
            waiting.add(new Entry(
                    part, nodes.get(waiting.size() * Math.min(nodes.size(), parts.size()) / parts.size()), 0));
        }
    }

    boolean isDone() {
        return waiting.isEmpty() && running.isEmpty();
    }

    boolean uses(String node) {
        return failures.containsKey(node) && !isDone();
    }

    /** Null if there is none for now. A node that has failed more often than another gets none, so a dead one holds up no part twice. */
    @Nullable
    Part take(String node) {
        begun.add(node);
        if (!uses(node) || failures.getOrDefault(node, 0) > Collections.min(failures.values())) {
            return null;
        }
        Entry next = waiting.stream()
                .filter(entry -> entry.home().equals(node))
                .findFirst()
                .or(() -> waiting.reversed().stream()
                        .filter(entry -> begun.contains(entry.home()))
                        .findFirst())
                .orElse(null);
        if (next == null) {
            return null;
        }
        waiting.remove(next);
        running.put(node, next);
        return next.part();
    }

    void finished(String node) {
        running.remove(node);
        failures.put(node, 0);
    }

    /** Has the node's part run again. False if no node is left for that. */
    boolean lost(String node) {
        waiting.add(Objects.requireNonNull(running.remove(node)));
        failures.computeIfPresent(node, (_, count) -> count + 1 < MAX_FAILURES_IN_A_ROW ? count + 1 : null);
        return !failures.isEmpty();
    }

    /** Has the node's part run in two halves. False if that is of no use. */
    boolean halve(String node) {
        Entry entry = Objects.requireNonNull(running.remove(node));
        entry.part().halves().forEach(half -> waiting.addFirst(new Entry(half, node, entry.halvings() + 1)));
        return entry.halvings() < MAX_HALVINGS;
    }
}
