package io.tidewater.sql.run;

import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.statement.TableDefinitions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A plain view is kept with the first table that it reads, and so is dropped with it. But it reads by name, and a name can pass to
 * another table. This finds the views that must then move.
 */
final class PlainViewHomes {
    private final Map<String, Entry> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private final int featureLevel;

    /** @param entries all of the catalog */
    PlainViewHomes(List<Entry> entries, int featureLevel) {
        this.featureLevel = featureLevel;
        entries.stream()
                .filter(entry -> entry.kind() != ObjectKind.INDEX)
                .forEach(entry -> byName.put(entry.name(), entry));
    }

    /** The moves that are due. Making one can outdate the others. */
    Stream<TableDefinitions.Move> moves() {
        return byName.values().stream()
                .filter(entry -> homeOf(entry).id() != entry.table().id())
                // A view on another of its table goes along with that one.
                .filter(entry -> entry.table()
                        .findPlainView(entry.plainView().sources().getFirst())
                        .isEmpty())
                .map(entry -> TableDefinitions.movePlainView(
                        entry.table(),
                        entry.plainView(),
                        homeOf(entry),
                        entry.plainView()
                                .withFormerTable(
                                        featureLevel >= 6 ? entry.table().id() : null)));
    }

    /**
     * The moves that give a table that has just been renamed its views from a dropped one. That one had given the name up before its drop,
     * as in the middle of a swap, or had taken the name and the views from this table.
     */
    Stream<TableDefinitions.Move> returnsTo(String name, TableDefinition dropped) {
        Entry heir = byName.get(name);
        if (heir == null || heir.kind() != ObjectKind.TABLE) {
            return Stream.empty();
        }
        boolean hadTheName =
                NameResolver.entries(dropped).anyMatch(entry -> entry.name().equalsIgnoreCase(name));
        return dropped.plainViews().stream()
                .filter(view -> view.sources().getFirst().equalsIgnoreCase(name) && !byName.containsKey(view.name()))
                .filter(view -> !hadTheName
                        || Objects.equals(view.formerTableId(), heir.table().id()))
                .map(view -> TableDefinitions.movePlainView(dropped, view, heir.table(), view.withFormerTable(null)));
    }

    /** The views that a table holds although they read another, or also those whose first name means nothing. */
    List<String> guestsOf(TableDefinition table, boolean withStranded) {
        return byName.values().stream()
                .filter(entry -> entry.table().id() == table.id())
                .filter(entry -> homeOf(entry).id() != table.id()
                        || (withStranded && sourceOf(entry).kind() == ObjectKind.PLAIN_VIEW))
                .map(Entry::name)
                .toList();
    }

    private TableDefinition homeOf(Entry entry) {
        return sourceOf(entry).table();
    }

    /** Where first names lead. That is a plain view if its own means nothing now, or leads in a circle, as it can after an UNDROP. */
    private Entry sourceOf(Entry entry) {
        Set<String> passed = new HashSet<>();
        Entry reached = entry;
        while (reached.kind() == ObjectKind.PLAIN_VIEW) {
            Entry source = byName.get(reached.plainView().sources().getFirst());
            if (source == null) {
                break;
            }
            if (!passed.add(source.name())) {
                return entry;
            }
            reached = source;
        }
        return reached;
    }
}
