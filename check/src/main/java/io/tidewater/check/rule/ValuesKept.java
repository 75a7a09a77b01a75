package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.GaugeRead;
import io.tidewater.check.history.Event.GaugeRead.Found;
import io.tidewater.check.history.Event.GaugeWrite;
import io.tidewater.check.history.Gauge;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * By every path, a read has each value as it was written, whichever type its column had then, and has the row that its
 * token or cut covers. No restore loses a durable one.
 */
final class ValuesKept implements Rule {
    private record Row(String table, Gauge gauge) {}

    private final Set<Row> durable = new HashSet<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case GaugeWrite write
            when write.call().succeeded() && write.level() == AckLevel.DURABLE ->
                durable.add(new Row(write.table(), write.gauge()));
            case GaugeRead read when read.call().succeeded() -> judge(read, violations);
            case GaugeRead read
            when read.call().failedWith(Call.POSITION_LOST)
                    && read.owed() != null
                    && durable.contains(new Row(read.table(), read.owed())) ->
                violations.add("A durable row is called lost");
            default -> {}
        }
    }

    private static void judge(GaugeRead read, Violations violations) {
        List<Gauge> gauges = read.rows().stream().map(Found::gauge).toList();
        read.rows().stream()
                .filter(row -> !isAsWritten(row))
                .findFirst()
                .ifPresent(row -> violations.add("By %s, %s was read as %s"
                        .formatted(read.path(), row.gauge().value(), row.values())));
        if (read.owed() != null && !gauges.contains(read.owed())) {
            violations.add(
                    read.acrossRestore()
                            ? "A token or cut from before a restore was honoured without its row"
                            : "By %s, %s is missing".formatted(read.path(), read.owed()));
        }
        if (gauges.stream().distinct().count() < gauges.size()) {
            violations.add("By %s, a row is there twice".formatted(read.path()));
        }
    }

    private static boolean isAsWritten(Found row) {
        try {
            return row.values().size() == 1
                    && new BigDecimal(row.values().getFirst())
                                    .compareTo(row.gauge().value())
                            == 0;
        } catch (NumberFormatException _) {
            return false;
        }
    }
}
