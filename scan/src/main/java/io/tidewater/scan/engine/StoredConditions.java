package io.tidewater.scan.engine;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The conditions of the DELETEs, or of the ERASEs, that one read applies. They are numbered from 1. Plain ones stand <i>inline</i> in
 * the read's SQL, as far as there is room. The others are tested <i>apart</i>, by a {@link ConditionTester}, and the SQL sees only
 * the result. So no condition can fail a read, or make its statement too large.
 */
public final class StoredConditions {
    /** The number of the first condition that a row was found to meet, or 0. */
    static final Column FIRST_MET = new Column(Integer.MAX_VALUE - 1, "first_met", ColumnType.INTEGER, false);

    /** DuckDB takes up to 800 bytes to plan a character. Once the inline ones have this many, no more is added. */
    private static final int MAX_INLINE_CHARS = 48 << 10;

    /** Each list becomes a join, which counts as so many characters more. */
    private static final int LIST_CHARS = 1 << 10;

    private static final Pattern LIST = Pattern.compile(" IN \\(");

    /** @param inline what stands for it in a read's SQL */
    record Condition(String inline, ConditionText text, List<Integer> fieldIds, List<Long> boundary) {}

    private final List<Condition> conditions;
    private final BitSet apart = new BitSet();

    private StoredConditions(List<Condition> conditions) {
        this.conditions = conditions;
        long[] weights =
                conditions.stream().mapToLong(StoredConditions::weightOf).toArray();
        long room = MAX_INLINE_CHARS;
        for (int number : numbers()
                .boxed()
                .sorted(Comparator.comparingLong(number -> weights[number - 1]))
                .toList()) {
            if (room > 0 && get(number).text.isPlain()) {
                room -= weights[number - 1];
            } else {
                apart.set(number);
            }
        }
    }

    /** Their SQL may hold for rows beyond their boundaries. */
    public static StoredConditions ofDeletions(List<Deletion> deletions) {
        return new StoredConditions(deletions.stream()
                .map(each -> new Condition(
                        each.predicate(), new ConditionText(each.predicate()), each.fieldIds(), each.boundary()))
                .toList());
    }

    public static StoredConditions ofErasures(List<ErasureCondition> erasures) {
        return new StoredConditions(erasures.stream()
                .map(each -> new Condition(
                        each.predicate(), new ConditionText(each.unbounded()), each.fieldIds(), each.boundary()))
                .toList());
    }

    /** If so, their SQL can run on any node, on the rows as they are stored. */
    public boolean areInline() {
        return apart.isEmpty();
    }

    /** SQL that is true for a row which meets this condition and no earlier one, and not true for a row which does not meet it. */
    public String sql(int number) {
        return apart.get(number) ? FIRST_MET.name() + " = " + number : get(number).inline;
    }

    /** SQL that is true for a row which meets one of them, and else false. */
    public String any() {
        return numbers()
                .mapToObj(number -> "WHEN " + sql(number) + " THEN true")
                .collect(Collectors.joining(" ", "CASE ", " ELSE false END"));
    }

    Condition get(int number) {
        return conditions.get(number - 1);
    }

    IntStream numbersApart() {
        return apart.stream();
    }

    private IntStream numbers() {
        return IntStream.rangeClosed(1, conditions.size());
    }

    private static long weightOf(Condition condition) {
        return condition.inline.length()
                + LIST_CHARS * LIST.matcher(condition.inline).results().count();
    }
}
