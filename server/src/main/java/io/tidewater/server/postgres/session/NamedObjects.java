package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A connection's prepared statements, or its portals. The unnamed one is replaced freely, and no other. */
public final class NamedObjects<T> {
    private record Entry<T>(T value, MemoryReservation memory, long serial) {}

    /** Text takes up to two bytes a character, and what is parsed from it a little more. */
    private static final int EXPANSION = 3;

    /** With the message itself, and the columns and the batch that an INSERT makes of it. */
    private static final long PEAK_EXPANSION = EXPANSION + 3;

    private final Map<String, Entry<T>> entries = new HashMap<>();
    private final String kind;
    private final int limit;
    private final SqlState unknown;
    private final SqlState duplicate;
    private final Consumer<T> release;
    private long nextSerial;

    NamedObjects(String kind, int limit, SqlState unknown, SqlState duplicate, Consumer<T> release) {
        this.kind = kind;
        this.limit = limit;
        this.unknown = unknown;
        this.duplicate = duplicate;
        this.release = release;
    }

    /** {@code memory} comes empty, and covers the message that made the value for as long as that is kept. */
    public void put(String name, T value, MemoryReservation memory, int messageBytes) {
        if (name.isEmpty()) {
            remove(name);
        } else if (entries.containsKey(name)) {
            throw duplicate.error("The %s \"%s\" already exists".formatted(kind, name));
        } else if (entries.size() >= limit) {
            throw SqlState.LIMIT_EXCEEDED.error("A connection can have %s %ss; close some".formatted(limit, kind));
        }
        memory.requirePossible(PEAK_EXPANSION * messageBytes);
        memory.resize(name.isEmpty() && messageBytes < Short.MAX_VALUE ? 0 : (long) EXPANSION * messageBytes);
        entries.put(name, new Entry<>(value, memory, nextSerial++));
    }

    public T get(String name) {
        Entry<T> entry = entries.get(name);
        if (entry == null) {
            throw unknown.error("The %s \"%s\" does not exist".formatted(kind, name));
        }
        return entry.value();
    }

    public void remove(String name) {
        Entry<T> entry = entries.remove(name);
        if (entry != null) {
            entry.memory().close();
            release.accept(entry.value());
        }
    }

    void removeIf(Predicate<T> unwanted) {
        for (String name : entries.keySet().toArray(String[]::new)) {
            if (unwanted.test(get(name))) {
                remove(name);
            }
        }
    }

    /** Divides the entries so far from those to come. */
    long mark() {
        return nextSerial;
    }

    void removeSince(long mark) {
        Map.copyOf(entries).forEach((name, entry) -> {
            if (entry.serial() >= mark) {
                remove(name);
            }
        });
    }

    List<String> names() {
        return entries.keySet().stream().filter(name -> !name.isEmpty()).toList();
    }
}
