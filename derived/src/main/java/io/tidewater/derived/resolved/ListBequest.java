package io.tidewater.derived.resolved;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.build.ErasedRows;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Before an ERASE rewrites a table's files, prepares the <i>heir</i> with which its next resolver starts: a copy of the pieces that end
 * within the ERASE's boundary. Up to there it takes all rows of a key or none, so no other row's fate changes, and a list may go on naming
 * rows that are gone. Only the views' partials must lose them. A failure costs only time. Calls block.
 */
final class ListBequest {
    private static final Logger LOG = LoggerFactory.getLogger(ListBequest.class);
    private static final long FOLDERS = 0xE7A5FL << 44;
    private static final long WORK_MILLIS = 600_000;

    private final Resolver.Shared shared;
    private final StageDependencies parts;
    private final TableDefinition table;
    private final int erasure;
    private final Deadline deadline = Deadline.afterMillis(WORK_MILLIS);

    /** @param erasure the schema version of the last ERASE that the rewrite will take */
    ListBequest(Resolver.Shared shared, TableDefinition table, int erasure) {
        this.shared = shared;
        this.parts = shared.parts();
        this.table = table;
        this.erasure = erasure;
    }

    /** That of the last removed ERASE which has made a generation. */
    static Optional<StageId> inheritedFolder(TableDefinition table) {
        Erasures erasures = table.erasures();
        int last = table.floorCount() > 0
                ? erasures.removed()
                : erasures.footprints().isEmpty()
                        ? 0
                        : erasures.footprints().getLast().schemaVersion();
        return last == 0 ? Optional.empty() : Optional.of(folderOf(table, last));
    }

    /** The one that will be inherited once the pending ERASEs up to this one are removed, unless they make no generation. */
    static Optional<StageId> folderAfter(TableDefinition table, int erasure) {
        return table.erasures().pending().stream()
                .filter(pending -> pending.schemaVersion() <= erasure && table.mayStoreRowsOf(pending))
                .map(pending -> folderOf(table, pending.schemaVersion()))
                .reduce((_, later) -> later);
    }

    /** All that are or may become the inherited one. */
    static Stream<StageId> foldersOf(TableDefinition table) {
        return Stream.concat(
                inheritedFolder(table).stream(),
                table.erasures().pending().stream().map(pending -> folderOf(table, pending.schemaVersion())));
    }

    private static StageId folderOf(TableDefinition table, int erasure) {
        return new StageId(table.id(), FOLDERS | erasure);
    }

    void prepare(Supplier<ResolvedChain.Held> chain) {
        StageId folder = folderAfter(table, erasure).orElse(null);
        // A conversion makes a generation too, which must not find these lists.
        if (folder == null || table.deletions().stream().anyMatch(Deletion::needsConversion)) {
            return;
        }
        SavedChain store = new SavedChain(table, folder, parts, shared.saved());
        try (ResolvedChain.Held held = chain.get()) {
            Floors floors = floors();
            List<ResolvedPiece> heir = new ArrayList<>();
            for (ResolvedPiece piece : withinBoundary(held.pieces)) {
                heir.add(copy(piece, floors, store));
            }
            // A floor that rose meanwhile may have let merges drop erased rows before they were read.
            if (!heir.isEmpty() && floors().equals(floors) && ErasedRows.areStillStored(parts, table.id(), erasure)) {
                store.writeManifest(new ResolvedChain(ResolvedBoundary.startOf(table), heir));
            }
        } catch (IOException | TidewaterException e) {
            LOG.warn(
                    "The lists of dead rows could not be kept through an ERASE, and will be made again: {}",
                    TidewaterException.from(e).code());
        }
    }

    private Floors floors() {
        return deadline.await(shared.cuts().get().floors(table.id(), deadline));
    }

