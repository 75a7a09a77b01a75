package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Notices a spreadsheet's rows of totals, which would double every sum. It sees each row of a file, or of one chunk. */
final class Totals {
    private static final String WORDS =
            "(grand |sub-?)?tota(ls?|le|lt|al)|sum|summe|suma|soma|somme|gesamt(summe)?|razem|итого|всего|[合总總][计計]";
    private static final Pattern LABEL = Pattern.compile("(?iU)\\W*(" + WORDS + ")\\W*");
    private static final Pattern WITHIN_LABEL = Pattern.compile("(?iU)\\b(" + WORDS + ")\\b");
    private static final int MAX_LABEL_CHARS = 20;
    private static final int MAX_HEAD_CHARS = 60;

    /** An average or a remark may follow the totals. */
    private static final int MAX_FOOTER_ROWS = 3;

    /** Subtotals of one or two levels, and a grand total, each add up to the other rows once. */
    private static final int MAX_LEVELS = 3;

    /** A spreadsheet adds up more digits than it shows. */
    private static final double TOLERANCE = 1e-3;

    private static final List<Convention> CONVENTIONS = Convention.of(ColumnType.DOUBLE);

    /** What one column holds. */
    private static final class Tally {
        /** By convention. NaN once a field is no number under it. */
        final double[] sums = new double[CONVENTIONS.size()];

        /** The same, of the rows that are {@link Totals#isHeaded headed} as totals. */
        final double[] headedSums = new double[CONVENTIONS.size()];

        long values;
        long addends;
        long labels;

        void add(String field, boolean isHeaded) {
            values++;
            boolean isAddend = false;
            for (int index = 0; index < sums.length; index++) {
                if (!Double.isNaN(sums[index])) {
                    double number = numberOf(field, CONVENTIONS.get(index));
                    sums[index] += number;
                    headedSums[index] += isHeaded ? number : 0;
                    isAddend |= number != 0;
                }
            }
            addends += isAddend ? 1 : 0;
            labels += !isNumeric() && isLabel(field) ? 1 : 0;
        }

        void append(Tally later) {
            values += later.values;
            addends += later.addends;
            labels += later.labels;
            for (int index = 0; index < sums.length; index++) {
                sums[index] += later.sums[index];
                headedSums[index] += later.headedSums[index];
            }
        }

        boolean isNumeric() {
            for (double sum : sums) {
                if (!Double.isNaN(sum)) {
                    return true;
                }
            }
            return false;
        }

        /** Whether the first of its last fields is the sum of those above, which are at least so many. */
        boolean isSum(List<String> lastFields, int leastAddends) {
            return addends >= leastAddends + lastFields.size()
                    && IntStream.range(0, sums.length).anyMatch(index -> {
                        double[] numbers = lastFields.stream()
                                .mapToDouble(field -> numberOf(field, CONVENTIONS.get(index)))
                                .toArray();
                        return agree(sums[index] - Arrays.stream(numbers).sum(), numbers[0]);
                    });
        }

        /** Whether the headed rows count the others once more, or several times. */
        boolean hasSubtotals() {
            return IntStream.range(0, sums.length)
                    .anyMatch(index -> IntStream.rangeClosed(1, MAX_LEVELS)
                            .anyMatch(levels -> agree(levels * (sums[index] - headedSums[index]), headedSums[index])));
        }

        private static boolean agree(double sum, double shown) {
            double error = Math.abs(sum - shown);
            return error < TOLERANCE * Math.abs(shown)
                    && (error == 0 || sum != Math.rint(sum) || shown != Math.rint(shown));
        }
    }

    private final List<String> names;
    private final int firstColumn;
    private final List<Tally> tallies;
    private final List<Row> lastRows = new ArrayList<>();
    private long rowCount;
    private long headedRowCount;

    /** The columns before {@code firstColumn} are not the file's own. */
    Totals(List<String> names, int firstColumn) {
        this.names = names;
        this.firstColumn = firstColumn;
        this.tallies = names.stream().map(_ -> new Tally()).toList();
    }

    void see(List<Row> chunk) {
        for (Row row : chunk) {
            boolean isHeaded = isHeaded(row);
            headedRowCount += isHeaded ? 1 : 0;
            for (int column = firstColumn; column < names.size(); column++) {
                String field = valueOf(row, column);
                if (field != null) {
                    tallies.get(column).add(field, isHeaded);
                }
            }
        }
        rowCount += chunk.size();
        keepLast(chunk);
    }

    /** Goes on with what another saw in the rows that follow. */
    void append(Totals later) {
        for (int column = 0; column < names.size(); column++) {
            tallies.get(column).append(later.tallies.get(column));
        }
        rowCount += later.rowCount;
        headedRowCount += later.headedRowCount;
        keepLast(later.lastRows);
    }

    private void keepLast(List<Row> rows) {
        lastRows.addAll(rows);
        lastRows.subList(0, Math.max(0, lastRows.size() - MAX_FOOTER_ROWS)).clear();
    }

    /** The number of the last row, as {@link Row#number} counts, or 0. */
    long lastRowNumber() {
        return lastRows.isEmpty() ? 0 : lastRows.getLast().number();
    }

