package io.tidewater.client;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The batches that stopped producers have left with the outcome "unknown", until their IDs are opened again. */
final class Doubts {
    private record Key(long tableId, String producerId) {}

    private record Batches(Hold hold, long first, long last) {}

    private final Map<Key, Batches> open = new ConcurrentHashMap<>();

    /** A producer's batches fail in order. */
    void add(long tableId, String producerId, long sequence, Hold hold) {
        open.merge(
                new Key(tableId, producerId),
                new Batches(hold, sequence, sequence),
                (known, next) -> known.hold.equals(hold) ? new Batches(hold, known.first, sequence) : next);
    }

    void forget(long tableId, String producerId) {
        open.remove(new Key(tableId, producerId));
    }

    /** What the attempts of such a batch carried. */
    Optional<Hold> holdOf(long tableId, String producerId, long sequence) {
        return Optional.ofNullable(open.get(new Key(tableId, producerId)))
                .filter(batches -> batches.first <= sequence && sequence <= batches.last)
                .map(Batches::hold);
    }
}
