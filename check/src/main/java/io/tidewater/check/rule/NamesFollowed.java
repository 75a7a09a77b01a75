package io.tidewater.check.rule;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.NamedRead;
import io.tidewater.check.history.Event.NamedWrite;
import io.tidewater.check.history.Event.Naming;
import io.tidewater.check.history.Event.Resend;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On every node, a write or read goes to the table and column that have its names now, and is denied only if none has.
 * A write that is sent again is recognised, whatever has been altered since. Statements overlap none of these calls.
 */
final class NamesFollowed implements Rule {
    /** The codes by which a call is told that a name means nothing. */
    static final Set<String> DENIALS = Set.of(Call.NOT_FOUND, "INVALID_SQL", "INVALID_ROW");

    /** The values that were acknowledged, by table and column. */
    private final Map<String, Map<String, Set<Long>>> tables = new HashMap<>();
    /** The same for the table that was last dropped under each name. */
    private final Map<String, Map<String, Set<Long>>> dropped = new HashMap<>();
    /** Of the acknowledged values, those that no restore can have taken, with their positions. */
    private final Map<Long, Long> owed = new HashMap<>();
    /** Their requests may arrive at any later time, and then go by the names of that time. */
    private final Set<Long> strays = new HashSet<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case Naming naming when naming.call().succeeded() -> apply(naming);
            case NamedWrite write -> {
                Set<Long> column = find(write.call(), write.table(), write.column(), violations);
                if (column != null) {
                    column.add(write.value());
                    owed.put(write.value(), write.position());
                } else if (!write.call().addedNothing()) {
                    strays.add(write.value());
                }
            }
            case NamedRead read -> {
                Set<Long> column = find(read.call(), read.table(), read.column(), violations);
                if (column != null) {
                    compare(column, read.values(), violations);
                }
            }
            case Resend resend -> judge(resend, violations);
            case Event.AllDisksLost _ -> owed.clear();
            default -> {}
        }
    }

    private void apply(Naming naming) {
        if (naming.column() == null) {
            if (naming.change() == Naming.Change.DROP && tables.containsKey(naming.table())) {
                dropped.put(naming.table(), tables.get(naming.table()));
            }
            Map<String, Set<Long>> given = naming.change() == Naming.Change.UNDROP
                    ? Objects.requireNonNull(dropped.get(naming.table()))
                    : new HashMap<>(Map.of("c0", new HashSet<>(), "c1", new HashSet<>()));
            change(tables, naming.table(), naming, given);
        } else {
            change(Objects.requireNonNull(tables.get(naming.table())), naming.column(), naming, new HashSet<>());
        }
    }

    private static <T> void change(Map<String, T> names, String name, Naming naming, T given) {
        switch (naming.change()) {
            case CREATE, UNDROP -> names.put(name, given);
            case RENAME -> names.put(naming.newName(), names.remove(name));
            case DROP -> names.remove(name);
        }
    }

    /** The column that a call has reached, if it succeeded. */
    private @Nullable Set<Long> find(Call call, String table, String name, Violations violations) {
        Set<Long> column = tables.getOrDefault(table, Map.of()).get(name);
        if (column == null && call.succeeded()) {
            violations.add("A name that was taken away still works");
        } else if (column != null && isDenied(call)) {
            violations.add("A name that was given is denied");
        }
        return call.succeeded() ? column : null;
    }

    private void compare(Set<Long> column, List<Long> values, Violations violations) {
        Set<Long> found = new HashSet<>(values);
        List<Long> missing = column.stream()
                .filter(value -> owed.containsKey(value) && !found.contains(value))
                .toList();
        List<Long> foreign = values.stream()
                .filter(value -> !column.contains(value) && !strays.contains(value))
                .toList();
        if (!missing.isEmpty() || !foreign.isEmpty()) {
            violations.add("The column lacks %s, and has %s, which were not written to it".formatted(missing, foreign));
        } else if (found.size() < values.size()) {
            violations.add("A value is there twice");
        }
    }

    private void judge(Resend resend, Violations violations) {
        Long position = owed.get(resend.value());
        boolean recognised = resend.duplicate() && Objects.equals(position, resend.position());
        if (position != null && !recognised && (resend.call().succeeded() || isDenied(resend.call()))) {
            violations.add("A retry did not get its original's position, " + position);
        }
        if (!recognised && !resend.call().addedNothing()) {
            strays.add(resend.value());
        }
    }

    private static boolean isDenied(Call call) {
        return DENIALS.stream().anyMatch(call::failedWith);
    }
}
