package io.tidewater.server.sql;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Draws a value of any type, a way for it through a statement, and a column that it meets in the end. */
public final class ParameterQueries {
    public enum Way {
        NATIVE,
        HTTP,
        POSTGRES_TEXT,
        POSTGRES_BINARY
    }

    /**
     * A query of one value, with a question mark for each parameter.
     *
     * @param withValues has the number, the time or the UUID for a text that spells one
     */
    public record Drawn(String sql, List<Object> parameters, Way way, String withLiterals, String withValues) {}

    private record Value(Object sent, String literal, String meant) {
        static Value of(Object sent, String literal) {
            return new Value(sent, literal, literal);
        }

        static Value text(String text, String meant) {
            return new Value(text, "'" + text + "'", meant.formatted(text));
        }

        /** The Java client sends a UUID as its text. */
        String literalBy(Way way) {
            return way == Way.NATIVE && sent instanceof UUID ? "'" + sent + "'" : literal;
        }

        boolean goesBy(Way way) {
            return switch (way) {
                case NATIVE -> true;
                case HTTP -> sent instanceof String || sent instanceof Boolean || literal.matches("[\\d.]+");
                // That port follows PostgreSQL, which ignores the offset beside a type that has none.
                case POSTGRES_TEXT, POSTGRES_BINARY -> !(sent instanceof String && meant.startsWith("TIMESTAMPTZ"));
            };
        }
    }

    private record Family(List<String> columns, List<Value> values) {}

    private static final String ID = "00000000-0000-0000-0000-000000000002";

    private static final Family NUMBERS = new Family(
            List.of("n0", "n1", "n2", "n3"),
            List.of(
                    Value.of(2, "2"),
                    Value.of(3_000_000_000L, "3000000000"),
                    Value.of(new BigDecimal("2.46"), "2.46"),
                    Value.of(2.5, "2.5e0"),
                    Value.of(2.5f, "2.5::REAL"),
                    Value.text("2.46", "%s"),
                    Value.text("2.5", "%s"),
                    Value.text("3.0", "%s"),
                    Value.text("-0.4", "%s"),
                    Value.text("25e-1", "2.5")));

    private static final Family TIMES = new Family(
            List.of("t0", "t1", "t2"),
            List.of(
                    Value.of(LocalDate.parse("2026-03-02"), "DATE '2026-03-02'"),
                    Value.of(LocalDateTime.parse("2026-03-01T12:00"), "TIMESTAMP '2026-03-01 12:00'"),
                    Value.of(OffsetDateTime.parse("2026-03-01T18:00+06:00"), "TIMESTAMPTZ '2026-03-01 12:00:00Z'"),
                    Value.text("2026-03-01 12:00", "TIMESTAMP '%s'"),
                    Value.text("2026-03-01T12:00:00Z", "TIMESTAMP '%s'"),
                    Value.text("2026-03-01T18:00:00+06:00", "TIMESTAMPTZ '%s'"),
                    Value.text("2026-03-01 19:00:00-05", "TIMESTAMPTZ '%s'"),
                    Value.text("2026-03-01 13:00:00 Europe/Berlin", "TIMESTAMPTZ '%s'")));

    private static final List<Family> FAMILIES = List.of(
            NUMBERS,
            NUMBERS,
            NUMBERS,
            TIMES,
            TIMES,
            TIMES,
            new Family(
                    List.of("s"),
                    List.of(
                            Value.text("2.50", "'%s'"),
                            Value.text("zähler", "'%s'"),
                            Value.text("2026-03-01T18:00:00+06:00", "'%s'"))),
            new Family(List.of("ok"), List.of(Value.of(true, "true"), Value.of(null, "NULL"))),
            new Family(
                    List.of("u"),
                    List.of(Value.of(UUID.fromString(ID), "UUID '" + ID + "'"), Value.text(ID, "UUID '%s'"))),
            new Family(List.of("b"), List.of(Value.of(new byte[] {2}, "from_hex('02')"))));

    /** Each gives the value of {@code @} unchanged. */
    private static final List<String> PASSAGES = List.of(
            "coalesce(@, @)",
            "ifnull(NULL, @)",
            "if(length('ä') = 1, @, NULL)",
            "CASE WHEN now() IS NULL THEN NULL ELSE @ END",
            "greatest(@, @)",
            "([@, @])[2]",
            "({'k': 'x', 'v': @}).v",
            "map([1], [@])[1]",
            "list_transform([?], lambda e: e)[1]",
            "(SELECT @)",
            "(SELECT unnest([@]))",
            "(SELECT n0 FROM unnest([@]) q(n0))",
            "(SELECT max(t0) FROM (VALUES (1, @), (2, @)) q(id, t0))",
            "(SELECT lag(v, 0) OVER () FROM (SELECT 'x' AS w, @ AS v))",
            "(SELECT @ UNION SELECT @)",
            "(WITH RECURSIVE r(a, v) AS (SELECT 1, @ UNION ALL SELECT a + 1, v FROM r WHERE a < 2) SELECT v FROM r WHERE a = 2)");

