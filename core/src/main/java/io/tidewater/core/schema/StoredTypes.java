package io.tidewater.core.schema;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The SQL names of the types that a table can store. */
public final class StoredTypes {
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

    private static final Pattern DECIMAL =
            Pattern.compile("(?:decimal|numeric|dec)(?:\\((\\d{1,2})(?:, ?(\\d{1,2}))?\\))?");

    private StoredTypes() {}

    /** The stored type that has this name or alias, if there is one. */
    public static Optional<ColumnType> named(String sqlType) {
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
}