    /** A boundary ends with rows, where a piece may end with the start record that follows them. */
    private List<ResolvedPiece> withinBoundary(List<ResolvedPiece> pieces) {
        long[] boundary = new long[table.partitionCount() + 1];
        Arrays.fill(boundary, Long.MAX_VALUE);
        for (Erasure pending : table.erasures().pending()) {
            if (pending.schemaVersion() <= erasure && table.mayStoreRowsOf(pending)) {
                List<Long> own = parts.catalog().conditionOf(pending, deadline).boundary();
                Arrays.setAll(
                        boundary,
                        partition -> Math.min(
                                boundary[partition], partition < own.size() ? own.get(partition) : Position.NONE));
            }
        }
        Map<Token.Mark, Long> lastRows = parts.catalog()
                .lastRowsBefore(
                        table.id(),
                        pieces.stream()
                                .flatMap(piece -> beyond(piece, boundary))
                                .filter(mark -> Position.isStart(mark.position()))
                                .distinct()
                                .toList(),
                        deadline);
        return pieces.stream()
                .takeWhile(piece -> beyond(piece, boundary)
                        .allMatch(mark -> lastRows.getOrDefault(mark, Long.MAX_VALUE) <= boundary[mark.partition()]))
                .toList();
    }

    private Stream<Token.Mark> beyond(ResolvedPiece piece, long[] boundary) {
        long[] ends = piece.to().positions();
        return IntStream.range(0, ends.length)
                .filter(partition -> ends[partition] > boundary[partition])
                .mapToObj(partition -> new Token.Mark(table.id(), partition, ends[partition]));
    }

    private ResolvedPiece copy(ResolvedPiece piece, Floors floors, SavedChain store) throws IOException {
        RowList list = piece.summary().dead();
        byte[] bytes = new byte[Math.toIntExact(list.sizeBytes())];
        try (OpenLists lists = new OpenLists(parts.cache(), deadline)) {
            lists.open(list).bytes().get(bytes);
        }
        RowList own = new RowList(list.id(), list.firstTime(), list.lastTime(), null, bytes.length, bytes);
        Map<Long, ResolvedPiece.Partials> partials = new HashMap<>();
        ResolvedPiece copy = ResolvedPiece.saved(piece.from(), piece.summary().with(own), partials);
        // An ERASE does not see the rows that retention has removed, and the partials may still have them.
        boolean hasExpiredRows =
                floors.highest() != Floors.NO_TIME && list.firstTime() < TimeRange.at(table, floors.highest());
        try {
            for (ViewDefinition view : hasExpiredRows ? List.<ViewDefinition>of() : table.views()) {
                patch(piece, ViewKind.storageId(view), floors)
                        .ifPresent(left -> partials.put(
                                ViewKind.storageId(view.rebuilt()), new ResolvedPiece.Partials(left, null)));
            }
            return store.upload(copy);
        } finally {
            copy.unsavedPartials().forEach(Piece::close);
        }
    }

    /** Empty if the next resolver must make the view's partials from the listed rows. */
    private Optional<Piece> patch(ResolvedPiece piece, long viewId, Floors floors) throws IOException {
        ResolvedPiece.Partials partials = piece.partials().get(viewId);
        PieceKind view =
                partials == null ? null : shared.partials().viewsOf(table).get(viewId);
        if (partials == null || view == null) {
            return Optional.empty();
        }
        RowList list = piece.summary().dead();
        PositionRanges ranges = PositionRanges.upTo(piece.to().positions());
        Days days = table.primaryKey() == null
                ? Days.ALL
                : table.timeColumn()
                        .map(time -> Days.of(time, list.firstTime(), list.lastTime(), false))
                        .orElse(Days.ALL);
        List<Column> inputs = view.inputColumns(table);
        try (Piece all = shared.partials().open(partials, deadline)) {
            ErasedRows erased = ErasedRows.find(
                    parts,
                    table,
                    erasure,
                    new ErasedRows.Among(ranges, days, floors, RowMask.only(table.timeFieldId(), List.of(list))),
                    inputs);
            return Optional.of(shared.partials().without(view, table, all, erased.within(ranges, inputs), deadline));
        } catch (TidewaterException _) {
            return Optional.empty();
        }
    }
}
