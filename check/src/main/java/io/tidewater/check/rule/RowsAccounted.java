package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Removal;
import io.tidewater.check.history.Event.Rewrite;
import io.tidewater.check.history.Event.TrialRead;
import io.tidewater.check.history.Event.TrialWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A trial's table has the rows that were written, with each value under the name that its writer gave, less exactly
 * those that a SELECT gave for the condition of each DELETE and ERASE, and with each UPDATE and REPLACE WHERE applied once. A stale read may lack rows, but has no others.
 */
final class RowsAccounted implements Rule {
    private final Map<String, Set<String>> tables = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case TrialWrite write
            when write.call().succeeded() -> rowsOf(write.table()).addAll(write.rows());
            case Removal removal
            when removal.call().succeeded() -> {
                removal.selected().forEach(rowsOf(removal.table())::remove);
                long surplus = removal.count() - removal.selected().size();
                // An ERASE counts deleted rows too.
                if (surplus < 0 || (surplus > 0 && !removal.erases())) {
                    violations.add("It counts other rows than a SELECT gave");
                }
            }
            case Rewrite rewrite
            when rewrite.call().succeeded() -> {
                rewrite.old().forEach(rowsOf(rewrite.table())::remove);
                rowsOf(rewrite.table()).addAll(rewrite.rows());
                if (rewrite.count() != rewrite.rows().size()) {
                    violations.add("It counts other rows than a SELECT gave");
                }
            }
            case TrialRead read when read.call().succeeded() -> compare(read, violations);
            default -> {}
        }
    }

    private void compare(TrialRead read, Violations violations) {
        Set<String> missing = new HashSet<>(rowsOf(read.table()));
        List<String> surplus = new ArrayList<>(read.rows());
        missing.removeIf(surplus::remove);
        if (!surplus.isEmpty() || !(missing.isEmpty() || read.behind())) {
            violations.add("It must not have %s, and lacks %s".formatted(surplus, missing));
        }
    }

    private Set<String> rowsOf(String table) {
        return tables.computeIfAbsent(table, _ -> new HashSet<>());
    }
}