    /** In these, {@code #} is the column, {@code ~} a comparison, and {@code typed} the table or a view of it. */
    private static final List<String> FORMS = List.of(
            "FROM typed WHERE # ~ @",
            "FROM typed WHERE @ ~ #",
            "FROM typed WHERE ? IS NULL OR # ~ @",
            "FROM typed WHERE # BETWEEN @ AND @",
            "FROM typed WHERE # IN (@, @)",
            "FROM typed WHERE # NOT IN (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, @)",
            "FROM typed WHERE # ~ ANY (SELECT @)",
            "FROM typed WHERE # ~ coalesce(@, #)",
            "FROM typed WHERE list_contains([@, @], #)",
            "FROM typed WHERE (#, 1) IN ((@, 1), (@, 2))",
            "FROM typed WHERE (#, id) ~ (@, 5)",
            "FROM typed WHERE [#] = [@]",
            "FROM (SELECT id, ? AS v FROM typed WHERE # ~ v)",
            "FROM (SELECT id, @ AS v, v AS w FROM typed GROUP BY id HAVING max(#) ~ w)",
            "FROM typed WHERE # IN (SELECT # FROM typed INTERSECT SELECT @)",
            "FROM typed, unnest([@, #]) WITH ORDINALITY q(v, place) WHERE place = 1 AND # ~ v",
            "FROM typed JOIN (SELECT @ AS #) USING (#)",
            "FROM typed a JOIN (SELECT 'x' AS s, @ AS #) b ON a.# ~ b.# AND a.id >= length(b.s)",
            "FROM typed a SEMI JOIN (VALUES (@), (@)) b(id) ON a.# ~ b.id",
            "FROM typed a, (SELECT @ AS v) b WHERE EXISTS (FROM typed c WHERE c.id = a.id AND c.# ~ v)",
            "FROM (WITH p AS (SELECT @ AS v) SELECT id FROM p, typed WHERE # ~ v AND v IS NOT NULL)",
            "FROM (SELECT id FROM typed GROUP BY id HAVING max(#) ~ @)",
            "FROM (SELECT id FROM typed QUALIFY lag(#) OVER (ORDER BY id) ~ @)");

    private final Random random;

    public ParameterQueries(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    /** The table and its view, with the types of each family in an order that depends on the round. */
    public static List<String> definitions(long round) {
        List<String> numbers = rotated(round, "INTEGER", "BIGINT", "DECIMAL(6,1)", "DOUBLE");
        List<String> times = rotated(round, "DATE", "TIMESTAMP", "TIMESTAMPTZ");
        List<String> types = new ArrayList<>(numbers);
        types.addAll(times);
        return List.of(
                "DROP VIEW IF EXISTS typed_view",
                "DROP TABLE IF EXISTS typed",
                ("CREATE TABLE typed (id INTEGER, n0 %s, n1 %s, n2 %s, n3 %s, t0 %s, t1 %s, t2 %s, s TEXT, ok BOOLEAN,"
                                + " u UUID, b BLOB) WITH (partitions = 2, key = 'id', time = 't0')")
                        .formatted(types.toArray()),
                "INSERT INTO typed SELECT id, n, n, n, n, t, t, t, ['2.5', '2.50', 'zähler', '2026-03-01T18:00:00+06:00'][id % 5],"
                        + " id % 2 = 0, '" + ID.substring(0, 35)
                        + "' || id % 9, from_hex('0' || id % 9) FROM (SELECT range AS id,"
                        + " (range - 2) * 0.5 AS n, TIMESTAMP '2026-02-28 18:00' + INTERVAL (6 * range) HOUR AS t FROM range(12))",
                "CREATE VIEW typed_view AS SELECT * FROM typed WHERE id <> 11");
    }

    public Drawn draw() {
        Family family = pick(FAMILIES);
        Value value = pick(family.values());
        Way way = pick(List.of(Way.values()).stream().filter(value::goesBy).toList());
        String passage = "?";
        for (int depth = random.nextInt(3); depth > 0; depth--) {
            passage = pick(PASSAGES).replace("@", passage);
        }
        String form = family.equals(NUMBERS) && random.nextInt(6) == 0 ? "FROM typed WHERE # * @ ~ 5" : pick(FORMS);
        String sql = "SELECT sum(1 << id) "
                + form.replace("typed", random.nextInt(4) == 0 ? "typed_view" : "typed")
                        .replace("#", pick(family.columns()))
                        .replace("~", pick(List.of("=", "=", "<>", "<", "<=", ">", ">=")))
                        .replace("@", passage);
        int count = (int) sql.chars().filter(character -> character == '?').count();
        return new Drawn(
                sql,
                Collections.nCopies(count, value.sent()),
                way,
                sql.replace("?", "(" + value.literalBy(way) + ")"),
                sql.replace("?", "(" + value.meant() + ")"));
    }

    private static List<String> rotated(long round, String... types) {
        List<String> list = new ArrayList<>(List.of(types));
        Collections.rotate(list, (int) (round % types.length));
        return list;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
