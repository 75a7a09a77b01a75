package io.tidewater.cli.load;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows that a pair of quotes has swallowed. Many exports do not quote, so one text may begin with a quote, and a later one end with an
 * inch mark. Two ditto marks make such a pair too.
 */
final class StrayQuotes {
    static final String ADVICE = "--quotes literal reads quotes as text";

    private static final Pattern DIGITS = Pattern.compile("\\d+");

    /** It goes on with a word in lower case below a comma, as after a greeting. */
    private static final Pattern SENTENCE = Pattern.compile("\\p{Lu}.*,\\R+\\p{Ll}+ .*");

    private static final Pattern COUNT = Pattern.compile("\\d{1,18}");

    /** Lines that look like prose, but whose numbers in one column count up as those of rows do. */
    private record Counting(int column, long nextNumber, CsvLine record) {}

    private final char delimiter;
    private final boolean spaced;
    private @Nullable Counting counting;

    /** @param spaced whether the file has a space after every delimiter */
    StrayQuotes(char delimiter, boolean spaced) {
        this.delimiter = delimiter;
        this.spaced = spaced;
    }

    /** The lines of the file that a record takes, without their quotes. */
    List<String> linesOf(CsvLine record) {
        return String.join(String.valueOf(delimiter), record.fields()).lines().toList();
    }

    static boolean spansLines(CsvLine record) {
        return spanningFields(record).findAny().isPresent();
    }

    private static Stream<String> spanningFields(CsvLine record) {
        return record.quoted().stream()
                .mapToObj(record.fields()::get)
                .filter(field -> field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0);
    }

    /** Takes each of the file's records in turn. */
    void verify(CsvLine record) throws IOException {
        if (counting != null && countIn(record.fields(), counting.column) == counting.nextNumber) {
            throw questionAbout(counting.record);
        }
        counting = null;
        if (spansLines(record)) {
            verifyLinesOf(record);
        }
    }

    void verifyEnd() throws IOException {
        if (counting != null) {
            throw questionAbout(counting.record);
        }
    }

    /** Fails if the record's first line and at least half of its others would be rows by themselves. */
    private void verifyLinesOf(CsvLine record) throws IOException {
        List<List<String>> rows = linesOf(record).stream()
                .filter(line -> !line.isBlank())
                .map(this::fieldsOf)
                .toList();
        if (record.size() < 2 || rows.size() < 2 || rows.getFirst().size() != record.size()) {
            return;
        }
        List<List<String>> others = rows.subList(1, rows.size());
        List<List<String>> fitting =
                others.stream().filter(row -> row.size() == record.size()).toList();
        String text = spanningFields(record).collect(Collectors.joining("\n"));
        boolean allFit = fitting.size() == others.size();
        // A quote inside the text was doubled, which only a writer does that encloses its fields.
        if (2 * fitting.size() < others.size() || (!allFit && text.contains("\""))) {
            return;
        }
        if ((delimiter != ',' && delimiter != ';') || !isProse(text, rows.getFirst(), others)) {
            throw questionAbout(record);
        }
        counting = IntStream.range(0, record.size())
                .filter(column -> allFit && countsUp(rows, column))
                .mapToObj(column -> new Counting(column, countIn(rows.getLast(), column) + 1, record))
                .findFirst()
                .orElse(null);
    }

    private IOException questionAbout(CsvLine record) {
        return new IOException(
                "lines %s to %s could be one row with a quoted text, or rows of their own; say which with --quotes enclosing or --quotes literal"
                        .formatted(
                                record.number(),
                                record.number() + linesOf(record).size() - 1));
    }

    /** Whether each quote could be a field by itself. */
    private boolean isBetweenDittoMarks(String text) {
        String between = String.valueOf(delimiter);
        return text.startsWith(between)
                || (text.lines().findFirst().orElseThrow().isEmpty()
                        && text.replace(" ", "").endsWith(between));
    }

    private static boolean countsUp(List<List<String>> rows, int column) {
        long first = countIn(rows.getFirst(), column);
        return first >= 0
                && IntStream.range(1, rows.size()).allMatch(index -> countIn(rows.get(index), column) == first + index);
    }

    /** -1 if the field is no whole number. */
    private static long countIn(List<String> fields, int column) {
        return column < fields.size() && COUNT.matcher(fields.get(column)).matches()
                ? Long.parseLong(fields.get(column))
                : -1;
    }

    /** Prose has commas and semicolons too, but before a space or a line's end, and no ID or time below that of its row. */
    private boolean isProse(String text, List<String> first, List<List<String>> others) {
        List<String> afterDelimiters = text.lines()
                .flatMap(line -> fieldsOf(line).stream().skip(1))
                .filter(field -> !field.isEmpty())
                .toList();
        long loose = spaced
                ? 0
                : afterDelimiters.stream()
                        .filter(field -> field.startsWith(" "))
                        .count();
        boolean isTight = !afterDelimiters.isEmpty() && 2 * loose <= afterDelimiters.size();
        boolean endsInInches = Character.isDigit(text.charAt(text.length() - 1));
        boolean areBareRows = loose == 0 && others.stream().allMatch(row -> row.size() == first.size());
        if (2 * others.stream().filter(row -> valuesLineUp(first, row)).count() >= others.size()) {
            return !isTight && !endsInInches && !areBareRows;
        }
        boolean lastIsRow = ((endsInInches && !SENTENCE.matcher(text).matches()) || isBetweenDittoMarks(text))
                && loose == 0
                && others.getLast().size() == first.size();
        return !(lastIsRow || isTight) || others.stream().anyMatch(row -> hasWordBelowValue(first, row));
    }

    private static boolean hasWordBelowValue(List<String> first, List<String> other) {
        return other.size() == first.size()
                && IntStream.range(0, first.size())
                        .anyMatch(index -> CsvLayout.isValue(first.get(index))
                                && !CsvLayout.isValue(other.get(index))
                                && !TypeTrial.isNullWord(other.get(index)));
    }

    private static boolean valuesLineUp(List<String> first, List<String> other) {
        return other.size() == first.size()
                && IntStream.range(0, first.size()).anyMatch(index -> areAlike(first.get(index), other.get(index)));
    }

    /** Whether both are numbers or times, or codes such as {@code A-9} and {@code A-10}. */
    private static boolean areAlike(String one, String other) {
        return (CsvLayout.isValue(one) && CsvLayout.isValue(other))
                || (DIGITS.matcher(one).find()
                        && DIGITS.matcher(one)
                                .replaceAll("0")
                                .equals(DIGITS.matcher(other).replaceAll("0")));
    }

    private List<String> fieldsOf(String line) {
        return List.of(line.split(Pattern.quote(String.valueOf(delimiter)), -1));
    }
}
