package io.tidewater.server.sql;

import io.tidewater.server.sql.Expressions.Family;
import io.tidewater.server.sql.Expressions.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws one query over {@link SampleTables} that has a single right answer. */
public final class QueryGenerator {
    private static final Map<String, String> COLUMNS = Map.of(
            "facts",
            "id WHOLE,k WHOLE,k WHOLE,ts TIME,ts TIME,g WHOLE,n WHOLE,big OPAQUE,x FLOAT,r FLOAT,m DECIMAL,w DECIMAL,"
                    + "s TEXT,d DATE,tz TIME,ok BOOLEAN,u OPAQUE,b OPAQUE",
            "events",
            "id WHOLE,k WHOLE,ts TIME,n WHOLE,s TEXT",
            "dims",
            "id WHOLE,g WHOLE,s TEXT,m DECIMAL",
            "vacant",
            "id WHOLE,g WHOLE,n WHOLE,x FLOAT",
            "hourly",
            "hour TIME,hour TIME,g WHOLE,n WHOLE,m DECIMAL,s TEXT,k WHOLE",
            "busy_keys",
            "k WHOLE,s TEXT,n WHOLE,g WHOLE");
    private static final List<String> TABLES =
            List.of("facts", "facts", "facts", "facts", "facts", "events", "events", "dims", "vacant");

    /** Some are also columns, which each clause resolves by rules of its own. */
    private static final List<String> ALIASES = List.of("n", "g", "s", "k", "ts", "m", "k1", "s1", "total", "Other");

    /** {@code unique} tells its rows apart, or is empty. */
    private record From(String sql, Expressions columns, String unique) {}

    private record Block(String sql, List<Value> outputs, boolean ordered) {}

    private final Random random;
    private final List<Object> values = new ArrayList<>();
    private final Expressions dice;
    private final boolean hiddenColumns;
    private int aliasCount;

    private QueryGenerator(long seed) {
        random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
        dice = new Expressions(random, values, List.of());
        hiddenColumns = random.nextInt(12) == 0;
    }

    public static GeneratedQuery generate(long seed) {
        return new QueryGenerator(seed).generate();
    }

    private GeneratedQuery generate() {
        Block block = switch (random.nextInt(12)) {
            case 0 -> withCte();
            case 1 -> setOperation();
            case 2 -> windows(table());
            case 3, 4 -> {
                From from = table();
                yield new Block(from.columns().plainGrouping(from.sql()), List.of(), false);
            }
            default -> block(from(), false);
        };
        boolean asParameters = random.nextBoolean();
        List<Object> parameters = new ArrayList<>();
        List<Integer> numbered = new ArrayList<>();
        StringBuilder sql = new StringBuilder();
        StringBuilder plain = new StringBuilder();
        String[] parts = block.sql().split(Expressions.MARK, -1);
        for (int index = 0; index < parts.length; index++) {
            String text = index % 2 == 0 ? parts[index] : literal(values.get(Integer.parseInt(parts[index])));
            plain.append(index % 2 == 1 && asParameters ? meaning(values.get(Integer.parseInt(parts[index]))) : text);
            if (index % 2 == 1 && asParameters) {
                Integer number = Integer.valueOf(parts[index]);
                if (!numbered.contains(number)) {
                    numbered.add(number);
                    parameters.add(values.get(number));
                }
                text = "$" + (numbered.indexOf(number) + 1);
            }
            sql.append(text);
        }
        return new GeneratedQuery(sql.toString(), parameters, plain.toString(), block.ordered());
    }

    /** A time that is a parameter keeps its offset and its time of day, which its literal would lose. */
    private static String meaning(Object value) {
        return value instanceof String text && text.matches("\\d{4}-\\d\\d-\\d\\dT.*")
                ? "CAST(TIMESTAMPTZ %s AS TIMESTAMP)".formatted(literal(text))
                : literal(value);
    }

    private static String literal(Object value) {
        return value instanceof String text ? "'" + text.replace("'", "''") + "'" : value.toString();
    }

