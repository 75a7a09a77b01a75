package io.tidewater.derived.read;

import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * What one read takes from a manifest's layers: pieces, and the days that it must compute from rows. It does no I/O.
 *
 * @param pieces those that may have wanted rows, oldest first
 */
record LayerCover(List<Manifest.Entry> pieces, List<Unmade> unmade) {

    /** The rows of these ranges in these days. */
    record Unmade(PositionRanges ranges, Days days) {}

    static LayerCover of(Manifest manifest, long[] cut, PieceSelection selection, TableDefinition table) {
        RangeFilter filter = new RangeFilter(selection);
        boolean divisible = selection.search() != null;
        Days days = daysOf(selection, table);
        LayerCover cover = new LayerCover(new ArrayList<>(), new ArrayList<>());
        PositionRanges within = manifest.layers() == null ? PositionRanges.EMPTY : PositionRanges.upTo(cut);
        for (Layer layer : manifest.allLayers()) {
            if (within.encloses(layer.ranges())) {
                cover.add(layer, layer.ranges(), days, filter);
            } else {
                PositionRanges ranges = layer.ranges().intersect(within);
                if ((divisible || layer.gathered()) && !ranges.isEmpty()) {
                    cover.add(layer, ranges, days, filter);
                } else if (!ranges.isEmpty()) {
                    cover.addAsRows(layer, ranges, filter);
                }
            }
        }
        return cover;
    }

    /** An index's pieces have the table's own columns, and a view's have others. */
    static Days daysOf(PieceSelection selection, TableDefinition table) {
        return Days.wantedBy(
                table.timeColumn().orElse(null),
                selection.search() != null ? selection.filters() : selection.rowFilters());
    }

    private void add(Layer layer, PositionRanges ranges, Days wanted, RangeFilter filter) {
        layer.piecesIn(wanted).filter(piece -> filter.mayMatch(piece.bounds())).forEach(pieces::add);
        layer.unmadeDays().forEach(days -> unmade.add(new Unmade(ranges, days)));
    }

    /** If no row of a slice is wanted, then nothing made from a part of its rows is wanted either. */
    private void addAsRows(Layer layer, PositionRanges ranges, RangeFilter filter) {
        layer.slices().stream()
                .filter(slice -> slice.state() != Slice.State.MADE
                        || slice.pieces().stream().anyMatch(piece -> filter.mayMatch(piece.bounds())))
                .map(Slice::days)
                .reduce(Days::span)
                .ifPresent(days -> unmade.add(new Unmade(ranges, days)));
    }
}
