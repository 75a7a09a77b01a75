package io.tidewater.server.postgres.session;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Chooses the cuts of many tables at one time, as a transaction's first read does. */
final class CutsOfAllTables {
    /** How long it waits for tables that the read does not name. */
    private static final long OTHER_TABLES_MILLIS = 2_000;

    private CutsOfAllTables() {}

    /** By table. One whose cut cannot be had now is left out, unless it is one of those {@code named}. */
    static Map<Long, Cut> choose(
            BiFunction<TableDefinition, Deadline, CompletableFuture<Cut>> chooser,
            List<TableDefinition> all,
            List<TableDefinition> named,
            Deadline deadline,
            Consumer<CompletableFuture<?>> await) {
        Map<Long, CompletableFuture<Cut>> choices = new HashMap<>();
        named.forEach(table -> choices.put(table.id(), chooser.apply(table, deadline)));
        List<CompletableFuture<?>> awaited = new ArrayList<>(choices.values());
        Deadline soon = deadline.atMostMillis(OTHER_TABLES_MILLIS);
        for (TableDefinition table : all) {
            awaited.add(choices.computeIfAbsent(table.id(), _ -> chooser.apply(table, soon))
                    .handle((_, _) -> true));
        }
        try {
            awaited.forEach(await);
        } finally {
            choices.values().forEach(choice -> choice.cancel(false));
        }
        Map<Long, Cut> cuts = new HashMap<>();
        choices.forEach((tableId, choice) -> {
            if (choice.state() == Future.State.SUCCESS) {
                cuts.put(tableId, choice.resultNow());
            }
        });
        return cuts;
    }
}
