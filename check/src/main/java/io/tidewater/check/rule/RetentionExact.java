package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.RecentIncrement;
import io.tidewater.check.history.Event.RecentRead;
import io.tidewater.check.history.Span;

/**
 * Retention removes only the oldest rows, none before its time, and the same from a view. An earlier cut is whole or
 * refused, and so are the rows since it.
 */
final class RetentionExact implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case RecentRead read when read.call().succeeded() -> judge(read, violations);
            case RecentIncrement read when read.call().succeeded() -> judge(read, violations);
            default -> {}
        }
    }

    private static void judge(RecentIncrement read, Violations violations) {
        Span found = read.table();
        if (!found.hasNoGap()
                || !found.includes(read.owed())
                || (found.rows() > 0 && found.first() != read.firstNumber())) {
            violations.add("A read with since gave other rows than those after its cut, and not CUT_EXPIRED");
        } else if (!read.view().equals(found)) {
            violations.add("The view and its table differ");
        }
    }

    private static void judge(RecentRead read, Violations violations) {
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
