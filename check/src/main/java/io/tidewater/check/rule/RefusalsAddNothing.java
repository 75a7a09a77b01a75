package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Write;
import java.util.BitSet;

/** Every batch in the table was sent in at least one request whose outcome was not {@code not_written}. */
final class RefusalsAddNothing implements Rule {
    private final BitSet mayBeWritten = new BitSet();
    private boolean allRecorded;

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof Write write && !write.call().addedNothing()) {
            mayBeWritten.set(Math.toIntExact(write.batch().id()));
        }
        // A history that was cut short lacks the requests that were still under way.
        allRecorded = entry.event() instanceof Event.AllDisksLost || entry.event() instanceof Event.Finished;
    }

    @Override
    public void endEra(Ledger ledger, Violations violations) {
        if (allRecorded) {
            ledger.batches().stream()
                    .filter(placed ->
                            !mayBeWritten.get(Math.toIntExact(placed.batch().id())))
                    .forEach(placed -> violations.add("Every request for this batch was refused: " + placed));
        }
    }
}
