package io.tidewater.sim.edits;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A partition's replicated records, and the state that follows from them. The log's own simulation shows that they are kept. */
final class Log {
    sealed interface Entry {}

    record Batch(Request request, Values values) implements Entry {}

    record Fence(int producer, int generation) implements Entry {}

    record Reserve(Request request) implements Entry {}

    /** Once this is in the catalog, the reservation's edit has been committed or never will be. */
    record Close(Reservation reservation) implements Entry {}

    /** Ends a reservation. With an edit's end, it uses the sequence and tells readers of that edit; with 0 it frees the sequence. */
    record Settle(Reservation reservation, long editEnd) implements Entry {}

    /** The first record after a restore. */
    record Start(long editEnd) implements Entry {}

    /** A position that a restore has leapt over. */
    record Gap() implements Entry {}

    /** @param editEnd 0 for a batch */
    record Written(Request request, long editEnd) {}

    final int partition;
    final List<Entry> entries = new ArrayList<>();
    final List<Row> rows = new ArrayList<>();
    /** Whether each has been closed. */
    final Map<Reservation, Boolean> reservations = new LinkedHashMap<>();

    private final Map<Integer, List<Written>> written = new HashMap<>();
    private final Map<Integer, Integer> generations = new HashMap<>();
    private long announced;

    Log(int partition, List<Entry> first) {
        this.partition = partition;
        first.forEach(this::append);
    }

    void append(Entry entry) {
        entries.add(entry);
        switch (entry) {
            case Batch(Request request, Values values) -> {
                rows.add(new Row(partition, end(), 0, values));
                written(request.producer()).add(new Written(request, 0));
            }
            case Fence(int producer, int generation) -> generations.put(producer, generation);
            case Reserve(Request request) -> reservations.put(new Reservation(partition, end(), request), false);
            case Close(Reservation reservation) -> reservations.put(reservation, true);
            case Settle(Reservation reservation, long editEnd) -> {
                reservations.remove(reservation);
                if (editEnd > 0) {
                    written(reservation.request().producer()).add(new Written(reservation.request(), editEnd));
                    announced = Math.max(announced, editEnd);
                }
            }
            case Start(long editEnd) -> announced = editEnd;
            case Gap _ -> {}
        }
    }

    int end() {
        return entries.size();
    }

    /** The end of the latest edit that this partition knows of. Its leader gives it with every position. */
    long announced() {
        return announced;
    }

    /** By sequence. */
    List<Written> written(int producer) {
        return written.computeIfAbsent(producer, _ -> new ArrayList<>());
    }

    int generation(int producer) {
        return generations.getOrDefault(producer, 0);
    }

    Optional<Reservation> reservationOf(int producer) {
        return reservations.keySet().stream()
                .filter(reservation -> reservation.request().producer() == producer)
                .findFirst();
    }

    boolean isOpen(Reservation reservation) {
        return !reservations.getOrDefault(reservation, true);
    }
}
