package io.tidewater.cli.load;

import com.fasterxml.jackson.core.io.NumberInput;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notices a spreadsheet's rows of totals, which would double every sum. It sees each row of a file, or of one chunk. */
final class TotalRowDetector {
    private static final Set<String> TOTALS = Set.of(
            "total totals totale totalt totaal subtotal subtotals subtotale subtotalt subtotaal sum summe suma soma somme gesamt gesamtsumme razem итого всего 合计 合計 总计 总計 總计 總計"
                    .split(" "));
    private static final Set<String> STATISTICS =
            Set.of("average avg mean median count mittel mittelwert moyenne promedio".split(" "));
    private static final Pattern LABEL =
            Pattern.compile("(?iU)\\W*(grand |sub-)?(" + String.join("|", TOTALS) + ")\\W*");
    private static final Pattern STATISTIC = Pattern.compile("(?i)\\W*(" + String.join("|", STATISTICS) + ")\\W*");
    private static final int MAX_LABEL_CHARS = 20;
    private static final int MAX_HEAD_CHARS = 60;
    private static final int MAX_LONG_DIGITS = 18;

    /** An average or a remark may follow the totals. */
    private static final int MAX_FOOTER_ROWS = 3;

    /** A column is searched for subtotals until a chunk has shown so many more texts in it than numbers. */
    private static final int MAX_NOTES = 32;

    private static final List<Convention> CONVENTIONS = Convention.of(ColumnType.DOUBLE);

    /** One column under one convention, with rows marked by a word for total, and apart from that by an empty first field. */
    private record Marked<T>(T byWord, T byBlank) {
        static <T> List<Marked<T>> byConvention(Supplier<T> empty) {
            return CONVENTIONS.stream()
                    .map(_ -> new Marked<>(empty.get(), empty.get()))
                    .toList();
        }
    }

    /** What a row says to the left of a field. */
    private static final class Head {
        boolean isBlank;
        boolean saysTotal;
        boolean isStatistic;
    }

    /** What one column holds. */
    private static final class Tally {
        /** By convention. NaN once a field is no number under it. */
        final double[] sums = new double[CONVENTIONS.size()];

        final int[] excessTexts = new int[CONVENTIONS.size()];
        final List<Marked<Subtotals.Chunk>> seen = Marked.byConvention(Subtotals.Chunk::new);
        final List<Marked<Subtotals>> subtotals = Marked.byConvention(Subtotals::new);

        long values;
        long addends;
        long labels;

        /** Puts the field's number under each convention, or NaN, into {@code numbers}, and tells whether it has any. */
        boolean add(String field, double[] numbers) {
            values++;
            boolean isAddend = false;
            boolean isNumber = false;
            boolean isWhole = field.length() <= MAX_LONG_DIGITS && Spellings.isDigits(field, 0, field.length());
            double whole = isWhole ? (double) Long.parseLong(field) : Double.NaN;
            for (int index = 0; index < sums.length; index++) {
                double number = excessTexts[index] >= MAX_NOTES
                        ? Double.NaN
                        : isWhole ? whole : numberOf(field, CONVENTIONS.get(index));
                numbers[index] = number;
                excessTexts[index] += Double.isNaN(number) ? 1 : -1;
                isNumber |= !Double.isNaN(number);
                isAddend |= number != 0 && !Double.isNaN(sums[index]);
                sums[index] += number;
            }
            addends += isAddend ? 1 : 0;
            labels += !isNumeric() && isLabel(field) ? 1 : 0;
            return isNumber;
        }

        void addToRuns(FileRow row, Head head, double[] numbers) {
            for (int index = 0; index < numbers.length; index++) {
                if (!head.isStatistic && !Double.isNaN(numbers[index])) {
                    seen.get(index).byWord().add(row, numbers[index], head.saysTotal);
                    seen.get(index).byBlank().add(row, numbers[index], head.isBlank);
                }
            }
        }

