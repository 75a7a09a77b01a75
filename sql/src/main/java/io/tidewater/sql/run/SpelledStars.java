package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.statement.Shorthands;
import io.tidewater.sql.statement.SqlTokenizer;
import io.tidewater.sql.statement.SqlTokenizer.Span;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the columns that a view's stars stand for into its text, as PostgreSQL does, so that it takes in none that is added later. A star
 * over a subquery stays, since the subquery's own are spelled out. {@code TABLE t} is a star too, and a NATURAL JOIN gets its USING.
 * A view is refused if no list of names can stand for one of them.
 *
 * @param describer gives a query's columns
 */
record SpelledStars(Function<String, Query> parser, Function<Query, List<ResultColumn>> describer) {
    /** The tree has no places in the text, so each star is marked by a column that it excludes. */
    private static final String MARK = "star ";

    String in(String select) {
        String text = select;
        for (Span word : Shorthands.tablesIn(text)) {
            String longer = replace(text, List.of(word), _ -> "SELECT * FROM");
            if (ifValid(() -> parser.apply(longer)).equals(Optional.of(parser.apply(text)))) {
                text = longer;
            }
        }
        for (Span word : Shorthands.naturalsIn(text)) {
            text = withUsing(text, word);
        }
        return withColumns(text);
    }

    private String withUsing(String text, Span natural) {
        int end = natural.end() + Shorthands.endOfJoin(text.substring(natural.end()));
        Function<String, String> using = columns -> "%s%s USING (%s)%s"
                .formatted(
                        text.substring(0, natural.start()),
                        text.substring(natural.end(), end),
                        columns,
                        text.substring(end));
        List<String> shared = new ArrayList<>();
        return ifValid(() -> parser.apply(using.apply(Identifiers.quote(MARK))))
                .map(query -> query.rewriteWithCtes(List.of(), (block, outer) -> {
                    if (block.body() instanceof Select body) {
                        List<Query.Cte> ctes = Stream.concat(outer.stream(), block.ctes().stream())
                                .toList();
                        joinsOf(body.from())
                                .filter(join -> join.using().equals(List.of(MARK)))
                                .forEach(join -> {
                                    shared.addAll(sharedBy(join, ctes));
                                    if (shared.isEmpty() && partsOf(join).anyMatch(part -> mayGrow(part, ctes))) {
                                        throw SqlErrors.notAsInPostgres(
                                                "This NATURAL JOIN in a view", "write USING or ON");
                                    }
                                });
                    }
                    return block;
                }))
                .filter(_ -> !shared.isEmpty())
                .map(_ -> using.apply(quoted("", shared)))
                .orElse(text);
    }

    /** Empty if the columns are not known, or if two differ only in case, which PostgreSQL tells apart. */
    private List<String> sharedBy(Relation.Join join, List<Query.Cte> ctes) {
        List<String> right = describe(join.right(), ctes).orElse(List.of());
        List<String> shared = describe(join.left(), ctes).orElse(List.of()).stream()
                .filter(name -> right.stream().anyMatch(other -> Identifiers.same(name, other)))
                .toList();
        return right.containsAll(shared) ? shared : List.of();
    }

    private static Stream<Relation.Join> joinsOf(Relation from) {
        return from instanceof Relation.Join join
                ? Stream.concat(Stream.of(join), Stream.concat(joinsOf(join.left()), joinsOf(join.right())))
                : Stream.empty();
    }

    private String withColumns(String select) {
        List<Span> stars = SqlTokenizer.starsIn(select);
        if (stars.isEmpty()) {
            return select;
        }
        IntFunction<String> written = index ->
                select.substring(stars.get(index).start(), stars.get(index).end());
        Map<String, String> spelled = new HashMap<>();
        Query marked = parser.apply(
                replace(select, stars, index -> "%s EXCLUDE (\"%s%s\")".formatted(written.apply(index), MARK, index)));
        Set<Expr> unread = itemsOfExists(marked);
        marked.rewriteWithCtes(List.of(), (block, outer) -> {
            if (block.body() instanceof Select body) {
                List<Query.Cte> ctes =
                        Stream.concat(outer.stream(), block.ctes().stream()).toList();
                for (Item item : body.items()) {
                    if (item.value() instanceof Expr.Star star && isMarked(star) && !unread.contains(star)) {
                        columnsOf(star.relation(), body.from(), ctes)
                                .ifPresent(columns -> spelled.put(markOf(star), columns));
                    }
                }
                return block.withBody(body.withItems(Item.map(body.items(), SpelledStars::unmarked)));
            }
            return block;
        });
        return replace(select, stars, index -> spelled.getOrDefault(MARK + index, written.apply(index)));
    }

