package io.tidewater.bench.workload;

import static io.tidewater.bench.workload.Rules.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table of a key, the time {@code ts}, a group and some values, with all that is done to it. Each group is a run of
 * consecutive keys.
 *
 * @param measure the column of whole numbers that views and reads add up
 * @param view names a view of the measure by minute and group
 * @param index names a search index on the column of words
 * @param repeats if given, the key and the time are its primary key, and it has a last column {@code version}
 */
public record TableSpec(
        String name,
        int partitions,
        Key key,
        Group group,
        List<ColumnSpec> columns,
        String measure,
        @Nullable String view,
        @Nullable String index,
        List<StreamSpec> streams,
        List<ReadSpec> reads,
        @Nullable Repeats repeats) {

    /**
     * The shares of all rows that replace an earlier one of their producer, with new values. Those that are sent again have its version, and
     * corrections the next. Each comes up to so many milliseconds after it.
     */
    public record Repeats(double resent, long resentMs, double corrected, long correctedMs) {
        public Repeats {
            require(
                    resent >= 0 && corrected >= 0 && resent + corrected <= 0.5,
                    "at most half of the rows can be repeats");
            require(resentMs > 0 && correctedMs > 0, "repeats need resent_ms and corrected_ms");
        }
    }

    /** The key column, with how many keys there are and the Zipf exponent of their use. */
    public record Key(String name, int count, double skew) {
        public Key {
            Rules.requireName(name);
            require(count > 0, "a key needs a count");
            Rules.requireShare("skew", skew);
        }
    }

    public record Group(String name, int count) {
        public Group {
            Rules.requireName(name);
            require(count > 0, "a group needs a count");
        }
    }

    public TableSpec {
        Rules.requireName(name);
        Optional.ofNullable(view).ifPresent(Rules::requireName);
        Optional.ofNullable(index).ifPresent(Rules::requireName);
        reads = Objects.requireNonNullElse(reads, List.of());
        require(
                partitions > 0 && key != null && group != null && columns != null && streams != null,
                "a table needs partitions, key, group, columns and streams");
        columns = columns.stream().flatMap(ColumnSpec::spelledOut).toList();
        require(
                columns.stream().anyMatch(column -> column.name().equals(measure) && column.holdsWholeNumbers()),
                "measure must name an INTEGER or BIGINT column");
        long texts = columns.stream().filter(TableSpec::hasWords).count();
        require(texts <= 1 && (index == null || texts == 1), "a table has at most one column of words, for its index");
        require(
                repeats == null || streams.stream().allMatch(stream -> stream.intervalMs() == 0),
                "rows with repeats need times of their own, and so no interval_ms");
        for (ReadSpec read : reads) {
            require(read.kind() != ReadSpec.Kind.VIEW || view != null, "a read of the view needs a view");
            require(read.kind() != ReadSpec.Kind.SEARCH || index != null, "a search needs an index");
        }
    }

    public ColumnSpec wordsColumn() {
        return columns.stream().filter(TableSpec::hasWords).findFirst().orElseThrow();
    }

    public double rowsPerSecond() {
        return streams.stream().mapToDouble(StreamSpec::rowsPerSecond).sum();
    }

    /** The stages that come after replication. */
    public List<String> laterStages() {
        List<String> stages = new ArrayList<>(List.of("durable"));
        Optional.ofNullable(view).ifPresent(present -> stages.add("view:" + present));
        Optional.ofNullable(index).ifPresent(present -> stages.add("index:" + present));
        Optional.ofNullable(repeats).ifPresent(_ -> stages.add("resolved"));
        return stages;
    }

    public List<String> createStatements() {
        String values = columns.stream()
                .map(column -> "\"%s\" %s".formatted(column.name(), column.type()))
                .collect(Collectors.joining(", "));
        String primaryKey = repeats == null ? "" : ", version INTEGER, PRIMARY KEY (\"%s\", ts)".formatted(key.name());
        List<String> statements = new ArrayList<>();
        statements.add("""
                CREATE TABLE "%s" ("%s" BIGINT NOT NULL, ts TIMESTAMP NOT NULL, "%s" INTEGER, %s)
                WITH (partitions = %s, time = 'ts', key = '%s'%s)""".formatted(
                        name,
                        key.name(),
                        group.name(),
                        values + primaryKey,
                        partitions,
                        key.name(),
                        repeats == null ? "" : ", version = 'version'"));
        if (view != null) {
            statements.add("""
                    CREATE MATERIALIZED VIEW "%s" AS
                    SELECT date_trunc('minute', ts) AS minute, "%s", sum("%s") AS total, count(*) AS n
                    FROM "%s" GROUP BY 1, 2""".formatted(view, group.name(), measure, name));
        }
        if (index != null) {
            statements.add("CREATE SEARCH INDEX \"%s\" ON \"%s\" (\"%s\")"
                    .formatted(index, name, wordsColumn().name()));
        }
        return statements;
    }

    public List<String> dropStatements() {
        List<String> statements = new ArrayList<>();
        Optional.ofNullable(view).ifPresent(it -> statements.add("DROP MATERIALIZED VIEW \"%s\"".formatted(it)));
        Optional.ofNullable(index).ifPresent(it -> statements.add("DROP SEARCH INDEX \"%s\"".formatted(it)));
        statements.add("DROP TABLE \"%s\" PURGE".formatted(name));
        return statements;
    }

    TableSpec resized(WorkloadResize resize) {
        return new TableSpec(
                name,
                Rules.scale(partitions, resize.partitions()),
                new Key(key.name(), Rules.scale(key.count(), resize.population()), key.skew()),
                new Group(group.name(), Rules.scale(group.count(), resize.population())),
                columns,
                measure,
                view,
                index,
                streams.stream().map(stream -> stream.resized(resize)).toList(),
                reads.stream().map(read -> read.resized(resize)).toList(),
                repeats);
    }

    TableSpec withSuffix(String suffix) {
        return new TableSpec(
                name + suffix,
                partitions,
                key,
                group,
                columns,
                measure,
                view == null ? null : view + suffix,
                index == null ? null : index + suffix,
                streams,
                reads,
                repeats);
    }

    TableSpec withoutReads() {
        return new TableSpec(name, partitions, key, group, columns, measure, view, index, streams, List.of(), repeats);
    }

    private static boolean hasWords(ColumnSpec column) {
        return column.values() == ColumnSpec.Values.WORDS;
    }
}