    /**
     * Fails if the file could end with totals.
     *
     * @param isTextByLastRow whether a new column would have another type without the last row
     */
    void refuse(IntPredicate isTextByLastRow) throws IOException {
        if (rowCount < 2) {
            return;
        }
        Row last = lastRows.getLast();
        int repeated = first(last, column -> tallies.get(column).hasSubtotals());
        if (headedRowCount > 1 && isHeaded(last) && repeated >= 0) {
            throw new IOException(
                    "%s, column %s: '%s' ends %d rows of subtotals, which count the other rows again; remove them, or load them with --footer-rows 0"
                            .formatted(last.place(), names.get(repeated), textOf(last, repeated), headedRowCount));
        }
        for (int count = (int) Math.min(lastRows.size(), rowCount - 1); count > 0; count--) {
            List<Row> footer = lastRows.subList(lastRows.size() - count, lastRows.size());
            int label = labelIn(footer);
            if (label >= 0) {
                throw question(footer.getFirst(), label, "could head a row of totals", count);
            }
        }
        int word = first(
                last,
                column -> tallies.get(column).values > 2
                        && textOf(last, column).chars().anyMatch(Character::isLetter)
                        && isTextByLastRow.test(column));
        if (word >= 0) {
            throw question(last, word, "alone makes the column TEXT, so it could head a row of totals", 1);
        }
        int sum = sumIn(last);
        if (sum >= 0) {
            throw question(last, sum, "is the sum of the rows above", 1);
        }
    }

    /** The column that calls the first of these last rows a total, or -1. Amid a full row that sums nothing, Total is a name. */
    private int labelIn(List<Row> footer) {
        Row row = footer.getFirst();
        boolean standsOut = hasLoneBlank(row) || columnsOf(row).anyMatch(column -> isSum(footer, column, 2));
        return numbersIn(row) == 0
                ? -1
                : first(
                        row,
                        column -> tallies.get(column).labels == 1
                                && isLabel(textOf(row, column))
                                && (standsOut || column == first(row, _ -> true)));
    }

    /** The column that gives the row away, or -1. By itself, the 3 below 1 and 2 is too little, and totals have no ID or time. */
    private int sumIn(Row row) {
        String head = valueOf(row, firstColumn);
        boolean isSetApart = (head == null && tallies.get(firstColumn).values == rowCount - 1)
                || columnsOf(row)
                        .anyMatch(column ->
                                WITHIN_LABEL.matcher(textOf(row, column)).find());
        IntPredicate isSum = column -> isSum(List.of(row), column, isSetApart ? 2 : 3);
        boolean hasKey = head != null && CsvLayout.isValue(head) && !isSum.test(firstColumn);
        return isSetApart || (!hasKey && 2 * columnsOf(row).filter(isSum).count() > numbersIn(row))
                ? first(row, isSum)
                : -1;
    }

    /** Whether the first of these last rows has the sum of the rows above. */
    private boolean isSum(List<Row> footer, int column, int leastAddends) {
        List<String> fields = footer.stream()
                .map(row -> valueOf(row, column))
                .filter(Objects::nonNull)
                .toList();
        return tallies.get(column).isSum(fields, leastAddends);
    }

    /** Whether the row lacks a value that nearly all others have. */
    private boolean hasLoneBlank(Row row) {
        return IntStream.range(firstColumn, names.size())
                .anyMatch(column -> valueOf(row, column) == null
                        && tallies.get(column).values >= Math.max(1, rowCount - MAX_FOOTER_ROWS));
    }

    /** Whether its first value is like {@code Subtotal} or {@code North total}. */
    private boolean isHeaded(Row row) {
        for (int column = firstColumn; column < names.size(); column++) {
            String field = valueOf(row, column);
            if (field != null) {
                return field.length() <= MAX_HEAD_CHARS
                        && field.chars().anyMatch(Character::isLetter)
                        && WITHIN_LABEL.matcher(field).find();
            }
        }
        return false;
    }

    private long numbersIn(Row row) {
        return columnsOf(row).filter(column -> tallies.get(column).isNumeric()).count();
    }

    /** Those in which the row has a value. */
    private IntStream columnsOf(Row row) {
        return IntStream.range(firstColumn, names.size()).filter(column -> valueOf(row, column) != null);
    }

    private int first(Row row, IntPredicate isWanted) {
        return columnsOf(row).filter(isWanted).findFirst().orElse(-1);
    }

    private IOException question(Row row, int column, String cause, int footerRows) {
        return new IOException(
                "%s, column %s: '%s' %s; leave it out with --footer-rows %d, or load it with --footer-rows 0"
                        .formatted(row.place(), names.get(column), textOf(row, column), cause, footerRows));
    }

    private static @Nullable String valueOf(Row row, int column) {
        String field = row.value(column);
        return field == null || Trial.isNullWord(field) ? null : field;
    }

    private static String textOf(Row row, int column) {
        return String.valueOf(row.value(column));
    }

    private static boolean isLabel(String field) {
        return field.length() <= MAX_LABEL_CHARS
                && !Character.isDigit(field.charAt(0))
                && LABEL.matcher(field).matches();
    }

    private static double numberOf(String field, Convention convention) {
        String standard = Spellings.standard(field, ColumnType.DOUBLE, convention);
        try {
            return standard == null ? Double.NaN : Double.parseDouble(standard);
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }
}
