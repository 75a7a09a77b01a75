package io.tidewater.server.postgres.session;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction block. It reads every table at the cut that its first read chose, and holds its writes until it commits. */
final class TransactionBlock {
    private static final int MAX_CUTS = 5;
    private static final int MAX_SAVEPOINTS = 1_000;

    /**
     * @param lasting the settings that outlast the block, which lack any SET LOCAL
     * @param portalMark divides the cursors before it from those after
     * @param weightBytes the heap that it and all before it take
     */
    record Savepoint(
            String name,
            SessionVariables current,
            SessionVariables lasting,
            int rowCount,
            long portalMark,
            long weightBytes) {}

    final SessionVariables before;
    final PinnedNames pinnedNames = new PinnedNames();

    /** By table, its watermark at the first read under {@code SET tidewater.at = 'durable'}. */
    final Map<Long, Cut> durableCuts = new HashMap<>();

    SessionVariables lasting;
    boolean failed;

    /** Whether it has had no BEGIN, and so ends with its request. */
    boolean isImplicit;

    private final List<Savepoint> savepoints = new ArrayList<>();
    private final Map<Long, Cut> cuts = new HashMap<>();

    /** The commands, such as CREATE TABLE, that have taken effect, and that no rollback undoes. */
    private final List<String> definitions = new ArrayList<>();

    private boolean hasCut;
    private boolean hasRead;
    private boolean hasQueried;
    private @Nullable HeldWrite held;

    /** Whether an edit is looking for its rows. It knows which ones the block has changed already. */
    private boolean isEditing;

    /** What the same request has set and inserted before BEGIN becomes the block's. */
    TransactionBlock(ImplicitTransaction.Settings settings, @Nullable HeldWrite held) {
        this.held = held;
        this.hasQueried = held != null;
        this.before = settings.before();
        this.lasting = settings.lasting();
    }

    boolean hasCut() {
        return hasCut;
    }

    void setCut(Map<Long, Cut> chosen, List<TableDefinition> all) {
        cuts.putAll(chosen);
        pinnedNames.learn(all);
        hasCut = true;
    }

    /** The table that the block has made by a query, as it was made. It was not there when the cuts were chosen. */
    void addCutOfNewTable(Token made) {
        for (Cut cut : made.cuts()) {
            if (hasCut) {
                cuts.put(cut.tableId(), cut);
            }
            if (!durableCuts.isEmpty()) {
                durableCuts.put(cut.tableId(), cut);
            }
        }
    }

    /** Runs a read. If it chooses the block's cut, and an ERASE or retention overtakes that, nobody has seen the cut, so it takes a newer one. */
    <T> T withLiveCut(Supplier<T> read) {
        boolean isFirst = !hasCut;
        for (int attempt = 0; attempt < MAX_CUTS; attempt++) {
            try {
                return read.get();
            } catch (TidewaterException e) {
                if (!isFirst || !hasCut || e.code() != ErrorCode.CUT_EXPIRED) {
                    throw e;
                }
                cuts.clear();
                hasCut = false;
            }
        }
        throw SqlState.SERIALIZATION_FAILURE.error(
                "Rows kept being removed as this block's first read began; start a new block");
    }

    /** The block's cut of those of these tables that it has. */
    Token cutOf(List<TableDefinition> tables) {
        return Token.of(tables.stream()
                .filter(table -> cuts.containsKey(table.id()))
                .map(table -> Objects.requireNonNull(cuts.get(table.id())))
                .toList());
    }

    boolean hasTodaysColumns(List<TableDefinition> tables) {
        return tables.stream().allMatch(table -> {
            Cut cut = cuts.get(table.id());
            return cut == null || cut.schemaVersion() >= table.schemaToWrite().version();
        });
    }

    static RuntimeException outsideCut(String detail) {
        return SqlState.SERIALIZATION_FAILURE
                .error(
                        "A table was created or altered after this block's first read, or could not be reached then; start a new block")
                .withDetail(detail);
    }

    /**
     * A definition takes effect at once, so it may only open a block's work, as when a tool makes a table and then fills it. Reads of the
     * catalog may come before it. A DROP may be followed by the CREATE that replaces its table.
     */
    boolean mayDefine(String keyword) {
        boolean replaces = keyword.equals("create")
                && definitions.size() == 1
                && definitions.getFirst().startsWith("DROP");
        return !keyword.equals("purge")
                && (definitions.isEmpty() || replaces)
                && !hasRead
                && held == null
                && savepoints.isEmpty();
    }

