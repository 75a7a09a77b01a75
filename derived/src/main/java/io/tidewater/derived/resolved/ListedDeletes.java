package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.parquet.DeleteFiles;
import io.tidewater.columns.parquet.FileSource;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.DeadLists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the resolver's lists of dead rows into position deletes. */
public record ListedDeletes(StageDependencies parts, DeadLists lists) implements PositionDeletes {
    @Override
    public Hidden at(TableDefinition table, Cut cut, Deadline deadline) {
        RowMask listed = lists.liveRows(table, cut, List.of(), false, parts.scans(), deadline);
        return new Masked(
                parts.cache().at(ObjectStore.Priority.BACKGROUND),
                listed == null ? withoutLists(table, cut, deadline) : listed,
                Removal.of(table.timeColumn().orElse(null), cut.floors()),
                mask -> lists.doubt(table.id(), mask));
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
