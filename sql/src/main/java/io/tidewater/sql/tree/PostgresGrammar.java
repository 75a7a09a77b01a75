package io.tidewater.sql.tree;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes and fields of DuckDB's parse tree that PostgreSQL's dialect admits, as {@code postgres-grammar.txt} lists them. */
public final class PostgresGrammar {
    /** By kind of node, its fields, each alone or with the one value that it may have. */
    private static final Map<String, Set<String>> ADMITTED =
            byKind(Listings.linesOf(PostgresGrammar.class, "postgres-grammar.txt")
                    .filter(line -> line.startsWith("= "))
                    .flatMap(line -> Stream.of(line.substring(2).split(" ", -1))));

    private static final Set<String> OF_EVERY_NODE =
            Set.of("class", "alias", "query_location", "query_location_length");

    private PostgresGrammar() {}

    static List<String> unknownIn(JsonNode statement) {
        return unknownIn(statement, ADMITTED);
    }

    /** The constructs of the tree that are not among these. */
    public static List<String> unknownIn(JsonNode statement, Stream<String> admitted) {
        return unknownIn(statement, byKind(admitted));
    }

    private static List<String> unknownIn(JsonNode statement, Map<String, Set<String>> admitted) {
        List<String> unknown = new ArrayList<>();
        collect(statement, "", admitted, unknown);
        return unknown;
    }

    /** @param place the field that holds the node, which names it if it has neither a class nor a type */
    private static void collect(JsonNode node, String place, Map<String, Set<String>> admitted, List<String> unknown) {
        if (node.isArray()) {
            node.forEach(element -> collect(element, place, admitted, unknown));
        }
        // What has is_null is a constant, such as the size of a sample.
        if (!node.isObject() || node.has("is_null")) {
            return;
        }
        String kind = node.path("class").asText(node.path("type").asText(place));
        Set<String> known = admitted.getOrDefault(kind, Set.of());
        node.forEachEntry((field, value) -> {
            if (OF_EVERY_NODE.contains(field) || isAbsent(value)) {
                return;
            }
            if (!known.contains(field)
                    && !known.contains(field + "=" + value.asText().replace(' ', '_'))) {
                unknown.add(kind + "." + field + (value.isTextual() ? "=" + value.asText() : ""));
            }
            collect(value, field, admitted, unknown);
        });
    }

    private static boolean isAbsent(JsonNode value) {
        return value.isContainerNode()
                ? value.isEmpty()
                : value.isBoolean() ? !value.asBoolean() : value.asText().isEmpty();
    }

    private static Map<String, Set<String>> byKind(Stream<String> constructs) {
        return constructs
                .map(construct -> construct.split("\\.", 2))
                .collect(Collectors.groupingBy(
                        parts -> parts[0], Collectors.mapping(parts -> parts[1], Collectors.toSet())));
    }
}
