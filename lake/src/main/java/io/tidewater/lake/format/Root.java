package io.tidewater.lake.format;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.Since;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table. Iceberg's metadata and manifest list are rendered from it, and never read back.
 *
 * @param boundary by partition, the position of its durable end
 * @param recordNumbers by partition, the record number of its durable end
 * @param lastRows by partition whose durable end is a start record, the last row before that. So a read at the boundary can name
 *     it while neither replicas nor store answer. It is {@link Token#UNKNOWN} if a release up to 0.4.0 stored the start record
 * @param stateFiles folded in order, they give every partition's state
 * @param floors oldest first
 * @param proposal the next floor. Nothing is removed under it yet, though reads apply it once the definition counts it
 * @param condemnedBelow no later commit adds an object whose basis is below this
 * @param kept the long-lived snapshots, oldest first
 * @param landmarks earlier versions whose roots are kept for their boundaries, oldest first
 * @param edits null if it has had none
 */
public record Root(
        TableDefinition table,
        IcebergSnapshot snapshot,
        long[] boundary,
        long[] recordNumbers,
        long[] lastRows,
        List<ManifestRef> manifests,
        List<StateFile> stateFiles,

        @JsonAlias("floor") @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        List<Floor> floors,

        @Nullable Proposal proposal,
        long condemnedBelow,
        List<IcebergSnapshot> kept,
        List<CommitId> landmarks,
        @Since(Edit.LEVEL) @Nullable TableEdits edits) {
    public record StateFile(String key, long sizeBytes) {}

    /**
     * A retention floor.
     *
     * @param through the boundary of version {@code basis}, which the floor applies up to
     * @param version the one that set it
     */
    public record Floor(long micros, long[] through, long basis, long version) {
        public Floors.Floor rows() {
            return new Floors.Floor(micros, through);
        }
    }

    /** @param number the {@link TableDefinition#floorCount} from which it is in force */
    public record Proposal(long number, long micros, long[] through, long basis) {
        public boolean isInForceUnder(TableDefinition table) {
            return number <= table.floorCount();
        }

        /**
         * For one that a version with the {@code stored} definition has, of a table with a primary key: whether it must be the floor
         * that is due in the {@code published} one. It takes a revision to replace a proposal, so it is if its own steps explain them all.
         */
        public boolean isDueUnder(TableDefinition stored, TableDefinition published) {
            return published.revision() - stored.revision() <= Math.max(0, stepsIn(published) - stepsIn(stored));
        }

        /** Announcing is the first, and confirming the second. */
        private long stepsIn(TableDefinition table) {
            return table.floorIsDue() ? table.floorCount() - (number - 2) + 1 : 0;
        }
    }

    /** Releases before 0.3.0 stored one floor without positions, and applied it to every row. */
    public Root {
        if (lastRows == null) {
            lastRows = Arrays.stream(boundary)
                    .map(end -> Position.isStart(end) ? Token.UNKNOWN : Position.NONE)
                    .toArray();
        }
        floors = floors.stream()
                .filter(floor -> floor.micros() != Floors.NO_TIME)
                .map(floor -> floor.basis() > 0
                        ? floor
                        : new Floor(floor.micros(), boundary, snapshot.version(), floor.version()))
                .toList();
    }

    /** Version 0, which is never stored. */
    public static Root beforeFirst(TableDefinition table) {
        return new Root(
                table,
                new IcebergSnapshot(new CommitId(0, 0), 0, table.schema().version(), "append", 0, 0, 0, 0),
                new long[table.partitionCount()],
                new long[table.partitionCount()],
                new long[table.partitionCount()],
                List.of(),
                List.of(),
                List.of(),
                null,
                0,
                List.of(),
                List.of(),
                null);
    }

    public static Root fromBytes(String key, byte[] bytes) {
        return Records.fromBytes(SideFile.ROOT.unwrap(key, bytes), Root.class);
    }

    public byte[] toBytes() {
        return SideFile.ROOT.wrap(List.of(Records.toBytes(this)));
    }

    public long version() {
        return snapshot.version();
    }

    /** The positions up to which its files have every row: the boundary, and that of the rows which edits have added. */
    public long[] extent() {
        return edits == null || edits.count() == 0
                ? boundary
                : edits.log().recent().getLast().extend(boundary);
    }

    public TableEdits editsOrNone() {
        return edits == null ? TableEdits.NONE : edits;
    }

    /** Whether its files may have rows of a pending ERASE, if only among those that retention hides. */
    public boolean mayStoreErasedRows() {
        return table.erasures().pending().stream().anyMatch(table::mayStoreRowsOf);
    }

    /** The rows that retention has removed. */
    public Floors removed() {
        return floors.isEmpty()
                ? Floors.NONE
                : new Floors(floors.stream().map(Floor::rows).toList());
    }

    /** The floors of a new cut under a definition that the controller has published, or null if this version is too old to tell. */
    public @Nullable Floors floorsUnder(TableDefinition published) {
        if (table.floorCount() < published.floorCount()) {
            return null;
        }
        return proposal != null && proposal.isInForceUnder(published)
                ? removed().plus(Floors.of(proposal.micros(), proposal.through()))
                : removed();
    }

    public LogMark end(int partition) {
        return new LogMark(recordNumbers[partition], boundary[partition]);
    }

    public List<LogMark> ends() {
        return IntStream.range(0, boundary.length).mapToObj(this::end).toList();
    }

    public Root withManifests(List<ManifestRef> others) {
        return new Root(
                table,
                snapshot,
                boundary,
                recordNumbers,
                lastRows,
                others,
                stateFiles,
                floors,
                proposal,
                condemnedBelow,
                kept,
                landmarks,
                edits);
    }

    /** With copies of its manifests, and without the long-lived snapshots, which name another location. */
    public Root relocated(List<ManifestRef> copies) {
        return new Root(
                table,
                snapshot,
                boundary,
                recordNumbers,
                lastRows,
                copies,
                stateFiles,
                floors,
                proposal,
                condemnedBelow,
                List.of(),
                landmarks,
                edits);
    }

    /** The same version under another name, with copies of its manifests, and without the earlier long-lived snapshots. */
    public Root reissued(CommitId commit, List<ManifestRef> copies) {
        IcebergSnapshot renamed = snapshot.withCommit(commit);
        return new Root(
                table,
                renamed,
                boundary,
                recordNumbers,
                lastRows,
                copies,
                stateFiles,
                floors,
                proposal,
                condemnedBelow,
                List.of(renamed),
                landmarks,
                edits);
    }

    /** Every object that this version needs, other than data files and those of its edits. */
    public Set<String> metadataKeys() {
        Set<String> keys = HashSet.newHashSet(manifests.size() + stateFiles.size() + landmarks.size() + 3);
        if (version() > 0) {
            keys.add(ObjectKeys.root(table.id(), snapshot.commit()));
            keys.add(ObjectKeys.metadata(table.id(), snapshot.commit()));
            keys.add(ObjectKeys.manifestList(table.id(), snapshot.commit()));
        }
        manifests.forEach(manifest -> keys.add(manifest.key()));
        stateFiles.forEach(file -> keys.add(file.key()));
        landmarks.forEach(commit -> keys.add(ObjectKeys.root(table.id(), commit)));
        return keys;
    }
}
