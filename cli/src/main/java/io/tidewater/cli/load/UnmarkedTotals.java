package io.tidewater.cli.load;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds totals by their numbers alone, in any language. Each is the exact sum of all rows up to the one before it, or down to the next.
 * Chance gives such a sum now and then, but not sums of many digits that account for most of the rows.
 */
final class UnmarkedTotals {
    /** In all sums together, without their last zeros. */
    private static final int MIN_DIGITS = 4;

    private record Amount(FileRow row, double number) {}

    private UnmarkedTotals() {}

    /** @param rows the first of a file */
    static Optional<Subtotals.Found> find(List<FileRow> rows, int column, Convention convention) {
        List<Amount> amounts = new ArrayList<>();
        for (FileRow row : rows) {
            String field = row.value(column);
            double number = field == null ? Double.NaN : Amounts.of(field, convention);
            if (!Double.isNaN(number)) {
                amounts.add(new Amount(row, number));
            }
        }
        return afterTheirParts(amounts).or(() -> afterTheirParts(amounts.reversed()));
    }

    private static Optional<Subtotals.Found> afterTheirParts(List<Amount> amounts) {
        List<FileRow> totals = new ArrayList<>();
        Subtotals.Run parts = new Subtotals.Run();
        int digits = 0;
        int covered = 0;
        for (int index = 0; index < amounts.size(); index++) {
            Amount amount = amounts.get(index);
            if (parts.isSummedBy(amount.number)) {
                totals.add(amount.row);
                int precision =
                        BigDecimal.valueOf(amount.number).stripTrailingZeros().precision();
                digits += precision > 1 ? precision : 0;
                covered = index + 1;
                parts = new Subtotals.Run();
            } else {
                parts.add(amount.number);
            }
        }
        return digits >= MIN_DIGITS && 2 * covered >= amounts.size()
                ? totals.stream()
                        .min(Comparator.comparingLong(FileRow::number))
                        .map(first -> new Subtotals.Found(first, totals.size()))
                : Optional.empty();
    }
}
