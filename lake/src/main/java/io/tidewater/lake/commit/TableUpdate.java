package io.tidewater.lake.commit;

import io.tidewater.core.Since;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/** A request to change a table. Each is safe to repeat: a second attempt is refused or changes nothing. */
public sealed interface TableUpdate {
    /** The keys of the objects that were uploaded for this change. */
    default List<String> uploads() {
        return switch (this) {
            case Append append -> append.files().stream().map(FileEntry::key).toList();
            case Replace replace ->
                replace.outputs().stream().map(FileEntry::key).toList();
            case Fold fold ->
                fold.replacement().stream().map(Root.StateFile::key).toList();
            case Edits edits -> edits.keys();
            case Define _,
                    ProposeFloor _,
                    ExtendFloor _,
                    DropFloor _,
                    AdoptFloor _,
                    Expire _,
                    Relist _,
                    Condemn _,
                    Fence _,
                    RotateSnapshots _,
                    EndSnapshots _ -> List.of();
        };
    }

    /** The records of one partition in {@code (from, to]}. */
    record Span(int partition, LogMark from, LogMark to) {
        public static List<Span> of(List<PartitionState> deltas) {
            return deltas.stream()
                    .map(delta -> new Span(delta.partition(), delta.from(), delta.to()))
                    .toList();
        }
    }

    /**
     * Makes log records durable.
     *
     * @param state their partition states, as {@code StateCodec} encodes them
     * @param files their rows, if they have any
     */
    record Append(List<Span> spans, byte[] state, List<FileEntry> files) implements TableUpdate {}

    /** Swaps files for others that hold the same rows, apart from any that are erased or under a retention floor. */
    record Replace(List<FileEntry> inputs, List<FileEntry> outputs) implements TableUpdate {}

    /** Holds, commits or drops an edit. */
    @Since(Edit.LEVEL)
    record Edits(TableEdits.Change change, List<String> keys) implements TableUpdate {}

    /** Creates the table, or takes a later revision of its definition. */
    record Define(TableDefinition table) implements TableUpdate {}

    /**
     * Proposes a retention floor for the rows that an earlier version holds.
     *
     * @param through the boundary of version {@code basis}
     * @param retentionMillis from which the floor was worked out. It is refused if the table has another by now
     */
    record ProposeFloor(long micros, long[] through, long basis, long retentionMillis) implements TableUpdate {}

    /** Extends the proposed floor to a later version, or drops it if retention would not reach its time there. */
    record ExtendFloor(ProposeFloor later) implements TableUpdate {}

    /** Takes the proposed floor away, unless it is in force. */
    record DropFloor() implements TableUpdate {}

    /** Lets rows be removed under the proposed floor, which the controller has put in force. */
    record AdoptFloor(long number) implements TableUpdate {}

    /** Writes a manifest again, with the same files. */
    record Relist(String manifest) implements TableUpdate {}

    /** Removes files whose rows all lie under a retention floor. */
    record Expire(List<FileEntry> files) implements TableUpdate {}

    /** Swaps a run of state files for others that add up to the same. */
    record Fold(List<Root.StateFile> folded, List<Root.StateFile> replacement) implements TableUpdate {}

    /** Makes a version without changes, so that no PUT of the pointer that is under way can land. */
    record Fence() implements TableUpdate {}

    /** Closes the table to objects whose basis is below this version, so that those it lacks can be deleted. */
    record Condemn(long belowVersion) implements TableUpdate {}

    /**
     * Brings the long-lived snapshots up to date, by the clocks of a majority.
     *
     * @param reachedMillis a time that they have reached, by which snapshots end
     * @param notPassedMillis one that they have not passed, which a new snapshot gets
     */
    record RotateSnapshots(long reachedMillis, long notPassedMillis) implements TableUpdate {}

    /** Gives up the long-lived snapshots, which may have erased rows, and the landmarks, whose definitions may have old conditions. The new version becomes the only one. */
    record EndSnapshots() implements TableUpdate {}
}
