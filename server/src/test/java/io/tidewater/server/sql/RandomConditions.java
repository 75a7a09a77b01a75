package io.tidewater.server.sql;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rows with a column of every type, and conditions on them. Subqueries read the table {@code other}, which has the same columns. */
public final class RandomConditions {
    /** Each parameter is a question mark. */
    public record Sql(String text, List<Object> parameters) {}

    private record Field(String name, String type, List<?> values) {}

    private static final List<Field> FIELDS = List.of(
            new Field("flag", "BOOLEAN", List.of(true, false)),
            new Field("small", "INTEGER", List.of(0, -1, 7, Integer.MAX_VALUE, Integer.MIN_VALUE)),
            new Field("big", "BIGINT", List.of(0L, 7L, (1L << 53) + 1, 1L << 53, Long.MIN_VALUE)),
            new Field("ratio", "REAL", List.of(0f, -0f, 0.1f, 1e30f, Float.NaN)),
            new Field("amount", "DOUBLE", List.of(0.3, 0.1 + 0.2, -1e-300, Double.NaN, Double.NEGATIVE_INFINITY)),
            new Field(
                    "price",
                    "DECIMAL(30,10)",
                    Stream.of("0", "-1.5", "12345678901234567890.0000000001", "12345678901234567890.0000000002")
                            .map(BigDecimal::new)
                            .toList()),
            new Field(
                    "note",
                    "TEXT",
                    List.of("", "a", "A", "é", " a ", "NULL", "it's", "a\tb\n", "[\"\\,]", "7", ") OR TRY(")),
            new Field("bytes", "BLOB", List.of(new byte[0], new byte[] {0, -1}, new byte[] {'\\', 'x', '\''})),
            new Field("tag", "UUID", List.of(new UUID(0, 1), new UUID(-1, 2), new UUID(Long.MAX_VALUE, -3))),
            new Field(
                    "born",
                    "DATE",
                    Stream.of("0001-01-01", "1582-10-10", "2027-03-28", "9999-12-31")
                            .map(LocalDate::parse)
                            .toList()),
            new Field(
                    "seen",
                    "TIMESTAMP",
                    Stream.of("1969-12-31T23:59:59.999999", "2027-03-28T01:30", "2027-03-28T00:00")
                            .map(LocalDateTime::parse)
                            .toList()),
            new Field(
                    "sent",
                    "TIMESTAMPTZ",
                    Stream.of("1900-01-01T00:00Z", "2027-10-31T01:30:00.000001Z", "2027-10-31T01:30Z")
                            .map(OffsetDateTime::parse)
                            .toList()));

    /** # is one column throughout, and ~ any comparison. */
    private static final List<String> COMMON = List.of(
            "# ~ ?",
            "# IS NULL",
            "# BETWEEN ? AND ?",
            "# IN (?, ?, ?, ?, ?, ?, ?)",
            "# NOT IN (?, ?)",
            "# IN (SELECT # FROM other WHERE id % 2 = 0)",
            "# NOT IN (SELECT # FROM other_view WHERE # ~ ?)",
            "# ~ ANY (SELECT # FROM other WHERE id < 3)",
            "# ~ ALL (SELECT # FROM other WHERE # ~ ?)",
            "# IS DISTINCT FROM (SELECT # FROM other WHERE id = 1)",
            "# ~ coalesce((SELECT # FROM other WHERE id < 0), ?)",
            "EXISTS (SELECT 1 FROM other WHERE # = ?) AND id % 2 = 0",
            "id / 2 % 3 = 1",
            "code::INTEGER IN (1, 3, 5, 7, 9, 11, 13)",
            "extract(hour FROM sent AT TIME ZONE zone) ~ 1",
            "'1' LIKE code");

    private static final List<String> OF_DUCKDB = List.of(
            "# IN ARRAY(SELECT # FROM other WHERE id < 4)",
            "(#, id % 2) IN (SELECT (#, id % 2) FROM other)",
            "{'a b': [#]} ~ (SELECT {'a b': [#]} FROM other WHERE id = 2)",
            "note ~ ANY (SELECT note COLLATE NOCASE FROM other WHERE id < 4)",
            "TRY(note::INTEGER = 7 OR # ~ ?)",
            "code::INTEGER IN [1, 3, 5, 7, 9, 11, 13]");

    private static final Pattern SLOT = Pattern.compile("[#~?]");

    /** All but the first, {@code id}. */
    public static final String COLUMNS = FIELDS.stream()
            .map(field -> field.name + " " + field.type)
            .collect(Collectors.joining(", ", "code TEXT, zone TEXT, ", ""));

    private final Random random;

    public RandomConditions(long seed) {
        random = new Random(seed);
    }

    /** @param areAwkward whether conditions on their code and zone fail */
    public Sql values(int firstId, int count, boolean areAwkward) {
        List<Object> parameters = new ArrayList<>();
        List<String> rows = new ArrayList<>();
        for (int id = firstId; id < firstId + count; id++) {
            parameters.add(areAwkward ? "\\" : Integer.toString(random.nextInt(5)));
            parameters.add(areAwkward ? "" : pick(List.of("UTC", "Asia/Tokyo")));
            FIELDS.forEach(field -> parameters.add(random.nextInt(7) == 0 ? null : pick(field.values)));
            rows.add("(" + id + ", ?".repeat(2 + FIELDS.size()) + ")");
        }
        return new Sql("VALUES " + String.join(", ", rows), parameters);
    }

    public Sql condition(boolean isPostgres) {
        List<Object> parameters = new ArrayList<>();
        return new Sql(condition(isPostgres, 2, parameters), parameters);
    }

    private String condition(boolean isPostgres, int depth, List<Object> parameters) {
        int shape = depth == 0 ? 0 : random.nextInt(6);
        if (shape > 2) {
            String first = condition(isPostgres, depth - 1, parameters);
            return shape == 3
                    ? "NOT " + first
                    : "(" + first + (shape == 4 ? " AND " : " OR ") + condition(isPostgres, depth - 1, parameters)
                            + ")";
        }
        Field field = pick(FIELDS);
        String form = pick(isPostgres || random.nextInt(3) > 0 ? COMMON : OF_DUCKDB);
        return SLOT.matcher("(" + form + ")").replaceAll(slot -> switch (slot.group()) {
            case "#" -> field.name;
            case "~" -> pick(List.of("=", "<>", "<", ">="));
            default -> {
                parameters.add(pick(field.values));
                yield "?";
            }
        });
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
