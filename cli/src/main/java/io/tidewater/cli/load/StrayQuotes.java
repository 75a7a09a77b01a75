package io.tidewater.cli.load;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds rows that a pair of quotes has swallowed. Many exports do not quote, so one text may begin with a quote, and a later one end with an
 * inch mark.
 */
final class StrayQuotes {
    static final String ADVICE = "--quotes literal reads quotes as text";

    private StrayQuotes() {}

    /** The lines of the file that a record takes, without their quotes. */
    static List<String> linesOf(CsvLine record, char delimiter) {
        return String.join(String.valueOf(delimiter), record.fields()).lines().toList();
    }

    static boolean spansLines(CsvLine record) {
        return record.quoted().stream()
                .mapToObj(record.fields()::get)
                .anyMatch(field -> field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0);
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
                .map(line -> List.of(line.split(Pattern.quote(String.valueOf(delimiter)), -1)))
                .toList();
        if (record.size() < 2 || rows.size() < 2 || rows.getFirst().size() != record.size()) {
            return;
        }
        List<String> first = rows.getFirst();
        // Prose has commas and semicolons too, but with a space after them, and seldom just as many in line after line.
        boolean couldBeProse = delimiter == ',' || delimiter == ';';
        boolean isWidthEnough = !spaced && rows.size() > 2 && first.stream().noneMatch(CsvLayout::isValue);
        long alike = rows.stream()
                .skip(1)
                .filter(row -> row.size() == first.size())
                .filter(row ->
                        !couldBeProse || ((spaced || !isSpaced(row)) && (isWidthEnough || valuesLineUp(first, row))))
                .count();
        if (2 * alike >= rows.size() - 1) {
            throw new IOException(
                    "lines %d to %d could be one row with a quoted text, or rows of their own; say which with --quotes enclosing or --quotes literal"
                            .formatted(record.number(), record.number() + lines.size() - 1));
        }
    }

    private static boolean isSpaced(List<String> row) {
        return row.stream().skip(1).allMatch(field -> field.startsWith(" "));
    }

    private static boolean valuesLineUp(List<String> first, List<String> other) {
        return IntStream.range(0, first.size())
                .anyMatch(index -> CsvLayout.isValue(first.get(index)) && CsvLayout.isValue(other.get(index)));
    }
}