    void noteDefinition(String command) {
        definitions.add(command);
    }

    /** A sentence about what a rollback leaves, if it leaves anything. */
    Optional<String> whatStays() {
        return definitions.isEmpty()
                ? Optional.empty()
                : Optional.of("This block's %s took effect at once, and is not undone."
                        .formatted(String.join(" and ", definitions)));
    }

    Optional<HeldWrite> held() {
        return Optional.ofNullable(held);
    }

    void hold(TableDefinition table, ColumnBatch batch, SessionVariables modes, MemoryReservation memory) {
        hasQueried = true;
        requireSerial(modes, hasRead);
        pinnedNames.require(table.name(), table.id());
        requireColumnsOfCut(table);
        held = held == null ? new HeldRows(table, memory.another()) : held;
        held.as(HeldRows.class).add(table, batch);
    }

    /** Runs the read of an edit. */
    long whileEditing(SessionVariables modes, LongSupplier read) {
        requireSerial(modes, true);
        isEditing = true;
        try {
            return read.getAsLong();
        } finally {
            isEditing = false;
        }
    }

    /** It must hold nothing else. */
    void hold(HeldWrite.Edits edits) {
        held = edits;
    }

    /** The rows may be laid out as the block has read the table. Columns that were only added move no other. */
    private void requireColumnsOfCut(TableDefinition table) {
        Cut cut = cuts.get(table.id());
        if (cut != null
                && !hasTodaysColumns(List.of(table))
                && Collections.indexOfSubList(
                                table.schema().columns(),
                                table.schema(cut.schemaVersion()).columns())
                        != 0) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "%s was altered after this block's first read; start a new block".formatted(table.name()));
        }
    }

    /** As in PostgreSQL. Else a block could do under one mode what the other forbids. */
    void requireChangeable(SessionVariables modes, SessionVariables changed) {
        if (!hasQueried && savepoints.isEmpty()) {
            return;
        }
        if (modes.isSerializable() != changed.isSerializable()) {
            throw SqlState.ACTIVE_TRANSACTION.error("The isolation level must be set before any query or savepoint");
        }
        if (modes.isReadOnly() && !changed.isReadOnly()) {
            throw SqlState.ACTIVE_TRANSACTION.error("READ WRITE must be set before any query or savepoint");
        }
    }

    /** Is told of every read, and refuses one that would miss the block's own rows. */
    void requireReadable(List<TableDefinition> tables, SessionVariables modes) {
        hasQueried = true;
        if (held != null && !isEditing) {
            requireApart(held, tables, modes);
        }
        hasRead |= !tables.isEmpty();
    }

    private static void requireApart(HeldWrite written, List<TableDefinition> tables, SessionVariables modes) {
        requireSerial(modes, !tables.isEmpty());
        if (tables.stream().anyMatch(table -> table.id() == written.table().id())) {
            throw written.cannotBeRead();
        }
    }

    void keepFirstRows(int count) {
        held = HeldWrite.firstOf(held, count);
    }

    /** Nothing checks at COMMIT whether the rows that a block has read are still all there are. */
    private static void requireSerial(SessionVariables modes, boolean readsAndWrites) {
        if (readsAndWrites && modes.isSerializable()) {
            throw SqlState.NOT_SUPPORTED.error("A SERIALIZABLE block can read or write, but not both");
        }
    }

    void save(String name, SessionVariables current, long portalMark) {
        if (savepoints.size() == MAX_SAVEPOINTS) {
            throw SqlState.LIMIT_EXCEEDED.error("A block can have %s savepoints".formatted(MAX_SAVEPOINTS));
        }
        Savepoint last = savepoints.isEmpty() ? new Savepoint("", before, before, 0, 0, 0) : savepoints.getLast();
        long bytes = 2L * name.length() + current.weightBeyond(last.current) + lasting.weightBeyond(last.lasting);
        savepoints.add(new Savepoint(
                name, current, lasting, held == null ? 0 : held.count(), portalMark, last.weightBytes + bytes));
    }

    /** The heap that its savepoints and settings take. */
    long weightBytes() {
        return before.weightBeyond(null)
                + lasting.weightBeyond(before)
                + (savepoints.isEmpty() ? 0 : savepoints.getLast().weightBytes);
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
