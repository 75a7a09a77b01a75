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
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks a file's rows up in a table, by their values. */
record RowSearch(TidewaterClient client, Table table, TableFacts facts) {
    /** A range of these spares the table's other files. */
    private static final Set<Kind> BOUNDED =
            EnumSet.of(Kind.INTEGER, Kind.BIGINT, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private static final int MAX_RANGES = 100;

    /**
     * How many of the batch's first rows the table has. Under a primary key, a row also counts if a higher version or a later
     * write has replaced it.
     *
     * @param partition that to which the rows were written, if they were
     */
    long count(ColumnBatch batch, int rows, OptionalInt partition) {
        List<Object> params = new ArrayList<>();
        List<String> lists = new ArrayList<>();
        List<String> conditions = new ArrayList<>(List.of("true"));
        List<String> sameValues = new ArrayList<>(List.of("true"));
        for (int index = 0; index < batch.columnCount(); index++) {
            Column column = table.schema().find(batch.fieldId(index)).orElseThrow();
            String name = Identifiers.quote(column.name());
            ColumnVector vector = batch.column(index);
            List<@Nullable Object> values = new ArrayList<>();
            IntStream.range(0, rows).forEach(row -> values.add(vector.valueAt(row)));
            List<Object> sorted = BOUNDED.contains(column.type().kind()) && !vector.hasNulls()
                    ? values.stream().map(Objects::requireNonNull).sorted().toList()
                    : List.of();
            // The planner would take seconds over a list with a parameter for each value.
            params.add(jsonOf(values));
            lists.add((column.type().kind() == Kind.BLOB ? "from_base64(%s) AS %s" : "%s::" + column.type() + " AS %s")
                    .formatted("unnest(json_extract_string($%s::TEXT, '$[*]'))".formatted(params.size()), name));
            boolean isKeyed = !facts.primaryKey().isEmpty();
            boolean identifies = !isKeyed || facts.primaryKey().contains(column.name());
            String same = (!isKeyed && facts.wasReal(column)
                            ? "TRY_CAST(t.%s AS REAL) IS NOT DISTINCT FROM TRY_CAST(f.%s AS REAL)"
                            : "t.%s IS NOT DISTINCT FROM f.%s")
                    .formatted(name, name);
            boolean mayBeUnfilled = !isKeyed && facts.wasAdded(column);
            (identifies ? conditions : sameValues)
                    .add(mayBeUnfilled ? "(t.%s IS NULL OR %s)".formatted(name, same) : same);
            if (identifies && !mayBeUnfilled && !sorted.isEmpty()) {
                params.addAll(List.of(sorted.getFirst(), sorted.getLast()));
                conditions.add("t.%s BETWEEN $%s AND $%s".formatted(name, params.size() - 1, params.size()));
            }
        }
        String isInPartition = partition.isPresent() ? "t._partition = " + partition.getAsInt() : "true";
        String version = facts.versionColumn() == null ? null : Identifiers.quote(facts.versionColumn());
        conditions.add(
                version == null
                        ? isInPartition
                        : "(t.%s > f.%s OR (t.%s = f.%s AND (%s OR (%s))))"
                                .formatted(
                                        version,
                                        version,
                                        version,
                                        version,
                                        isInPartition,
                                        String.join(" AND ", sameValues)));
        if (lists.isEmpty()) {
            lists.add("unnest(range(%s))".formatted(rows));
        }
        return count(Query.of(
                "SELECT count(*) FROM (SELECT %s) f WHERE EXISTS (SELECT 1 FROM %s t WHERE %s)"
                        .formatted(
                                String.join(", ", lists),
                                Identifiers.quote(table.name()),
                                String.join(" AND ", conditions)),
                params.toArray()));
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
