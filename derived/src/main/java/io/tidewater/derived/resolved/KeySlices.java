package io.tidewater.derived.resolved;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.table.TableDefinition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a table by days and ranges of keys, as its files are, so that each part has about as many of some new rows. Their lookups then
 * read each old row once, however the new ones are scattered. One thread uses it.
 */
final class KeySlices {
    private static final int SAMPLES_PER_SLICE = 256;
    private static final byte[] NO_TEXT = {};

    /** @param rows about how many of the new rows pass the filters */
    record Slice(List<ColumnFilter> filters, long rows) {}

    private record Sample(long day, long number, byte[] text) {}

    private final @Nullable Column time;
    private final @Nullable Column key;
    private final long rowsPerSample;
    private final List<Sample> samples = new ArrayList<>();
    private final ColumnValues times = new ColumnValues(false);
    private final ColumnValues keys = new ColumnValues(false);
    /** Even steps could fall in with a period of the rows. */
    private final SplittableRandom random = new SplittableRandom(1);

    private long rowsToSkip;

    KeySlices(TableDefinition table, long rowsEach) {
        this.time = table.timeColumn().orElse(null);
        this.key = table.keyColumn()
                .filter(column ->
                        ColumnValues.isIntegral(column.type()) || column.type().kind() == ColumnType.Kind.TEXT)
                .filter(_ -> !Sorting.leavesKeyOrder(table))
                .orElse(null);
        this.rowsPerSample = Math.max(1, rowsEach / SAMPLES_PER_SLICE);
    }

    /** Those that {@link #add} takes. Both are in the primary key, so they have no nulls. */
    List<Column> columns() {
        return Stream.concat(Stream.ofNullable(time), Stream.ofNullable(key))
                .distinct()
                .toList();
    }

    void add(ColumnBatch newRows) {
        for (; rowsToSkip < newRows.rowCount(); rowsToSkip += random.nextLong(1, 2 * rowsPerSample)) {
            int row = (int) rowsToSkip;
            long day = 0;
            if (time != null) {
                times.reset(time.type()).add(newRows.column(0), row, 1);
                day = Math.floorDiv(times.words[0], unitsPerDay(time));
            }
            if (key == null) {
                samples.add(new Sample(day, 0, NO_TEXT));
                continue;
            }
            keys.reset(key.type()).add(newRows.column(newRows.columnCount() - 1), row, 1);
            samples.add(
                    ColumnValues.isIntegral(key.type())
                            ? new Sample(day, keys.words[0], NO_TEXT)
                            : new Sample(day, 0, keys.bytesOf(keys.words[0])));
        }
        rowsToSkip -= newRows.rowCount();
    }

    /** For a guess that does without the rows themselves. It tells nothing of their keys. */
    void addDay(long day, long rows) {
        samples.addAll(
                Collections.nCopies(Math.toIntExact(Math.ceilDiv(rows, rowsPerSample)), new Sample(day, 0, NO_TEXT)));
    }

    /** Every possible row passes the filters of one, and a text at which two meet passes both. */
    List<Slice> slices() {
        List<List<Sample>> spans = new ArrayList<>();
        for (List<Sample> day : samples.stream()
                .collect(Collectors.groupingBy(Sample::day, TreeMap::new, Collectors.toList()))
                .values()) {
            if (spans.isEmpty() || spans.getLast().size() + day.size() > SAMPLES_PER_SLICE) {
                spans.add(new ArrayList<>());
            }
            spans.getLast().addAll(day);
        }
        List<Slice> slices = new ArrayList<>();
        for (int at = 0; at < spans.size(); at++) {
            List<ColumnFilter> days = time == null || spans.size() == 1
                    ? List.of()
                    : List.of(new ColumnFilter(
                            time.fieldId(),
                            at == 0 ? null : startOf(spans.get(at), time),
                            at + 1 == spans.size() ? null : startOf(spans.get(at + 1), time) - 1,
                            List.of()));
            divideByKey(spans.get(at), days, slices);
        }
        return slices.isEmpty() ? List.of(new Slice(List.of(), 0)) : slices;
    }

    private void divideByKey(List<Sample> span, List<ColumnFilter> days, List<Slice> into) {
        Comparator<Sample> byKey =
                Comparator.comparingLong(Sample::number).thenComparing(Sample::text, Arrays::compareUnsigned);
        span.sort(byKey);
        int size = Math.ceilDiv(span.size(), Math.ceilDiv(span.size(), SAMPLES_PER_SLICE));
        for (int from = 0, to; from < span.size(); from = to) {
            to = Math.min(span.size(), from + size);
            while (to < span.size() && byKey.compare(span.get(to - 1), span.get(to)) == 0) {
                to++;
            }
            List<ColumnFilter> filters = new ArrayList<>(days);
            if (key != null && to - from < span.size()) {
                filters.add(new ColumnFilter(
                        key.fieldId(),
                        from == 0 ? null : boundAt(span.get(from), key, 0),
                        to == span.size() ? null : boundAt(span.get(to), key, -1),
                        List.of()));
            }
            into.add(new Slice(filters, (to - from) * rowsPerSample));
        }
    }

    private static Object boundAt(Sample sample, Column key, int offset) {
        return ColumnValues.isIntegral(key.type())
                ? (Object) (sample.number() + offset)
                : new String(sample.text(), StandardCharsets.UTF_8);
    }

    private static long startOf(List<Sample> span, Column time) {
        return span.stream().mapToLong(Sample::day).min().orElseThrow() * unitsPerDay(time);
    }

    private static long unitsPerDay(Column time) {
        return time.type().kind() == ColumnType.Kind.DATE ? 1 : TimeUnit.DAYS.toMicros(1);
    }
}
