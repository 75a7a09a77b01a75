package io.tidewater.server.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.PostgresType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The SQL behind each of the catalog's relations and functions, most of it from the files beside this class. */
final class CatalogDefinitions {
    private static final Pattern DEFINITION = Pattern.compile("(?ms)^([\\w.]+) = (.*?);$");

    static final Map<String, String> RELATIONS = relations();
    static final Map<String, String> FUNCTIONS = functions();

    private CatalogDefinitions() {}

    private static Map<String, String> relations() {
        Map<String, String> relations = read("relations.sql");
        relations.put(
                "pg_known_types",
                Arrays.stream(PostgresType.values())
                        .map(type -> "(%s, %s, %s, %s)"
                                .formatted(
                                        type.oid(),
                                        Lexer.quote(type.catalogName()),
                                        type.lengthBytes(),
                                        type.arrayOid()))
                        .collect(Collectors.joining(
                                ", ", "SELECT * FROM (VALUES ", ") known(oid, typname, typlen, typarray)")));
        return Map.copyOf(relations);
    }

    private static Map<String, String> functions() {
        Map<String, String> functions = read("functions.sql");
        StringBuilder names = new StringBuilder("CASE CAST($1 AS BIGINT)");
        StringBuilder oids = new StringBuilder("CASE $1");
        for (PostgresType type : PostgresType.values()) {
            names.append(" WHEN %s THEN %s".formatted(type.oid(), Lexer.quote(type.displayName())));
            names.append(" WHEN %s THEN %s".formatted(type.arrayOid(), Lexer.quote(type.displayName() + "[]")));
            type.sqlNames().forEach(name -> oids.append(" WHEN %s THEN %s".formatted(Lexer.quote(name), type.oid())));
        }
        functions.put("pg_name_of_type", names + " END");
        functions.put("pg_oid_of_type", oids + " END");
        return Map.copyOf(functions);
    }

    private static Map<String, String> read(String file) {
        try (InputStream in = Objects.requireNonNull(CatalogDefinitions.class.getResourceAsStream(file))) {
            return DEFINITION
                    .matcher(new String(in.readAllBytes(), UTF_8))
                    .results()
                    .collect(Collectors.toMap(
                            match -> match.group(1), match -> match.group(2), (first, _) -> first, HashMap::new));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
