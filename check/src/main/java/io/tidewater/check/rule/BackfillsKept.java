package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.AgedRead;
import io.tidewater.check.history.Event.AgedWrite;
import io.tidewater.check.history.Event.Retention;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A row goes only by a retention that was in force at or after its write, from a table and its view alike, and then
 * does not come back. These calls never overlap.
 */
final class BackfillsKept implements Rule {
    private static final class Table {
        /** The ages of the acknowledged rows, by number. */
        final Map<Long, Integer> written = new HashMap<>();

        final Set<Long> mayGo = new HashSet<>();
        final Set<Long> gone = new HashSet<>();
        int days;
    }

    private final Map<String, Table> tables = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case Retention retention -> {
                Table table = tableOf(retention.table());
                table.days = retention.days();
                release(table);
            }
            case AgedWrite write
            when write.call().succeeded() -> {
                Table table = tableOf(write.table());
                table.written.put(write.number(), write.ageDays());
                release(table);
            }
            case AgedRead read when read.call().succeeded() -> judge(read, tableOf(read.table()), violations);
            default -> {}
        }
    }

    private Table tableOf(String name) {
        return tables.computeIfAbsent(name, _ -> new Table());
    }

    private static void release(Table table) {
        table.written.forEach((number, ageDays) -> {
            if (ageDays >= table.days) {
                table.mayGo.add(number);
            }
        });
    }

    private static void judge(AgedRead read, Table table, Violations violations) {
        Set<Long> found = new HashSet<>(read.numbers());
        List<Long> missing = table.written.keySet().stream()
                .filter(number -> (read.only() == null || read.only().equals(number)) && !found.contains(number))
                .toList();
        if (found.size() < read.numbers().size()
                || (read.only() != null && !Set.of(read.only()).containsAll(found))) {
            violations.add("A row is there twice, or was not asked for");
        } else if (!table.mayGo.containsAll(missing)) {
            violations.add("Of the missing rows %s, only %s were old enough to go".formatted(missing, table.mayGo));
        } else if (!Collections.disjoint(found, table.gone)) {
            violations.add("One of the removed rows %s is back".formatted(table.gone));
        }
        missing.stream().filter(table.mayGo::contains).forEach(table.gone::add);
    }
}
