package io.tidewater.spi.lake;

import io.tidewater.core.Since;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows an ERASE removes.
 *
 * @param predicate as in a {@link Deletion}, but it holds for no row beyond the ERASE's boundary
 * @param filters every row that meets the predicate passes them
 * @param boundary by partition, the position of the last row that the ERASE saw. All are durable
 * @param positions if not null, the bytes of a {@code PositionSet} that stands for the predicate, which is then empty
 * @param isPlain true if the predicate was kept since it can neither fail nor change
 */
@SuppressWarnings("ArrayRecordComponent")
public record ErasureCondition(
        String predicate,
        List<Integer> fieldIds,
        List<ColumnFilter> filters,
        List<Long> boundary,
        @Since(6) byte @Nullable [] positions,
        @Since(6) @Nullable Boolean isPlain) {
    private static final String END = " END";

    /** As feature level 5 has it, with any predicate. */
    public ErasureCondition(String predicate, List<Integer> fieldIds, List<ColumnFilter> filters, List<Long> boundary) {
        this(predicate, fieldIds, filters, boundary, null, null);
    }

    /** The condition for the rows up to the boundary that meet the predicate. */
    public static ErasureCondition upTo(
            List<Long> boundary, String predicate, List<Integer> fieldIds, List<ColumnFilter> filters) {
        int partition = Column.PARTITION.fieldId();
        int position = Column.POSITION.fieldId();
        return new ErasureCondition(
                startOf(boundary) + predicate + END,
                Stream.concat(Stream.of(partition, position), fieldIds.stream())
                        .distinct()
                        .toList(),
                filters,
                boundary);
    }

    public ErasureCondition withPositions(byte[] found) {
        return new ErasureCondition("", List.of(), filters, boundary, found, null);
    }

    public ErasureCondition asPlain() {
        return new ErasureCondition(predicate, fieldIds, filters, boundary, null, true);
    }

    public ErasureCondition withFilters(List<ColumnFilter> others) {
        return new ErasureCondition(predicate, fieldIds, others, boundary, positions, isPlain);
    }

    /** Whether it is as feature level 5 has it. */
    public boolean needsConversion() {
        return positions == null && isPlain == null;
    }

    /** The predicate that {@link #upTo} was given. */
    public String unbounded() {
        return predicate.substring(startOf(boundary).length(), predicate.length() - END.length());
    }

    private static String startOf(List<Long> boundary) {
        return "CASE WHEN " + Deletion.nameOf(Column.POSITION.fieldId()) + " <= (" + boundary + "::BIGINT[])["
                + Deletion.nameOf(Column.PARTITION.fieldId()) + " + 1] THEN ";
    }

    /** The wanted columns and then any others that the predicates need, under the names that predicates use. */
    public static List<Column> columnsFor(
            List<Column> wanted, List<ErasureCondition> conditions, TableDefinition table) {
        Stream<Column> tested = conditions.stream()
                .flatMap(condition -> condition.fieldIds.stream())
                .flatMap(fieldId -> Column.lastIn(table.schemas(), fieldId).stream());
        Map<Integer, Column> byField = new LinkedHashMap<>();
        Stream.of(wanted.stream(), Stream.of(Column.PARTITION, Column.POSITION), tested)
                .flatMap(columns -> columns)
                .forEach(column -> byField.putIfAbsent(
                        column.fieldId(),
                        column.readAs(Deletion.nameOf(column.fieldId()), column.type(), column.nullable())));
        return List.copyOf(byField.values());
    }
}
