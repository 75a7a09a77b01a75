package io.tidewater.sql.run;

import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import java.util.HashMap;
import java.util.Map;

/** Tries a batch's DELETEs and ERASEs without effect, and counts the room that they will take in each table. */
final class DeleteRehearsal {
    private final NameResolver names;
    private final Deletes deletes;
    private final Erases erases;
    private final Map<Long, Integer> deleteCounts = new HashMap<>();
    private final Map<Long, Integer> eraseCounts = new HashMap<>();

    DeleteRehearsal(NameResolver names, Deletes deletes, Erases erases) {
        this.names = names;
        this.deletes = deletes;
        this.erases = erases;
    }

    void add(ParsedCommand.Delete command, RunningQuery query) {
        Access.Right right = command.erases() ? Access.Right.ERASE : Access.Right.DELETE;
        TableDefinition table = names.require(command.table(), query.access(), right, query.deadline())
                .require(ObjectKind.TABLE)
                .table();
        if (command.erases()) {
            erases.rehearse(command, table, eraseCounts.getOrDefault(table.id(), 0), query);
            eraseCounts.merge(table.id(), 1, Integer::sum);
        } else if (deletes.rehearse(command, table, deleteCounts.getOrDefault(table.id(), 0), query)) {
            deleteCounts.merge(table.id(), 1, Integer::sum);
        }
    }
}
