package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.RecentRead;

/**
 * Retention removes only the oldest rows, none before its time, and the same from a view. An earlier cut is whole or
 * refused.
 */
final class RetentionExact implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof RecentRead read) || !read.call().succeeded()) {
            return;
        }
        if (!read.table().hasNoGap()) {
            violations.add("Rows are missing or doubled between the oldest and the newest");
        } else if (!read.view().equals(read.table())) {
            violations.add("The view and its table differ");
        } else if (read.replay() && !read.table().equals(read.owed())) {
            violations.add("An earlier cut gave other rows, and not CUT_EXPIRED");
        } else if (!read.table().includes(read.owed())) {
            violations.add("A row is gone before its time");
        }
    }
}
