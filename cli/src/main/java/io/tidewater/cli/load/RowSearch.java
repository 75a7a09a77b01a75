package io.tidewater.cli.load;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tidewater.client.Query;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.IsoTime;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType.Kind;
import io.tidewater.core.schema.Identifiers;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks a file's rows up in a table, by their values. */
record RowSearch(TidewaterClient client, Table table, TableFacts facts) {
    /** A range of these spares the table's other files. */
    private static final Set<Kind> BOUNDED =
            EnumSet.of(Kind.INTEGER, Kind.BIGINT, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private static final int MAX_RANGES = 100;

    /** Rows of a file, as a conversion makes them now. */
    record Rows(ColumnBatch batch, int from, int to, Conversion conversion) {}

    /** How many of the rows the table may have from a file like theirs, which can have had fewer columns. */
    long countAlike(Rows rows, @Nullable Duration timeout) {
        Lookup lookup = new Lookup(rows);
        Query query = lookup.where(lookup.sameValues(Optional.empty()));
        return count(timeout == null ? query : query.timeout(timeout));
    }

    /**
     * How many of the rows have not been removed, wherever they lie now. Under a primary key, a row also counts if one of its version
     * or a higher one stands in its place. Without one, each of several equal rows needs a row of its own.
     */
    long countKept(Rows rows, Optional<WrittenColumns> written, Occurrences earlier) {
        Lookup lookup = new Lookup(rows);
        return count(
                facts.primaryKey().isEmpty()
                        ? lookup.whereAsOften(lookup.sameValues(written), earlier.of(rows))
                        : lookup.where(
                                lookup.sameKey() + (facts.versionColumn() == null ? "" : " AND " + version(">="))));
    }

    /** How many of the rows are visible, or have given way to a higher version or a later write. The table has a version column. */
    long countWinners(Rows rows, Optional<WrittenColumns> written, int partition) {
        Lookup lookup = new Lookup(rows);
        // The rows of edits lie beyond the last partition, and rank as if they were in it.
        String isLater = "t._partition " + (partition == table.partitionCount() - 1 ? ">= " : "= ") + partition;
        return count(lookup.where("%s AND (%s OR (%s AND (%s OR (%s))))"
                .formatted(lookup.sameKey(), version(">"), version("="), isLater, lookup.sameValues(written))));
    }

    private String version(String comparison) {
        String name = Identifiers.quote(Objects.requireNonNull(facts.versionColumn()));
        return "t.%s %s f.%s".formatted(name, comparison, name);
    }

    /** One statement, in which {@code f} is the file's rows and {@code t} the table. */
    private final class Lookup {
        private final Rows rows;
        private final List<Object> params = new ArrayList<>();
        private final List<String> lists = new ArrayList<>();

        /** By field ID. A batch leaves out a column that is null in all its rows. */
        private final Map<Integer, List<@Nullable Object>> values = new HashMap<>();

        Lookup(Rows rows) {
            this.rows = rows;
            for (int index = 0; index < rows.batch.columnCount(); index++) {
                Column column = table.schema().find(rows.batch.fieldId(index)).orElseThrow();
                ColumnVector vector = rows.batch.column(index);
                List<@Nullable Object> listed = new ArrayList<>();
                IntStream.range(rows.from, rows.to).forEach(row -> listed.add(vector.valueAt(row)));
                values.put(column.fieldId(), listed);
                // The planner would take seconds over a list with a parameter for each value.
                params.add(jsonOf(listed));
                lists.add((column.type().kind() == Kind.BLOB
                                ? "from_base64(%s) AS %s"
                                : "%s::" + column.type() + " AS %s")
                        .formatted(
                                "unnest(json_extract_string($%s::TEXT, '$[*]'))".formatted(params.size()),
                                Identifiers.quote(column.name())));
            }
            if (lists.isEmpty()) {
                lists.add("unnest(range(%s))".formatted(rows.to - rows.from));
            }
        }

        String sameKey() {
            return facts.primaryKey().stream()
                    .map(name -> sameAndBounded(table.schema().find(name).orElseThrow()))
                    .collect(joining(" AND "));
        }

        /** Unless it is known how the rows were written, a column that was ever added may be null, and one without values may hold any. */
        String sameValues(Optional<WrittenColumns> written) {
            List<String> conditions = new ArrayList<>(List.of("true"));
            Set<Integer> inFile = WrittenColumns.of(rows.conversion).filled();
            boolean isKeyed = !facts.primaryKey().isEmpty();
            for (Column column : table.schema().columns()) {
                int field = column.fieldId();
                String isNull = "t.%s IS NULL".formatted(Identifiers.quote(column.name()));
                boolean hasValues = values.containsKey(field);
                if (written.isEmpty()) {
                    if (hasValues && !isKeyed && facts.wasAdded(column)) {
                        conditions.add("(%s OR %s)".formatted(isNull, same(column)));
                    } else if (hasValues) {
                        conditions.add(isKeyed ? same(column) : sameAndBounded(column));
                    }
                } else if (!written.get().filled().contains(field)) {
                    written.get().schema().find(field).ifPresent(_ -> conditions.add(isNull));
                } else if (inFile.contains(field)) {
                    conditions.add(!hasValues ? isNull : isKeyed ? same(column) : sameAndBounded(column));
                }
            }
            return String.join(" AND ", conditions);
        }

        Query where(String condition) {
            return Query.of(
                    "SELECT count(*) FROM (SELECT %s) f WHERE EXISTS (SELECT 1 FROM %s t WHERE %s)"
                            .formatted(String.join(", ", lists), Identifiers.quote(table.name()), condition),
                    params.toArray());
        }

        /** @param times for each row, how many of the table's must meet the condition */
        Query whereAsOften(String condition, List<Long> times) {
            if (times.stream().allMatch(each -> each == 1)) {
                return where(condition);
            }
            params.add(jsonOf(new ArrayList<>(times)));
            // No column of the file can have a hidden one's name.
            return Query.of(
                    "SELECT count(*) FROM (SELECT %s, unnest(json_extract_string($%s::TEXT, '$[*]'))::BIGINT AS _position) f WHERE f._position <= (SELECT count(*) FROM %s t WHERE %s)"
                            .formatted(
                                    String.join(", ", lists),
                                    params.size(),
                                    Identifiers.quote(table.name()),
                                    condition),
                    params.toArray());
        }

        private String same(Column column) {
            String name = Identifiers.quote(column.name());
            return (facts.primaryKey().isEmpty() && facts.wasReal(column)
                            ? "TRY_CAST(t.%s AS REAL) IS NOT DISTINCT FROM TRY_CAST(f.%s AS REAL)"
                            : "t.%s IS NOT DISTINCT FROM f.%s")
                    .formatted(name, name);
        }

        private String sameAndBounded(Column column) {
            List<@Nullable Object> listed = Objects.requireNonNull(values.get(column.fieldId()));
            if (!BOUNDED.contains(column.type().kind()) || listed.stream().anyMatch(Objects::isNull)) {
                return same(column);
            }
            List<Object> sorted =
                    listed.stream().map(Objects::requireNonNull).sorted().toList();
            params.addAll(List.of(sorted.getFirst(), sorted.getLast()));
            return "%s AND t.%s BETWEEN $%s AND $%s"
                    .formatted(same(column), Identifiers.quote(column.name()), params.size() - 1, params.size());
        }
    }

    /** True only if every row of these batches is live. It takes one small statement, and needs no values. */
    boolean provesLive(List<WriteAck> batches) {
        List<long[]> ranges = new ArrayList<>();
        for (WriteAck batch : batches) {
            long first = batch.position() - batch.rows() + 1;
            if (!ranges.isEmpty() && ranges.getLast()[1] + 1 == first) {
                ranges.getLast()[1] = batch.position();
            } else {
                ranges.add(new long[] {first, batch.position()});
            }
        }
        if (ranges.isEmpty() || ranges.size() > MAX_RANGES) {
            return false;
        }
        String positions = ranges.stream()
                .map(range -> "_position BETWEEN %s AND %s".formatted(range[0], range[1]))
                .collect(joining(" OR "));
        return batches.stream().mapToLong(WriteAck::rows).sum()
                == count(Query.of("SELECT count(*) FROM %s WHERE _partition = %s AND (%s)"
                        .formatted(
                                Identifiers.quote(table.name()),
                                batches.getFirst().partition(),
                                positions)));
    }

    private static String jsonOf(List<@Nullable Object> values) {
        ArrayNode array = JsonNodeFactory.instance.arrayNode(values.size());
        for (Object value : values) {
            switch (value) {
                case null -> array.addNull();
                case byte[] bytes -> array.add(bytes);
                case BigDecimal number -> array.add(number.toPlainString());
                case LocalDateTime time -> array.add(IsoTime.format(time));
                default -> array.add(value.toString());
            }
        }
        return array.toString();
    }

    private long count(Query query) {
        return client.query(query).toList().getFirst().getLong(0);
    }
}
