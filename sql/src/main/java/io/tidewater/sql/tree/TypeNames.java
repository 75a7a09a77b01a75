package io.tidewater.sql.tree;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.StoredTypes;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The names of the types that a cast may use. */
final class TypeNames {
    private static final Set<String> COMPUTED = Set.of(("decimal,numeric,dec,tinyint,smallint,short,int1,int2,int16,"
                    + "hugeint,int128,utinyint,usmallint,uinteger,ubigint,uhugeint,time,timetz,time with time zone,"
                    + "interval,timestamp_s,timestamp_ms,timestamp_us,timestamp_ns,json,jsonb,bit,bitstring,enum,map")
            .split(",", -1));

    /** An array is allocated whole for each row, however short its text. */
    private static final int MAX_ARRAY_LENGTH = 4096;

    private TypeNames() {}

    /** The text of a type in DuckDB's parse tree. */
    static String read(JsonNode type) {
        if (type.has("literal")) {
            return SqlPrinter.print(ExprReader.literal(type.path("literal")));
        }
        String name = type.path("type_name").asText();
        String lower = name.toLowerCase(Locale.ROOT);
        List<JsonNode> children = type.path("children").valueStream().toList();
        if (lower.equals("list") && children.size() == 1) {
            return read(children.getFirst()) + "[]";
        }
        if (lower.equals("array") && children.size() == 2) {
            String element = read(children.getFirst());
            int length = children.getLast().path("literal").path("text").asInt(Integer.MAX_VALUE);
            if (length > MAX_ARRAY_LENGTH || element.matches("(?s).*\\[\\d+].*")) {
                throw SqlErrors.invalid("An array type can have one fixed length, of at most %s", MAX_ARRAY_LENGTH);
            }
            return element + "[" + length + "]";
        }
        if (lower.equals("struct")) {
            return children.stream()
                    .map(field -> Identifiers.quote(field.path("alias").asText()) + " " + read(field))
                    .collect(Collectors.joining(", ", "STRUCT(", ")"));
        }
        if (StoredTypes.named(name).isEmpty() && !COMPUTED.contains(lower)) {
            throw SqlErrors.invalid("There is no type named %s", name);
        }
        return children.isEmpty()
                ? name
                : children.stream().map(TypeNames::read).collect(Collectors.joining(", ", name + "(", ")"));
    }
}
