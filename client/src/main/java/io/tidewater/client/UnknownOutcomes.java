package io.tidewater.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The batches that stopped producers have left with the outcome "unknown". A caller may ask about one at any time, so each
 * such producer keeps a small entry for as long as the client lives.
 */
final class UnknownOutcomes {
    private record Key(long tableId, String producerId) {}

    private record Sequences(long first, long last) {}

    private final Map<Key, Map<ProducerClaim, Sequences>> byId = new HashMap<>();

    /** A producer's batches fail in order. */
    synchronized void add(long tableId, String producerId, long sequence, ProducerClaim hold) {
        byId.computeIfAbsent(new Key(tableId, producerId), _ -> new LinkedHashMap<>())
                .merge(hold, new Sequences(sequence, sequence), (known, _) -> new Sequences(known.first, sequence));
    }

    /** What the attempts carried, for each producer that left this sequence unknown. */
    synchronized List<ProducerClaim> holdsOf(long tableId, String producerId, long sequence) {
        List<ProducerClaim> holds = new ArrayList<>();
        byId.getOrDefault(new Key(tableId, producerId), Map.of()).forEach((hold, sequences) -> {
            if (sequences.first <= sequence && sequence <= sequences.last) {
                holds.add(hold);
            }
        });
        return holds;
    }
}
