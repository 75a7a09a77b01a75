package io.tidewater.control.state;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link StateDelta}s, each encoded once. A node that is behind gets those that it lacks from here, instead
 * of the whole state. One thread owns it.
 */
public final class DeltaBuffer {
    private static final int MAX_CHANGES = 1_024;
    private static final long MAX_BYTES = 4 << 20;

    private final NavigableMap<Long, byte[]> byBaseVersion = new TreeMap<>();
    private long sizeBytes;
    private ControlState state;
    private byte @Nullable [] whole;

    public DeltaBuffer(ControlState state) {
        this.state = state;
    }

    /** Applies a change, unless it is for another version, and returns the resulting state. */
    public ControlState take(StateDelta change, byte[] encoded) {
        ControlState next = change.advance(state);
        if (next.version() == state.version()) {
            return state;
        }
        if (change.baseVersion() == 0) {
            // The earlier changes do not lead up to a whole state.
            byBaseVersion.clear();
            sizeBytes = 0;
            whole = encoded;
        } else {
            byBaseVersion.put(change.baseVersion(), encoded);
            sizeBytes += encoded.length;
            whole = null;
        }
        while (byBaseVersion.size() > MAX_CHANGES || sizeBytes > MAX_BYTES) {
            sizeBytes -= byBaseVersion.pollFirstEntry().getValue().length;
        }
        state = next;
        return state;
    }

    /** What brings a node at this version up to date: changes, oldest first, or else the whole state. */
    public List<byte[]> since(long version) {
        if (version >= state.version() || byBaseVersion.containsKey(version)) {
            return List.copyOf(byBaseVersion.tailMap(version).values());
        }
        if (whole == null) {
            whole = StateDelta.whole(state).encode();
        }
        return List.of(whole);
    }
}
