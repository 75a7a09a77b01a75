package io.tidewater.sql.tree;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The functions that users may call, as {@code functions.txt} lists them. */
public final class Functions {
    public enum Kind {
        SCALAR,
        VOLATILE,
        AGGREGATE,
        WINDOW,
        EXPANDING
    }

    /** Those that may stand in FROM. */
    public static final Set<String> TABLE_FUNCTIONS =
            Set.of("range", "generate_series", "unnest", "json_each", "json_tree");

    private static final Map<String, Kind> KINDS = load();

    private Functions() {}

    public static Set<String> names() {
        return KINDS.keySet();
    }

    public static boolean is(Expr expr, Kind kind) {
        return expr instanceof Expr.Call call && KINDS.get(call.name()) == kind;
    }

    public static boolean isVolatile(Expr expr) {
        return is(expr, Kind.VOLATILE);
    }

    public static boolean isAggregate(Expr expr) {
        return is(expr, Kind.AGGREGATE);
    }

    public static boolean exists(String name) {
        return KINDS.containsKey(name);
    }

    public static boolean hasAggregate(Expr expr) {
        return expr.contains(node -> is(node, Kind.AGGREGATE));
    }

    /** Whether the value depends on one row alone, so that any node may compute it, any number of times. */
    public static boolean isPerRow(Expr expr) {
        return expr.nodes().allMatch(Functions::isPerRowItself);
    }

    /** Like {@link #isPerRow}, whatever its children are. */
    public static boolean isPerRowItself(Expr node) {
        return switch (node) {
            case Expr.Call call -> is(call, Kind.SCALAR);
            case Expr.Window _, Expr.Subquery _, Expr.Star _, Expr.Positional _ -> false;
            default -> true;
        };
    }

    private static Map<String, Kind> load() {
        try (InputStream in = Objects.requireNonNull(Functions.class.getResourceAsStream("functions.txt"))) {
            Map<String, Kind> kinds = new HashMap<>();
            Kind kind = Kind.SCALAR;
            for (String line : new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList()) {
                if (line.startsWith("[")) {
                    kind = Kind.valueOf(line.substring(1, line.length() - 1));
                } else if (!line.isBlank() && !line.startsWith("#")) {
                    for (String name : line.split(" ", -1)) {
                        kinds.put(name, kind);
                    }
                }
            }
            return Map.copyOf(kinds);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
