package io.tidewater.server.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves senders in turn, the same bytes for each, and each one's items in order. A sender that has not had its share lately
 * goes before all who have, so a quiet one waits for no flood. One thread at a time uses it.
 */
final class FairQueue<T> {
    private static final int TURN_BYTES = 16 << 10;

    /**
     * A round serves about this many items at most, or one for each sender. Whole turns of tiny items would make a crowd's
     * round take seconds, and hide from each sender that sending more only makes it wait longer. See journal/giving-up.md.
     */
    private static final int ROUND_ITEMS = 512;

    private final ToIntFunction<T> sizeBytes;
    private final Map<Object, Sender<T>> senders = new HashMap<>();

    /** Every sender, in turn. One stays until it has paid for its last item, or it would come back as a quiet one. */
    private final Deque<Sender<T>> round = new ArrayDeque<>();

    /** Those whose item came when they had the credit for it and nothing waiting. */
    private final Deque<Sender<T>> quiet = new ArrayDeque<>();

    private long waitingBytes;

    private static final class Sender<T> {
        final Object key;
        final Deque<T> items = new ArrayDeque<>(2);
        long creditBytes = TURN_BYTES;

        Sender(Object key) {
            this.key = key;
        }
    }

    /** Every item's size must be positive. */
    FairQueue(ToIntFunction<T> sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    boolean isQuiet(Object key, T item) {
        Sender<T> sender = senders.get(key);
        return creditFor(item) <= (sender == null ? TURN_BYTES : sender.items.isEmpty() ? sender.creditBytes : 0);
    }

    void add(Object key, T item) {
        boolean isQuiet = isQuiet(key, item);
        Sender<T> sender = senders.computeIfAbsent(key, _ -> {
            round.add(new Sender<>(key));
            return round.getLast();
        });
        if (isQuiet) {
            quiet.add(sender);
        }
        sender.items.add(item);
        waitingBytes += sizeBytes.applyAsInt(item);
    }

    /** The next item, or null if there is none, or if only a quiet sender's will do and none has any. */
    @Nullable
    T poll(boolean onlyQuiet) {
        while (waitingBytes > 0 && !(onlyQuiet && quiet.isEmpty())) {
            Sender<T> sender = quiet.isEmpty() ? round.getFirst() : quiet.getFirst();
            if (sender.creditBytes > 0 && !sender.items.isEmpty()) {
                T item = sender.items.remove();
                sender.creditBytes -= creditFor(item);
                waitingBytes -= sizeBytes.applyAsInt(item);
                return item;
            }
            if (!quiet.isEmpty()) {
                quiet.remove();
            } else if (sender.creditBytes > 0) {
                senders.remove(round.remove().key);
            } else {
                sender.creditBytes += TURN_BYTES;
                round.add(round.remove());
            }
        }
        if (waitingBytes == 0) {
            senders.clear();
            quiet.clear();
            round.clear();
        }
        return null;
    }

    /** Takes out the items that meet the test, and behind each of them its sender's that meet the other. */
    List<T> remove(Predicate<T> test, Predicate<T> follows) {
        List<T> removed = new ArrayList<>();
        for (Sender<T> sender : senders.values()) {
            int before = removed.size();
            sender.items.removeIf(
                    item -> (test.test(item) || (removed.size() > before && follows.test(item))) && removed.add(item));
        }
        removed.forEach(item -> waitingBytes -= sizeBytes.applyAsInt(item));
        return removed;
    }

    private int creditFor(T item) {
        return Math.max(sizeBytes.applyAsInt(item), TURN_BYTES * Math.min(senders.size(), ROUND_ITEMS) / ROUND_ITEMS);
    }
}
