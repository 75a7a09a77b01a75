package io.tidewater.cli.load;

import io.tidewater.cli.load.Subtotals.Sign;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices a spreadsheet's rows of totals, which would double every sum. It sees each row of a file, or of one chunk, and asks about
 *
 * <ol>
 *   <li>rows that add up, if a word or an empty field marks them, or they come last;
 *   <li>rows that are labelled as totals, unless they stand among the others and are filled like them;
 *   <li>a last row that alone makes a new column TEXT.
 * </ol>
 */
final class TotalRowDetector {
    /** An average or a remark may follow the totals. */
    private static final int MAX_FOOTER_ROWS = 3;

    /** A column is added up until a chunk has shown so many more texts in it than amounts. */
    private static final int MAX_NOTES = 32;

    private static final int SAMPLE_ROWS = 64;

    private static final String SUMS_ABOVE = "is the sum of the rows above";
    private static final List<Convention> CONVENTIONS = Convention.of(ColumnType.DOUBLE);
    private static final List<Sign> SIGNS = List.of(Sign.values());

    /** The first of so many rows that could be totals. */
    private record Suspect(FileRow row, int column, String cause, long count) {}

    /** One column's amounts under one convention. */
    private static final class Sums {
        final Convention convention;
        final List<Subtotals.Chunk> seen =
                SIGNS.stream().map(_ -> new Subtotals.Chunk()).toList();
        final List<Subtotals> subtotals = SIGNS.stream().map(Subtotals::new).toList();
        final Subtotals.Run aboveLast = new Subtotals.Run();
        double last;
        int excessTexts;

        Sums(Convention convention) {
            this.convention = convention;
        }

        /** Returns whether the field is an amount. */
        boolean add(String field, FileRow row, Set<Sign> signs) {
            double amount = excessTexts >= MAX_NOTES ? Double.NaN : Amounts.of(field, convention);
            excessTexts += Double.isNaN(amount) ? 1 : -1;
            if (Double.isNaN(amount)) {
                return false;
            }
            for (int index = 0; index < SIGNS.size(); index++) {
                seen.get(index).add(row, amount, signs.contains(SIGNS.get(index)));
            }
            endWith(amount);
            return true;
        }

        void append(Sums later) {
            for (int index = 0; index < SIGNS.size(); index++) {
                subtotals.get(index).append(later.seen.get(index));
            }
            aboveLast.add(later.aboveLast);
            endWith(later.last);
        }

        private void endWith(double amount) {
            aboveLast.add(last);
            last = amount;
        }
    }

    /** How the rows of one sort are filled. */
    private static final class Filling {
        final long[] values;
        /** The values that begin with a digit. */
        final long[] figures;

        long rows;
        long rowsWithAmounts;
        long lastWithAmount;

        Filling(int columns) {
            values = new long[columns];
            figures = new long[columns];
        }

        void append(Filling later) {
            Arrays.setAll(values, column -> values[column] + later.values[column]);
            Arrays.setAll(figures, column -> figures[column] + later.figures[column]);
            rows += later.rows;
            rowsWithAmounts += later.rowsWithAmounts;
            lastWithAmount = Math.max(lastWithAmount, later.lastWithAmount);
        }
    }

    private final List<String> names;
    private final int firstColumn;
    /** The file's own that have a name. */
    private final int[] columns;

    private final List<List<Sums>> sums;
    private final Filling labelled;
    private final Filling others;
    private @Nullable FileRow firstLabelled;
    private @Nullable FileRow lastLabelled;
    private long firstRowNumber = Long.MAX_VALUE;
    private final List<FileRow> lastRows = new ArrayList<>();

    /** The columns before {@code firstColumn} are not the file's own. */
    TotalRowDetector(List<String> names, int firstColumn) {
        this.names = names;
        columns = IntStream.range(firstColumn, names.size())
                .filter(column -> !names.get(column).isBlank())
                .toArray();
        sums = names.stream()
                .map(_ -> CONVENTIONS.stream().map(Sums::new).toList())
                .toList();
        labelled = new Filling(names.size());
        others = new Filling(names.size());
        this.firstColumn = firstColumn;
    }

    void see(Chunk chunk) {
        firstRowNumber = chunk.row(0).number();
        // What every row has marks none.
        int[] worded = IntStream.range(firstColumn, names.size())
                .filter(column -> !isTrueOfAll(chunk, row -> TotalWords.in(row.value(column)) != TotalWords.NONE))
                .toArray();
        int[] filled = IntStream.of(columns)
                .filter(column -> isMostlyFilled(chunk, column))
                .toArray();
        for (int index = 0; index < chunk.size(); index++) {
            see(chunk.row(index), worded, filled);
        }
        keepLast(IntStream.range(Math.max(0, chunk.size() - MAX_FOOTER_ROWS), chunk.size())
                .mapToObj(chunk::row)
                .toList());
    }

