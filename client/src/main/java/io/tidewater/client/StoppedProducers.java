package io.tidewater.client;

import io.tidewater.core.protocol.WriteStatus;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a client's producers knew when they stopped. Under overload thousands stop and are opened again, and with this that takes
 * one status call in place of three. An entry that is missing or out of date only costs those calls. Any thread may call.
 */
final class StoppedProducers {
    private static final int MAX_ENTRIES = 1 << 16;

    /** @param latest of the last batch that the producer knew to be replicated, if any */
    record Memory(ProducerClaim hold, @Nullable WriteStatus latest) {
        /** The status of the ID's latest batch, if it is still that one. */
        @Nullable
        WriteStatus latestAt(WriteStatus opened) {
            return latest != null
                            && latest.incarnation() == opened.incarnation()
                            && latest.nextSequence() == opened.nextSequence()
                    ? latest
                    : null;
        }
    }

    private record Key(long tableId, String producerId) {}

    private final SequencedMap<Key, Memory> byId = new LinkedHashMap<>();

    synchronized void put(long tableId, String producerId, Memory memory) {
        byId.putLast(new Key(tableId, producerId), memory);
        if (byId.size() > MAX_ENTRIES) {
            byId.pollFirstEntry();
        }
    }

    synchronized @Nullable Memory take(long tableId, String producerId) {
        return byId.remove(new Key(tableId, producerId));
    }
}
