package io.tidewater.server;

import io.tidewater.core.Token;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a table should hold after some statements, and what it held at earlier cuts. Each row has a number {@code n} of its own. */
final class EditedModel {
    /** @param age in days */
    record Row(int id, int age, int kind, int version, long n) {
        boolean leaks() {
            return n % 3 == 0;
        }

        String asValues(LocalDate today) {
            return "(%s, DATE '%s', %s, %s, %s, '%s')"
                    .formatted(id, today.minusDays(age), kind, version, n, leaks() ? "oil leak" : "fine");
        }
    }

    record Snapshot(Token cut, Set<Row> live) {}

    enum Kind {
        PLAIN,
        VERSIONED,
        /** It has a primary key and no version column. */
        LATEST
    }

    private final Kind kind;
    private final Map<Object, Row> winners = new HashMap<>();
    private final Set<Row> deleted = new HashSet<>();
    final List<Snapshot> snapshots = new ArrayList<>();

    EditedModel(Kind kind) {
        this.kind = kind;
    }

    Kind kind() {
        return kind;
    }

    /** At the same version a later row wins, unless the first was deleted. */
    boolean wouldWin(Row row) {
        Row old = winners.get(keyOf(row));
        return old == null
                || kind == Kind.LATEST
                || row.version > old.version
                || (row.version == old.version && !deleted.contains(old));
    }

    void write(Row row) {
        if (wouldWin(row)) {
            winners.put(keyOf(row), row);
        }
    }

    private Object keyOf(Row row) {
        return kind == Kind.PLAIN ? row.n : List.of(row.id, row.age);
    }

    long delete(Predicate<Row> condition) {
        List<Row> found = live().stream().filter(condition).toList();
        deleted.addAll(found);
        return found.size();
    }

    /** As ERASE and retention do, from every cut. */
    void remove(Predicate<Row> condition) {
        winners.values().removeIf(condition);
        snapshots.forEach(snapshot -> snapshot.live.removeIf(condition));
    }

    Set<Row> live() {
        return winners.values().stream()
                .filter(row -> !deleted.contains(row))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
