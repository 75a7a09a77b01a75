package io.tidewater.sim.edits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What one key must show: the statements, run one after another on a plain list. It looks at no edit's rows or marks. */
final class SerialTable {
    private final TableKind kind;
    private final List<Values> rows = new ArrayList<>();
    /** Those of the last row that won. */
    private int version = -1;

    private int partition;
    private int deletedVersion = -1;

    private SerialTable(TableKind kind) {
        this.kind = kind;
    }

    static List<Values> at(StoredTable table, Cut cut, int key) {
        List<Cut> removed = table.removals().stream()
                .filter(removal -> removal.key() == key)
                .map(Version.Removal::through)
                .toList();
        List<Row> waiting = new ArrayList<>(table.logs().stream()
                .flatMap(log -> log.rows.stream())
                .filter(row ->
                        row.key() == key && cut.has(row) && removed.stream().noneMatch(gone -> gone.has(row)))
                .sorted(Comparator.comparingLong(Row::position))
                .toList());
        SerialTable serial = new SerialTable(table.kind());
        for (Edit edit : table.edits()) {
            Statement statement = edit.reservation().request().statement();
            if (statement.key() == key
                    && edit.end() <= cut.edits()
                    && removed.stream().allMatch(gone -> edit.end() > gone.edits())) {
                waiting.stream().filter(edit.basis()::has).forEach(row -> serial.write(row.values(), row.partition()));
                waiting.removeIf(edit.basis()::has);
                serial.run(statement);
            }
        }
        waiting.forEach(row -> serial.write(row.values(), row.partition()));
        return serial.rows;
    }

    private void run(Statement statement) {
        switch (statement) {
            case Statement.Delete _ -> {
                deletedVersion = rows.isEmpty() ? deletedVersion : version;
                rows.clear();
            }
            case Statement.Increment _ -> List.copyOf(rows).forEach(row -> write(row.incremented(), Row.EDITS));
            case Statement.Replace(int _, Values values) -> {
                if (kind == TableKind.PLAIN) {
                    rows.clear();
                }
                write(values, Row.EDITS);
                assertThat(rows).as("REPORTED_ROWS_ARE_SEEN").containsExactly(values);
            }
            case Statement.Insert(int _, Values values) -> write(values, Row.EDITS);
        }
    }

    private void write(Values values, int to) {
        if (kind == TableKind.VERSIONED
                && (values.version() <= deletedVersion
                        || values.version() < version
                        || (values.version() == version && to < partition))) {
            return;
        }
        if (kind != TableKind.PLAIN) {
            rows.clear();
        }
        rows.add(values);
        version = values.version();
        partition = to;
    }
}
