package io.tidewater.sim.edits;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads and edits a table as the product would: by positions, ranks and marks. {@link SerialTable} says what must come out. */
record StoredTable(TableKind kind, List<Log> logs, List<Edit> edits, List<Version.Removal> removals, Bug bug) {
    List<Row> stored(Cut cut, int key) {
        return Stream.concat(
                        logs.stream().flatMap(log -> log.rows.stream()),
                        edits.stream().flatMap(edit -> edit.added().stream()))
                .filter(row -> row.key() == key && cut.has(row) && !isRemoved(row))
                .toList();
    }

    List<Row> live(Cut cut, int key) {
        return liveAmong(stored(cut, key), marked(cut, key));
    }

    /** Empty if the statement fails, since a row that it would report could not be seen. */
    Optional<Edit> compute(Reservation reservation, Cut basis, long nonce) {
        Statement statement = reservation.request().statement();
        List<Row> found = live(basis, statement.key());
        List<Values> values = switch (statement) {
            case Statement.Delete _ -> List.of();
            case Statement.Increment _ ->
                found.stream().map(row -> row.values().incremented()).toList();
            case Statement.Replace replace -> List.of(replace.values());
            case Statement.Insert insert -> List.of(insert.values());
        };
        List<Row> added = values.stream()
                .map(one -> new Row(Row.EDITS, basis.edits() + 1, basis.logs().getFirst(), one))
                .toList();
        boolean isInsert = statement instanceof Statement.Insert;
        // A mark hides its equals, so a replaced row is left to lose.
        boolean replacesByKey = kind != TableKind.PLAIN && !added.isEmpty() && bug != Bug.MARK_REPLACED_ROW;
        List<Row> after = Stream.concat(stored(basis, statement.key()).stream(), added.stream())
                .toList();
        if (!isInsert
                && !liveAmong(after, marked(basis, statement.key())).containsAll(added)
                && bug != Bug.REPORT_LOSING_ROW) {
            return Optional.empty();
        }
        List<Row> marked = isInsert || replacesByKey ? List.of() : found;
        return Optional.of(
                new Edit(reservation, basis, removals.size(), added, marked, new Edit.File(reservation, nonce)));
    }

    private List<Row> marked(Cut cut, int key) {
        return edits.stream()
                .filter(edit -> edit.end() <= cut.edits())
                .flatMap(edit -> edit.marked().stream())
                .filter(row -> row.key() == key && !isRemoved(row))
                .toList();
    }

    private List<Row> liveAmong(List<Row> rows, List<Row> marked) {
        Stream<Row> winners = kind == TableKind.PLAIN ? rows.stream() : rows.stream().max(rank()).stream();
        return winners.filter(row -> marked.stream().noneMatch(mark -> hides(mark, row)))
                .toList();
    }

    private boolean hides(Row mark, Row row) {
        return kind == TableKind.VERSIONED
                ? row.values().version() <= mark.values().version()
                : row.equals(mark);
    }

    private Comparator<Row> rank() {
        return Comparator.comparingLong(this::versionOf)
                .thenComparingInt(Row::partition)
                .thenComparingLong(Row::position);
    }

    private long versionOf(Row row) {
        if (kind == TableKind.VERSIONED || bug == Bug.EDIT_OUTRANKS_LATER_WRITES) {
            return row.values().version();
        }
        return row.partition() == Row.EDITS ? row.after() : row.position();
    }

    private boolean isRemoved(Row row) {
        return (row.partition() != Row.EDITS || bug != Bug.REMOVAL_MISSES_ROWS_OF_EDITS)
                && removals.stream()
                        .anyMatch(removal ->
                                removal.key() == row.key() && removal.through().has(row));
    }
}
