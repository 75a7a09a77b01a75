package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Listings;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules of {@code overloads.txt}, which describes their form. */
final class Overloads {
    private static final Pattern LINE =
            Pattern.compile("(?<names>[^(]+)\\((?<takes>.*?)\\)(?: (?<gives>\\w+))?(?: (?<how>[=!]) (?<text>.*))?");

    /** @param takes null for any operands */
    private record Overload(
            @Nullable List<BiPredicate<Term, Terms>> takes,
            @Nullable TypeKind gives,
            boolean refuses,
            @Nullable String text) {
        boolean fits(List<Term> operands, Terms terms) {
            return takes == null
                    || (takes.size() == operands.size()
                            && IntStream.range(0, takes.size())
                                    .allMatch(index -> takes.get(index).test(operands.get(index), terms)));
        }
    }

    private static final Map<String, List<Overload>> BY_NAME = load();

    private Overloads() {}

    static boolean has(String name) {
        return BY_NAME.containsKey(name);
    }

    /** Empty if no rule fits, and so the call means the same in both dialects or is DuckDB's alone. */
    static Optional<Term> apply(String name, List<Term> operands, Terms terms) {
        return BY_NAME.getOrDefault(name, List.of()).stream()
                .filter(overload -> (terms.mayRefuse() || !overload.refuses()) && overload.fits(operands, terms))
                .findFirst()
                .map(overload -> {
                    String text = overload.text();
                    if (overload.refuses()) {
                        throw SqlErrors.notAsInPostgres(name + " with these arguments", Objects.requireNonNull(text));
                    }
                    Term term = text == null
                            ? terms.over(
                                    Expr.Call.of(
                                            name,
                                            operands.stream().map(Term::expr).toArray(Expr[]::new)),
                                    operands)
                            : new NamedOnce(terms).fill(text.replace("NAME", name), operands);
                    return overload.gives() == null ? term : term.withKind(overload.gives());
                });
    }

    static boolean isNatural(Term term) {
        return term.expr() instanceof Expr.Literal(Expr.Literal.Kind kind, String text)
                && kind == Expr.Literal.Kind.INTEGER
                && !text.startsWith("-");
    }

    private static BiPredicate<Term, Terms> test(String written) {
        if (written.startsWith("'")) {
            Pattern pattern = Pattern.compile(
                    written.substring(1, written.length() - 1), Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
            return (term, _) ->
                    term.string() != null && pattern.matcher(term.string()).matches();
        }
        return Stream.of(written.split("\\|", -1))
                .<BiPredicate<Term, Terms>>map(word -> switch (word) {
                    case "any" -> (_, _) -> true;
                    case "computed" -> (term, _) -> term.namesColumn();
                    case "compound" -> (term, _) -> Intervals.isCompound(term);
                    case "natural" -> (term, _) -> isNatural(term);
                    case "positive" ->
                        (term, _) -> isNatural(term) && !term.expr().equals(Expr.Literal.of(0));
                    case "int" -> (term, terms) -> terms.require(term).isWhole() || term.kind() == TypeKind.UNKNOWN;
                    case "text" ->
                        (term, terms) -> terms.require(term) == TypeKind.TEXT || term.kind() == TypeKind.UNKNOWN;
                    case "float" ->
                        (term, terms) -> terms.require(term) == TypeKind.FLOAT4 || term.kind() == TypeKind.FLOAT8;
                    case "nested" ->
                        (term, terms) -> terms.require(term) == TypeKind.ARRAY
                                && term.sqlType().endsWith("][]");
                    case "respelled" ->
                        (term, _) -> term.sqlType().matches("(BOOLEAN|FLOAT|REAL|DOUBLE|BLOB|INTERVAL)\\[]");
                    default -> {
                        TypeKind kind = kind(word);
                        yield (term, terms) -> terms.require(term) == kind;
                    }
                })
                .reduce(BiPredicate::or)
                .orElseThrow();
    }

    private static TypeKind kind(String word) {
        return TypeKind.valueOf(word.toUpperCase(Locale.ROOT));
    }

    private static Map<String, List<Overload>> load() {
        Map<String, List<Overload>> overloads = new HashMap<>();
        Listings.linesOf(Overloads.class, "overloads.txt").forEach(line -> add(line, overloads));
        return overloads;
    }

    private static void add(String line, Map<String, List<Overload>> overloads) {
        Matcher parts = LINE.matcher(line);
        if (!parts.matches()) {
            throw new IllegalStateException("overloads.txt has a bad line: " + line);
        }
        String takes = parts.group("takes");
        Overload overload = new Overload(
                takes.equals("...")
                        ? null
                        : Stream.of(takes.split(", ", -1)).map(Overloads::test).toList(),
                parts.group("gives") == null ? null : kind(parts.group("gives")),
                "!".equals(parts.group("how")),
                parts.group("text"));
        for (String name : parts.group("names").split(" ", -1)) {
            overloads.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
        }
    }
}