        void append(Tally later) {
            values += later.values;
            addends += later.addends;
            labels += later.labels;
            for (int index = 0; index < sums.length; index++) {
                sums[index] += later.sums[index];
                subtotals.get(index).byWord().append(later.seen.get(index).byWord());
                subtotals.get(index).byBlank().append(later.seen.get(index).byBlank());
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
                        return Subtotals.agree(
                                sums[index] - Arrays.stream(numbers).sum(), numbers[0]);
                    });
        }

        Optional<Subtotals.Found> findSubtotals() {
            return subtotals.stream()
                    .flatMap(marked -> Stream.of(marked.byWord(), marked.byBlank()))
                    .flatMap(each -> each.finish().stream())
                    .filter(found -> !found.couldBeChance() || isLabelled(found.first()))
                    .max(Comparator.comparingLong(Subtotals.Found::count));
        }
    }

    private final List<String> names;
    private final int firstColumn;
    private final List<Tally> tallies;
    private final List<FileRow> lastRows = new ArrayList<>();
    private long rowCount;

    /** The columns before {@code firstColumn} are not the file's own. */
    TotalRowDetector(List<String> names, int firstColumn) {
        this.names = names;
        this.firstColumn = firstColumn;
        this.tallies = names.stream().map(_ -> new Tally()).toList();
    }

    void see(Chunk chunk) {
        double[] numbers = new double[CONVENTIONS.size()];
        for (int index = 0; index < chunk.size(); index++) {
            FileRow row = chunk.row(index);
            Head head = new Head();
            head.isBlank = firstColumn < names.size() && valueOf(row, firstColumn) == null;
            // Texts are read only once a number follows them, so last columns of prose cost nothing.
            int unread = firstColumn;
            for (int column = firstColumn; column < names.size(); column++) {
                String field = valueOf(row, column);
                if (field != null && tallies.get(column).add(field, numbers)) {
                    readHead(row, unread, column, head);
                    unread = column + 1;
                    tallies.get(column).addToRuns(row, head, numbers);
                }
            }
        }
        rowCount += chunk.size();
        keepLast(IntStream.range(Math.max(0, chunk.size() - MAX_FOOTER_ROWS), chunk.size())
                .mapToObj(chunk::row)
                .toList());
    }

    /** Goes on with what another saw in the next chunk. */
    void append(TotalRowDetector later) {
        for (int column = 0; column < names.size(); column++) {
            tallies.get(column).append(later.tallies.get(column));
        }
        rowCount += later.rowCount;
        keepLast(later.lastRows);
    }

    private void keepLast(List<FileRow> rows) {
        lastRows.addAll(rows);
        lastRows.subList(0, Math.max(0, lastRows.size() - MAX_FOOTER_ROWS)).clear();
    }

    /** The number of the last row, as {@link FileRow#number} counts, or 0. */
    long lastRowNumber() {
        return lastRows.isEmpty() ? 0 : lastRows.getLast().number();
    }

    /**
     * Fails if the file has totals anywhere.
     *
     * @param sparesFooter whether to pass over a single one among the last rows, which {@code --footer-rows} can leave out
     */
    void refuseAnywhere(boolean sparesFooter) throws IOException {
        for (int column = firstColumn; column < names.size(); column++) {
            Subtotals.Found found = tallies.get(column).findSubtotals().orElse(null);
            if (found != null && !(sparesFooter && found.count() == 1 && isInFooter(found.first()))) {
                throw new IOException(
                        "%s, column %s: '%s' is a total of other rows, and would count them again; remove the rows of totals, or load them with --keep-totals"
                                .formatted(found.first().place(), names.get(column), textOf(found.first(), column)));
            }
        }
    }

    private boolean isInFooter(FileRow row) {
        return row.number() >= lastRows.getFirst().number();
    }

    /**
     * Fails if the file could end with totals.
     *
     * @param isTextByLastRow whether a new column would have another type without the last row
     */
    void refuseFooter(IntPredicate isTextByLastRow) throws IOException {
        if (rowCount < 2) {
            return;
        }
        FileRow last = lastRows.getLast();
        for (int count = (int) Math.min(lastRows.size(), rowCount - 1); count > 0; count--) {
            List<FileRow> footer = lastRows.subList(lastRows.size() - count, lastRows.size());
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
    private int labelIn(List<FileRow> footer) {
        FileRow row = footer.getFirst();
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
    private int sumIn(FileRow row) {
        String head = valueOf(row, firstColumn);
        boolean isSetApart = (head == null && tallies.get(firstColumn).values == rowCount - 1)
                || columnsOf(row).anyMatch(column -> hasWord(textOf(row, column), TOTALS));
        IntPredicate isSum = column -> isSum(List.of(row), column, isSetApart ? 2 : 3);
        boolean hasKey = head != null && CsvLayout.isValue(head) && !isSum.test(firstColumn);
        return isSetApart || (!hasKey && 2 * columnsOf(row).filter(isSum).count() > numbersIn(row))
                ? first(row, isSum)
                : -1;
    }

    /** Whether the first of these last rows has the sum of the rows above. */
    private boolean isSum(List<FileRow> footer, int column, int leastAddends) {
        List<String> fields = footer.stream()
                .map(row -> valueOf(row, column))
                .filter(Objects::nonNull)
                .toList();
        return tallies.get(column).isSum(fields, leastAddends);
    }

    /** Whether the row lacks a value that nearly all others have. */
    private boolean hasLoneBlank(FileRow row) {
        return IntStream.range(firstColumn, names.size())
                .anyMatch(column -> valueOf(row, column) == null
                        && tallies.get(column).values >= Math.max(1, rowCount - MAX_FOOTER_ROWS));
    }

    /** Adds what these columns say, such as {@code Subtotal} or {@code North total}. */
    private static void readHead(FileRow row, int from, int to, Head head) {
        for (int column = from; column < to; column++) {
            String field = valueOf(row, column);
            if (field != null && field.length() <= MAX_HEAD_CHARS) {
                head.saysTotal |= hasWord(field, TOTALS);
                head.isStatistic |=
                        hasWord(field, STATISTICS) && STATISTIC.matcher(field).matches();
            }
        }
    }

    /** Whether one of these stands in the field as a whole word. A pattern would cost more than the rest of the row. */
    private static boolean hasWord(String field, Set<String> words) {
        int start = 0;
        for (int end = 0; end <= field.length(); end++) {
            if (end == field.length() || !(Character.isLetterOrDigit(field.charAt(end)) || field.charAt(end) == '_')) {
                if (end - start > 1
                        && Character.isLetter(field.charAt(start))
                        && words.contains(field.substring(start, end).toLowerCase(Locale.ROOT))) {
                    return true;
                }
                start = end + 1;
            }
        }
        return false;
    }

    private long numbersIn(FileRow row) {
        return columnsOf(row).filter(column -> tallies.get(column).isNumeric()).count();
    }

    /** Those in which the row has a value. */
    private IntStream columnsOf(FileRow row) {
        return IntStream.range(firstColumn, names.size()).filter(column -> valueOf(row, column) != null);
    }

    private int first(FileRow row, IntPredicate isWanted) {
        return columnsOf(row).filter(isWanted).findFirst().orElse(-1);
    }

    private IOException question(FileRow row, int column, String cause, int footerRows) {
        return new IOException(
                "%s, column %s: '%s' %s; leave it out with --footer-rows %d, or load it with --footer-rows 0"
                        .formatted(row.place(), names.get(column), textOf(row, column), cause, footerRows));
    }

    private static @Nullable String valueOf(FileRow row, int column) {
        String field = row.value(column);
        return field == null || TypeTrial.isNullWord(field) ? null : field;
    }

    private static String textOf(FileRow row, int column) {
        return String.valueOf(row.value(column));
    }

    private static boolean isLabelled(FileRow row) {
        return IntStream.range(0, row.width())
                .anyMatch(column -> valueOf(row, column) != null && isLabel(textOf(row, column)));
    }

    private static boolean isLabel(String field) {
        return field.length() <= MAX_LABEL_CHARS
                && !Character.isDigit(field.charAt(0))
                && hasWord(field, TOTALS)
                && LABEL.matcher(field).matches();
    }

    private static double numberOf(String field, Convention convention) {
        String standard = Spellings.standard(field, ColumnType.DOUBLE, convention);
        try {
            return standard == null ? Double.NaN : NumberInput.parseDouble(standard, true);
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }
}
