package io.tidewater.control.leader;

import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a node that has missed a change would get wrong.
 *
 * @param all whether that can be anything, as after a change of keys
 * @param names those that the tables, their views and their indexes had before the change
 */
record Meanings(boolean all, Set<Long> tableIds, Set<String> names) {
    static final Meanings NONE = new Meanings(false, Set.of(), Set.of());
    static final Meanings ALL = new Meanings(true, Set.of(), Set.of());

    /** A new table alone changes none: a node asks the controller before it calls a name unknown. */
    static Meanings changedBy(StateDraft draft) {
        if (!draft.credentials().equals(draft.base().credentials())) {
            return ALL;
        }
        Set<Long> tableIds = new HashSet<>();
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        draft.base().tables().values().forEach(table -> {
            TableDefinition before = table.definition();
            StateDraft.Table after = draft.tables().get(before.id());
            if (after == null || !(after.definition().equals(before) || isStep(before, after.definition()))) {
                tableIds.add(before.id());
                DefinitionEdits.namesAndKinds(before).forEach(name -> names.add(name.getKey()));
            }
        });
        return new Meanings(false, tableIds, names);
    }

    boolean isEmpty() {
        return !all && tableIds.isEmpty();
    }

    boolean overlap(TableDefinition table) {
        return all
                || tableIds.contains(table.id())
                || DefinitionEdits.namesAndKinds(table).anyMatch(name -> names.contains(name.getKey()));
    }

    /** Whether the table only moves on with its upkeep, which changes no meaning. */
    static boolean isStep(TableDefinition before, TableDefinition after) {
        return isFloorStep(before, after) || isErasureStep(before, after) || isConversion(before, after);
    }

    static boolean isFloorStep(TableDefinition before, TableDefinition after) {
        return (after.floorCount() != before.floorCount() || after.floorIsDue() != before.floorIsDue())
                && after.equals(before.withFloors(after.floorCount(), after.floorIsDue()));
    }

    /** The progress of ERASEs that are in force already. A node that has missed it gives the same rows. */
    private static boolean isErasureStep(TableDefinition before, TableDefinition after) {
        return !after.erasures().equals(before.erasures())
                && after.erasures().latest() == before.erasures().latest()
                && !DefinitionEdits.convertsDeletions(before, after);
    }

    /** A DELETE that takes the same rows in another form. If it takes other rows, the table gets a new schema version. */
    private static boolean isConversion(TableDefinition before, TableDefinition after) {
        return after.schema().version() == before.schema().version()
                && DefinitionEdits.convertsDeletions(before, after);
    }
}
