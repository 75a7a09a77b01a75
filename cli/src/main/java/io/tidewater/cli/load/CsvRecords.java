package io.tidewater.cli.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file below its header. */
final class CsvRecords implements RecordReader {
    private static final char REPLACEMENT = '\uFFFD';

    private final LoadOptions options;
    private final @Nullable Schema schema;
    private final CsvLayout layout;
    private final CsvLine header;
    private final List<String> names;
    private final Set<String> distinctNames;
    /** Whether the header has a space after every delimiter, so that the rows' are no part of their text. */
    private final boolean spaced;
    /** Whether the replacement character can only be the decoder's, which puts it for bytes that are not in the encoding. */
    private final boolean refusesReplacement;

    private final StrayQuotes strayQuotes;
    private final CsvReader<CsvLine> reader;
    private final Iterator<CsvLine> lines;
    /** The lines that have been read but may be the footer, and how many of them have content. */
    private final Deque<CsvLine> ahead = new ArrayDeque<>();

    private int rowsAhead;
    /** The numbers of the lines that are neither the header, rows nor blank. */
    private final LongSummaryStatistics passedOver = new LongSummaryStatistics();
    /** The first of the lines of bare delimiters that have come since the last row. Spreadsheets end their files so. */
    private @Nullable CsvLine padding;
    /** What an unnamed first column holds next if it only numbers the rows, or -1 before the first. */
    private long rowLabel = -1;

    CsvRecords(Path file, LoadOptions options, @Nullable Schema schema) throws IOException {
        this.options = options;
        this.schema = schema;
        Charset encoding = options.encoding();
        refusesReplacement = encoding == null || !encoding.name().startsWith("UTF-");
        if (encoding != null && !refusesReplacement) {
            requireEncoding(file, encoding);
        }
        layout = CsvLayout.find(file, options, schema);
        header = layout.header();
        verifyEncoding(header);
        names = header.fields().stream().map(String::strip).toList();
        distinctNames = names.stream().filter(name -> !name.isEmpty()).collect(Collectors.toSet());
        spaced = isHeaderSpaced(file);
        strayQuotes = new StrayQuotes(layout.delimiter(), spaced);
        reader = CsvLine.read(file, options, layout.delimiter(), spaced);
        lines = reader.iterator();
    }

    private static void requireEncoding(Path file, Charset encoding) throws IOException {
        try (Reader text = new InputStreamReader(RecordReader.bytesOf(file), encoding.newDecoder())) {
            text.transferTo(Writer.nullWriter());
        } catch (CharacterCodingException e) {
            throw new IOException("it is not " + encoding, e);
        }
    }

    /** The layout's header has lost the spaces before its quotes, so this reads it as it stands. */
    private boolean isHeaderSpaced(Path file) throws IOException {
        try (CsvReader<CsvLine> exact = CsvLine.read(file, options, layout.delimiter(), false)) {
            return exact.stream()
                    .filter(line -> line.number() >= header.number())
                    .findFirst()
                    .filter(CsvLayout::isSpaced)
                    .isPresent();
        } catch (CsvParseException e) {
            return true;
        }
    }

    @Override
    public Chunk nextChunk() throws IOException {
        return Chunks.cut(this::next);
    }

    private @Nullable FileRow next() throws IOException {
        try {
            for (CsvLine line = nextAboveFooter(); line != null; line = nextAboveFooter()) {
                if (isRow(line)) {
                    if (padding != null) {
                        throw emptyRow(padding);
                    }
                    verifyEncoding(line);
                    verifyQuotes(line);
                    verifyWidth(line);
                    @Nullable String[] values = values(line);
                    return new FileRow(values.length, index -> values[index], _ -> Form.FIELD, "line", line.number());
                }
                passOver(line);
            }
            strayQuotes.verifyEnd();
            return null;
        } catch (CsvParseException e) {
            String cause = (e.getCause() == null ? e : e.getCause()).getMessage();
            throw new IOException("it is not valid CSV: %s (%s)".formatted(cause, StrayQuotes.ADVICE), e);
        }
    }

    /** Null at the footer, to which the empty lines just above it belong. */
    private @Nullable CsvLine nextAboveFooter() {
        int footerRows = Objects.requireNonNullElse(options.footerRows(), 0);
        if (footerRows == 0) {
            return lines.hasNext() ? lines.next() : null;
        }
        while (rowsAhead <= footerRows && lines.hasNext()) {
            ahead.add(lines.next());
            rowsAhead += isBelowHeader(ahead.getLast()) ? 1 : 0;
        }
        if (rowsAhead > footerRows) {
            rowsAhead -= isBelowHeader(ahead.getFirst()) ? 1 : 0;
            return ahead.removeFirst();
        }
        ahead.forEach(this::passOver);
        ahead.clear();
        return null;
    }

    private boolean isBelowHeader(CsvLine line) {
        return line.number() > header.number() && line.hasContent();
    }

    private void passOver(CsvLine line) {
        if (line.number() != header.number() && (line.size() > 1 || line.extent() > 0)) {
            passedOver.accept(line.number());
        }
    }

