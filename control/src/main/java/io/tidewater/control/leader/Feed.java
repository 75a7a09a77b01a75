package io.tidewater.control.leader;

import io.tidewater.control.state.Change;
import io.tidewater.control.state.ControlState;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest changes, encoded once, from which each node gets those that it lacks. */
final class Feed {
    private static final int MAX_CHANGES = 1_024;
    private static final long MAX_BYTES = 16 << 20;

    private final NavigableMap<Long, byte[]> byBaseVersion = new TreeMap<>();
    private long sizeBytes;
    private ControlState state;
    private byte @Nullable [] whole;

    Feed(ControlState state) {
        this.state = state;
    }

    void add(byte[] change, ControlState next) {
        byBaseVersion.put(state.version(), change);
        sizeBytes += change.length;
        while (byBaseVersion.size() > MAX_CHANGES || sizeBytes > MAX_BYTES) {
            sizeBytes -= byBaseVersion.pollFirstEntry().getValue().length;
        }
        state = next;
        whole = null;
    }

    /** Whether a node at this version must be sent the whole state. */
    boolean needsWhole(long version) {
        return version < state.version() && (version == 0 || !byBaseVersion.containsKey(version));
    }

    List<byte[]> since(long version) {
        if (!needsWhole(version)) {
            return List.copyOf(byBaseVersion.tailMap(version).values());
        }
        if (whole == null) {
            whole = Change.whole(state).encode();
        }
        return List.of(whole);
    }
}
