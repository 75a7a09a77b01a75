package io.tidewater.lake.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells from statistics alone which manifests and files cannot hold a wanted row. */
public final class FilePruner {
    private record Check(int fieldId, Predicate<ColumnBounds> mayMatch) {}

    private static final Pattern UUID_START = Pattern.compile("\\p{XDigit}{8}-");

    /** For each filter that names UUIDs by which the table is sorted, their ranks. */
    private final List<List<byte[]>> uuidRanks = new ArrayList<>();

    private final List<Check> checks = new ArrayList<>();
    private final List<Integer> nullFieldIds;
    private final long afterVersion;
    private long firstDay = Long.MIN_VALUE;
    private long lastDay = Long.MAX_VALUE;
    private boolean limitsTime;

    /** Rows that {@code afterVersion} already held are not wanted. */
    public FilePruner(TableDefinition table, List<ColumnFilter> filters, long afterVersion) {
        this.afterVersion = afterVersion;
        nullFieldIds = filters.stream()
                .filter(ColumnFilter::onlyNulls)
                .map(ColumnFilter::fieldId)
                .toList();
        for (ColumnFilter filter : filters) {
            List<Object> values = Stream.concat(Stream.of(filter.lower(), filter.upper()), filter.anyOf().stream())
                    .filter(Objects::nonNull)
                    .toList();
            Column column = column(table, filter.fieldId());
            if (column == null || values.isEmpty()) {
                continue;
            }
            switch (column.type().kind()) {
                case INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> {
                    if (values.stream().allMatch(Long.class::isInstance)) {
                        addNumbers(filter, column.fieldId() == table.timeFieldId() ? column : null);
                    }
                }
                case TEXT -> {
                    if (values.stream().allMatch(String.class::isInstance)) {
                        addText(filter);
                    }
                }
                case UUID -> {
                    if (filter.namesValues()
                            && Sorting.order(table).indexOf(column) == 0
                            && values.stream()
                                    .allMatch(value -> value instanceof String text
                                            && UUID_START.matcher(text).lookingAt())) {
                        uuidRanks.add(values.stream()
                                .map(value -> HexFormat.of().parseHex((String) value, 0, 2 * Sorting.UUID_RANK_BYTES))
                                .toList());
                    }
                }
                case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB -> {}
            }
        }
    }

    public boolean mayMatch(ManifestRef ref) {
        return ref.lastSourceVersion() > afterVersion
                && (!limitsTime || !ref.shelf().byDay() || (ref.firstDay() <= lastDay && firstDay <= ref.lastDay()));
    }

    public boolean mayMatch(FileEntry entry) {
        if (entry.sourceVersion() <= afterVersion) {
            return false;
        }
        for (int fieldId : nullFieldIds) {
            ColumnBounds bounds = FileBounds.of(entry.file(), fieldId);
            if (bounds != null && bounds.nullCount() == 0) {
                return false;
            }
        }
        FileBounds.UuidRanks own = uuidRanks.isEmpty() ? null : FileBounds.uuidRanks(entry.file());
        if (own != null
                && !uuidRanks.stream()
                        .allMatch(ranks -> ranks.stream()
                                .anyMatch(rank -> inOrder(own.lower(), rank) && inOrder(rank, own.upper())))) {
            return false;
        }
        for (Check check : checks) {
            ColumnBounds bounds = FileBounds.of(entry.file(), check.fieldId());
            if (bounds != null
                    && (bounds.nullCount() == entry.file().rowCount()
                            || !check.mayMatch().test(bounds))) {
                return false;
            }
        }
        return true;
    }

    private void addNumbers(ColumnFilter filter, @Nullable Column time) {
        long[] anyOf =
                filter.anyOf().stream().mapToLong(Long.class::cast).sorted().toArray();
        long lower = Math.max(
                filter.lower() instanceof Long value ? value : Long.MIN_VALUE,
                anyOf.length == 0 ? Long.MIN_VALUE : anyOf[0]);
        long upper = Math.min(
                filter.upper() instanceof Long value ? value : Long.MAX_VALUE,
                anyOf.length == 0 ? Long.MAX_VALUE : anyOf[anyOf.length - 1]);
        checks.add(new Check(filter.fieldId(), bounds -> {
            long from = Math.max(lower, ColumnBounds.number(bounds.lower(), Long.MIN_VALUE));
            long to = Math.min(upper, ColumnBounds.number(bounds.upper(), Long.MAX_VALUE));
            if (from > to || anyOf.length == 0) {
                return from <= to;
            }
            int found = Arrays.binarySearch(anyOf, from);
            return found >= 0 || anyOf[-found - 1] <= to;
        }));
        if (time != null) {
            long unitsPerDay = time.type().kind() == ColumnType.Kind.DATE ? 1 : FileBounds.MICROS_PER_DAY;
            limitsTime = true;
            firstDay = Math.max(firstDay, Math.floorDiv(lower, unitsPerDay));
            lastDay = Math.min(lastDay, Math.floorDiv(upper, unitsPerDay));
        }
    }

    /** Text compares by its UTF-8 bytes, in Parquet, Iceberg and DuckDB alike. */
    private void addText(ColumnFilter filter) {
        byte[] lower = filter.lower() instanceof String text ? text.getBytes(UTF_8) : null;
        byte[] upper = filter.upper() instanceof String text ? text.getBytes(UTF_8) : null;
        List<byte[]> anyOf = filter.anyOf().stream()
                .map(value -> ((String) value).getBytes(UTF_8))
                .toList();
        checks.add(new Check(
                filter.fieldId(),
                bounds -> inOrder(lower, bounds.upper())
                        && inOrder(bounds.lower(), upper)
                        && (anyOf.isEmpty()
                                || anyOf.stream()
                                        .anyMatch(value ->
                                                inOrder(bounds.lower(), value) && inOrder(value, bounds.upper())))));
    }

    private static boolean inOrder(byte @Nullable [] first, byte @Nullable [] second) {
        return first == null || second == null || Arrays.compareUnsigned(first, second) <= 0;
    }

    private static @Nullable Column column(TableDefinition table, int fieldId) {
        if (fieldId < Column.FIRST_USER_FIELD_ID) {
            return fieldId == Column.PARTITION.fieldId() ? Column.PARTITION : Column.POSITION;
        }
        return table.schema().find(fieldId).orElse(null);
    }
}
