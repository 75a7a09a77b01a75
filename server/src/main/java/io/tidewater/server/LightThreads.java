package io.tidewater.server;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Chooses which of the threads that requests pass through go before all of a node's other work. Together they may take only part of
 * the machine, so that a flood cannot starve seals or the compiler, and a busy thread gathers more work for each turn. See {@code journal/prompt-leaders.md}.
 */
final class LightThreads {
    private static final double MACHINE_SHARE = 0.2;

    private LightThreads() {}

    /**
     * @param usedCores how much each thread has lately run. Time that it waited for a core does not count, or a full machine would cost
     *     it the favour just when it needs it
     */
    static <T> Set<T> of(Map<T, Double> usedCores, int cores) {
        Set<T> light = new HashSet<>();
        double left = MACHINE_SHARE * cores;
        for (Map.Entry<T, Double> thread : usedCores.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            left -= thread.getValue();
            if (left >= 0) {
                light.add(thread.getKey());
            }
        }
        return light;
    }
}
