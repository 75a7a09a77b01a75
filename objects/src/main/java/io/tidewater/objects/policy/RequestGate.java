package io.tidewater.objects.policy;

import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.ObjectStore.Priority;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lets requests into the {@link RequestWindow} by priority, and then in order of arrival. */
final class RequestGate {
    private static final int MAX_WAITING = 10_000;

    private record Waiter(Priority priority, long arrival, CountDownLatch admitted) {}

    private final RequestWindow window;
    private final TreeSet<Waiter> waiting =
            new TreeSet<>(Comparator.comparing(Waiter::priority).thenComparingLong(Waiter::arrival));
    private long arrivals;
    private int inFlight;

    RequestGate(RequestWindow window) {
        this.window = window;
    }

    /** Returns whether the caller got a slot, which it must then {@link #leave}. */
    boolean enter(Priority priority, Deadline deadline) throws InterruptedException {
        Waiter waiter;
        synchronized (this) {
            if (tryEnter(priority)) {
                return true;
            }
            if (waiting.size() >= MAX_WAITING) {
                return false;
            }
            waiter = new Waiter(priority, arrivals++, new CountDownLatch(1));
            waiting.add(waiter);
        }
        try {
            return waiter.admitted().await(deadline.remainingMillis(), TimeUnit.MILLISECONDS) || !withdraw(waiter);
        } catch (InterruptedException e) {
            if (!withdraw(waiter)) {
                leave();
            }
            throw e;
        }
    }

    /** Whoever waits does so because the window has no room at their priority, so this passes nobody unfairly. */
    synchronized boolean tryEnter(Priority priority) {
        boolean admitted = window.admits(priority, inFlight);
        if (admitted) {
            inFlight++;
        }
        return admitted;
    }

    synchronized void leave() {
        inFlight--;
        admitWaiters();
    }

    synchronized void adjust(Consumer<RequestWindow> change) {
        change.accept(window);
        admitWaiters();
    }

    synchronized long refusalMillis() {
        return window.refusalMillis();
    }

    synchronized int windowSize() {
        return window.size();
    }

    synchronized int inFlight() {
        return inFlight;
    }

    synchronized int waiting() {
        return waiting.size();
    }

    private synchronized boolean withdraw(Waiter waiter) {
        return waiting.remove(waiter);
    }

    private void admitWaiters() {
        while (!waiting.isEmpty() && tryEnter(waiting.first().priority())) {
            waiting.removeFirst().admitted().countDown();
        }
    }
}
