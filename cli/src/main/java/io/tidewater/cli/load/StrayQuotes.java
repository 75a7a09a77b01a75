package io.tidewater.cli.load;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds rows that a pair of quotes has swallowed. Many exports do not quote, so one text may begin with a quote, and a later one end with an
 * inch mark.
 */
final class StrayQuotes {
    static final String ADVICE = "--quotes literal reads quotes as text";

    private static final Pattern DIGITS = Pattern.compile("\\d+");

    private StrayQuotes() {}

    /** The lines of the file that a record takes, without their quotes. */
    static List<String> linesOf(CsvLine record, char delimiter) {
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

    /**
     * Fails if the record's first line and at least half of its others would be rows by themselves.
     *
     * @param spaced whether the file has a space after every delimiter
     */
    static void refuse(CsvLine record, char delimiter, boolean spaced) throws IOException {
        List<String> lines = linesOf(record, delimiter);
        List<List<String>> rows = lines.stream()
                .filter(line -> !line.isBlank())
                .map(line -> fieldsOf(line, delimiter))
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
        if ((delimiter != ',' && delimiter != ';') || !isProse(text, delimiter, spaced, rows.getFirst(), others)) {
            throw new IOException(
                    "lines %s to %s could be one row with a quoted text, or rows of their own; say which with --quotes enclosing or --quotes literal"
                            .formatted(record.number(), record.number() + lines.size() - 1));
        }
    }

    /** Prose has commas and semicolons too, but before a space or a line's end, and no ID or time below that of its row. */
    private static boolean isProse(
            String text, char delimiter, boolean spaced, List<String> first, List<List<String>> others) {
        List<String> afterDelimiters = text.lines()
                .flatMap(line -> fieldsOf(line, delimiter).stream().skip(1))
                .filter(field -> !field.isEmpty())
                .toList();
        long loose = spaced
                ? 0
                : afterDelimiters.stream()
                        .filter(field -> field.startsWith(" "))
                        .count();
        boolean isTight = !afterDelimiters.isEmpty() && 2 * loose <= afterDelimiters.size();
        boolean endsInInches = Character.isDigit(text.charAt(text.length() - 1));
        if (2 * others.stream().filter(row -> valuesLineUp(first, row)).count() >= others.size()) {
            return !isTight && !endsInInches;
        }
        boolean lastIsRow = endsInInches && loose == 0 && others.getLast().size() == first.size();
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

    private static List<String> fieldsOf(String line, char delimiter) {
        return List.of(line.split(Pattern.quote(String.valueOf(delimiter)), -1));
    }
}
