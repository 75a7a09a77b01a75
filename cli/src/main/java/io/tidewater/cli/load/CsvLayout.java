package io.tidewater.cli.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One way to read the top of a CSV file. The likeliest way is found first and then doubted: a line above the header is passed
 * over only if it cannot be a row.
 *
 * @param above the lines with content that precede the header, and {@code below} the first that follow it
 * @param knownNames how many of the table's columns the header names
 */
record CsvLayout(char delimiter, List<CsvLine> above, CsvLine header, List<CsvLine> below, long knownNames) {
    private static final String DELIMITERS = ",;\t|";
    private static final int SAMPLE_LINES = 200;
    private static final Pattern NUMBER_OR_TIME = Pattern.compile("(?=.*\\d)[-+\\d.,:/ TZ]+");
    private static final Pattern YEAR = Pattern.compile("\\d{4}");

    static CsvLayout find(Path file, LoadOptions options, @Nullable Schema schema) throws IOException {
        Set<String> columnNames = schema == null
                ? Set.of()
                : schema.columns().stream()
                        .map(column -> ColumnNames.comparable(column.name()))
                        .collect(Collectors.toSet());
        List<CsvLayout> layouts = new ArrayList<>();
        for (char delimiter :
                (options.delimiter() == null ? DELIMITERS : options.delimiter().toString()).toCharArray()) {
            likeliest(delimiter, sample(file, options, delimiter), options, columnNames)
                    .ifPresent(layouts::add);
        }
        CsvLayout best = layouts.stream()
                .max(Comparator.comparingLong(CsvLayout::knownNames)
                        .thenComparing(layout -> layout.header.extent() > 1)
                        .thenComparingLong(CsvLayout::agreeingLines)
                        .thenComparingInt(layout -> layout.header.extent()))
                .orElseThrow(() -> new IOException(
                        options.headerLine() == 0
                                ? "it has no header line"
                                : "no header starts on line " + options.headerLine()));
        if (options.headerLine() == 0) {
            best.verify();
        }
        return best;
    }

    private static List<CsvLine> sample(Path file, LoadOptions options, char delimiter) throws IOException {
        List<CsvLine> sample = new ArrayList<>();
        try (CsvReader<CsvLine> top = CsvLine.read(file, options, delimiter, true)) {
            top.stream()
                    .filter(line -> line.hasContent() && line.number() >= options.headerLine())
                    .limit(SAMPLE_LINES)
                    .forEach(sample::add);
        } catch (CsvParseException e) {
            // The lines before the fault still speak for or against this delimiter. If it wins, reading reports the
            // fault.
        }
        return sample;
    }

    /** The header is the line that names most of the table's columns, or else the first that is as wide as the rows. */
    private static Optional<CsvLayout> likeliest(
            char delimiter, List<CsvLine> sample, LoadOptions options, Set<String> columnNames) {
        int usualSize =
                sample.stream().collect(Collectors.groupingBy(CsvLine::size, Collectors.counting())).entrySet().stream()
                        .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                        .map(Map.Entry::getKey)
                        .orElse(0);
        int width = sample.stream()
                .filter(line -> line.size() == usualSize)
                .mapToInt(CsvLine::extent)
                .max()
                .orElse(0);
        return IntStream.range(0, sample.size())
                .mapToObj(index -> new CsvLayout(
                        delimiter,
                        sample.subList(0, index),
                        sample.get(index),
                        sample.subList(index + 1, sample.size()),
                        namesIn(sample.get(index)).stream()
                                .filter(columnNames::contains)
                                .count()))
                .filter(layout -> options.headerLine() > 0
                        ? layout.header.number() == options.headerLine()
                        : layout.knownNames > 0
                                || (layout.header.size() >= width && layout.header.extent() >= Math.min(2, width)))
                .reduce((first, later) -> later.knownNames > first.knownNames ? later : first);
    }

    private long agreeingLines() {
        return below.stream().filter(line -> line.size() == header.size()).count();
    }

    private void verify() throws IOException {
        Set<String> names = namesIn(header);
        boolean severalParts = false;
        for (CsvLine line : above) {
            if (namesIn(line).stream().anyMatch(names::contains)) {
                throw twoHeaders(line, header);
            }
            // Two lines with delimiters in them are a table of their own.
            if (couldBeRow(line) || (severalParts && line.extent() > 1)) {
                throw doubt("line %s could be a row, but the header seems to be line %s"
                        .formatted(line.number(), header.number()));
            }
            severalParts |= line.extent() > 1;
        }
        if (knownNames == 0) {
            verifyWithoutKnownNames();
        }
    }

    private boolean couldBeRow(CsvLine line) {
        return line.extent() > 1
                ? line.size() >= header.extent() || isValue(line.fields().getFirst())
                : header.extent() == 1
                        || (line.size() > 1 && isValue(line.fields().getFirst()));
    }

    private void verifyWithoutKnownNames() throws IOException {
        if (hasValues(header)) {
            throw doubt("line %s looks like a row of values; add a header line that names the columns"
                    .formatted(header.number()));
        }
        if (!above.isEmpty() && header.number() == above.getLast().number() + 1 && !headsValues(header, below)) {
            throw eitherCouldBeHeader(above.getFirst(), header);
        }
        if (below.size() > 1 && header.size() > 1 && !hasValues(below.getFirst())) {
            CsvLine next = below.getFirst();
            if (headsValues(next, below.subList(1, below.size()))
                    || (isSpaced(header) && !isSpaced(next) && next.quoted().isEmpty())) {
                throw eitherCouldBeHeader(header, next);
            }
        }
    }

    /** Whether the line has a word above a column of numbers or times. */
    private static boolean headsValues(CsvLine line, List<CsvLine> rows) {
        return IntStream.range(0, line.size()).anyMatch(index -> {
            List<String> column = rows.stream()
                    .filter(row -> index < row.size())
                    .map(row -> row.fields().get(index))
                    .filter(field -> !TypeTrial.isNullWord(field))
                    .toList();
            String word = line.fields().get(index);
            return !TypeTrial.isNullWord(word)
                    && !Spellings.isNumber(word)
                    && !isValue(word)
                    && !column.isEmpty()
                    && column.stream().allMatch(CsvLayout::isValue);
        });
    }

    /** Whether a space follows every delimiter. */
    static boolean isSpaced(CsvLine line) {
        return line.size() > 1 && line.fields().stream().skip(1).allMatch(field -> field.startsWith(" "));
    }

    /** A year can name a column. */
    private static boolean hasValues(CsvLine line) {
        return line.fields().stream()
                .anyMatch(
                        field -> isValue(field) && !YEAR.matcher(field.strip()).matches());
    }

    static boolean isValue(String field) {
        return NUMBER_OR_TIME.matcher(field).matches();
    }

    private static Set<String> namesIn(CsvLine line) {
        return line.fields().stream()
                .map(ColumnNames::comparable)
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toSet());
    }

    static IOException twoHeaders(CsvLine first, CsvLine second) {
        return new IOException("lines %s and %s look like headers of different columns; split the file above line %<s"
                .formatted(first.number(), second.number()));
    }

    private static IOException eitherCouldBeHeader(CsvLine first, CsvLine second) {
        return doubt("the header could be line %s or line %s".formatted(first.number(), second.number()));
    }

    private static IOException doubt(String cause) {
        return new IOException(cause + ". --header-line says where the header is, and leaves out the lines above it");
    }
}
