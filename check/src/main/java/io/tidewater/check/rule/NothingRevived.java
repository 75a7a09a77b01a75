package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.FadingRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Without a write, no row appears that an earlier read lacked, whatever retention takes. */
final class NothingRevived implements Rule {
    private final Map<String, List<String>> shown = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof FadingRead read && read.call().succeeded()) {
            List<String> before = shown.put(read.table(), read.rows());
            if (before != null && !before.containsAll(read.rows())) {
                violations.add("A dead row is live again. The read before gave " + before);
            }
        }
    }
}
