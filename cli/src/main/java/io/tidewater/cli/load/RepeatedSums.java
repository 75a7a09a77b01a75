package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds subtotals under any word, among a file's first rows. Ordinary rows add up too, so all of this must hold:
 *
 * <ul>
 *   <li>every row with the word holds the sum of those since the last, and they reach half of the rows;
 *   <li>they have no data of their own, as a payment below its invoices has a date;
 *   <li>at least two sums differ, and together they are unlikely by chance. They count in their addends' common step, so 15 + 30
 *       weighs no more than 1 + 2.
 * </ul>
 */
final class RepeatedSums {
    private static final int MAX_FIELDS = 20_000;
    private static final int MAX_WORDS = 6;
    private static final int MIN_ODDS = 500;
    private static final int DECIMALS = 6;
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}]+");

    /** The first of so many rows that hold sums in this column. */
    record Found(FileRow first, int column, int count) {}

    private final List<FileRow> rows;
    private final int[] columns;

    RepeatedSums(Chunk first, int[] columns) {
        this.columns = columns;
        rows = IntStream.range(0, Math.min(first.size(), MAX_FIELDS / Math.max(1, columns.length)))
                .mapToObj(first::row)
                .toList();
    }

    Optional<Found> find() {
        List<Map<Integer, double[]>> readings =
                Convention.of(ColumnType.DOUBLE).stream().map(this::amountsBy).toList();
        return IntStream.of(columns)
                .boxed()
                .flatMap(label -> rowsByWord(label).values().stream()
                        .filter(marked -> mayEndGroups(marked, label))
                        .flatMap(
                                marked -> readings.stream().flatMap(amounts -> judge(marked, label, amounts).stream())))
                .findFirst();
    }

    /** For each column that has any. Other fields count as 0. */
    private Map<Integer, double[]> amountsBy(Convention convention) {
        Map<Integer, double[]> amounts = new LinkedHashMap<>();
        for (int column : columns) {
            amounts.put(
                    column,
                    rows.stream()
                            .map(row -> row.value(column))
                            .mapToDouble(field ->
                                    field == null || TypeTrial.isNullWord(field) ? 0 : Amounts.of(field, convention))
                            .map(amount -> Double.isFinite(amount) ? amount : 0)
                            .toArray());
        }
        amounts.values().removeIf(all -> Arrays.stream(all).allMatch(amount -> amount == 0));
        return amounts;
    }

    private Map<String, List<Integer>> rowsByWord(int column) {
        Map<String, List<Integer>> byWord = new LinkedHashMap<>();
        IntStream.range(0, rows.size())
                .forEach(row -> WORD.matcher(field(row, column).toLowerCase(Locale.ROOT))
                        .results()
                        .map(MatchResult::group)
                        .distinct()
                        .limit(MAX_WORDS)
                        .forEach(word -> byWord.computeIfAbsent(word, _ -> new ArrayList<>())
                                .add(row)));
        return byWord;
    }

    /** A column that says just one other thing, as debit beside credit, does not name parts. */
    private boolean mayEndGroups(List<Integer> marked, int label) {
        return marked.size() > 1
                && 2 * marked.getLast() >= rows.size()
                && IntStream.range(0, rows.size())
                        .filter(row -> Collections.binarySearch(marked, row) < 0)
                        .anyMatch(row -> !field(row, label).equals(field(0, label)));
    }

    private Optional<Found> judge(List<Integer> marked, int label, Map<Integer, double[]> amounts) {
        Map<Integer, Double> odds = new HashMap<>();
        amounts.forEach((column, all) -> odds.put(column, oddsOf(marked, all)));
        return amounts.keySet().stream()
                .filter(column -> odds.getOrDefault(column, 0.0) >= MIN_ODDS)
                .findFirst()
                .filter(_ -> IntStream.of(columns)
                        .allMatch(other ->
                                other == label || odds.getOrDefault(other, 0.0) > 0 || addsNothing(marked, other)))
                .map(column -> new Found(rows.get(marked.getFirst()), column, marked.size()));
    }

    /** Against these rows being sums by chance, or 0 if they are not. One may also be that of all groups so far. */
    private static double oddsOf(List<Integer> marked, double[] amounts) {
        Set<Double> steps = new HashSet<>();
        Subtotals.Run whole = new Subtotals.Run();
        int start = 0;
        for (int row : marked) {
            Subtotals.Run run = new Subtotals.Run();
            Arrays.stream(amounts, start, row).forEach(run::add);
            whole.add(run);
            long addends = run.addendsOf(amounts[row], null);
            if (addends > 1) {
                steps.add(Math.max(1, Math.rint(Math.abs(amounts[row]) / commonStep(amounts, start, row))));
            } else if (addends == 0
                    && whole.addendsOf(amounts[row], null) == 0
                    && Arrays.stream(amounts, start, row + 1).anyMatch(amount -> amount != 0)) {
                return 0;
            }
            start = row + 1;
        }
        return steps.size() > 1 ? steps.stream().reduce(1.0, (one, other) -> one * other) : 1;
    }

    /** Of the addends. It is infinite for a sum that is only close, which proves nothing. */
    private static double commonStep(double[] amounts, int start, int row) {
        List<BigInteger> parts = Arrays.stream(amounts, start, row)
                .mapToObj(RepeatedSums::scaled)
                .toList();
        return parts.stream().reduce(BigInteger.ZERO, BigInteger::add).equals(scaled(amounts[row]))
                ? new BigDecimal(
                                parts.stream()
                                        .reduce(BigInteger.ZERO, BigInteger::gcd)
                                        .max(BigInteger.ONE),
                                DECIMALS)
                        .doubleValue()
                : Double.POSITIVE_INFINITY;
    }

    private static BigInteger scaled(double amount) {
        return BigDecimal.valueOf(amount)
                .setScale(DECIMALS, RoundingMode.HALF_EVEN)
                .unscaledValue();
    }

    /** Whether they all say the same there, or each what the row above says. */
    private boolean addsNothing(List<Integer> marked, int column) {
        return marked.stream().allMatch(row -> field(row, column).equals(field(marked.getFirst(), column)))
                || marked.stream().allMatch(row -> row > 0 && field(row, column).equals(field(row - 1, column)));
    }

    private String field(int row, int column) {
        return Objects.requireNonNullElse(rows.get(row).value(column), "");
    }
}