    private static boolean isTrueOfAll(Chunk chunk, Predicate<FileRow> test) {
        return chunk.size() > MAX_FOOTER_ROWS
                && IntStream.range(0, chunk.size()).mapToObj(chunk::row).allMatch(test);
    }

    private static boolean isMostlyFilled(Chunk chunk, int column) {
        int sample = Math.min(chunk.size(), SAMPLE_ROWS);
        long empty = IntStream.range(0, sample)
                .filter(row -> valueOf(chunk.row(row), column) == null)
                .count();
        return 2 * empty <= sample;
    }

    private void see(FileRow row, int[] worded, int[] filled) {
        Set<Sign> signs = EnumSet.noneOf(Sign.class);
        boolean isStatistic = false;
        for (int column : worded) {
            switch (TotalWords.in(row.value(column))) {
                case LABEL -> signs.addAll(List.of(Sign.LABEL, Sign.MENTION));
                case MENTION -> signs.add(Sign.MENTION);
                case STATISTIC -> isStatistic = true;
                case NONE -> {}
            }
        }
        if (isStatistic && !signs.contains(Sign.LABEL)) {
            return;
        }
        for (int column : filled) {
            if (valueOf(row, column) == null) {
                signs.add(Sign.EMPTY_FIELD);
                if (column == filled[0]) {
                    signs.add(Sign.EMPTY_FIRST_FIELD);
                }
            }
        }
        if (signs.contains(Sign.LABEL)) {
            firstLabelled = firstLabelled == null ? row : firstLabelled;
            lastLabelled = row;
        }
        count(row, signs, signs.contains(Sign.LABEL) ? labelled : others);
    }

    private void count(FileRow row, Set<Sign> signs, Filling filling) {
        boolean hasAmount = false;
        for (int column : columns) {
            String field = valueOf(row, column);
            if (field != null) {
                filling.values[column]++;
                filling.figures[column] += Character.isDigit(field.charAt(0)) ? 1 : 0;
                for (Sums each : sums.get(column)) {
                    hasAmount |= each.add(field, row, signs);
                }
            }
        }
        filling.rows++;
        if (hasAmount) {
            filling.rowsWithAmounts++;
            filling.lastWithAmount = row.number();
        }
    }