    private void verifyQuotes(CsvLine line) throws IOException {
        if (options.quotesEnclose() != null) {
            return;
        }
        strayQuotes.verify(line);
        if (names.size() == 1 && StrayQuotes.spansLines(line)) {
            // Any line could be a row here, so they are named.
            LongStream.range(1, strayQuotes.linesOf(line).size())
                    .forEach(below -> passedOver.accept(line.number() + below));
        }
    }

    private boolean isRow(CsvLine line) throws IOException {
        if (line.number() <= header.number()) {
            return false;
        }
        if (!line.hasContent()) {
            return isEmptyRow(line);
        }
        if (!resemblesHeader(line)) {
            return true;
        }
        if (line.fields().stream().map(CsvRecords::asName).toList().equals(names)) {
            rowLabel = -1;
            return false;
        }
        if (options.headerLine() == 0) {
            throw CsvLayout.twoHeaders(header, line);
        }
        return true;
    }

    /** Whether the line has at least two of the header's names, and at least half. */
    private boolean resemblesHeader(CsvLine line) {
        int wanted = Math.max(2, (distinctNames.size() + 1) / 2);
        int found = 0;
        for (int index = 0; found < wanted && line.size() - index >= wanted - found; index++) {
            found += distinctNames.contains(asName(line.fields().get(index))) ? 1 : 0;
        }
        return found == wanted && line.fields().stream().distinct().count() > 1;
    }

    /** Files that were joined end to end each bring their byte order mark. */
    private static String asName(String field) {
        return (field.startsWith("\uFEFF") ? field.substring(1).replace("\"", "") : field).strip();
    }

    /** Decides on a line of nothing but delimiters, quotes, spaces and dashes. */
    private boolean isEmptyRow(CsvLine line) throws IOException {
        boolean bare = line.extent() == 0 && line.quoted().isEmpty();
        if (line.size() < header.extent()) {
            return false;
        }
        if (options.keepsEmptyRows() != null) {
            return options.keepsEmptyRows();
        }
        if (names.size() == 1 && !bare) {
            return true;
        }
        if (schema != null
                && schema.columns().stream()
                        .anyMatch(column ->
                                !column.nullable() && (bare || !column.type().hasVariableLength()))) {
            return false;
        }
        if (names.size() == 1 || !bare) {
            throw emptyRow(line);
        }
        padding = padding == null ? line : padding;
        return false;
    }

    private static IOException emptyRow(CsvLine line) {
        return new IOException(
                "line %s could be a row without values or a gap between rows; say which with --empty-rows keep or --empty-rows skip"
                        .formatted(line.number()));
    }

    private @Nullable String[] values(CsvLine line) {
        // R opens its header with "" and quotes every text, so there a bare NA is a missing value in any column.
        boolean fromR = names.getFirst().isEmpty() && header.quoted().get(0);
        @Nullable String[] values = new String[names.size()];
        for (int index = 0; index < Math.min(values.length, line.size()); index++) {
            String field = line.fields().get(index);
            if (!line.quoted().get(index)) {
                field = spaced && index > 0 && field.startsWith(" ") ? field.substring(1) : field;
                field = field.isEmpty() || (fromR && field.equals("NA")) ? null : field;
            }
            values[index] = field;
        }
        if (names.getFirst().isEmpty() && isRowLabel(line.fields().getFirst())) {
            values[0] = null;
        }
        return values;
    }

    /** pandas counts its rows from 0, and R from 1. Any other label says something, and must not be lost unasked. */
    private boolean isRowLabel(String field) {
        if (rowLabel < 0) {
            rowLabel = field.equals("1") ? 1 : 0;
        }
        return field.equals(Long.toString(rowLabel++));
    }

    private void verifyWidth(CsvLine line) throws IOException {
        if (line.size() < header.extent() || line.extent() > names.size()) {
            throw new IOException("line %s has %s fields, but the header on line %s has %s"
                    .formatted(line.number(), line.size(), header.number(), header.extent()));
        }
    }

    private void verifyEncoding(CsvLine line) throws IOException {
        for (int index = 0; refusesReplacement && index < line.size(); index++) {
            if (line.fields().get(index).indexOf(REPLACEMENT) >= 0) {
                throw new IOException("line %s is not %s; name the file's encoding, as in --encoding windows-1252"
                        .formatted(line.number(), options.encoding() == null ? "UTF-8" : options.encoding()));
            }
        }
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public String headerPlace() {
        return "line " + header.number();
    }

    @Override
    public boolean mayHaveTotals() {
        return true;
    }

    @Override
    public boolean suggestsDecimalComma() {
        return layout.delimiter() == ';';
    }

    @Override
    public Optional<String> passedOver() {
        return passedOver.getCount() == 0
                ? Optional.empty()
                : Optional.of(
                        passedOver.getCount() == 1
                                ? "line " + passedOver.getMin()
                                : String.format(
                                        Locale.ROOT,
                                        "%,d lines between %s and %s",
                                        passedOver.getCount(),
                                        passedOver.getMin(),
                                        passedOver.getMax()));
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
