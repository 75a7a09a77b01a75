package io.tidewater.sql.tree;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names of types: those that a cast may use, and those that a table can store. */
public final class TypeNames {
    private static final Map<String, ColumnType> STORED = Map.of(
                    ColumnType.BOOLEAN, List.of("boolean", "bool", "logical"),
                    ColumnType.INTEGER, List.of("integer", "int", "int4", "int32", "signed"),
                    ColumnType.BIGINT, List.of("bigint", "int8", "int64", "long"),
                    ColumnType.REAL, List.of("real", "float", "float4"),
                    ColumnType.DOUBLE, List.of("double", "float8", "double precision"),
                    ColumnType.TIMESTAMP, List.of("timestamp", "datetime", "timestamp without time zone"),
                    ColumnType.TIMESTAMPTZ, List.of("timestamptz", "timestamp with time zone"),
                    ColumnType.TEXT, List.of("text", "varchar", "string", "char", "bpchar", "character varying"),
                    ColumnType.BLOB, List.of("blob", "bytea", "binary", "varbinary"))
            .entrySet()
            .stream()
            .flatMap(type -> type.getValue().stream().map(name -> Map.entry(name, type.getKey())))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private static final Set<String> COMPUTED = Set.of(("decimal,numeric,dec,tinyint,smallint,short,int1,int2,int16,"
                    + "hugeint,int128,utinyint,usmallint,uinteger,ubigint,uhugeint,time,timetz,time with time zone,"
                    + "interval,timestamp_s,timestamp_ms,timestamp_us,timestamp_ns,json,bit,bitstring,enum,map")
            .split(",", -1));

    private static final Pattern DECIMAL =
            Pattern.compile("(?:decimal|numeric|dec)(?:\\((\\d{1,2})(?:, ?(\\d{1,2}))?\\))?");

    /** An array is allocated whole for each row, however short its text. */
    private static final int MAX_ARRAY_LENGTH = 4096;

    private TypeNames() {}

    /** The stored type that has this name or alias, if there is one. */
    public static Optional<ColumnType> stored(String sqlType) {
        String name = sqlType.toLowerCase(Locale.ROOT);
        ColumnType plain = STORED.get(name);
        if (plain != null) {
            return Optional.of(plain);
        }
        Matcher decimal = DECIMAL.matcher(name);
        if (decimal.matches()) {
            int precision = decimal.group(1) == null ? 18 : Integer.parseInt(decimal.group(1));
            int defaultScale = decimal.group(1) == null ? 3 : 0;
            int scale = decimal.group(2) == null ? defaultScale : Integer.parseInt(decimal.group(2));
            return precision >= 1 && precision <= 38 && scale <= precision
                    ? Optional.of(ColumnType.decimal(precision, scale))
                    : Optional.empty();
        }
        return switch (name) {
            case "date" -> Optional.of(ColumnType.DATE);
            case "uuid" -> Optional.of(ColumnType.UUID);
            default -> Optional.empty();
        };
    }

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
                throw SqlErrors.invalid("An array type can have one fixed length, of at most %d", MAX_ARRAY_LENGTH);
            }
            return element + "[" + length + "]";
        }
        if (lower.equals("struct")) {
            return children.stream()
                    .map(field -> Identifiers.quote(field.path("alias").asText()) + " " + read(field))
                    .collect(Collectors.joining(", ", "STRUCT(", ")"));
        }
        if (stored(name).isEmpty() && !COMPUTED.contains(lower)) {
            throw SqlErrors.invalid("There is no type named %s", name);
        }
        return children.isEmpty()
                ? name
                : children.stream().map(TypeNames::read).collect(Collectors.joining(", ", name + "(", ")"));
    }
}
