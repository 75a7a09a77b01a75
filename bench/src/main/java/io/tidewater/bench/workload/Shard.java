package io.tidewater.bench.workload;

/**
 * The part of each table that one generator writes and checks: a run of groups, with their keys.
 *
 * @param index counts from 0
 * @param shared whether others write to the same tables, so that reads must leave their rows out
 */
public record Shard(int index, int count, boolean shared) {
    public static final Shard WHOLE = new Shard(0, 1, false);

    /** Reads {@code i/n}, where i counts from 1. */
    public static Shard parse(String text) {
        Rules.require(text.matches("\\d{1,4}/\\d{1,4}"), "A shard is written as i/n, such as 2/3");
        int number = Integer.parseInt(text.substring(0, text.indexOf('/')));
        int count = Integer.parseInt(text.substring(text.indexOf('/') + 1));
        Rules.require(number >= 1 && number <= count, "In shard i/n, i goes from 1 to n");
        return new Shard(number - 1, count, count > 1);
    }

    public int firstGroup(TableSpec table) {
        return index * table.group().count();
    }

    /** A condition for its rows of a table or that table's view. */
    public String condition(TableSpec table) {
        int first = firstGroup(table);
        return shared
                ? "\"%s\" BETWEEN %s AND %s"
                        .formatted(
                                table.group().name(),
                                first,
                                first + table.group().count() - 1)
                : "true";
    }
}
