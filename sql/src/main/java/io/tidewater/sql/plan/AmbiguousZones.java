package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Abbreviations that name several zones, of which DuckDB takes another than most people and PostgreSQL would. BST is Bangladesh to it, and
 * AST is Alaska. A text that ends in one does not become a TIMESTAMPTZ.
 */
public final class AmbiguousZones {
    private static final String NAMES = "(BST|AST|NST|IST|SST|ACT|ART|ECT)";

    /** It is found in such a text, by Java and by DuckDB. */
    public static final String PATTERN = "(?i)\\d:\\d[\\d:.]*\\s*" + NAMES + "\\b";

    /** The same for a zone by itself, or a text whose format may have it anywhere. {@code Australia/ACT} is a place. */
    private static final String ANYWHERE = "(?i)(^|[^a-z/]|\\d/|\\d[ap]m)" + NAMES + "([^a-z]|$)";

    public static final String MESSAGE =
            "The abbreviation of this time stands for several zones. Write an offset, or a place such as Europe/London";

    private static final Pattern IN_JAVA = Pattern.compile(PATTERN);

    private static final Pattern WITH_ZONE = Pattern.compile("(?i)timestamptz|timestamp with time zone");

    /** How many arguments each function has if one is a zone. */
    private static final Map<String, Integer> ARGUMENTS_WITH_ZONE =
            Map.of("timezone", 2, "make_timestamptz", 7, "time_bucket", 3);

    /** DuckDB converts a row's text unasked only for these. */
    private static final Set<Operator> EQUALITIES =
            Set.of(Operator.EQUAL, Operator.NOT_EQUAL, Operator.DISTINCT_FROM, Operator.NOT_DISTINCT_FROM);

    private AmbiguousZones() {}

    public static boolean isIn(String text) {
        return IN_JAVA.matcher(text).find();
    }

    /** The same value, of any type, but it fails for such a text. */
    public static Expr refusedIn(Expr value) {
        return refusedIn(value, PATTERN);
    }

    private static Expr refusedIn(Expr value, String pattern) {
        return once(value, text -> RareFaults.failingIf(hasOne(text, pattern), MESSAGE, text));
    }

    /** For the texts of rows. {@link TextCasts} judges constants. The query must bind. */
    static Query guard(Query query, Predicate<Expr> mayBeText, Binder binder) {
        if (query.allNodes().anyMatch(AmbiguousZones::isZoneArgument)) {
            throw SqlErrors.invalid("%s", MESSAGE);
        }
        List<Expr> readers = query.allNodes()
                .filter(node -> (readsZone(node) || takesZoneOfRow(node))
                        && (!(node instanceof Expr.Cast)
                                || mayBeText.test(node.children().getFirst())))
                .toList();
        Query read = new TypedRewrite(
                        node -> List.of(node.children().get(placeOfText(node))),
                        "(?s).*(VARCHAR|JSON).*",
                        AmbiguousZones::guarded)
                .applyIfAny(query, readers, binder);
        List<Expr> comparisons = read.allNodes()
                .filter(node -> node instanceof Expr.Operation(Operator operator, List<Expr> sides)
                        && EQUALITIES.contains(operator)
                        && sides.stream().allMatch(side -> side.contains(Expr.Name.class::isInstance))
                        && sides.stream().anyMatch(mayBeText))
                .toList();
        return new TypedRewrite(
                        Expr::children,
                        "(VARCHAR|JSON)%1$s|%1$s(VARCHAR|JSON)".formatted("TIMESTAMP WITH TIME ZONE"),
                        node -> node.mapChildren(AmbiguousZones::refusedIn))
                .applyIfAny(read, comparisons, binder);
    }

    private static boolean isZoneArgument(Expr node) {
        return node instanceof Expr.Call call
                && ARGUMENTS_WITH_ZONE.containsKey(call.name())
                && call.children().stream()
                        .anyMatch(zone -> zone instanceof Expr.Literal literal && isIn("0:0 " + literal.text()));
    }

    private static boolean takesZoneOfRow(Expr node) {
        return node instanceof Expr.Call call
                && call.children().size() == ARGUMENTS_WITH_ZONE.getOrDefault(call.name(), -1)
                && call.children().get(placeOfText(call)).contains(Expr.Name.class::isInstance);
    }

    /** Which of its operands may name a zone. */
    private static int placeOfText(Expr reader) {
        return Exprs.isCall(reader, "make_timestamptz") || Exprs.isCall(reader, "time_bucket")
                ? reader.children().size() - 1
                : 0;
    }

    /** PostgreSQL's dialect has made an offset of each abbreviation in {@code pg_input}. */
    private static boolean readsZone(Expr node) {
        return node instanceof Expr.Cast cast
                ? WITH_ZONE.matcher(cast.type()).find()
                        && !cast.value().contains(part -> Exprs.isCall(part, "pg_input"))
                : node instanceof Expr.Call call
                        && call.name().matches("(try_)?strptime")
                        && call.contains(part -> part instanceof Expr.Literal format
                                && format.text().contains("%Z"));
    }

    private static Expr guarded(Expr reader) {
        boolean givesNull = reader instanceof Expr.Cast cast ? cast.orNull() : Exprs.isCall(reader, "try_strptime");
        String pattern = reader instanceof Expr.Cast ? PATTERN : ANYWHERE;
        List<Expr> operands = new ArrayList<>(reader.children());
        Expr value = operands.get(placeOfText(reader));
        operands.set(
                placeOfText(reader),
                givesNull
                        ? once(value, text -> Operator.CASE.of(hasOne(text, pattern), Expr.Literal.NULL, text))
                        : refusedIn(value, pattern));
        Iterator<Expr> next = operands.iterator();
        return reader.mapChildren(_ -> next.next());
    }

    private static Expr once(Expr value, UnaryOperator<Expr> body) {
        return value.children().isEmpty() ? body.apply(value) : new Expr.Let(value, body.apply(Expr.Let.VALUE));
    }

    private static Expr hasOne(Expr value, String pattern) {
        return Operator.AND.of(
                Expr.Call.of("regexp_matches", Expr.Call.of("typeof", value), Expr.Literal.of("VARCHAR|JSON")),
                Expr.Call.of("regexp_matches", Expr.Cast.of(value, "TEXT"), Expr.Literal.of(pattern)));
    }
}
