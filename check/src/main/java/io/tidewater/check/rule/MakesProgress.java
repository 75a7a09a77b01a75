package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;

/** The cluster fails over, recovers once faults stop, and keeps its processes running. */
final class MakesProgress implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case Event.Stalled _ -> violations.add("The cluster stalled");
            case Event.Exited exited -> violations.add(exited.process() + " ended by itself");
            default -> {}
        }
    }
}
