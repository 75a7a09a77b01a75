package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Write;
import java.util.ArrayDeque;
import java.util.Deque;

/** An accepted batch is lost only around an abrupt fault. Planned stops, moves and the store's faults lose none. */
final class AcceptedKept implements Rule {
    /** How long a batch may take to replicate, and so how long before a fault it may have been accepted. */
    private static final long REPLICATION_MICROS = 3_000_000;

    private final Deque<Entry> awaitingExcuse = new ArrayDeque<>();
    private long calmSinceMicros;

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        while (!awaitingExcuse.isEmpty() && awaitingExcuse.getFirst().micros() + REPLICATION_MICROS < entry.micros()) {
            violations.add("An accepted batch was lost with no abrupt fault: "
                    + awaitingExcuse.removeFirst().toJson());
        }
        switch (entry.event()) {
            case Event.Fault fault
            when fault.abrupt() -> {
                awaitingExcuse.clear();
                calmSinceMicros = Long.MAX_VALUE;
            }
            case Event.Recovered _ -> calmSinceMicros = Math.min(calmSinceMicros, entry.micros());
            case Write write
            when write.reached() == AckLevel.ACCEPTED
                    && write.receipt() != null
                    && write.call().startMicros() >= calmSinceMicros
                    && ledger.covers(entry)
                    && !ledger.holds(write.receipt()) -> awaitingExcuse.add(entry);
            default -> {}
        }
    }
}
