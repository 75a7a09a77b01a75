package io.tidewater.server.sql;

import io.tidewater.client.QueryResult;
import io.tidewater.client.Row;
import io.tidewater.core.batch.ResultColumn;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** A result in a form that does not depend on who gave it: each value is null, a Double, or text. */
public record Answer(List<String> names, List<String> types, List<List<Object>> rows) {
    /** The order in which floating-point numbers are added may change their last digits. */
    private static final double RELATIVE_TOLERANCE = 1e-9;

    public static Answer of(QueryResult result) {
        try (result) {
            List<List<Object>> rows = new ArrayList<>();
            for (Row row : result) {
                rows.add(row.values().stream().map(Answer::plain).toList());
            }
            return new Answer(
                    result.columns().stream().map(ResultColumn::name).toList(),
                    result.columns().stream().map(ResultColumn::sqlType).toList(),
                    rows);
        }
    }

    static Object plain(Object value) {
        return switch (value) {
            case null -> null;
            case Double number -> number;
            case Float number -> number.doubleValue();
            case BigDecimal number -> number.toPlainString();
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case OffsetDateTime time -> time.toInstant().toString();
            default -> value.toString();
        };
    }

    /** How this differs from the expected answer in its types and rows, if it does. */
    public Optional<String> differenceFrom(Answer expected, boolean ordered) {
        if (!types.equals(expected.types)) {
            return Optional.of("types are %s, not %s".formatted(types, expected.types));
        }
        if (rows.size() != expected.rows.size()) {
            return Optional.of("%d rows, not %d".formatted(rows.size(), expected.rows.size()));
        }
        List<List<Object>> mine = ordered ? rows : sorted();
        List<List<Object>> theirs = ordered ? expected.rows : expected.sorted();
        for (int row = 0; row < mine.size(); row++) {
            if (compareRows(mine.get(row), theirs.get(row)) != 0) {
                return Optional.of("row %d is %s, not %s".formatted(row, mine.get(row), theirs.get(row)));
            }
        }
        return Optional.empty();
    }

    private List<List<Object>> sorted() {
        return rows.stream().sorted(Answer::compareRows).toList();
    }

    private static int compareRows(List<Object> left, List<Object> right) {
        Comparator<Object> values = Comparator.nullsFirst(Answer::compareValues);
        int order = 0;
        for (int column = 0; column < left.size() && order == 0; column++) {
            order = values.compare(left.get(column), right.get(column));
        }
        return order;
    }

    private static int compareValues(Object left, Object right) {
        if (left instanceof Double a && right instanceof Double b) {
            double scale = Math.max(1e-3, Math.min(Math.abs(a), Math.abs(b)));
            return Math.abs(a - b) < RELATIVE_TOLERANCE * scale ? 0 : Double.compare(a, b);
        }
        return left.toString().compareTo(right.toString());
    }
}
