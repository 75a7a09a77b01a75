package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * One record of a CSV file, whatever it turns out to be.
 *
 * @param number of the line on which it starts
 * @param quoted the fields that stood in quotes
 */
record CsvLine(long number, List<String> fields, BitSet quoted) {
    /** The reader must have a quote, and no text has this one. */
    private static final char NO_CHARACTER = '\uFFFF';

    /** @param spaced whether spaces may stand around a field's quotes */
    static CsvReader<CsvLine> read(Path file, LoadOptions options, char delimiter, boolean spaced) throws IOException {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .quoteCharacter(Objects.requireNonNullElse(options.quotesEnclose(), true) ? '"' : NO_CHARACTER)
                .detectBomHeader(true)
                .trimWhitespacesAroundQuotes(spaced)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .skipEmptyLines(false)
                .build(
                        new Collector(),
                        RecordReader.bytesOf(file),
                        Objects.requireNonNullElse(options.encoding(), UTF_8));
    }

    int size() {
        return fields.size();
    }

    /** How many fields there are up to the last that is not blank. */
    int extent() {
        int extent = fields.size();
        while (extent > 0 && fields.get(extent - 1).isBlank()) {
            extent--;
        }
        return extent;
    }

    /** Whether some field is more than spaces or a dash. */
    boolean hasContent() {
        for (String field : fields) {
            if (!field.isBlank() && !field.equals("-")) {
                return true;
            }
        }
        return false;
    }

    private static final class Collector extends AbstractBaseCsvCallbackHandler<CsvLine> {
        private List<String> fields = new ArrayList<>();
        private BitSet quoted = new BitSet();

        @Override
        protected void handleField(int index, char[] text, int offset, int length, boolean inQuotes) {
            fields.add(new String(text, offset, length));
            if (inQuotes) {
                quoted.set(index);
            }
        }

        @Override
        protected CsvLine buildRecord() {
            CsvLine line = new CsvLine(getStartingLineNumber(), fields.isEmpty() ? List.of("") : fields, quoted);
            fields = new ArrayList<>(fields.size());
            quoted = new BitSet();
            return line;
        }
    }
}
