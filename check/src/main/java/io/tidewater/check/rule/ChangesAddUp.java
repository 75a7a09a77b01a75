package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.ViewChanges;
import java.util.List;
import java.util.stream.Stream;

/** A view's changes lead from its rows at one cut to those at the next. */
final class ChangesAddUp implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof ViewChanges changes) || !changes.call().succeeded()) {
            return;
        }
        if (!changes.before().containsAll(changes.taken())) {
            violations.add("The changes take away a row that the view did not have");
        } else if (!sumOf(changes.before(), changes.added()).equals(sumOf(changes.after(), changes.taken()))) {
            violations.add("The changes do not lead to the view's rows");
        }
    }

    private static List<String> sumOf(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).sorted().toList();
    }
}
