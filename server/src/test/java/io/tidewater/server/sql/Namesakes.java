package io.tidewater.server.sql;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws tables, plain views and queries whose columns and aliases all share a few names, and changes of those tables. A parameter is
 * typed or comes as text, and one DuckDB gets the typed value's literal. Many a query is invalid, and must then be refused.
 */
public final class Namesakes {
    private static final List<String> NAMES = List.of("a", "b", "c", "\"ä\"", "\"Ä\"", "A", "a", "b");
    private static final List<String> TABLES = List.of("large", "small", "tiny");
    private static final List<String> VIEWS = List.of("latest", "totals", "nested");
    private static final List<String> JOINS =
            List.of("JOIN", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "SEMI JOIN");
    private static final String MARK = "\1";

    private record Parameter(Object value, String literal) {}

    private final Random random;
    private int aliasCount;

    public Namesakes(long seed) {
        random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
    }

    /** Makes the tables and views anew, with other columns and types. Only {@code large} has over 100 rows. */
    public List<String> definitions() {
        List<String> statements = new ArrayList<>();
        VIEWS.reversed().forEach(view -> statements.add("DROP VIEW IF EXISTS " + view));
        for (String table : TABLES) {
            List<String> names = new ArrayList<>(List.of("a", "b", "c", pick("\"ä\"", "\"Ä\"")));
            if (!table.equals("large")) {
                names.remove(1 + random.nextInt(2));
            }
            Collections.shuffle(names, random);
            String whole = pick("INTEGER", "BIGINT");
            statements.add("DROP TABLE IF EXISTS " + table);
            statements.add("CREATE TABLE %s (%s, taken %s) WITH (partitions = 2, key = 'a')"
                    .formatted(table, join(names, name -> name + " " + whole), pick("DATE", "TIMESTAMP")));
            statements.add(
                    "INSERT INTO %s SELECT %s, TIMESTAMP '2027-01-04' + INTERVAL (range %% 5 * 11) HOUR FROM range(%d)"
                            .formatted(
                                    table,
                                    join(names, _ -> "nullif(hash(range, %d) %% 5, 4)".formatted(random.nextInt(100))),
                                    table.equals("large") ? 120 : 6));
        }
        String rank = pick("rn", "b", "c");
        statements.add("CREATE VIEW latest AS SELECT a, taken, rank() OVER (ORDER BY a) AS %s FROM tiny QUALIFY %s < 3"
                .formatted(rank, rank));
        statements.add("CREATE VIEW totals AS SELECT b AS a, count(*) AS c, max(taken) AS taken FROM large GROUP BY b");
        statements.add("CREATE VIEW nested AS SELECT * FROM latest");
        return statements;
    }

    /** Two statements of one shape, with other values. */
    public List<GeneratedQuery> queries() {
        String[] parts = block(0).split(MARK, -1);
        boolean asLiterals = random.nextInt(3) == 0;
        return Stream.generate(() -> fill(parts, asLiterals)).limit(2).toList();
    }

    private GeneratedQuery fill(String[] parts, boolean asLiterals) {
        StringBuilder sql = new StringBuilder();
        StringBuilder plain = new StringBuilder();
        List<Object> values = new ArrayList<>();
        for (int index = 0; index < parts.length; index++) {
            String text = parts[index];
            if (index % 2 == 1) {
                Parameter parameter = text.equals("time") ? time() : number();
                plain.append(parameter.literal());
                if (!asLiterals) {
                    values.add(parameter.value());
                }
                sql.append(asLiterals ? parameter.literal() : "$" + values.size());
            } else {
                plain.append(text);
                sql.append(text);
            }
        }
        return new GeneratedQuery(sql.toString(), values, plain.toString(), false);
    }

    private Parameter number() {
        int whole = random.nextInt(4);
        return switch (random.nextInt(5)) {
            case 0 -> new Parameter(whole + ".6", whole + ".6");
            case 1 -> new Parameter("0." + whole + "4e1", whole + ".4");
            case 2 -> new Parameter(new BigDecimal(whole + ".5"), whole + ".5");
            case 3 -> new Parameter(whole + 0.5, whole + ".5::DOUBLE");
            default -> new Parameter(whole, Integer.toString(whole));
        };
    }

    private Parameter time() {
        LocalDateTime time = LocalDate.of(2027, 1, 4).atStartOfDay().plusHours(11L * (1 + random.nextInt(4)));
        Object value = switch (random.nextInt(4)) {
            case 0 -> time;
            case 1 -> time.toInstant(ZoneOffset.UTC);
            case 2 -> time.toString();
            default -> time.plusHours(5) + "+05:00";
        };
        return new Parameter(value, "TIMESTAMP '" + time + "'");
    }

