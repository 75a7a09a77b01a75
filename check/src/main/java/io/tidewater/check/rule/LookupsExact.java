package io.tidewater.check.rule;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Lookup;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Selection;
import io.tidewater.check.history.Selection.Amounts;
import io.tidewater.check.history.Selection.Shape;
import io.tidewater.check.history.Via;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A short read has exactly its meters' rows up to the cut that it returns, and that cut is one that was asked for. */
final class LookupsExact implements Rule {
    private record Row(long meter, int partition, long position, int amount, long second) {
        long minuteStart() {
            return second - Math.floorMod(second, 60);
        }
    }

    private final Map<Long, List<Row>> rowsByMeter = new HashMap<>();
    private final NavigableMap<Long, List<Row>> rowsBySecond = new TreeMap<>();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        rowsByMeter.clear();
        rowsBySecond.clear();
        for (Placed placed : ledger.batches()) {
            Batch batch = placed.batch();
            for (int line = 0, rows = batch.rows(); line < rows; line++) {
                Row row = new Row(
                        batch.meterOf(line),
                        placed.partition(),
                        placed.first() + line,
                        batch.amountOf(line),
                        batch.secondOf(line));
                rowsByMeter.computeIfAbsent(row.meter(), _ -> new ArrayList<>()).add(row);
                rowsBySecond
                        .computeIfAbsent(row.second(), _ -> new ArrayList<>())
                        .add(row);
            }
        }
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Lookup lookup) || !lookup.call().succeeded() || !ledger.covers(entry)) {
            return;
        }
        long[] cut = lookup.cut();
        if (cut == null) {
            // PostgreSQL gives the cut in a further request, which can fail.
            if (lookup.call().via() != Via.POSTGRES) {
                violations.add("An answer came without its cut");
            }
        } else if (!ledger.knows(cut)) {
            violations.add("The cut names a row that is not in the table");
        } else if (lookup.after() != null
                && cut[lookup.after().partition()] < lookup.after().position()) {
            violations.add("The cut is short of the token");
        } else if (lookup.at() != null && !ledger.hasSameRows(cut, lookup.at().positions())) {
            violations.add("The cut is not the one that was asked for");
        } else {
            Selection selection = lookup.selection();
            List<Row> rows = rowsOf(selection, cut);
            List<Amounts> proper = answersTo(selection.shape(), rows);
            long lines = linesOf(selection.shape(), rows);
            if (!proper.contains(lookup.found())) {
                violations.add("At its cut, the answer is one of " + proper);
            } else if (lookup.lines() != null && lookup.lines() != lines) {
                violations.add("At its cut, the answer has %s rows".formatted(lines));
            }
        }
    }

    private List<Row> rowsOf(Selection selection, long[] cut) {
        long from = Objects.requireNonNullElse(selection.fromSecond(), Long.MIN_VALUE);
        Stream<List<Row>> candidates = selection.shape() == Shape.SECONDS
                ? rowsBySecond.tailMap(from).values().stream()
                : selection.meters().stream().distinct().map(meter -> rowsByMeter.getOrDefault(meter, List.of()));
        return candidates
                .flatMap(List::stream)
                .filter(row -> selection.shape() != Shape.MATCHES || Batch.isMarked(row.amount()))
                .filter(row -> row.position() <= cut[row.partition()]
                        && (selection.shape() == Shape.MINUTES ? row.minuteStart() : row.second()) >= from)
                .toList();
    }

    private static long linesOf(Shape shape, List<Row> rows) {
        return switch (shape) {
            case ROWS, WINDOW -> rows.size();
            case TOTAL, MATCHES -> 1;
            case SECONDS -> rows.stream().mapToLong(Row::second).distinct().count();
            case NEWEST -> Math.min(1, rows.size());
            case GROUP -> rows.stream().map(Row::meter).distinct().count();
            case MINUTES ->
                rows.stream()
                        .map(row -> List.of(row.meter(), row.minuteStart()))
                        .distinct()
                        .count();
        };
    }

    /** Several if rows tie for the newest. */
    private static List<Amounts> answersTo(Shape shape, List<Row> rows) {
        if (shape != Shape.NEWEST || rows.isEmpty()) {
            return List.of(rows.stream().map(row -> Amounts.of(row.amount())).reduce(Amounts.NONE, Amounts::plus));
        }
        long newest = rows.stream().mapToLong(Row::second).max().orElseThrow();
        return rows.stream()
                .filter(row -> row.second() == newest)
                .map(row -> Amounts.of(row.amount()))
                .toList();
    }
}
