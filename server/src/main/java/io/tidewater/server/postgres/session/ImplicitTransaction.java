package io.tidewater.server.postgres.session;

import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.spi.table.TableDefinition;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The extended protocol's statements up to a Sync, outside a block. Their rows are written together or not at all, as in PostgreSQL,
 * because drivers report all entries since their last Sync as failed when one fails. Unlike a {@link TransactionBlock}, it has no cut of its own.
 * Settings are undone with it too, and so are those of a simple query.
 */
final class ImplicitTransaction {
    /** What the settings go back to after a failure, and after a success, when those of SET LOCAL end. */
    record Settings(SessionVariables before, SessionVariables lasting) {}

    private final MemoryReservation memory;
    private @Nullable Settings settings;
    private boolean isOpen;
    private @Nullable HeldWrite held;
    private Level level = Level.ACCEPTED;

    ImplicitTransaction(MemoryReservation memory) {
        this.memory = memory;
    }

    /** Whether rows are to be held. A simple query writes its own at once, unless it has come before the Sync of others. */
    boolean isOpen() {
        return isOpen || held != null;
    }

    void setOpen(boolean open) {
        isOpen = open;
    }

    boolean holdsRows() {
        return held != null;
    }

    /** The highest that was set for any of the held rows. */
    Level level() {
        return level;
    }

    void hold(TableDefinition table, ColumnBatch batch, Level asked) {
        if (held == null) {
            held = new HeldRows(table, memory.another());
            level = asked;
        }
        held.as(HeldRows.class).add(table, batch);
        level = asked.compareTo(level) > 0 ? asked : level;
    }

    Optional<HeldWrite> held() {
        return Optional.ofNullable(held);
    }

    /** It must hold nothing else. */
    void hold(HeldWrite.Edits edits) {
        held = edits;
    }

    /** Refuses a statement that has read at this cut, if it has missed the held rows. */
    void requireUnread(Token cut) {
        HeldWrite rows = held;
        if (rows != null
                && cut.cuts().stream()
                        .anyMatch(read -> read.tableId() == rows.table().id())) {
            throw rows.cannotBeRead();
        }
    }

    void noteSetting(SessionVariables current, UnaryOperator<SessionVariables> lastingChange) {
        Settings old = settings == null ? new Settings(current, current) : settings;
        settings = new Settings(old.before(), lastingChange.apply(old.lasting()));
    }

    Settings takeSettings(SessionVariables current) {
        Settings taken = settings == null ? new Settings(current, current) : settings;
        settings = null;
        return taken;
    }

    /** The caller writes them or not, and closes them. */
    @Nullable
    HeldWrite takeRows() {
        HeldWrite rows = held;
        held = null;
        return rows;
    }
}