    /** Goes on with what another saw in the next chunk. */
    void append(TotalRowDetector later) {
        for (int column : columns) {
            for (int index = 0; index < CONVENTIONS.size(); index++) {
                sums.get(column).get(index).append(later.sums.get(column).get(index));
            }
        }
        firstRowNumber = Math.min(firstRowNumber, later.firstRowNumber);
        labelled.append(later.labelled);
        others.append(later.others);
        firstLabelled = firstLabelled == null ? later.firstLabelled : firstLabelled;
        lastLabelled = later.lastLabelled == null ? lastLabelled : later.lastLabelled;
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
     * Fails if the file could have totals. Call it once, after the last chunk.
     *
     * @param footerRows how many last rows the user has left out, if any number was given
     * @param isTextByLastRow whether a new column would have another type without the last row
     */
    void refuse(@Nullable Integer footerRows, IntPredicate isTextByLastRow) throws IOException {
        if (others.rows == 0) {
            return;
        }
        Stream<Optional<Suspect>> atTheEnd =
                footerRows == null ? Stream.of(lastLabel(), lastWord(isTextByLastRow), lastSum()) : Stream.empty();
        Suspect suspect = Stream.concat(Stream.of(markedSums(), oddLabels()), atTheEnd)
                .flatMap(Optional::stream)
                .filter(each -> !(isFooter(each.row, each.count) && Objects.equals(footerRows, 0)))
                .findFirst()
                .orElse(null);
        if (suspect == null) {
            return;
        }
        String advice = isFooter(suspect.row, suspect.count) && footerRows == null
                ? "leave it out with --footer-rows %s, or load it with --footer-rows 0"
                        .formatted(lastRows.stream()
                                .filter(row -> row.number() >= suspect.row.number())
                                .count())
                : "remove the rows of totals, or load them with --keep-totals";
        throw new IOException("%s, column %s: '%s' %s; %s"
                .formatted(
                        suspect.row.place(),
                        names.get(suspect.column),
                        suspect.row.value(suspect.column),
                        suspect.cause,
                        advice));
    }

    /** Whether {@code --footer-rows} can answer for so many totals, of which this is the first. */
    private boolean isFooter(FileRow first, long count) {
        return count == 1 && first.number() >= lastRows.getFirst().number() && first.number() > firstRowNumber;
    }

    private Optional<Suspect> markedSums() {
        return IntStream.of(columns)
                .boxed()
                .flatMap(column -> sums.get(column).stream()
                        .flatMap(each -> each.subtotals.stream())
                        .flatMap(each -> each.finish().stream())
                        .map(found -> isFooter(found.first(), found.count())
                                ? labelIn(found.first(), 1).orElse(new Suspect(found.first(), column, SUMS_ABOVE, 1))
                                : new Suspect(
                                        found.first(),
                                        column,
                                        "is a total of other rows, and would count them again",
                                        found.count())))
                .max(Comparator.comparingLong(Suspect::count).thenComparing(each -> !isFooter(each.row, each.count)));
    }

    /**
     * Labelled rows that lack a value which most others have, whose label stands where all others have a number or time, or whose
     * figures, such as {@code 3:45}, cannot be added up.
     */
    private Optional<Suspect> oddLabels() {
        FileRow row = firstLabelled;
        if (row == null) {
            return Optional.empty();
        }
        boolean hasGap = IntStream.of(columns)
                .anyMatch(column -> labelled.values[column] == 0 && 2 * others.values[column] > others.rows);
        boolean isUnreadable = labelled.rowsWithAmounts == 0
                && IntStream.of(columns).anyMatch(column -> has(row, column, Character::isDigit));
        boolean isAmongFigures = IntStream.of(columns)
                .anyMatch(column ->
                        TotalWords.in(row.value(column)) == TotalWords.LABEL && others.figures[column] == others.rows);
        return hasGap || isAmongFigures || isUnreadable ? labelIn(row, labelled.rows) : Optional.empty();
    }

    /** A labelled row below which no other has an amount. */
    private Optional<Suspect> lastLabel() {
        return lastLabelled != null && labelled.lastWithAmount > others.lastWithAmount
                ? labelIn(lastLabelled, 1)
                : Optional.empty();
    }

    private Optional<Suspect> lastWord(IntPredicate isTextByLastRow) {
        FileRow row = lastRows.getLast();
        return IntStream.of(columns)
                .filter(column -> others.values[column] >= (isCounted(row) ? 3 : 2)
                        && has(row, column, Character::isLetter)
                        && isTextByLastRow.test(column))
                .mapToObj(column ->
                        new Suspect(row, column, "alone makes the column TEXT, so it could head a row of totals", 1))
                .findFirst();
    }

    private boolean isCounted(FileRow row) {
        return wordsOf(row).noneMatch(words -> words == TotalWords.STATISTIC || words == TotalWords.LABEL);
    }

    /** By itself, the 3 below 1 and 2 is too little. So is a round sum beside an ID, a time or other amounts that are no sums. */
    private Optional<Suspect> lastSum() {
        FileRow row = lastRows.getLast();
        if (others.lastWithAmount != row.number()) {
            return Optional.empty();
        }
        String head = valueOf(row, columns[0]);
        boolean isMarked = (head == null && others.values[columns[0]] == others.rows - 1)
                || wordsOf(row).anyMatch(TotalWords.MENTION::equals);
        Predicate<Sums> addsUp = each -> each.aboveLast.addendsOf(each.last, null) >= (isMarked ? 2 : 3);
        int[] summed = columnsOf(row, addsUp).toArray();
        boolean hasKey = head != null && CsvLayout.isValue(head) && (summed.length == 0 || summed[0] != columns[0]);
        boolean isPlain = isMarked
                || (!hasKey && 2L * summed.length > columnsOf(row, _ -> true).count());
        return columnsOf(row, addsUp.and(each -> isPlain || !Subtotals.isRound(each.last)))
                .mapToObj(column -> new Suspect(row, column, SUMS_ABOVE, 1))
                .findFirst();
    }

    /** Those in which the row has an amount, and of whose sums the test is true. */
    private IntStream columnsOf(FileRow row, Predicate<Sums> test) {
        return IntStream.of(columns).filter(column -> {
            String field = valueOf(row, column);
            return field != null
                    && sums.get(column).stream()
                            .anyMatch(test.and(each -> !Double.isNaN(Amounts.of(field, each.convention))));
        });
    }

    private Optional<Suspect> labelIn(FileRow row, long count) {
        return IntStream.range(firstColumn, names.size())
                .filter(column -> TotalWords.in(row.value(column)) == TotalWords.LABEL)
                .mapToObj(column -> new Suspect(row, column, "could head a row of totals", count))
                .findFirst();
    }

    private Stream<TotalWords> wordsOf(FileRow row) {
        return IntStream.range(firstColumn, names.size()).mapToObj(column -> TotalWords.in(row.value(column)));
    }

    private static boolean has(FileRow row, int column, IntPredicate character) {
        String field = valueOf(row, column);
        return field != null && field.chars().anyMatch(character);
    }

    private static @Nullable String valueOf(FileRow row, int column) {
        String field = row.value(column);
        return field == null || TypeTrial.isNullWord(field) ? null : field;
    }
}
