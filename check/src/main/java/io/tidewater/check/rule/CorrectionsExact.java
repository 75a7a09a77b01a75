package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.KeyedDelete;
import io.tidewater.check.history.Event.KeyedRead;
import io.tidewater.check.history.Event.KeyedWrite;
import io.tidewater.check.history.ObservedRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A table with a primary key, its view and its search show each key's highest version at the cut, unless that was deleted. Its changes are the difference
 * between two cuts. An erased row is as if it had never been written, but an earlier cut, or the changes since one, lack it only if the read has asked for that.
 */
final class CorrectionsExact implements Rule {
    private static final Comparator<Row> RANK = Comparator.<Row>comparingInt(row -> row.reading.version())
            .thenComparingInt(Row::partition)
            .thenComparingLong(Row::position);

    private record Row(ObservedRead reading, int partition, long position) {}

    private final Map<String, Set<Row>> tables = new HashMap<>();

    /** By table, the rows that each DELETE found. */
    private final Map<String, List<List<Row>>> deletes = new HashMap<>();

    /** Likewise for each ERASE. */
    private final Map<String, List<Set<Row>>> erases = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case KeyedWrite write
            when write.call().succeeded() -> {
                long position = write.position();
                for (ObservedRead reading : ObservedRead.ofBatch(write.batch()).reversed()) {
                    rowsOf(write.table()).add(new Row(reading, write.partition(), position--));
                }
            }
            case KeyedDelete delete
            when delete.call().succeeded() -> {
                List<List<Row>> earlier = deletesOf(delete.table());
                if (!delete.isRepeat()) {
                    earlier.add(live(delete.table(), List.copyOf(unerased(delete.table(), 0)), earlier.size()).stream()
                            .filter(row -> row.reading.feeder() == delete.feeder())
                            .toList());
                }
                if (earlier.getLast().size() != delete.rows()) {
                    violations.add("A DELETE of %s rows counts %s"
                            .formatted(earlier.getLast().size(), delete.rows()));
                }
            }
            case Event.KeyedErase erase
            when erase.call().succeeded() -> {
                Set<Row> found = unerased(erase.table(), 0);
                found.removeIf(row -> row.reading.meter() != erase.meter());
                erases.computeIfAbsent(erase.table(), _ -> new ArrayList<>()).add(found);
                if (found.size() != erase.rows()) {
                    violations.add("An ERASE of %s rows counts %s".formatted(found.size(), erase.rows()));
                }
            }
            case KeyedRead read when read.call().succeeded() -> judge(read, cutOf(read), violations);
            default -> {}
        }
    }

    /** PostgreSQL gives the cut in a second call, which can fail. The rows are then judged by the cut that was asked for. */
    private long[] cutOf(KeyedRead read) {
        long[] known = read.cut() != null ? read.cut() : read.at();
        int lastPartition =
                rowsOf(read.table()).stream().mapToInt(Row::partition).max().orElse(0);
        return known != null
                ? known
                : LongStream.rangeClosed(0, lastPartition)
                        .map(_ -> Long.MAX_VALUE)
                        .toArray();
    }

    private Set<Row> rowsOf(String table) {
        return tables.computeIfAbsent(table, _ -> new HashSet<>());
    }

    /** The rows that were written, less those of all ERASEs but the last few. */
    private Set<Row> unerased(String table, int ignoredCount) {
        Set<Row> rows = new HashSet<>(rowsOf(table));
        erases.getOrDefault(table, List.of()).reversed().stream()
                .skip(ignoredCount)
                .forEach(rows::removeAll);
        return rows;
    }

    private void judge(KeyedRead read, long[] cut, Violations violations) {
        Set<Row> written = unerased(read.table(), read.erasesAfterCut());
        if (read.at() == null
                ? written.stream().anyMatch(row -> row.position > cut[row.partition])
                : !within(written, read.at()).equals(within(written, cut))) {
            violations.add("The answer is at another cut than was asked for");
        }
        if (read.since() != null && !read.acrossRestore() && lacksErasedRows(read, cut)) {
            violations.add("By %s, changes pass over an ERASE, and do not get CUT_EXPIRED".formatted(read.form()));
        }
        Set<Row> now = live(read.table(), within(written, cut), read.deletesBeforeCut());
        Set<Row> before = read.since() == null
                ? Set.of()
                : live(read.table(), within(written, read.since()), read.deletesBeforeSince());
        List<List<Long>> owed = Stream.concat(linesOf(read, now, before, 1), linesOf(read, before, now, -1))
                .toList();
        if (owed.size() != read.lines() || ObservedRead.hashOf(owed) != read.hash()) {
            violations.add("By %s, its %s lines are not the %s that the winners give"
                    .formatted(read.form(), read.lines(), owed.size()));
        }
    }

    /** Whether either cut would show a row that has been erased since the earlier one was given. */
    private boolean lacksErasedRows(KeyedRead read, long[] cut) {
        Set<Row> written = unerased(read.table(), read.erasesAfterSince());
        Set<Row> erased = new HashSet<>(
                live(read.table(), within(written, Objects.requireNonNull(read.since())), read.deletesBeforeSince()));
        erased.addAll(live(read.table(), within(written, cut), read.deletesBeforeCut()));
        erased.removeAll(unerased(read.table(), 0));
        return linesOf(read, erased, Set.of(), 1).findAny().isPresent();
    }

    private List<List<Row>> deletesOf(String table) {
        return deletes.computeIfAbsent(table, _ -> new ArrayList<>());
    }

    private Set<Row> live(String table, List<Row> rows, int deleteCount) {
        Function<ObservedRead, List<Integer>> version =
                reading -> List.of(reading.meter(), reading.slot(), reading.version());
        Set<List<Integer>> deleted = deletesOf(table).stream()
                .limit(deleteCount)
                .flatMap(List::stream)
                .filter(Set.copyOf(rows)::contains)
                .map(Row::reading)
                .map(version)
                .collect(Collectors.toSet());
        return winners(rows).stream()
                .filter(row -> !deleted.contains(version.apply(row.reading)))
                .collect(Collectors.toSet());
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

    /** What the read shows of these rows, and not of the others. */
    private static Stream<List<Long>> linesOf(KeyedRead read, Set<Row> rows, Set<Row> others, long sign) {
        if (read.form() == KeyedRead.Form.VIEW) {
            List<List<Long>> shared = groupsOf(others, sign).toList();
            return groupsOf(rows, sign).filter(group -> !shared.contains(group));
        }
        return rows.stream()
                .filter(row -> !others.contains(row))
                .map(Row::reading)
                .filter(reading -> switch (read.form()) {
                    case TABLE, VIEW -> true;
                    case METER -> reading.meter() == read.subject();
                    case FEEDER -> reading.feeder() == read.subject();
                    case SEARCH -> reading.leaks();
                })
                .map(reading -> line(reading.meter(), reading.slot(), reading.wh(), sign));
    }

    private static Stream<List<Long>> groupsOf(Set<Row> rows, long sign) {
        return rows.stream()
                .map(Row::reading)
                .collect(Collectors.groupingBy(ObservedRead::feeder, Collectors.summarizingLong(ObservedRead::wh)))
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
