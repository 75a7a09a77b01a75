package io.tidewater.control.plan;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits how much of one kind of work a node gains in a round of balancing. A node with little work has just started,
 * and the JVM has not compiled its code yet, so its work starts small and grows by half at a time.
 */
final class SlowStart {
    private static final int FIRST_GAIN = 2;
    /** A busy machine gains or loses its share in so many steps, or in fewer where {@link NodeEligibility#movesSparingly}. */
    static final int SMALL_STEPS = 6;

    static final int SPARING_STEPS = 3;

    private final Map<String, Integer> held = new HashMap<>();
    private final Map<String, Integer> gained = new HashMap<>();

    private final int leastStep;

    SlowStart(int leastStep) {
        this.leastStep = leastStep;
    }

    void has(String nodeId) {
        held.merge(nodeId, 1, Integer::sum);
    }

    void gains(String nodeId) {
        gained.merge(nodeId, 1, Integer::sum);
    }

    /** For a busy machine, which must show what one step costs it before it gets the next. */
    boolean allowsSmallStep(String nodeId) {
        return gained.getOrDefault(nodeId, 0) < Math.max(leastStep, held.getOrDefault(nodeId, 0) / SMALL_STEPS);
    }

    boolean allows(String nodeId) {
        return gained.getOrDefault(nodeId, 0)
                < Math.max(Math.max(FIRST_GAIN, leastStep), held.getOrDefault(nodeId, 0) / 2);
    }
}
