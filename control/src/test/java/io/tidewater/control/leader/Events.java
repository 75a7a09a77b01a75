package io.tidewater.control.leader;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** A simulated clock, and what is due on it. */
final class Events {
    private record Event(long atMillis, long sequence, Runnable action) {}

    private final PriorityQueue<Event> due =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::sequence));
    private long nowMillis;
    private long sequence;

    long nowMillis() {
        return nowMillis;
    }

    void after(long millis, Runnable action) {
        due.add(new Event(nowMillis + millis, sequence++, action));
    }

    void every(long millis, BooleanSupplier repeat) {
        after(millis, () -> {
            if (repeat.getAsBoolean()) {
                every(millis, repeat);
            }
        });
    }

    void run(long millis) {
        long endMillis = nowMillis + millis;
        while (due.peek().atMillis() <= endMillis) {
            Event event = due.poll();
            nowMillis = event.atMillis();
            event.action().run();
        }
        nowMillis = endMillis;
    }
}
