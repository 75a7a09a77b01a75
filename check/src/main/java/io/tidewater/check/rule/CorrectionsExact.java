package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.KeyedRead;
import io.tidewater.check.history.Event.KeyedWrite;
import io.tidewater.check.history.Reading;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A table with a primary key, its view and its search show each key's highest version at the cut. Its changes are the difference
 * between two cuts.
 */
final class CorrectionsExact implements Rule {
    private static final Comparator<Row> RANK = Comparator.<Row>comparingInt(row -> row.reading.version())
            .thenComparingInt(Row::partition)
            .thenComparingLong(Row::position);

    private record Row(Reading reading, int partition, long position) {}

    private final Map<String, Set<Row>> tables = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case KeyedWrite write
            when write.call().succeeded() -> {
                long position = write.position();
                for (Reading reading : Reading.ofBatch(write.batch()).reversed()) {
                    rowsOf(write.table()).add(new Row(reading, write.partition(), position--));
                }
            }
            case KeyedRead read
            when read.call().succeeded() -> judge(read, Objects.requireNonNull(read.cut()), violations);
            default -> {}
        }
    }

    private Set<Row> rowsOf(String table) {
        return tables.computeIfAbsent(table, _ -> new HashSet<>());
    }

    private void judge(KeyedRead read, long[] cut, Violations violations) {
        Set<Row> written = rowsOf(read.table());
        if (read.at() == null
                ? written.stream().anyMatch(row -> row.position > cut[row.partition])
                : !within(written, read.at()).equals(within(written, cut))) {
            violations.add("The answer is at another cut than was asked for");
        }
        Set<Row> now = winners(within(written, cut));
        Set<Row> before = read.since() == null ? Set.of() : winners(within(written, read.since()));
        List<List<Long>> owed = Stream.concat(linesOf(read, now, before, 1), linesOf(read, before, now, -1))
                .toList();
        if (owed.size() != read.lines() || Reading.hashOf(owed) != read.hash()) {
            violations.add("By %s, its %d lines are not the %d that the winners give"
                    .formatted(read.form(), read.lines(), owed.size()));
        }
    }

    private static List<Row> within(Set<Row> rows, long[] cut) {
        return rows.stream().filter(row -> row.position <= cut[row.partition]).toList();
    }

    private static Set<Row> winners(List<Row> rows) {
        return Set.copyOf(rows.stream()
                .collect(Collectors.toMap(
                        row -> List.of(row.reading.meter(), row.reading.slot()),
                        row -> row,
                        BinaryOperator.maxBy(RANK)))
                .values());
    }

    /** What the read shows of those rows that are not among the others. */
    private static Stream<List<Long>> linesOf(KeyedRead read, Set<Row> rows, Set<Row> others, long sign) {
        Stream<Reading> readings = rows.stream()
                .filter(row -> !others.contains(row))
                .map(Row::reading)
                .filter(reading -> switch (read.form()) {
                    case TABLE, VIEW -> true;
                    case METER -> reading.meter() == read.subject();
                    case FEEDER -> reading.feeder() == read.subject();
                    case SEARCH -> reading.leaks();
                });
        if (read.form() != KeyedRead.Form.VIEW) {
            return readings.map(reading -> line(reading.meter(), reading.slot(), reading.wh(), sign));
        }
        return readings
                .collect(Collectors.groupingBy(Reading::feeder, Collectors.summarizingLong(Reading::wh)))
                .entrySet()
                .stream()
                .map(group -> line(
                        group.getKey(),
                        group.getValue().getSum(),
                        group.getValue().getMax(),
                        sign));
    }

    private static List<Long> line(long... values) {
        return LongStream.of(values).boxed().toList();
    }
}
