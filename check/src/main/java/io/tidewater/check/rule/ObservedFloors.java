package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** For each partition, the highest position that any client had been told of by each moment of the last minutes. */
final class ObservedFloors {
    /** Longer than any call can last. */
    private static final long MEMORY_MICROS = 300_000_000;

    private final Map<Integer, TreeMap<Long, Long>> steps = new HashMap<>();

    void raise(Entry entry, int partition, long position) {
        TreeMap<Long, Long> byTime = steps.computeIfAbsent(partition, _ -> new TreeMap<>());
        if (position > before(Long.MAX_VALUE, partition)) {
            byTime.put(entry.micros(), position);
            Long oldestNeeded = byTime.floorKey(entry.micros() - MEMORY_MICROS);
            if (oldestNeeded != null) {
                byTime.headMap(oldestNeeded).clear();
            }
        }
    }

    long before(long micros, int partition) {
        TreeMap<Long, Long> byTime = steps.get(partition);
        var step = byTime == null ? null : byTime.lowerEntry(micros);
        return step == null ? 0 : step.getValue();
    }
}
