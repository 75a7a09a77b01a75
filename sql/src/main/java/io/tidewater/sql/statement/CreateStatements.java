package io.tidewater.sql.statement;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.Stemming;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes definitions as the statements that {@link CommandParser} reads. */
public final class CreateStatements {
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

    private CreateStatements() {}

    public static String table(TableDefinition table) {
        List<String> elements = new ArrayList<>();
        for (Column column : table.schema().columns()) {
            elements.add(name(column.name()) + " " + column.declaredType() + (column.nullable() ? "" : " NOT NULL"));
        }
        List<String> options = new ArrayList<>(List.of("partitions = " + table.partitionCount()));
        table.timeColumn().ifPresent(column -> options.add(option("time", column.name())));
        table.keyColumn().ifPresent(column -> options.add(option("key", column.name())));
        if (table.clusterBy() != null) {
            options.add(table.clusterColumns().stream()
                    .map(column -> name(column.name()))
                    .collect(Collectors.joining(", ", "cluster_by = (", ")")));
        }
        PrimaryKey key = table.primaryKey();
        if (key != null) {
            elements.add(key.columnsIn(table.schema()).stream()
                    .map(column -> name(column.name()))
                    .collect(Collectors.joining(", ", "PRIMARY KEY (", ")")));
            key.versionIn(table.schema()).ifPresent(column -> options.add(option("version", column.name())));
        }
        if (table.retentionMillis() != 0) {
            options.add(option("retention", age(table.retentionMillis())));
        }
        boolean hasLengths = table.schema().columns().stream().anyMatch(column -> column.maxLength() != null);
        return (hasLengths ? SqlDialect.POSTGRES : SqlDialect.DUCKDB)
                .mark("CREATE TABLE " + name(table.name()) + " (\n  " + String.join(",\n  ", elements) + "\n) WITH ("
                        + String.join(", ", options) + ")");
    }

    public static String view(ParsedCommand.ObjectKind kind, String name, String select) {
        // Release 0.4.0 may have stored a last comment that would now name another dialect.
        if (SqlDialect.of(SqlDialect.trimmed(select)) != SqlDialect.of(select)) {
            return view(kind, name, select + "\n/* dialect: duckdb */");
        }
        // A comment on the last line would swallow a script's semicolon.
        String end = select.lastIndexOf("--") > select.lastIndexOf('\n') ? "\n" : "";
        return "CREATE %s %s AS %s%s".formatted(kind.words(), name(name), select, end);
    }

    public static String index(TableDefinition table, IndexDefinition index) {
        Column column = table.schema().find(index.fieldId()).orElseThrow();
        return "CREATE SEARCH INDEX %s ON %s (%s)"
                        .formatted(name(index.name()), name(table.name()), name(column.name()))
                + (index.stemming() == Stemming.NONE
                        ? ""
                        : " WITH (" + option("stemming", index.stemming().label()) + ")");
    }

    private static String name(String name) {
        return PLAIN_NAME.matcher(name).matches()
                        && !CommandParser.CONSTRAINT_WORDS.contains(name.toUpperCase(Locale.ROOT))
                ? name
                : Identifiers.quote(name);
    }

    private static String option(String option, String value) {
        return "%s = '%s'".formatted(option, value.replace("'", "''"));
    }

    private static String age(long millis) {
        TimeUnit unit = Stream.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES)
                .filter(whole -> millis % whole.toMillis(1) == 0)
                .findFirst()
                .orElse(TimeUnit.SECONDS);
        long count = millis / unit.toMillis(1);
        String plural = unit.name().toLowerCase(Locale.ROOT);
        return count + " " + (count == 1 ? plural.substring(0, plural.length() - 1) : plural);
    }
}
