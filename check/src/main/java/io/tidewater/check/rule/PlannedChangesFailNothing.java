package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Write;
import org.jspecify.annotations.Nullable;

/**
 * While one node is restarted or drained and nothing else is wrong, no other node turns a write away as unavailable.
 * A write that used up its time is left out, since that can be the machine's doing.
 */
final class PlannedChangesFailNothing implements Rule {
    private static final long AMPLE_TIMEOUT_MILLIS = 1_000;

    private boolean calm = true;
    private long calmSinceMicros;
    private @Nullable String changing;

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case Event.Fault fault -> {
                changing = calm && fault.planned() ? fault.detail() : null;
                calm = false;
            }
            case Event.Recovered _ -> {
                changing = null;
                calm = true;
                calmSinceMicros = entry.micros();
            }
            case Write write
            when changing != null && !write.call().node().equals(changing) -> {
                long startMicros = write.call().startMicros();
                if (write.call().failedWith("UNAVAILABLE")
                        && startMicros > calmSinceMicros
                        && write.timeoutMillis() >= AMPLE_TIMEOUT_MILLIS
                        && (entry.micros() - startMicros) / 1_000 < write.timeoutMillis() / 2) {
                    violations.add("A write failed because of a planned change to " + changing);
                }
            }
            default -> {}
        }
    }
}
