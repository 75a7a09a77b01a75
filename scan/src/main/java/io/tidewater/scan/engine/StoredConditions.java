package io.tidewater.scan.engine;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.wire.EngineRequest;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The conditions of the DELETEs, or of the ERASEs, that one read applies. They are numbered from 1, and each is a set of positions or
 * SQL text. Sets and plain texts stand <i>inline</i> in the read's SQL, as far as there is room. The others are tested <i>apart</i>,
 * by a {@link ConditionTester}, and the SQL sees only the result. So no condition can fail a read, or make its statement too large.
 */
public final class StoredConditions {
    /** The number of the first condition that a row was found to meet, or 0. */
    static final Column FIRST_MET = new Column(Integer.MAX_VALUE - 1, "first_met", ColumnType.INTEGER, false);

    /** DuckDB takes up to 800 bytes to plan a character. Once the inline ones have this many, no more is added. */
    private static final int MAX_INLINE_CHARS = 48 << 10;

    /** Each list becomes a join, which counts as so many characters more. */
    private static final int LIST_CHARS = 1 << 10;

    private static final Pattern LIST = Pattern.compile(" IN \\(");

    /** For all inline sets together. They travel with each task. */
    private static final int MAX_INLINE_SET_BYTES = 1 << 20;

    public sealed interface Condition {
        /** Its SQL may hold for rows beyond its boundary. */
        static Condition ofText(Deletion deletion) {
            return new Text(
                    deletion.predicate(),
                    new ConditionText(deletion.predicate()),
                    deletion.fieldIds(),
                    deletion.boundary());
        }
    }

    /** Holds for just these rows. */
    public record Listed(PositionSet rows) implements Condition {}

    /** @param inline what stands for it in a read's SQL */
    record Text(String inline, ConditionText text, List<Integer> fieldIds, List<Long> boundary) implements Condition {}

    private final List<Condition> conditions;
    private final BitSet apart = new BitSet();

    private StoredConditions(List<Condition> conditions, long roomForSets) {
        this.conditions = conditions;
        long[] weights =
                conditions.stream().mapToLong(StoredConditions::weightOf).toArray();
        long chars = 0;
        long setBytes = 0;
        for (int number : numbers()
                .boxed()
                .sorted(Comparator.comparingLong(number -> weights[number - 1]))
                .toList()) {
            long weight = weights[number - 1];
            if (get(number) instanceof Listed && setBytes + weight <= roomForSets) {
                setBytes += weight;
            } else if (get(number) instanceof Text some && chars < MAX_INLINE_CHARS && some.text.isPlain()) {
                chars += weight;
            } else {
                apart.set(number);
            }
        }
    }

    public static StoredConditions of(List<Condition> conditions) {
        return new StoredConditions(conditions, MAX_INLINE_SET_BYTES);
    }

    public static StoredConditions ofErasures(List<ErasureCondition> erasures) {
        return of(erasures.stream()
                .<Condition>map(each -> each.positions() != null
                        ? new Listed(PositionSet.of(each.positions()))
                        : new Text(
                                each.predicate(),
                                new ConditionText(each.unbounded()),
                                each.fieldIds(),
                                each.boundary()))
                .toList());
    }

    /** The same for rows that come to this node anyway, where sets are tested sooner apart. */
    public StoredConditions onThisNode() {
        return new StoredConditions(conditions, 0);
    }

    /** Whether one that is tested apart could fail on a row. */
    public boolean haveTextApart() {
        return numbersApart().anyMatch(number -> get(number) instanceof Text);
    }

    /** The rows that meet any of them, if all are sets, of so many bytes at most. */
    public Optional<PositionSet> union(long maxBytes) {
        if (!conditions.stream().allMatch(Listed.class::isInstance)
                || conditions.stream().mapToLong(StoredConditions::weightOf).sum() > maxBytes) {
            return Optional.empty();
        }
        PositionSet.Builder all = new PositionSet.Builder();
        sets().forEach(all::addAll);
        return Optional.of(all.build());
    }

    /** If so, their SQL can run on any node, on the rows as they are stored. */
    public boolean areInline() {
        return apart.isEmpty();
    }

    /** SQL that is true for a row which meets this condition and no earlier one, and not true for a row which does not meet it. */
    public String sql(int number) {
        if (apart.get(number)) {
            return FIRST_MET.name() + " = " + number;
        }
        return switch (get(number)) {
            case Text text -> text.inline;
            case Listed(PositionSet rows) ->
                "%s(from_base64('%s'), %s, %s)"
                        .formatted(
                                EngineRequest.POSITION_SET_FUNCTION,
                                StandardCharsets.US_ASCII.decode(
                                        Base64.getEncoder().encode(rows.bytes())),
                                Deletion.nameOf(Column.PARTITION.fieldId()),
                                Deletion.nameOf(Column.POSITION.fieldId()));
        };
    }

    /** SQL that is true for a row which meets one of them, and else false. */
    public String any() {
        return numbers()
                .mapToObj(number -> "WHEN " + sql(number) + " THEN true")
                .collect(Collectors.joining(" ", "CASE ", " ELSE false END"));
    }

    List<PositionSet> sets() {
        return conditions.stream()
                .flatMap(each -> each instanceof Listed(PositionSet rows) ? Stream.of(rows) : Stream.empty())
                .toList();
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
        return switch (condition) {
            case Listed(PositionSet rows) -> rows.bytes().remaining();
            case Text text ->
                text.inline.length()
                        + LIST_CHARS * LIST.matcher(text.inline).results().count();
        };
    }
}
