package io.tidewater.sql.run;

import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.statement.TableDefinitions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A plain view is kept with the first table that it reads, and so is dropped with it. But it reads by name, and a name can pass to
 * another table. This finds the views that must then move.
 */
final class PlainViewHomes {
    private final Map<String, Entry> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /** @param entries all of the catalog */
    PlainViewHomes(List<Entry> entries) {
        entries.stream()
                .filter(entry -> entry.kind() != ObjectKind.INDEX)
                .forEach(entry -> byName.put(entry.name(), entry));
    }

    /** One of the moves that are due from or to such a table. */
    Optional<TableDefinitions.Move> nextMove(Predicate<TableDefinition> matters) {
        for (Entry entry : byName.values()) {
            TableDefinition from = entry.table();
            TableDefinition to = homeOf(entry);
            if (from.id() != to.id() && (matters.test(from) || matters.test(to))) {
                PlainView view = entry.plainView();
                return Optional.of(TableDefinitions.movePlainView(from, view, to, view));
            }
        }
        return Optional.empty();
    }

    /** A view stays where it is if its first name means nothing now, or leads in a circle, as it can after an UNDROP. */
    private TableDefinition homeOf(Entry entry) {
        Set<String> passed = new HashSet<>();
        Entry reached = entry;
        while (reached.kind() == ObjectKind.PLAIN_VIEW) {
            Entry source = byName.get(reached.plainView().sources().getFirst());
            if (source == null) {
                break;
            }
            if (!passed.add(source.name())) {
                return entry.table();
            }
            reached = source;
        }
        return reached.table();
    }
}
