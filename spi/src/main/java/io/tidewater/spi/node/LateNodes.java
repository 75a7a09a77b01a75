package io.tidewater.spi.node;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The nodes that this one has lately had to do without, whatever the controller thinks of them: they may be paused, or
 * cut off from this node alone. It is a hint for choosing whom to ask. Any thread may call.
 */
public final class LateNodes {
    /** By then, fetching a node's files from the store is likely to be quicker than waiting on. */
    private static final long SILENT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A node that is no longer asked cannot show that it is back. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Spell(long firstNanos, long lastNanos) {}

    private final Map<String, Spell> spells = new ConcurrentHashMap<>();

    /** It has not answered a question that was put at this time. */
    public void missed(String nodeId, long askedNanos) {
        long now = System.nanoTime();
        spells.merge(nodeId, new Spell(askedNanos, now), (known, _) -> new Spell(known.firstNanos(), now));
    }

    public void answered(String nodeId) {
        if (!spells.isEmpty()) {
            spells.remove(nodeId);
        }
    }

    public Set<String> late() {
        return lateFor(0);
    }

    /** Those that have been late for long. */
    public Set<String> silent() {
        return lateFor(SILENT_NANOS);
    }

    private Set<String> lateFor(long nanos) {
        if (spells.isEmpty()) {
            return Set.of();
        }
        long now = System.nanoTime();
        spells.values().removeIf(spell -> now - spell.lastNanos() > MEMORY_NANOS);
        return spells.entrySet().stream()
                .filter(spell -> now - spell.getValue().firstNanos() >= nanos)
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }
}
