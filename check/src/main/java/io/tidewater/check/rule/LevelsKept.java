package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Write;

/** An acknowledgment has at least the level asked for, and a replicated batch is where it said. */
final class LevelsKept implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Write write)) {
            return;
        }
        if (write.call().succeeded() && !write.reaches(write.asked())) {
            violations.add("The level is below the one asked for");
        }
        if (write.reaches(AckLevel.REPLICATED) && ledger.covers(entry)) {
            if (ledger.find(write.batch()) == null) {
                violations.add("A replicated batch is not in the table");
            } else if (write.receipt() != null && !ledger.holds(write.receipt())) {
                violations.add("A replicated batch is elsewhere: " + ledger.find(write.batch()));
            }
        }
    }
}
