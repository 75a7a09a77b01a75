package io.tidewater.server.postgres.session;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** A transaction block. It writes nothing, and reads every table at the cut that its first read chose. */
final class Block {
    /** How long the first read waits for tables that it does not name. */
    private static final long OTHER_TABLES_MILLIS = 2_000;

    private static final int MAX_SAVEPOINTS = 1_000;

    /** The settings at some point: those in force, and those that outlast the block, which lack any SET LOCAL. */
    record Savepoint(String name, Variables current, Variables lasting) {}

    final Variables before;
    Variables lasting;
    boolean failed;

    private final List<Savepoint> savepoints = new ArrayList<>();
    private final Map<Long, Cut> cuts = new HashMap<>();
    private boolean hasCut;

    Block(Variables before) {
        this.before = before;
        this.lasting = before;
    }

    boolean hasCut() {
        return hasCut;
    }

    /** A table whose cut cannot be had now is left out, unless it is one of those {@code named}. */
    void chooseCut(
            Cuts chooser,
            List<TableDefinition> all,
            List<TableDefinition> named,
            List<Token> after,
            Deadline deadline,
            Consumer<CompletableFuture<?>> await) {
        Map<Long, CompletableFuture<Cuts.Chosen>> choices = new HashMap<>();
        named.forEach(table -> choices.put(table.id(), chooser.choose(table.id(), after, List.of(), false, deadline)));
        List<CompletableFuture<?>> awaited = new ArrayList<>(choices.values());
        Deadline soon = deadline.atMostMillis(OTHER_TABLES_MILLIS);
        for (TableDefinition table : all) {
            CompletableFuture<Cuts.Chosen> choice =
                    choices.computeIfAbsent(table.id(), id -> chooser.choose(id, after, List.of(), false, soon));
            awaited.add(choice.handle((_, _) -> true));
        }
        awaited.forEach(await);
        choices.forEach((tableId, choice) -> {
            if (choice.state() == Future.State.SUCCESS) {
                cuts.put(tableId, choice.resultNow().cut());
            }
        });
        hasCut = true;
    }

    /** The block's cut of those of these tables that it has. */
    Token cutOf(List<TableDefinition> tables) {
        return Token.of(tables.stream()
                .filter(table -> cuts.containsKey(table.id()))
                .map(table -> Objects.requireNonNull(cuts.get(table.id())))
                .toList());
    }

    static RuntimeException outsideCut(TidewaterException cause) {
        return SqlState.SERIALIZATION_FAILURE
                .error(
                        "A table was created after this block's first read, or could not be reached then; start a new block")
                .withDetail(String.valueOf(cause.getMessage()));
    }

    void save(String name, Variables current) {
        if (savepoints.size() == MAX_SAVEPOINTS) {
            throw SqlState.LIMIT_EXCEEDED.error("A block can have %d savepoints".formatted(MAX_SAVEPOINTS));
        }
        savepoints.add(new Savepoint(name, current, lasting));
    }

    /** Forgets the savepoint and all later ones, and returns it. */
    Savepoint release(String name) {
        int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (index < 0) {
            throw SqlState.UNKNOWN_SAVEPOINT.error("The savepoint \"%s\" does not exist".formatted(name));
        }
        Savepoint savepoint = savepoints.get(index);
        savepoints.subList(index, savepoints.size()).clear();
        return savepoint;
    }
}
