package io.tidewater.sql.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.schema.Identifiers;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses the texts of which PostgreSQL's parser makes another tree than DuckDB's. */
final class OtherReadings {
    private static final Pattern RECURSIVE = Pattern.compile("(?i)\\brecursive\\b");
    private static final Pattern UNIT_AS_LABEL =
            Pattern.compile("(?is)interval\\s*'[^']*'\\s*(?!(year|month|day|hour|minute|second)$)[a-z]+");

    private final String sql;
    private final byte[] bytes;

    OtherReadings(String sql) {
        this.sql = sql;
        bytes = sql.getBytes(UTF_8);
    }

    void refuseIn(JsonNode node) {
        node.path("select_list").forEach(this::refuseInItem);
        if (node.path("cte_map").path("map").size() > 1
                && RECURSIVE.matcher(sql).find()) {
            refuseLaterNames(node.path("cte_map").path("map").valueStream().toList());
        }
        node.forEach(this::refuseIn);
    }

    /** Anywhere but in a whole item, PostgreSQL's reading of these is an error. */
    private void refuseInItem(JsonNode item) {
        JsonNode last = item;
        while (last.path("is_operator").asBoolean() || last.has("right")) {
            last = last.has("right") ? last.path("right") : lastArgument(last);
        }
        if (item.path("alias").asText().isEmpty()
                && UNIT_AS_LABEL.matcher(text(start(last), end(last))).matches()
                && !text(end(last), bytes.length).stripLeading().startsWith(")")) {
            throw SqlErrors.notAsInPostgres("This unit after an interval's string", "put it inside the quotes");
        }
        JsonNode pattern = lastArgument(item);
        if (pattern.path("function_name").asText().equals("||")
                && text(start(item), start(pattern)).matches("~\\*?\\s*")) {
            throw SqlErrors.notAsInPostgres("|| after ~", "add parentheses");
        }
    }

    /** Under RECURSIVE, a query also sees those that follow it. */
    private static void refuseLaterNames(List<JsonNode> ctes) {
        for (int index = 0; index < ctes.size(); index++) {
            List<String> named = ctes.get(index).findValuesAsText("table_name");
            for (JsonNode later : ctes.subList(index + 1, ctes.size())) {
                String name = later.path("key").asText();
                if (named.stream().anyMatch(table -> Identifiers.same(table, name))) {
                    throw SqlErrors.notAsInPostgres(
                            "A name that WITH RECURSIVE defines later", "move or rename " + Identifiers.quote(name));
                }
            }
        }
    }

    private static JsonNode lastArgument(JsonNode call) {
        return call.path("arguments").path(call.path("arguments").size() - 1).path("expression");
    }

    private static int start(JsonNode node) {
        return node.path("query_location").asInt();
    }

    private static int end(JsonNode node) {
        return start(node) + node.path("query_location_length").asInt();
    }

    /** Empty for what the parser made up. */
    private String text(int start, int end) {
        return start < 0 || end < start || end > bytes.length ? "" : new String(bytes, start, end - start, UTF_8);
    }
}
