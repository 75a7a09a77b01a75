package io.tidewater.objects.cache;

import io.tidewater.core.Rendezvous;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a node has lately written or holds for their writer, and which of its own to copy next. Those that a
 * query has read come first. It does no I/O and reads no clock. Any thread may call.
 */
final class RecentObjects {
    static final long RECENT_MILLIS = TimeUnit.MINUTES.toMillis(30);
    /** While the store is quick a lost copy costs little, so copies may take only this much. */
    static final long PACED_BYTES_PER_MILLI = 4_000;

    static final long MAX_CREDIT_BYTES = 128 << 20;
    /** Many files are merged away within this time. */
    static final long UNREAD_DELAY_MILLIS = 2_000;

    private static final long RETRY_MILLIS = 10_000;
    private static final int MAX_OBJECTS = 4_096;

    record Copy(String key, long sizeBytes, String standby) {}

    private static final class Entry {
        final String key;
        final long sizeBytes;
        final long sinceMillis;
        final boolean own;
        boolean read;
        long dueMillis;

        @Nullable
        String standby;

        Entry(String key, long sizeBytes, long sinceMillis, boolean own) {
            this.key = key;
            this.sizeBytes = sizeBytes;
            this.sinceMillis = sinceMillis;
            this.own = own;
            this.dueMillis = sinceMillis + UNREAD_DELAY_MILLIS;
        }

        boolean wantsCopy() {
            return own && standby == null;
        }
    }

    /** The oldest comes first. */
    private final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

    private List<String> others = List.of();
    private long creditBytes = MAX_CREDIT_BYTES;
    private long creditedMillis;

    RecentObjects(long nowMillis) {
        creditedMillis = nowMillis;
    }

    synchronized void add(String key, long sizeBytes, boolean own, long nowMillis) {
        entries.putIfAbsent(key, new Entry(key, sizeBytes, nowMillis, own));
        if (entries.size() > MAX_OBJECTS) {
            entries.pollFirstEntry();
        }
    }

    synchronized boolean contains(String key) {
        return entries.containsKey(key);
    }

    /** Returns whether that makes a copy due. */
    synchronized boolean noteRead(String key) {
        Entry entry = entries.get(key);
        if (entry == null || entry.read) {
            return false;
        }
        entry.read = true;
        entry.dueMillis = entry.sinceMillis;
        return entry.wantsCopy();
    }

    /** Returns the node that holds its copy, if any. */
    synchronized @Nullable String remove(String key) {
        Entry entry = entries.remove(key);
        return entry == null ? null : entry.standby;
    }

    /** Takes the other nodes that could read this one's objects in its place, and returns whether they have changed. */
    synchronized boolean setOthers(List<String> nodes) {
        if (nodes.equals(others)) {
            return false;
        }
        others = nodes;
        for (Entry entry : entries.values()) {
            if (entry.standby != null && !entry.standby.equals(standbyOf(entry.key))) {
                entry.standby = null;
            }
        }
        return true;
    }

    /** The nodes that would hold a copy of an object, whichever node wrote it. */
    synchronized List<String> holdersOf(String key) {
        return others.stream().sorted(Rendezvous.orderFor(key)).limit(2).toList();
    }

    /** Whether any copy is due, now or once there is credit. */
    synchronized boolean hasWork() {
        return !others.isEmpty() && entries.values().stream().anyMatch(Entry::wantsCopy);
    }

    /** The smallest object that is due, since each one that is missing costs a round trip to the store. */
    synchronized @Nullable Copy next(boolean storeIsSlow, long nowMillis) {
        entries.values().removeIf(entry -> nowMillis - entry.sinceMillis > RECENT_MILLIS);
        creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + (nowMillis - creditedMillis) * PACED_BYTES_PER_MILLI);
        creditedMillis = nowMillis;
        Entry smallest = entries.values().stream()
                .filter(entry -> entry.wantsCopy() && nowMillis >= entry.dueMillis)
                .filter(entry -> entry.sizeBytes <= creditBytes || (storeIsSlow && entry.read))
                .min(Comparator.comparing((Entry entry) -> !entry.read).thenComparingLong(entry -> entry.sizeBytes))
                .orElse(null);
        String standby = smallest == null ? null : standbyOf(smallest.key);
        if (smallest == null || standby == null) {
            return null;
        }
        creditBytes = Math.max(0, creditBytes - smallest.sizeBytes);
        return new Copy(smallest.key, smallest.sizeBytes, standby);
    }

    /** Returns false if the object has been removed meanwhile. */
    synchronized boolean copied(Copy copy) {
        Entry entry = entries.get(copy.key());
        if (entry != null && copy.standby().equals(standbyOf(copy.key()))) {
            entry.standby = copy.standby();
        }
        return entry != null;
    }

    synchronized void failed(Copy copy, long nowMillis) {
        Entry entry = entries.get(copy.key());
        if (entry != null) {
            entry.dueMillis = nowMillis + RETRY_MILLIS;
        }
    }

    /** The node that scans and views turn to when the writer is gone. */
    private @Nullable String standbyOf(String key) {
        return Rendezvous.first(others, key).orElse(null);
    }
}
