package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Notices a spreadsheet's row of totals, which would double every sum. It sees each row of a file, or of one chunk. */
final class Totals {
    private static final String WORDS =
            "(grand |sub-?)?tota(ls?|le|lt|al)|sum|summe|suma|soma|somme|gesamt(summe)?|razem|итого|всего|[合总總][计計]";
    private static final Pattern LABEL = Pattern.compile("(?iU)\\W*(" + WORDS + ")\\W*");
    private static final Pattern WITHIN_LABEL = Pattern.compile("(?iU)\\b(" + WORDS + ")\\b");
    private static final int MAX_LABEL_CHARS = 20;

    /** An average or a remark may follow the totals. */
    private static final int MAX_FOOTER_ROWS = 3;

    /** A spreadsheet adds up more digits than it shows. */
    private static final double TOLERANCE = 1e-3;

    private static final List<Convention> CONVENTIONS = Convention.of(ColumnType.DOUBLE);

    /** What one column holds. */
    private static final class Tally {
        /** By convention. NaN once a field is no number under it. */
        final double[] sums = new double[CONVENTIONS.size()];

        long values;
        long addends;
        long labels;

        void add(String field) {
            values++;
            boolean isAddend = false;
            for (int index = 0; index < sums.length; index++) {
                if (!Double.isNaN(sums[index])) {
                    double number = numberOf(field, CONVENTIONS.get(index));
                    sums[index] += number;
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

        /** Whether one of its fields is the sum of at least so many others. */
        boolean isSum(String field, int leastAddends) {
            return addends > leastAddends
                    && IntStream.range(0, sums.length).anyMatch(index -> {
                        double number = numberOf(field, CONVENTIONS.get(index));
                        return Math.abs(sums[index] - 2 * number) < TOLERANCE * Math.abs(number);
                    });
        }
    }

    private final List<String> names;
    private final int firstColumn;
    private final List<Tally> tallies;
    private final List<Row> lastRows = new ArrayList<>();
    private long rowCount;

    /** The columns before {@code firstColumn} are not the file's own. */
    Totals(List<String> names, int firstColumn) {
        this.names = names;
        this.firstColumn = firstColumn;
        this.tallies = names.stream().map(_ -> new Tally()).toList();
    }

    void see(List<Row> chunk) {
        for (Row row : chunk) {
            for (int column = firstColumn; column < names.size(); column++) {
                String field = valueOf(row, column);
                if (field != null) {
                    tallies.get(column).add(field);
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
        for (int index = 0; index < lastRows.size(); index++) {
            Row row = lastRows.get(index);
            boolean hasNumber =
                    columnsOf(row).anyMatch(column -> tallies.get(column).isNumeric());
            int label = first(row, column -> tallies.get(column).labels == 1 && isLabel(textOf(row, column)));
            if (hasNumber && label >= 0 && rowCount > lastRows.size() - index) {
                throw question(row, label, "could head a row of totals", lastRows.size() - index);
            }
        }
        Row last = lastRows.getLast();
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

    /** The column that gives the row away, or -1. By itself, the 3 below 1 and 2 is too little. */
    private int sumIn(Row row) {
        boolean isSetApart = (valueOf(row, firstColumn) == null && tallies.get(firstColumn).values == rowCount - 1)
                || columnsOf(row)
                        .anyMatch(column ->
                                WITHIN_LABEL.matcher(textOf(row, column)).find());
        IntPredicate isSum = column -> tallies.get(column).isSum(textOf(row, column), isSetApart ? 2 : 3);
        long numbers =
                columnsOf(row).filter(column -> tallies.get(column).isNumeric()).count();
        return isSetApart || 2 * columnsOf(row).filter(isSum).count() > numbers ? first(row, isSum) : -1;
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
