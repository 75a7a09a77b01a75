package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;

/** A second cluster that is started on the bucket of a running one does not serve. */
final class OneCluster implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof Event.Usurped) {
            violations.add("A second cluster took over the bucket");
        }
    }
}
