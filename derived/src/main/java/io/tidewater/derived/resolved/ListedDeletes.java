package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.parquet.DeleteFiles;
import io.tidewater.columns.parquet.FileSource;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.build.ErasedRows;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.LiveScans;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the resolver's lists of dead rows, and the rows of pending ERASEs, into position deletes.
 *
 * @param unerased gives scans that leave out the rows of a table's pending ERASEs
 */
public record ListedDeletes(StageDependencies parts, ListedReads lists, Function<TableDefinition, Scans> unerased)
        implements PositionDeletes {
    @Override
    public Hidden at(TableDefinition table, Cut cut, Deadline deadline) {
        return masked(
                table,
                liveRows(table, cut, deadline),
                Removal.of(table.timeColumn().orElse(null), cut.floors()));
    }

    @Override
    public @Nullable Hidden erasedBy(TableDefinition table, Erasure erasure, Deadline deadline) {
        try {
            RowList rows = RowList.ofContent(
                    ErasedRows.positionsOf(parts, table, erasure, deadline),
                    erasure.footprint().firstTime(),
                    erasure.footprint().lastTime());
            return masked(table, new RowMask(table.timeFieldId(), List.of(rows), List.of(), false), null);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.TOO_LARGE) {
                return null;
            }
            throw e;
        }
    }

    private Hidden masked(TableDefinition table, RowMask live, @Nullable Removal removal) {
        return new Masked(
                parts.cache().at(ObjectStore.Priority.BACKGROUND),
                live,
                removal,
                mask -> lists.doubt(table.id(), mask));
    }

    private RowMask liveRows(TableDefinition table, Cut cut, Deadline deadline) {
        if (table.primaryKey() == null && !table.mayHaveDeletedRows()) {
            return new RowMask(table.timeFieldId(), List.of(), List.of(), false);
        }
        RowMask listed = lists.liveAmongWritten(table, cut, List.of(), false, parts.scans(), deadline);
        if (!table.isErasing()) {
            return listed == null ? withoutLists(table, cut, deadline) : listed;
        }
        if (listed == null) {
            // The end of the rewrite moves the resolver, and doing without it could take far longer than the rewrite.
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Its dead rows are not listed during an ERASE, so it starts again");
        }
        List<RowList> spared = new ArrayList<>(listed.spared());
        if (table.primaryKey() != null) {
            table.erasures()
                    .pending()
                    .forEach(erasure -> spared.addAll(revivedBy(erasure, table, cut, listed, deadline)));
        }
        return new RowMask(table.timeFieldId(), listed.listed(), spared, false);
    }

    /**
     * Live rows that may be listed because they lost to an erased one. An ERASE takes whole keys up to its boundary, so only a later row
     * of such a key can be one, and mostly no such row is listed.
     */
    private List<RowList> revivedBy(
            Erasure erasure, TableDefinition table, Cut cut, RowMask listed, Deadline deadline) {
        ErasureCondition condition = parts.catalog().conditionOf(erasure, deadline);
        PositionRanges later = PositionRanges.upTo(cut.positions())
                .minus(PositionRanges.upTo(
                        condition.boundary().stream().mapToLong(Long::longValue).toArray()));
        if (erasure.footprint().rows().isEmpty() || later.isEmpty() || listed.keepsAll()) {
            return List.of();
        }
        List<ColumnFilter> onKey = ListedReads.onKey(table, condition.filters());
        TimeRange times = table.timeColumn().isEmpty()
                ? TimeRange.ALL
                : new TimeRange(
                        erasure.footprint().firstTime(), erasure.footprint().lastTime());
        List<Column> columns = UnresolvedRange.Found.columnsIn(table);
        UnresolvedRange.Found doubtful = new UnresolvedRange.Found();
        doubtful.addAll(parts.scans()
                .scan(
                        new ScanRequest(cut, later, columns, times.filters(table, onKey), null).with(listed.inverted()),
                        deadline));
        if (doubtful.times.isEmpty()) {
            return List.of();
        }
        UnresolvedRange.Found live = new UnresolvedRange.Found();
        live.addAll(new LiveScans(unerased.apply(table), parts.resolveTools(), List.of(new LiveScans.Start(table, 0)))
                .scan(new ScanRequest(cut, null, columns, doubtful.times.filters(table, onKey), null), deadline));
        PositionSet dead = new PositionSet.Builder()
                .addAll(doubtful.rows.build())
                .removeAll(live.rows.build())
                .build();
        return doubtful.times.lists(doubtful.rows.removeAll(dead).build());
    }

    /** As a read does when the resolver cannot help. */
    private RowMask withoutLists(TableDefinition table, Cut cut, Deadline deadline) {
        UnresolvedRange.Found found = new UnresolvedRange.Found();
        Runnable endTurn = lists.takeTurn(deadline);
        try {
            new UnresolvedRange(
                            ResolvedBoundary.startOf(table),
                            ResolvedBoundary.of(table, cut, parts.resolveTools(), deadline),
                            TimeRange.ALL)
                    .find(
                            table,
                            cut.floors(),
                            List.of(),
                            (request, until) -> parts.scans().scan(request.asLong(true), until),
                            parts.resolveTools(),
                            found,
                            deadline);
        } finally {
            endTurn.run();
        }
        return new RowMask(table.timeFieldId(), found.times.lists(found.rows.build()), List.of(), false);
    }

    @Override
    public ParquetFiles.Written write(TableDefinition table, String location, BitSet rows) {
        try {
            return DeleteFiles.write(parts.cache().scratchFile(), table, location, rows);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the delete file for %s: %s".formatted(location, e), e);
        }
    }

    /** @param doubt has a mask's stored lists checked, and made again if they are lost or damaged */
    private record Masked(
            FileCache cache, RowMask live, @Nullable Removal removal, Consumer<RowMask> doubt) implements Hidden {
        private record Causes(List<Long> listedIds, List<Long> sparedIds, Floors floors) {}

        @Override
        public @Nullable UUID fingerprintOf(DataFile file) {
            RowMask own = maskOf(file);
            Removal expired = removalIn(file);
            return own.keepsAll() && expired == null
                    ? null
                    : UUID.nameUUIDFromBytes(Records.toBytes(new Causes(
                            own.listed().stream().map(RowList::id).toList(),
                            own.spared().stream().map(RowList::id).toList(),
                            expired == null ? Floors.NONE : expired.floors())));
        }

        @Override
        public BitSet rowsOf(DataFile file, Deadline deadline) {
            try (OpenLists open = new OpenLists(cache, deadline);
                    FileSource source = new FileSource(cache, file.key(), file.sizeBytes(), deadline)) {
                return DeleteFiles.hiddenRows(source, open.open(maskOf(file)), removalIn(file));
            } catch (TidewaterException e) {
                if (e.code() == ErrorCode.UNAVAILABLE && live.needsStore()) {
                    doubt.accept(maskOf(file));
                }
                throw e;
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot read %s: %s".formatted(file.key(), e), e);
            }
        }

        private RowMask maskOf(DataFile file) {
            return new RowMask(
                    live.timeFieldId(),
                    touching(file, live.listed()),
                    touching(file, live.spared()),
                    live.keepsListed());
        }

        private List<RowList> touching(DataFile file, List<RowList> all) {
            return all.stream()
                    .filter(list -> mayHaveTimes(file, list.firstTime(), list.lastTime()))
                    .toList();
        }

        private @Nullable Removal removalIn(DataFile file) {
            return removal != null
                            && mayHaveTimes(
                                    file, Long.MIN_VALUE, removal.floors().highest())
                    ? removal
                    : null;
        }

        private boolean mayHaveTimes(DataFile file, long first, long last) {
            return file.bounds().stream()
                    .filter(bounds -> bounds.fieldId() == live.timeFieldId() && bounds.nullCount() == 0)
                    .allMatch(times -> ColumnBounds.number(times.lower(), Long.MIN_VALUE) <= last
                            && first <= ColumnBounds.number(times.upper(), Long.MAX_VALUE));
        }
    }
}
