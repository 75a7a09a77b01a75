package io.tidewater.sim.edits;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;

/** Time and messages. While it is faulty, a message may be lost, repeated or seconds late, which also plays crashes and pauses. */
final class Network {
    private record Event(long atMillis, long order, Runnable action) {}

    final Random random;
    boolean isFaulty = true;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
    private final double faultRate;
    private long nowMillis;
    private long count;

    Network(long seed) {
        // Neighbouring seeds would begin with nearly the same draw.
        random = new Random(new SplittableRandom(seed).nextLong());
        faultRate = random.nextDouble() * 0.04;
    }

    long nowMillis() {
        return nowMillis;
    }

    void after(long millis, Runnable action) {
        events.add(new Event(nowMillis + millis, count++, action));
    }

    /** Again and again, with random gaps of this mean. */
    void every(int millis, Runnable action) {
        after(1 + random.nextInt(2 * millis), () -> {
            action.run();
            every(millis, action);
        });
    }

    void send(Runnable delivery) {
        int copies = fails() ? 2 * random.nextInt(2) : 1;
        for (int copy = 0; copy < copies; copy++) {
            after(fails() ? random.nextInt(random.nextBoolean() ? 400 : 4_000) : 1 + random.nextInt(3), delivery);
        }
    }

    void runUntil(long millis) {
        while (events.element().atMillis() <= millis) {
            Event event = events.remove();
            nowMillis = event.atMillis();
            event.action().run();
        }
    }

    private boolean fails() {
        return isFaulty && random.nextDouble() < faultRate;
    }
}
