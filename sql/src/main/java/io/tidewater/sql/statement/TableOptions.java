package io.tidewater.sql.statement;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.sql.statement.SqlTokenizer.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The WITH clause of CREATE TABLE. */
final class TableOptions {
    private static final int DEFAULT_PARTITIONS = 16;
    private static final int MAX_PARTITIONS = 65_536;
    private static final Duration MAX_RETENTION = Duration.ofDays(365_000);
    private static final Pattern AGE = Pattern.compile("(\\d{1,9}) ?([smhdwy]|(?:second|minute|hour|day|week|year)s?)");

    private final SqlTokenizer tokens;
    private final int featureLevel;
    private final Set<String> given = new HashSet<>();
    private int partitions = DEFAULT_PARTITIONS;
    private @Nullable String time;
    private @Nullable String key;
    private @Nullable String version;
    private long retentionMillis;
    private List<String> clusterBy = List.of();

    TableOptions(SqlTokenizer tokens, int featureLevel) {
        this.featureLevel = featureLevel;
        this.tokens = tokens;
    }

    /** Reads one option, and returns its name. */
    String read() {
        Token start = tokens.peek();
        String option = tokens.name("an option").toLowerCase(Locale.ROOT);
        if (!given.add(option)) {
            throw tokens.errorAt(start, "The option %s is given twice".formatted(option));
        }
        tokens.expect("=");
        switch (option) {
            case "partitions" -> partitions = partitions();
            case "time" -> time = columnName();
            case "key" -> key = columnName();
            case "cluster_by" -> clusterBy = clusterBy(start);
            case "version" -> version = columnName();
            case "retention" -> retentionMillis = retentionMillis(tokens);
            default ->
                throw tokens.errorAt(
                        start, "A table's options are partitions, time, key, cluster_by, version and retention");
        }
        return option;
    }

    ParsedCommand.CreateTable create(String name, boolean ifNotExists, List<Column> columns, List<String> primaryKey) {
        return new ParsedCommand.CreateTable(
                name, ifNotExists, columns, primaryKey, version, partitions, time, key, retentionMillis, clusterBy);
    }

    /** Reads an age such as {@code '90 days'} or {@code '12h'}. */
    static long retentionMillis(SqlTokenizer tokens) {
        tokens.accept("INTERVAL");
        Token value = tokens.take();
        Matcher age = AGE.matcher(value.text().toLowerCase(Locale.ROOT));
        if (value.kind() == SqlTokenizer.Kind.STRING && age.matches()) {
            Duration unit = switch (age.group(2).charAt(0)) {
                case 's' -> Duration.ofSeconds(1);
                case 'm' -> Duration.ofMinutes(1);
                case 'h' -> Duration.ofHours(1);
                case 'd' -> Duration.ofDays(1);
                case 'w' -> Duration.ofDays(7);
                // Rows may be kept a day too long, but never a day too short.
                default -> Duration.ofDays(366);
            };
            Duration total = unit.multipliedBy(Long.parseLong(age.group(1)));
            if (total.isPositive() && total.compareTo(MAX_RETENTION) <= 0) {
                return total.toMillis();
            }
        }
        throw tokens.errorAt(
                value, "Retention is an age in seconds, minutes, hours, days, weeks or years, such as '90 days'");
    }

    private int partitions() {
        Token value = tokens.take();
        int count = value.text().matches("\\d{1,9}") ? Integer.parseInt(value.text()) : 0;
        if (count < 1 || count > MAX_PARTITIONS) {
            throw tokens.errorAt(value, "A table has from 1 to %s partitions".formatted(MAX_PARTITIONS));
        }
        return count;
    }

    /** Reads {@code 'a, b'}, or {@code (a, b)}, which also takes names with commas. */
    private List<String> clusterBy(Token start) {
        if (featureLevel < Sorting.LEVEL) {
            throw tokens.errorAt(start, "cluster_by needs feature level %s. Raise the level".formatted(Sorting.LEVEL));
        }
        if (tokens.peek().kind() == SqlTokenizer.Kind.STRING) {
            return Stream.of(tokens.take().text().split(",", -1))
                    .map(String::strip)
                    .toList();
        }
        if (!tokens.accept("(")) {
            return List.of(columnName());
        }
        List<String> names = new ArrayList<>();
        do {
            names.add(columnName());
        } while (tokens.accept(","));
        tokens.expect(")");
        return names;
    }

    private String columnName() {
        return tokens.peek().kind() == SqlTokenizer.Kind.STRING ? tokens.take().text() : tokens.name("a column's name");
    }
}
