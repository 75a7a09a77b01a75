package io.tidewater.log.sim;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, and the one source of chance. */
public final class Scheduler {
    private record Event(long atMillis, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
    private final SplittableRandom random;
    private final boolean tracing = Boolean.getBoolean("sim.trace");
    private long now;
    private long scheduled;
    private long fingerprint;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public long now() {
        return now;
    }

    public SplittableRandom random() {
        return random;
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public void after(long millis, Runnable action) {
        events.add(new Event(now + millis, scheduled++, action));
    }

    /** Repeats an action at gaps drawn from a range. */
    public void every(int lowMillis, int highMillis, Runnable action) {
        after(between(lowMillis, highMillis), () -> {
            action.run();
            every(lowMillis, highMillis, action);
        });
    }

    public void runFor(long millis) {
        runUntil(() -> false, millis);
    }

    /** Whether the condition came true in time. It is looked at once in each millisecond in which something happens. */
    public boolean runUntil(BooleanSupplier condition, long maxMillis) {
        long end = now + maxMillis;
        while (!events.isEmpty() && events.peek().atMillis() <= end) {
            if (events.peek().atMillis() > now && condition.getAsBoolean()) {
                return true;
            }
            Event event = events.remove();
            now = event.atMillis();
            fingerprint = fingerprint * 31 + now + event.order();
            event.action().run();
        }
        now = end;
        return condition.getAsBoolean();
    }

    /** Prints with {@code -Dsim.trace=true}. */
    public void trace(Object... words) {
        if (tracing) {
            System.out.println(now + " " + List.of(words));
        }
    }

    /** Differs between two runs unless they took the same steps. */
    public long fingerprint() {
        return fingerprint;
    }
}