    private String block(int depth) {
        List<String> aliases = new ArrayList<>();
        String from = from(aliases, depth, depth == 0 ? random.nextInt(3) : random.nextInt(4) / 3);
        String where = maybe(
                2, () -> " WHERE " + condition(aliases, depth) + maybe(3, () -> " AND " + condition(aliases, depth)));
        int width = 1 + random.nextInt(3);
        List<String> values = Stream.generate(() -> value(aliases)).limit(width).toList();
        String items = join(values, value -> value + maybe(2, () -> " AS " + pick(NAMES)));
        String rest = switch (random.nextInt(6)) {
            case 0 -> "DISTINCT " + items + " FROM " + from + where;
            case 1, 2 ->
                "%s, sum(%s) AS %s FROM %s%s GROUP BY %s%s%s"
                        .formatted(
                                items,
                                name(aliases),
                                pick("total", pick(NAMES)),
                                from,
                                where,
                                pick(
                                        "ALL",
                                        "ALL",
                                        String.join(", ", values),
                                        String.join(", ", values) + ", " + pick(NAMES)),
                                maybe(3, () -> " HAVING " + pick(value(aliases), values.getFirst()) + " > 1"),
                                maybe(6, () -> " QUALIFY rank() OVER (ORDER BY " + pick(NAMES) + ") < 3"));
            default -> items + " FROM " + from + where;
        };
        // Rows that these keys leave tied are equal.
        int columns = width + (rest.contains(" GROUP BY ") && rest.startsWith(items + ", sum(") ? 1 : 0);
        String ordinals = join(IntStream.rangeClosed(1, columns).boxed().toList(), String::valueOf);
        // DISTINCT may take any row's value for a key that it does not show.
        String key = rest.startsWith("DISTINCT") ? values.getLast() : pick(pick(NAMES), value(aliases));
        boolean mayOrder = !rest.startsWith("DISTINCT") || depth == 0;
        return "SELECT " + rest
                + maybe(2, () -> mayOrder ? " ORDER BY %s DESC, %s LIMIT 3".formatted(key, ordinals) : "");
    }

    private String from(List<String> aliases, int depth, int joins) {
        if (joins == 0) {
            int kind = random.nextInt(depth < 2 ? 7 : 6);
            // Every table and view has a column a, so that name never gives a whole row, which the two sides spell
            // differently.
            String alias = random.nextInt(8) == 0 ? pick("t", kind < 6 ? "a" : "t") : "t" + ++aliasCount;
            aliases.add(alias);
            return switch (kind) {
                case 0, 1 -> "large " + alias;
                case 2, 3, 4 -> pick("small", "tiny") + " " + alias;
                case 5 -> pick(VIEWS) + " " + alias;
                default -> "(" + block(depth + 1) + ") " + alias;
            };
        }
        int onLeft = random.nextInt(joins);
        List<String> own = new ArrayList<>();
        String left = from(own, depth, onLeft);
        String leftAlias = own.getLast();
        String right = from(own, depth, joins - 1 - onLeft);
        String rightAlias = own.getLast();
        String join = pick(JOINS);
        aliases.addAll(join.equals("SEMI JOIN") ? List.of(leftAlias) : own);
        return switch (random.nextInt(5)) {
            case 0 -> "(%s NATURAL %s %s)".formatted(left, join, right);
            case 1, 2 -> "(%s %s %s USING (%s))".formatted(left, join, right, pick("a", "a", "b", "c"));
            default ->
                "(%s %s %s ON %s.a = %s.%s%s)"
                        .formatted(
                                left,
                                join,
                                right,
                                leftAlias,
                                rightAlias,
                                pick("a", "a", "c"),
                                maybe(3, () -> " AND " + name(own) + " < 3"));
        };
    }

    private String condition(List<String> aliases, int depth) {
        String number = MARK + "number" + MARK;
        String time = MARK + "time" + MARK;
        String taken = pick(aliases) + ".taken";
        String comparison = pick(" = ", " < ", " >= ");
        return switch (random.nextInt(depth < 2 ? 10 : 8)) {
            case 0, 1 -> name(aliases) + comparison + number;
            case 2 -> name(aliases) + " BETWEEN " + number + " AND " + number;
            case 3 -> name(aliases) + pick(" * ", " + ") + number + comparison + "2";
            case 4 -> name(aliases) + comparison + "coalesce(" + number + ", " + pick(number, name(aliases)) + ")";
            case 5 -> taken + comparison + time;
            case 6 -> taken + comparison + pick("coalesce(", "greatest(") + time + ", " + taken + ")";
            case 7 -> name(aliases) + " IN (" + number + ", " + number + ")";
            default -> name(aliases) + " IN (SELECT #1 FROM (" + block(depth + 1) + "))";
        };
    }

    private String value(List<String> aliases) {
        return name(aliases) + maybe(5, () -> " + " + name(aliases));
    }

    private String name(List<String> aliases) {
        return maybe(2, () -> pick(aliases) + ".") + pick(NAMES);
    }

    private String maybe(int oneIn, Supplier<String> text) {
        return random.nextInt(oneIn) == 0 ? text.get() : "";
    }

    private String pick(String... choices) {
        return pick(List.of(choices));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static <T> String join(List<T> parts, Function<T, String> text) {
        return parts.stream().map(text).collect(Collectors.joining(", "));
    }
}
