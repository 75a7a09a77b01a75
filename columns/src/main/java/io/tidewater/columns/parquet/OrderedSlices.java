package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.MergeInputs.Page;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a merge's rows into slices that follow one another exactly. Pages are taken in order of their least key. A slice writes its rows
 * up to the least key of the next page, and its pages with later rows are <em>carried</em> into the next slice, which decodes them again.
 * Equal keys can lie in several slices, so one key may have any number of rows.
 */
final class OrderedSlices {
    /** As they are loaded, and the room that they grow into. */
    private static final int KEY_COPIES = 2;

    /** Slices of fewer pages would not make them any narrower. A page of several rows takes a few megabytes at most. */
    private static final int MIN_PAGES = 8;

    private record Bounded(Page page, byte[] least, byte[] greatest, long heapBytes) {}

    private final MergeInputs inputs;
    private final SortKeys keys;
    private final long maxBytes;
    private final List<Bounded> pages = new ArrayList<>();

    /** It decodes the order's columns once, since the pages' own bounds are cut short, leave out nulls and know only one column. */
    OrderedSlices(MergeInputs inputs, List<Column> order, long sliceBytes) throws IOException {
        this.inputs = inputs;
        this.keys = new SortKeys(order, inputs::extentOf, inputs.decoder());
        ColumnValues own = new ColumnValues(false);
        for (Page page : inputs.pages()) {
            keys.load(page.run(), own.reset(keys.type()));
            pages.add(new Bounded(
                    page,
                    keys.extreme(own, false),
                    keys.extreme(own, true),
                    page.heapBytes() + (long) KEY_COPIES * own.heap.at));
        }
        pages.sort((left, right) -> Arrays.compareUnsigned(left.least(), right.least()));
        this.maxBytes = pages.stream()
                .filter(page -> page.page().run().rowCount() > 1)
                .mapToLong(page -> MIN_PAGES * page.heapBytes())
                .reduce(sliceBytes, Math::max);
    }

    /** Null if so many pages overlap that those which are carried would fill half of a slice. */
    @Nullable
    List<Slice> exact() {
        List<Slice> slices = new ArrayList<>();
        List<Bounded> carried = List.of();
        byte[] done = null;
        for (int start = 0, end; start < pages.size(); start = end) {
            long carriedBytes = heapBytes(carried);
            if (carriedBytes > maxBytes / 2) {
                return null;
            }
            end = endOfSlice(start, maxBytes - carriedBytes);
            List<Bounded> taken = new ArrayList<>(carried);
            taken.addAll(pages.subList(start, end));
            byte[] limit = end < pages.size() ? pages.get(end).least() : null;
            slices.add(sliceOf(taken, carried, done, limit));
            carried = taken.stream()
                    .filter(page -> limit != null && Arrays.compareUnsigned(page.greatest(), limit) > 0)
                    .toList();
            done = limit;
        }
        return slices;
    }

    /** Each page is in one slice only. Once these have been written, far fewer pages overlap. */
    List<Slice> rough() {
        List<Slice> slices = new ArrayList<>();
        for (int start = 0, end; start < pages.size(); start = end) {
            end = endOfSlice(start, maxBytes);
            slices.add(sliceOf(pages.subList(start, end), List.of(), null, null));
        }
        return slices;
    }

    private int endOfSlice(int start, long roomBytes) {
        long bytes = pages.get(start).heapBytes();
        int end = start + 1;
        for (; end < pages.size() && bytes + pages.get(end).heapBytes() <= roomBytes; end++) {
            bytes += pages.get(end).heapBytes();
        }
        return end;
    }

    private static long heapBytes(List<Bounded> some) {
        return some.stream().mapToLong(Bounded::heapBytes).sum();
    }

    /** @param done the rows of the carried pages up to this key have been written */
    private Slice sliceOf(List<Bounded> taken, List<Bounded> carried, byte @Nullable [] done, byte @Nullable [] limit) {
        List<Page> inOrder = taken.stream()
                .map(Bounded::page)
                .sorted(Comparator.comparingInt(Page::order))
                .toList();
        int[] carriedPages =
                carried.stream().mapToInt(page -> page.page().order()).sorted().toArray();
        return inputs.sliceOf(inOrder, heapBytes(taken)).orderedBy(into -> {
            into.reset(keys.type());
            BitSet others = new BitSet();
            for (Page page : inOrder) {
                int first = into.size;
                keys.load(page.run(), into);
                byte[] after = Arrays.binarySearch(carriedPages, page.order()) >= 0 ? done : null;
                for (int row = first; row < into.size; row++) {
                    if ((limit != null && keys.isAbove(into, row, limit))
                            || (after != null && !keys.isAbove(into, row, after))) {
                        others.set(row);
                    }
                }
            }
            return others;
        });
    }
}
