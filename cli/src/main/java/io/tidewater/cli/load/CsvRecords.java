package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file below its header. Rows with nothing but dashes in them, and repeats of the header, are passed over. */
final class CsvRecords implements Records {
    private static final String DELIMITERS = ",;\t|";
    private static final int SAMPLE_ROWS = 200;

    /** One way to read the top of the file, and how well it fits. */
    private record Layout(char delimiter, CsvRecord header, long knownNames, long agreeingRows, long width) {}

    private final Path file;
    private final LoadOptions options;
    private final Layout layout;
    private final List<String> names;
    /** Whether the header has a space after every delimiter, so that the rows' are no part of their text. */
    private final boolean spaced;

    private final CsvReader<CsvRecord> reader;
    private final Iterator<CsvRecord> rows;
    private CsvRecord row;

    CsvRecords(Path file, LoadOptions options, Set<String> columnNames) throws IOException {
        this.file = file;
        this.options = options;
        List<Layout> layouts = new ArrayList<>();
        for (char delimiter :
                (options.delimiter() == null ? DELIMITERS : options.delimiter().toString()).toCharArray()) {
            layoutWith(delimiter, columnNames).ifPresent(layouts::add);
        }
        layout = layouts.stream()
                .max(Comparator.comparingLong(Layout::knownNames)
                        .thenComparing(candidate -> candidate.width() > 1)
                        .thenComparingLong(Layout::agreeingRows)
                        .thenComparingLong(Layout::width))
                .orElseThrow(() -> new IOException("it has no header line"));
        row = layout.header();
        verifyEncoding();
        names = row.getFields().stream().map(String::strip).toList();
        if (layout.knownNames() == 0
                && names.stream()
                        .filter(name -> !name.isEmpty())
                        .anyMatch(name -> name.matches("[-+\\d.,:/ TZ]+") && !name.matches("\\d{4}"))) {
            throw new IOException(
                    "%s looks like a row of values; add a header line that names the columns".formatted(place()));
        }
        spaced = names.size() > 1 && row.getFields().stream().skip(1).allMatch(field -> field.startsWith(" "));
        reader = read(layout.delimiter(), spaced);
        rows = reader.iterator();
    }

    @Override
    public @Nullable Row next() throws IOException {
        try {
            while (rows.hasNext()) {
                row = rows.next();
                if (row.getStartingLineNumber() > layout.header().getStartingLineNumber()
                        && filled(row) > 0
                        && !repeatsHeader()) {
                    verifyEncoding();
                    verifyWidth();
                    return new Row(values(), _ -> Form.FIELD, "line", row.getStartingLineNumber());
                }
            }
            return null;
        } catch (CsvParseException e) {
            throw new IOException("it is not valid CSV: " + (e.getCause() == null ? e : e.getCause()).getMessage(), e);
        }
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public String headerPlace() {
        return "line " + layout.header().getStartingLineNumber();
    }

    @Override
    public boolean suggestsDecimalComma() {
        return layout.delimiter() == ';';
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private List<@Nullable String> values() {
        @Nullable String[] values = new String[names.size()];
        for (int index = 0; index < Math.min(values.length, row.getFieldCount()); index++) {
            String field = row.getField(index);
            field = spaced && index > 0 && field.startsWith(" ") ? field.substring(1) : field;
            values[index] = field.isEmpty() ? null : field;
        }
        return Arrays.asList(values);
    }

    private String place() {
        return "line " + row.getStartingLineNumber();
    }

    private boolean repeatsHeader() {
        return names.size() > 1
                && row.getField(0).equals(layout.header().getField(0))
                && row.getFields().equals(layout.header().getFields());
    }

    private void verifyWidth() throws IOException {
        int named = names.size();
        while (names.get(named - 1).isEmpty()) {
            named--;
        }
        boolean spills = row.getFieldCount() > names.size()
                && row.getFields().stream().skip(names.size()).anyMatch(field -> !field.isBlank());
        if (row.getFieldCount() < named || spills) {
            throw new IOException("%s has %d fields, but the header on line %d has %d"
                    .formatted(place(), row.getFieldCount(), layout.header().getStartingLineNumber(), named));
        }
    }

    /** The decoder puts this character where the bytes are not in the encoding. */
    private void verifyEncoding() throws IOException {
        for (int index = 0; options.encoding() == null && index < row.getFieldCount(); index++) {
            if (row.getField(index).indexOf('\uFFFD') >= 0) {
                throw new IOException(
                        "%s is not UTF-8; name the file's encoding, as in --encoding windows-1252".formatted(place()));
            }
        }
    }

    /** The header is the row that names most of the table's columns, or else the first that is as wide as most rows. */
    private Optional<Layout> layoutWith(char delimiter, Set<String> columnNames) throws IOException {
        List<CsvRecord> sample = new ArrayList<>();
        try (CsvReader<CsvRecord> top = read(delimiter, true)) {
            top.stream()
                    .filter(candidate -> filled(candidate) > 0)
                    .limit(SAMPLE_ROWS)
                    .forEach(sample::add);
        } catch (CsvParseException e) {
            // The rows before the fault still speak for or against this delimiter. If it wins, reading reports the
            // fault.
        }
        Map<Integer, Long> widths =
                sample.stream().collect(Collectors.groupingBy(CsvRecord::getFieldCount, Collectors.counting()));
        int usual = widths.entrySet().stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .orElse(0);
        long fullest = sample.stream()
                .filter(candidate -> candidate.getFieldCount() == usual)
                .mapToLong(CsvRecords::filled)
                .max()
                .orElse(0);
        return sample.stream()
                .map(candidate -> new Layout(
                        delimiter,
                        candidate,
                        candidate.getFields().stream()
                                .map(Records::comparable)
                                .distinct()
                                .filter(columnNames::contains)
                                .count(),
                        widths.getOrDefault(candidate.getFieldCount(), 0L),
                        filled(candidate)))
                .filter(candidate -> candidate.knownNames() > 0 || candidate.width() * 2 > fullest)
                .reduce((first, later) -> later.knownNames() > first.knownNames() ? later : first);
    }

    private CsvReader<CsvRecord> read(char delimiter, boolean spacesAroundQuotes) throws IOException {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .detectBomHeader(true)
                .trimWhitespacesAroundQuotes(spacesAroundQuotes)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .build(
                        CsvRecordHandler.of(),
                        Records.bytesOf(file),
                        Objects.requireNonNullElse(options.encoding(), UTF_8));
    }

    private static long filled(CsvRecord row) {
        long count = 0;
        for (int index = 0; index < row.getFieldCount(); index++) {
            count += row.getField(index).isBlank() || row.getField(index).equals("-") ? 0 : 1;
        }
        return count;
    }
}
