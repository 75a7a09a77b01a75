package io.tidewater.sql.run;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.plan.AlternativePlans;
import io.tidewater.sql.plan.ColumnOrigin;
import io.tidewater.sql.plan.Conditions;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.resolve.LiveScans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Reads the small side of each join first. If its filters leave few keys, the large side becomes a lookup of those. */
final class DynamicFilters {
    /** Each key costs a page of every file, so with more a scan is as quick. */
    private static final int MAX_KEYS = 2_000;

    private static final int MAX_ROWS = 50_000;
    private static final int MAX_BYTES = 4 << 20;

    /** A filter that names no values seldom leaves few rows, so it is tried only on a table that is this many times smaller. */
    private static final int FAR_SMALLER = 8;

    private final Inputs inputs;
    private final Map<String, Read.Scan> scans;
    private final ToLongFunction<String> rows;
    private final long smallRows;

    /** @param rows of a read, by its name, before any of these filters */
    DynamicFilters(Inputs inputs, Map<String, Read.Scan> scans, ToLongFunction<String> rows, long smallRows) {
        this.inputs = inputs;
        this.scans = scans;
        this.rows = rows;
        this.smallRows = smallRows;
    }

    /** A table that has become a lookup is small, and may lead in turn. */
    void apply(AlternativePlans statement) {
        scans.forEach((input, scan) -> statement.hintsFor(input).stream()
                .flatMap(hint -> inputs.exactFilters(List.of(hint)).stream())
                .filter(filters -> LiveScans.isLookup(scan.table(), filters) && !isLookup(scan))
                .findFirst()
                .ifPresent(filters -> inputs.narrow(scan, filters.getFirst(), "the statement's conditions")));
        List<List<ColumnOrigin>> pending = new ArrayList<>(statement.joinedColumns());
        pending.removeIf(joined -> !scans.containsKey(joined.getFirst().input()));
        while (!pending.isEmpty()) {
            List<ColumnOrigin> joined =
                    Collections.min(pending, Comparator.comparingLong(each -> rowsOf(each.getFirst())));
            pending.remove(joined);
            ColumnOrigin leader = joined.getFirst();
            List<ColumnOrigin> followers = joined.stream()
                    .skip(1)
                    .filter(follower -> isWorthTrying(leader, follower))
                    .toList();
            if (!followers.isEmpty()) {
                valuesOf(leader)
                        .ifPresent(keys -> followers.forEach(follower -> inputs.narrow(
                                scanOf(follower),
                                new ColumnFilter(follower.column().fieldId(), null, null, keys),
                                leader.input())));
            }
        }
    }

    private boolean isWorthTrying(ColumnOrigin leader, ColumnOrigin follower) {
        Read.Scan large = scans.get(follower.input());
        Read.Scan small = scanOf(leader);
        if (large == null
                || follower.column().fieldId() != large.table().keyFieldId()
                || rowsOf(follower) <= smallRows
                || !small.givesRows()) {
            return false;
        }
        boolean namesValues =
                small.conditions().stream().anyMatch(condition -> condition.kind() == Conditions.Kind.ONE_OF);
        return rowsOf(leader) * (namesValues ? 1 : FAR_SMALLER) <= rowsOf(follower)
                && (small.fragment() != null || rowsOf(leader) <= MAX_ROWS);
    }

    /** Empty if they are many. */
    private Optional<List<Object>> valuesOf(ColumnOrigin leader) {
        Read.Scan scan = scanOf(leader);
        ColumnType type = leader.column().type();
        int column = scan.columns().stream()
                .map(ResultColumn::name)
                .toList()
                .indexOf(leader.column().name());
        if (column < 0) {
            return Optional.empty();
        }
        Set<Object> keys = new LinkedHashSet<>();
        long rowCount = 0;
        long bytes = 0;
        try (BatchStream found = inputs.probe(scan)) {
            for (ColumnBatch batch = found.next(); batch != null; batch = found.next()) {
                ColumnVector values = batch.column(column);
                IntStream.range(0, batch.rowCount())
                        .filter(row -> !values.isNull(row))
                        .forEach(row -> keys.add(filterValue(values, row)));
                rowCount += batch.rowCount();
                bytes += batch.sizeBytes();
                if (keys.size() > MAX_KEYS || rowCount > MAX_ROWS || bytes > MAX_BYTES) {
                    return Optional.empty();
                }
            }
        }
        // A filter without values passes all rows. Any value will do instead, since the join drops its rows.
        return Optional.of(
                keys.isEmpty()
                        ? List.of(ColumnValues.isIntegral(type) ? (Object) 0L : new UUID(0, 0).toString())
                        : List.copyOf(keys));
    }

    private static Object filterValue(ColumnVector values, int row) {
        return switch (values.type().kind()) {
            case INTEGER, DATE -> (long) values.intAt(row);
            case BIGINT, TIMESTAMP, TIMESTAMPTZ -> values.longAt(row);
            case BOOLEAN, REAL, DOUBLE, DECIMAL, TEXT, BLOB, UUID -> String.valueOf(values.valueAt(row));
        };
    }

    private long rowsOf(ColumnOrigin column) {
        return isLookup(scanOf(column)) ? 0 : rows.applyAsLong(column.input());
    }

    private boolean isLookup(Read.Scan scan) {
        return LiveScans.isLookup(scan.table(), inputs.filters(scan).filters());
    }

    private Read.Scan scanOf(ColumnOrigin column) {
        return Objects.requireNonNull(scans.get(column.input()));
    }
}
