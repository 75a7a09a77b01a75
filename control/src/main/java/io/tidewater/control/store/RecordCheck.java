package io.tidewater.control.store;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Whether the store's record has a state's definitions, but for later steps of retention floors, and lets a run serve them. It blocks, and fails if the store does not answer. */
public final class RecordCheck implements Predicate<ControlState> {
    private final RecordStore records;
    private final Member self;

    private volatile long downAtVersion;
    private volatile boolean wasNotOwn;
    private volatile boolean isCopy;

    /** By table, its revision in the last record that has renewed the lease. */
    private volatile Map<Long, Long> revisions = Map.of();

    public RecordCheck(ObjectStore store, Member self) {
        this.self = self;
        records = new RecordStore(store);
    }

    @Override
    public boolean test(ControlState state) {
        ClusterRecord record = records.read(Deadline.afterMillis(ControllerTimeouts.STORE_READ_MILLIS))
                .record();
        downAtVersion = record.downNodes().contains(self.id()) ? record.version() : 0;
        if (!matches(record, state) || record.displacedRuns().contains(self.runId())) {
            return false;
        }
        revisions = record.tables().stream().collect(Collectors.toMap(TableDefinition::id, TableDefinition::revision));
        return true;
    }

    /** Whether this node's lease may rest on a record with steps of a floor that this definition lacks. It does not block. */
    public boolean isAheadOf(TableDefinition table) {
        return revisions.getOrDefault(table.id(), 0L) > table.revision();
    }

    /** Whether a table has no floor in force that the state lacks. The record counts each before it comes in force. */
    public boolean hasNoFloorBeyond(ControlState state, long tableId, Deadline deadline) {
        ClusterRecord record = records.read(deadline).record();
        TablePlacement known = state.tables().get(tableId);
        return known != null
                && matches(record, state)
                && record.tables().stream()
                        .anyMatch(table -> table.id() == tableId
                                && table.floorCount() == known.definition().floorCount());
    }

    /** Fails unless the record is of this state's cluster and incarnation, and the store is not known to be a copy. */
    public void requireOwn(ControlState state, Deadline deadline) {
        ClusterRecord record = records.read(deadline).record();
        boolean isOwn = record.incarnation() == state.incarnation() && !record.isOfAnotherCluster(state);
        wasNotOwn = !isOwn && state.incarnation() != 0;
        if (!isOwn || state.incarnation() == 0) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The store does not hold this cluster's record");
        }
        if (isCopy) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "The other nodes do not see what this one writes to the store");
        }
    }

    /** Says whether most other nodes have another store than this one. */
    public void setCopy(boolean value) {
        isCopy = value;
    }

    public boolean isCopy() {
        return isCopy;
    }

    /** Blocks. It is 0 if the store has no record. */
    public long version(Deadline deadline) {
        return records.read(deadline).record().version();
    }

    /** Whether the store's last answer to {@link #requireOwn} was another record, or none. It does not block. */
    public boolean wasNotOwn() {
        return wasNotOwn;
    }

    /** Whether the record that was read last shows that the controller has gone on from this version without this node. */
    public boolean isLeftBehind(long version) {
        return downAtVersion > version;
    }

    /** The state's pending edit does not count: once the record has it, it may have taken effect elsewhere. */
    public static boolean matches(ClusterRecord record, ControlState state) {
        return record.incarnation() == state.incarnation()
                && !record.isOfAnotherCluster(state)
                && record.credentials().equals(state.credentials())
                && record.tables().size() == state.tables().size()
                && record.tables().stream().allMatch(held -> {
                    TablePlacement known = state.tables().get(held.id());
                    return known != null && isReachedByFloors(held, known.definition());
                });
    }

    /** Each revision between the two must be a floor's step. Those change no meaning. */
    private static boolean isReachedByFloors(TableDefinition held, TableDefinition known) {
        TableDefinition step = known;
        while (step.revision() < held.revision() - 1 && step.floorCount() < held.floorCount()) {
            step = step.withFloors(step.floorCount() + (step.floorIsDue() ? 1 : 0), !step.floorIsDue());
        }
        boolean floorsDiffer = held.floorCount() != step.floorCount() || held.floorIsDue() != step.floorIsDue();
        return held.equals(known)
                || (floorsDiffer && held.equals(step.withFloors(held.floorCount(), held.floorIsDue())));
    }
}
