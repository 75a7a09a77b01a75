package io.tidewater.scan.engine;

import static java.util.stream.Collectors.joining;

import io.tidewater.core.schema.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A type as DuckDB names it, taken apart, since its text also has users' names and labels.
 *
 * @param text a leaf's whole name, or a list's brackets
 * @param names of a struct's or a union's parts
 */
public record SqlType(Kind kind, String text, List<String> names, List<SqlType> parts) {
    /** An inner lambda may hide an outer one's, which it never needs. */
    private static final String EACH = "element";

    public enum Kind {
        LEAF,
        LIST,
        STRUCT,
        TUPLE,
        UNION,
        MAP
    }

    public static SqlType parse(String sql) {
        int bracket = sql.lastIndexOf('[');
        if (sql.endsWith("]")) {
            return new SqlType(Kind.LIST, sql.substring(bracket), List.of(), List.of(parse(sql.substring(0, bracket))));
        }
        for (Kind kind : List.of(Kind.STRUCT, Kind.TUPLE, Kind.UNION, Kind.MAP)) {
            if (sql.startsWith(kind + "(")) {
                return parse(kind, sql.substring(kind.name().length() + 1, sql.length() - 1));
            }
        }
        return new SqlType(Kind.LEAF, sql, List.of(), List.of());
    }

    private static SqlType parse(Kind kind, String inner) {
        List<String> names = new ArrayList<>();
        List<SqlType> parts = new ArrayList<>();
        for (int start = 0; start < inner.length(); ) {
            if (kind == Kind.STRUCT || kind == Kind.UNION) {
                int space = next(' ', inner, start);
                String name = inner.substring(start, space);
                names.add(
                        name.startsWith("\"")
                                ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                                : name);
                start = space + 1;
            }
            int comma = next(',', inner, start);
            parts.add(parse(inner.substring(start, comma)));
            start = comma + ", ".length();
        }
        return new SqlType(kind, "", names, parts);
    }

    /** Outside quotes and parentheses, or else the end. */
    private static int next(char wanted, String sql, int start) {
        int depth = 0;
        char quote = 0;
        for (int at = start; at < sql.length(); at++) {
            char found = sql.charAt(at);
            if (quote != 0) {
                quote = found == quote ? 0 : quote;
            } else if (found == '"' || found == '\'') {
                quote = found;
            } else if (found == wanted && depth == 0) {
                return at;
            } else {
                depth += found == '(' ? 1 : found == ')' ? -1 : 0;
            }
        }
        return sql.length();
    }

    /** Whether it has JSON below its top. */
    public boolean nestsJson() {
        return kind != Kind.LEAF && hasLeaf("JSON"::equals);
    }

    private boolean hasLeaf(Predicate<String> name) {
        return kind == Kind.LEAF ? name.test(text) : parts.stream().anyMatch(part -> part.hasLeaf(name));
    }

    public SqlType withLeaves(UnaryOperator<String> rename) {
        return new SqlType(
                kind,
                kind == Kind.LEAF ? rename.apply(text) : text,
                names,
                parts.stream().map(part -> part.withLeaves(rename)).toList());
    }

    /** Whether a value may hold JSON or a VARIANT, whose numbers DuckDB rounds whenever it puts them into other JSON or takes them out. */
    private boolean holdsDocuments() {
        return hasLeaf(name -> name.equals("JSON") || name.equals("VARIANT"));
    }

    /** The SQL for a value's JSON, as text with every digit. It is NULL for NULL. */
    public String jsonOf(String value) {
        if (!holdsDocuments()) {
            return "CAST(to_json(%s) AS TEXT)".formatted(value);
        }
        String text = switch (kind) {
            case LEAF -> "CAST(CAST(%s AS JSON) AS TEXT)".formatted(value);
            case LIST -> joined("[", value, orNull(parts.getFirst().jsonOf(EACH)), "]");
            case MAP ->
                joined(
                        "{",
                        "map_entries(%s)".formatted(value),
                        "CAST(to_json(CAST(%s AS TEXT)) AS TEXT) || ':' || %s"
                                .formatted(
                                        partOf(EACH, 0), orNull(parts.getLast().jsonOf(partOf(EACH, 1)))),
                        "}");
            case TUPLE -> "concat_ws(',', %s)".formatted(allParts(", ", index -> member(value, index)));
            case STRUCT -> "concat_ws(',', %s)".formatted(allParts(", ", index -> named(value, index)));
            case UNION ->
                "CASE CAST(union_tag(%s) AS TEXT) %s END"
                        .formatted(
                                value,
                                allParts(
                                        " ",
                                        index -> "WHEN %s THEN %s"
                                                .formatted(literal(names.get(index)), named(value, index))));
        };
        return switch (kind) {
            case LEAF, LIST, MAP -> text;
            case TUPLE -> "CASE WHEN %s IS NOT NULL THEN '[' || %s || ']' END".formatted(value, text);
            case STRUCT, UNION -> "CASE WHEN %s IS NOT NULL THEN '{' || %s || '}' END".formatted(value, text);
        };
    }

    /**
     * The SQL for whether any leaf of a value meets a condition. It is never NULL.
     *
     * @param condition gives, for a leaf's type, a format in which {@code %s} stands for its value
     */
    public String anyLeaf(String value, UnaryOperator<String> condition) {
        String any = switch (kind) {
            case LEAF -> condition.apply(text).formatted(value);
            case LIST -> anyElement(value, parts.getFirst().anyLeaf(EACH, condition));
            case MAP ->
                anyElement(
                        "map_entries(%s)".formatted(value),
                        allParts(" OR ", index -> parts.get(index).anyLeaf(partOf(EACH, index), condition)));
            case STRUCT, TUPLE, UNION ->
                allParts(" OR ", index -> parts.get(index).anyLeaf(partOf(value, index), condition));
        };
        return "coalesce(%s, false)".formatted(any);
    }

    @Override
    public String toString() {
        return switch (kind) {
            case LEAF -> text;
            case LIST -> parts.getFirst() + text;
            case TUPLE, MAP -> "%s(%s)".formatted(kind, allParts(", ", index -> String.valueOf(parts.get(index))));
            case STRUCT, UNION ->
                "%s(%s)"
                        .formatted(
                                kind,
                                allParts(", ", index -> Identifiers.quote(names.get(index)) + " " + parts.get(index)));
        };
    }

    private String allParts(String separator, Function<Integer, String> sql) {
        return IntStream.range(0, parts.size()).boxed().map(sql).collect(joining(separator));
    }

    private String partOf(String value, int index) {
        return kind == Kind.UNION
                ? "union_extract(%s, %s)".formatted(value, literal(names.get(index)))
                : "struct_extract_at(%s, %s)".formatted(value, index + 1);
    }

    private String member(String value, int index) {
        return orNull(parts.get(index).jsonOf(partOf(value, index)));
    }

    private String named(String value, int index) {
        return "CAST(to_json(%s) AS TEXT) || ':' || %s".formatted(literal(names.get(index)), member(value, index));
    }

    private static String joined(String open, String list, String element, String close) {
        return "'%s' || array_to_string(list_transform(%s, lambda %s: %s), ',') || '%s'"
                .formatted(open, list, EACH, element, close);
    }

    private static String anyElement(String list, String condition) {
        return "list_contains(list_transform(%s, lambda %s: %s), true)".formatted(list, EACH, condition);
    }

    private static String orNull(String json) {
        return "coalesce(%s, 'null')".formatted(json);
    }

    private static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
