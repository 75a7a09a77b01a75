package io.tidewater.control.store;

import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Ledger;
import io.tidewater.core.Deadline;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Does the leader's work in the object store, one blocking step at a time, so that the leader itself never waits for the
 * store. It lives as long as one leadership. A deposed leader's keeper does no harm: the record only moves forward.
 */
public final class RecordKeeper {
    private static final long DEFINE_MILLIS = 30_000;
    private static final int PARALLEL_TABLES = 16;

    /** The leader, as its keeper sees it. Calls block, and throw once the leadership has ended. */
    public interface Leader {
        ControlState state();

        /** Proves that it still leads, after the record was read, and returns its state then. */
        ControlState confirm();

        /** Whether its log may lack committed entries, since a majority of the voters lost their disks. */
        boolean isInDoubt();

        /** Stops serving, waits until the nodes allow a new incarnation, and returns its number. */
        long prepareFounding(ClusterRecord stored);

        /** Goes on from this record, with epochs above {@code epochFloor}. */
        void adopt(ClusterRecord record, int epochFloor, boolean newerThanState);

        void ceilingStored(int epochCeiling);

        /** The pending edit is in the store, or, with a refusal, never can be. */
        void editStored(long requestId, @Nullable Problem refusal);
    }

    private final RecordStore records;
    private final Supplier<DurableTables> tables;
    private final Leader leader;
    /** The record as last seen, once it is known to belong to the leader's state. */
    private RecordStore.@Nullable Stored stored;

    private Ledger.@Nullable Pending reported;

    public RecordKeeper(ObjectStore store, Supplier<DurableTables> tables, Leader leader) {
        this.records = new RecordStore(store);
        this.tables = tables;
        this.leader = leader;
    }

    /** Returns whether the store is level with the leader's state. After a failure, call it again. */
    public boolean step() {
        RecordStore.Stored current = stored;
        if (current == null) {
            reconcile();
            return false;
        }
        ControlState state = leader.state();
        ClusterRecord wanted = ClusterRecord.of(state);
        ClusterRecord held = current.record();
        if (!held.covers(wanted)) {
            stored = null;
            RecordStore.Stored after = records.replace(
                    current, wanted.renumber(wanted.version(), Math.max(wanted.epochCeiling(), held.epochCeiling())));
            if (after.record().version() <= wanted.version()) {
                stored = after;
            }
            return false;
        }
        if (held.epochCeiling() > state.ledger().epochCeiling()) {
            leader.ceilingStored(held.epochCeiling());
        }
        Ledger.Pending pending = state.ledger().pending();
        if (pending != null && !pending.equals(reported)) {
            leader.editStored(pending.requestId(), applyToCatalog(pending.edit(), state.incarnation()));
            reported = pending;
        }
        return true;
    }

    /**
     * Compares the record with the leader's state. The record is read before leadership is proved, and replaced under
     * the ETag of that read, so a deposed leader cannot start an incarnation over its successor's.
     */
    private void reconcile() {
        RecordStore.Stored read = records.read();
        ClusterRecord record = read.record();
        ControlState state = leader.confirm();
        if (state.incarnation() == 0 || record.incarnation() > state.incarnation()) {
            long incarnation = leader.prepareFounding(record);
            leap(read, record, incarnation, true);
        } else if (record.version() > state.version()) {
            leap(read, record, state.incarnation(), true);
        } else if (leader.isInDoubt()) {
            int ceiling = Math.max(record.epochCeiling(), state.ledger().epochCeiling());
            leap(read, ClusterRecord.of(state).renumber(state.version(), ceiling), state.incarnation(), false);
        } else {
            stored = read;
        }
    }

    private void leap(RecordStore.Stored read, ClusterRecord from, long incarnation, boolean newerThanState) {
        ClusterRecord next = from.leap(incarnation);
        RecordStore.Stored after = records.replace(read, next);
        if (!after.record().equals(next)) {
            return;
        }
        next.droppedTables().forEach(id -> tables.get().drop(id, Deadline.afterMillis(DEFINE_MILLIS)));
        int seenByCatalog = next.tables().stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_TABLES, table -> define(table, incarnation)))
                .reduce(0, Math::max);
        // The catalog can pass the ceiling only if the record itself was put back from an older copy.
        if (seenByCatalog > from.epochCeiling()) {
            records.replace(after, next.renumber(next.version(), Math.max(seenByCatalog, next.epochCeiling())));
            return;
        }
        leader.adopt(next, from.epochCeiling(), newerThanState);
        stored = after;
    }

    private @Nullable Problem applyToCatalog(Command.Edit edit, long incarnation) {
        try {
            switch (edit) {
                case Command.CreateTable(TableDefinition table) -> define(table, incarnation);
                case Command.AlterTable(TableDefinition table) -> define(table, incarnation);
                case Command.DropTable(long tableId) -> tables.get().drop(tableId, Deadline.afterMillis(DEFINE_MILLIS));
                case Command.SetCredential _ -> {}
            }
            return null;
        } catch (RuntimeException e) {
            TidewaterException failure = TidewaterException.from(e);
            // A drop may have closed the table already, so it can only go forward.
            if (failure.code().isTransient() || edit instanceof Command.DropTable) {
                throw failure;
            }
            return failure.problem();
        }
    }

    private int define(TableDefinition table, long incarnation) {
        return tables.get().define(table, incarnation, Deadline.afterMillis(DEFINE_MILLIS));
    }
}