    /** An inner block gives exact values under distinct names. */
    private Block block(From from, boolean inner) {
        return random.nextInt(5) < 3 ? grouping(from, inner) : rows(from, inner);
    }

    private From from() {
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> join();
            case 3 -> derived(block(from(), true), "");
            case 4 -> relation(dice.pick(List.of("hourly", "busy_keys")), "");
            default -> table();
        };
    }

    private From table() {
        return relation(dice.pick(TABLES), dice.maybe(3, this::newAlias));
    }

    private From relation(String name, String alias) {
        boolean isTable = TABLES.contains(name);
        String prefix = alias.isEmpty() ? "" : alias + ".";
        String declared = COLUMNS.get(name) + (hiddenColumns && isTable ? ",_partition WHOLE,_position WHOLE" : "");
        List<Value> columns = Stream.of(declared.split(",", -1))
                .map(column -> column.split(" ", -1))
                .map(parts -> new Value(prefix + parts[0], Family.valueOf(parts[1])))
                .toList();
        return new From(name + " " + alias, new Expressions(random, values, columns), isTable ? prefix + "id" : "");
    }

    private From derived(Block block, String cte) {
        String alias = newAlias();
        List<Value> columns = IntStream.range(0, block.outputs().size())
                .mapToObj(index -> new Value(
                        alias + ".c" + index, block.outputs().get(index).type()))
                .toList();
        String source = cte.isEmpty() ? "(" + block.sql() + ")" : cte;
        return new From(source + " " + alias, new Expressions(random, values, columns), "");
    }

    private From join() {
        List<String> pair = dice.pick(List.of(
                List.of("facts", "dims", "g"),
                List.of("facts", "dims", "g"),
                List.of("dims", "facts", "g"),
                List.of("facts", "events", "k"),
                List.of("events", "dims", "s"),
                List.of("facts", "vacant", "g"),
                List.of("hourly", "dims", "g"),
                List.of("facts", "facts", "id")));
        String leftAlias = newAlias();
        String rightAlias = newAlias();
        From left = relation(pair.get(0), leftAlias);
        From right = relation(pair.get(1), rightAlias);
        Expressions both = left.columns().plus(right.columns());
        String type = dice.pick(List.of("", "", "", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"));
        String on = "ON %s.%s = %s.%s".formatted(leftAlias, pair.get(2), rightAlias, pair.get(2))
                + dice.maybe(2, () -> " AND " + both.condition());
        String sql = "%s %s JOIN %s %s"
                .formatted(left.sql(), type, right.sql(), random.nextInt(4) == 0 ? "USING (" + pair.get(2) + ")" : on);
        if (type.equals("SEMI") || type.equals("ANTI")) {
            return new From(sql, left.columns(), left.unique());
        }
        if (random.nextInt(5) > 0) {
            return new From(sql, both, "");
        }
        String thirdAlias = newAlias();
        From third = relation("dims", thirdAlias);
        String joinType = dice.pick(List.of("", "LEFT", "RIGHT", "FULL"));
        return new From(
                "%s %s JOIN %s ON %s.id = %s.id %% 25".formatted(sql, joinType, third.sql(), thirdAlias, rightAlias),
                both.plus(third.columns()),
                "");
    }

    private String where(From from) {
        return switch (random.nextInt(12)) {
            case 0, 1, 2, 3 -> "";
            case 4 -> " WHERE %s AND %s".formatted(from.columns().condition(), subqueryCondition(from));
            default -> " WHERE " + from.columns().condition();
        };
    }

    private String subqueryCondition(From outer) {
        From inner = relation(dice.pick(List.of("dims", "events", "vacant")), newAlias());
        String own = inner.columns().condition();
        String linked =
                outer.unique().contains(".") ? " AND %s = %s %% 7".formatted(inner.unique(), outer.unique()) : "";
        String number = outer.unique().isEmpty() ? "3" : outer.unique() + " % 20";
        return switch (random.nextInt(3)) {
            case 0 ->
                "%sEXISTS (SELECT * FROM %s WHERE %s%s)"
                        .formatted(dice.maybe(2, () -> "NOT "), inner.sql(), own, linked);
            case 1 ->
                "%s %sIN (SELECT %s FROM %s WHERE %s)"
                        .formatted(number, dice.maybe(3, () -> "NOT "), inner.unique(), inner.sql(), own);
            default -> "%s < (SELECT count(*) FROM %s WHERE %s%s)".formatted(number, inner.sql(), own, linked);
        };
    }

    private Block rows(From from, boolean inner) {
        List<Value> outputs = many(1, 4, () -> from.columns().key());
        List<String> names = names(outputs.size(), inner);
        String source = " FROM " + from.sql() + where(from);
        String items = items(outputs, names);
        int shape = random.nextInt(5);
        if (shape < 3 && !from.unique().isEmpty()) {
            String star =
                    inner || hiddenColumns ? "" : dice.maybe(4, () -> dice.pick(List.of("*, ", "* EXCLUDE (id), ")));
            List<String> keys = many(
                    0,
                    2,
                    () -> switch (random.nextInt(3)) {
                                case 0 -> names.getFirst().isEmpty() || !star.isEmpty() ? "1" : names.getFirst();
                                default -> from.columns().value().sql();
                            }
                            + direction());
            keys.add(from.unique() + direction());
            return new Block(
                    "SELECT " + star + items + source + " ORDER BY " + String.join(", ", keys) + limit(),
                    outputs,
                    true);
        }
        if (shape == 3) {
            boolean sorted = random.nextBoolean();
            return new Block(
                    "SELECT DISTINCT " + items + source + (sorted ? " ORDER BY ALL" + limit() : ""), outputs, sorted);
        }
        return new Block("SELECT " + items + source, outputs, false);
    }

    private Block grouping(From from, boolean inner) {
        Expressions columns = from.columns();
        List<Value> keys = many(0, 2, columns::key).stream().distinct().toList();
        List<Value> outputs = new ArrayList<>(keys);
        outputs.addAll(many(1, 3, () -> columns.exactAggregate(from.unique())));
        if (random.nextInt(6) == 0 && from.sql().matches("facts \\w*")) {
            outputs.add(new Value("sum(big)", Family.OPAQUE));
        }
        int exactCount = outputs.size();
        if (!inner && random.nextBoolean()) {
            outputs.add(new Value(columns.inexactAggregate(), Family.FLOAT));
        }
        List<String> names = names(outputs.size(), inner);
        String groupBy = groupBy(keys, names);
        String items = items(outputs, names);
        if (!inner && !groupBy.contains("ALL")) {
            items += dice.maybe(8, () -> ", rank() OVER (ORDER BY count(*) DESC), sum(count(*)) OVER ()");
            items +=
                    groupBy.contains("ROLLUP") ? ", GROUPING(" + keys.getFirst().sql() + ")" : "";
        }
        String last = names.get(exactCount - 1);
        String having = dice.maybe(
                4,
                () -> " HAVING "
                        + dice.pick(List.of(
                                "count(*) > " + random.nextInt(8),
                                columns.exactAggregate("").sql() + " IS NOT NULL",
                                (last.isEmpty() ? "count(*)" : last) + " IS NOT NULL",
                                "count(*) * 9 > (SELECT count(*) FROM dims)")));
        String sql = "SELECT " + items + " FROM " + from.sql() + where(from) + groupBy + having;
        if (random.nextBoolean() || groupBy.contains("ROLLUP") || groupBy.contains("CUBE")) {
            return new Block(sql, outputs, false);
        }
        String first = dice.pick(List.of("", "count(*) DESC, ", last.isEmpty() ? "" : last + ", "));
        String ordinals = IntStream.rangeClosed(1, exactCount)
                .mapToObj(number -> number + direction())
                .collect(Collectors.joining(", "));
        return new Block(sql + " ORDER BY " + first + ordinals + limit(), outputs, true);
    }

    private String groupBy(List<Value> keys, List<String> names) {
        String spelled = keys.stream().map(Value::sql).collect(Collectors.joining(", "));
        if (keys.isEmpty()) {
            return "";
        }
        return " GROUP BY "
                + switch (random.nextInt(8)) {
                    case 0, 1 -> spelled;
                    case 2 -> "ALL";
                    case 3 -> "%s (%s)".formatted(dice.pick(List.of("ROLLUP", "CUBE")), spelled);
                    case 4 ->
                        IntStream.range(0, keys.size())
                                .mapToObj(key -> names.get(key).length() > 2
                                                || names.get(key).matches(".\\d")
                                        ? names.get(key)
                                        : keys.get(key).sql())
                                .collect(Collectors.joining(", "));
                    default -> keys.size() == 1 ? "1" : "2, 1";
                };
    }

    private Block windows(From from) {
        Expressions columns = from.columns();
        String partition = dice.maybe(2, () -> "PARTITION BY " + columns.key().sql());
        String window = "(%s ORDER BY %s%s".formatted(partition, from.unique(), direction());
        String frame = dice.pick(List.of(
                ")",
                " ROWS 2 PRECEDING)",
                " ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING EXCLUDE CURRENT ROW)",
                " RANGE 5 PRECEDING)"));
        String sql = "SELECT %s, %s(%s) OVER %s FROM %s%s%s ORDER BY 1%s"
                .formatted(
                        from.unique(),
                        dice.pick(List.of("lag", "max", "count", "first_value")),
                        columns.value().sql(),
                        window + frame,
                        from.sql(),
                        where(from),
                        dice.maybe(2, () -> " QUALIFY row_number() OVER " + window + ") <= 3"),
                        limit());
        return new Block(sql, List.of(), true);
    }

    private Block withCte() {
        Block inner = block(from(), true);
        String name = dice.pick(List.of("chosen", "\"a.csv\"", "busy_keys"));
        Block outer = block(derived(inner, name), false);
        String sql = "WITH %s AS %s(%s) %s"
                .formatted(
                        name, dice.pick(List.of("", "MATERIALIZED ", "NOT MATERIALIZED ")), inner.sql(), outer.sql());
        return new Block(sql, outer.outputs(), outer.ordered());
    }

    private Block setOperation() {
        Supplier<String> side = () ->
                "SELECT CAST(c0 AS TEXT) AS v FROM (" + block(table(), true).sql() + ")";
        String operator = dice.pick(List.of("UNION", "UNION ALL", "EXCEPT", "INTERSECT ALL", "UNION ALL BY NAME"));
        return new Block("%s %s %s ORDER BY v%s".formatted(side.get(), operator, side.get(), limit()), List.of(), true);
    }

    private List<String> names(int count, boolean inner) {
        List<String> names = new ArrayList<>();
        while (names.size() < count) {
            String name = inner ? "c" + names.size() : dice.maybe(2, () -> dice.pick(ALIASES));
            names.add(names.contains(name) ? "" : name);
        }
        return names;
    }

    private static String items(List<Value> outputs, List<String> names) {
        return IntStream.range(0, outputs.size())
                .mapToObj(index ->
                        outputs.get(index).sql() + (names.get(index).isEmpty() ? "" : " AS " + names.get(index)))
                .collect(Collectors.joining(", "));
    }

    private String direction() {
        return dice.pick(List.of("", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"));
    }

    private String limit() {
        return random.nextInt(4) == 0
                ? ""
                : " LIMIT " + random.nextInt(20) + dice.maybe(3, () -> " OFFSET " + random.nextInt(30));
    }

    private String newAlias() {
        return "t" + ++aliasCount;
    }

    private <T> List<T> many(int least, int most, Supplier<T> element) {
        return Stream.generate(element)
                .limit(random.nextInt(least, most + 1))
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
