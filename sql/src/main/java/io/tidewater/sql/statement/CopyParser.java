package io.tidewater.sql.statement;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a COPY with an address, from after its first word. */
final class CopyParser {
    private final String sql;
    private final SqlTokenizer tokens;
    private final List<String> skipped = new ArrayList<>();
    private final Set<String> flags = new HashSet<>();

    CopyParser(String sql, SqlTokenizer tokens) {
        this.sql = sql;
        this.tokens = tokens;
    }

    /** The arguments read a table's name, and a list of columns in parentheses. */
    ParsedCommand parse(Supplier<String> tableName, Supplier<List<String>> columnList) {
        if (tokens.isAt("(")) {
            int start = tokens.peek().start();
            int end = afterParentheses();
            tokens.expect("TO");
            return export(sql.substring(0, end), start);
        }
        String table = tableName.get();
        List<String> columns = tokens.isAt("(") ? columnList.get() : List.of();
        if (tokens.accept("TO")) {
            String items = columns.isEmpty()
                    ? "*"
                    : columns.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
            return export("SELECT %s FROM %s".formatted(items, Identifiers.quote(table)), 0);
        }
        if (!tokens.accept("FROM")) {
            throw tokens.expected("FROM or TO");
        }
        StoreAddress address = addressAndOptions(List.of("INCREMENTAL", "PARTIAL", "SKIP", "CUT_NANOSECONDS"));
        if (flags.contains("PARTIAL") && !flags.contains("INCREMENTAL")) {
            throw SqlErrors.invalid("PARTIAL goes with INCREMENTAL");
        }
        return new ParsedCommand.CopyFrom(
                table,
                columns,
                address,
                List.copyOf(skipped),
                flags.contains("INCREMENTAL"),
                flags.contains("PARTIAL"),
                flags.contains("CUT_NANOSECONDS"));
    }

    private ParsedCommand export(String select, int start) {
        return new ParsedCommand.CopyTo(
                SqlDialect.of(SqlDialect.trimmed(sql)).mark(select), start, addressAndOptions(List.of()));
    }

    private int afterParentheses() {
        for (int depth = 0; tokens.peek().kind() != SqlTokenizer.Kind.END; ) {
            depth += tokens.isAt("(") ? 1 : tokens.isAt(")") ? -1 : 0;
            int end = tokens.take().end();
            if (depth == 0) {
                return end;
            }
        }
        throw tokens.expected("a closing parenthesis");
    }

    private StoreAddress addressAndOptions(List<String> allowed) {
        if (tokens.peek().kind() != SqlTokenizer.Kind.STRING
                || !StoreAddress.looksLike(tokens.peek().text())) {
            throw tokens.expected("an address such as 's3://bucket/folder/', since COPY reaches no other files");
        }
        StoreAddress address = StoreAddress.parse(tokens.take().text());
        if (tokens.accept("WITH (") || tokens.accept("(")) {
            do {
                option(allowed);
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        tokens.expectEnd();
        return address;
    }

    private void option(List<String> allowed) {
        if (tokens.accept("FORMAT")) {
            if (!tokens.peek().text().equalsIgnoreCase("parquet")) {
                throw tokens.expected("parquet, the only format in the store");
            }
            tokens.take();
            return;
        }
        String word = tokens.keyword();
        if (!allowed.contains(word)) {
            throw tokens.expected(
                    Stream.concat(Stream.of("FORMAT parquet"), allowed.stream()).collect(Collectors.joining(" or ")));
        }
        tokens.take();
        flags.add(word);
        if (word.equals("SKIP")) {
            skipped.add(
                    tokens.peek().kind() == SqlTokenizer.Kind.STRING
                            ? tokens.take().text()
                            : tokens.name("a column's name"));
        }
    }
}