    /** Nothing reads their columns. */
    private static Set<Expr> itemsOfExists(Query query) {
        return query.allNodes()
                .flatMap(node -> node instanceof Expr.Subquery subquery
                                && subquery.form() == Expr.Subquery.Form.EXISTS
                                && subquery.query().body() instanceof Select body
                                && body.distinctOn() == null
                        ? body.items().stream().map(Item::value)
                        : Stream.empty())
                .collect(Collectors.toSet());
    }

    /** Whether it can gain columns. A WITH query cannot, since its own stars are spelled out. */
    private static boolean mayGrow(Relation part, List<Query.Cte> ctes) {
        return part instanceof Relation.Table table
                && ctes.stream().noneMatch(cte -> Identifiers.same(cte.name(), table.name()));
    }

    private static void requireFixed(List<Relation> parts, List<Query.Cte> ctes) {
        if (parts.stream().anyMatch(part -> mayGrow(part, ctes))) {
            throw SqlErrors.notAsInPostgres("A view's * over this join", "list the columns");
        }
    }

    /** @param relation empty for a bare star */
    private Optional<String> columnsOf(String relation, Relation from, List<Query.Cte> ctes) {
        List<Relation> parts = partsOf(from)
                .filter(part -> relation.isEmpty() || Identifiers.same(nameOf(part), relation))
                .toList();
        if (parts.stream().noneMatch(Relation.Table.class::isInstance)) {
            return Optional.empty();
        }
        boolean listsEachPart = (from instanceof Relation.Join || !relation.isEmpty())
                && parts.stream().noneMatch(part -> nameOf(part).isEmpty())
                && (!relation.isEmpty() || from.nodes(Relation.Join.class).allMatch(SpelledStars::keepsAllColumns));
        if (!listsEachPart) {
            Optional<String> names = names("", from, ctes);
            if (names.isEmpty()) {
                requireFixed(parts, ctes);
            }
            return names;
        }
        return Optional.of(parts.stream()
                .map(part -> {
                    String prefix = Identifiers.quote(nameOf(part)) + ".";
                    return part instanceof Relation.Table
                            ? names(prefix, part, ctes).orElse(prefix + "*")
                            : prefix + "*";
                })
                .collect(Collectors.joining(", ")));
    }

    private static String nameOf(Relation part) {
        return part instanceof Relation.Table table
                ? table.alias().orNamed(table.name()).name()
                : part.aliasName();
    }

    /** From the left. */
    private static Stream<Relation> partsOf(Relation from) {
        return from instanceof Relation.Join join
                ? Stream.concat(partsOf(join.left()), partsOf(join.right()))
                : Stream.of(from);
    }

    private static boolean keepsAllColumns(Relation.Join join) {
        return join.using().isEmpty()
                && join.match() != Relation.Join.Match.NATURAL
                && join.type() != Relation.Join.Type.SEMI
                && join.type() != Relation.Join.Type.ANTI;
    }

    private Optional<String> names(String prefix, Relation from, List<Query.Cte> ctes) {
        return describe(from, ctes).map(names -> quoted(prefix, names));
    }

    private static String quoted(String prefix, List<String> names) {
        return names.stream().map(name -> prefix + Identifiers.quote(name)).collect(Collectors.joining(", "));
    }

    /** Empty if no names tell the columns apart, or if the relation means nothing without the query around it. */
    private Optional<List<String>> describe(Relation from, List<Query.Cte> ctes) {
        Query probe = Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), from, null));
        for (Query.Cte cte : ctes.reversed()) {
            // One WITH for each, since an inner one may have an outer one's name.
            Relation inner = new Relation.Derived(probe, Relation.Alias.of("starred"));
            probe = (probe.ctes().isEmpty() ? probe : Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), inner, null)))
                    .withCtes(List.of(cte));
        }
        Query whole = probe;
        return ifValid(() ->
                        describer.apply(whole).stream().map(ResultColumn::name).toList())
                .filter(names ->
                        names.stream().map(Identifiers::fold).distinct().count() == names.size());
    }

    private static <T> Optional<T> ifValid(Supplier<T> attempt) {
        try {
            return Optional.of(attempt.get());
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static boolean isMarked(Expr.Star star) {
        return star.exclude().size() == 1 && markOf(star).startsWith(MARK);
    }

    private static String markOf(Expr.Star star) {
        return star.exclude().getFirst().path().getLast();
    }

    private static Expr unmarked(Expr item) {
        return item instanceof Expr.Star star && isMarked(star) ? star.withExclude(List.of()) : item;
    }

    private static String replace(String text, List<Span> spans, IntFunction<String> replacements) {
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < spans.size(); index++) {
            result.append(text, copied, spans.get(index).start()).append(replacements.apply(index));
            copied = spans.get(index).end();
        }
        return result.append(text, copied, text.length()).toString();
    }
}
