package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads rows from CSV with a header line. An empty field is null, except that a quoted one in TEXT is the empty text. So an
 * empty line is a row if there is one column, and is otherwise skipped.
 */
final class CsvRows extends AbstractBaseCsvCallbackHandler<Boolean> {
    private static final int MAX_HEADER_LENGTH = 1 << 20;

    private final RowAssembler rows;
    private final List<String> header = new ArrayList<>();
    private List<ColumnBuilder> columns = List.of();

    private CsvRows(RowAssembler rows) {
        this.rows = rows;
    }

    static void read(InputStream body, RowAssembler rows) throws IOException {
        try (BufferedReader text = new BufferedReader(new InputStreamReader(body, UTF_8.newDecoder()))) {
            text.mark(1);
            if (text.read() != '\uFEFF') {
                text.reset();
            }
            CsvReader.builder()
                    .fieldSeparator(separatorOfHeader(text))
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .allowUnclosedQuote(false)
                    .skipEmptyLines(false)
                    .maxBufferSize(ColumnBatch.MAX_WRITE_BYTES * 2)
                    .build(new CsvRows(rows), text)
                    .forEach(_ -> {});
        } catch (CsvParseException | UncheckedIOException | CharacterCodingException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw switch (cause) {
                case TidewaterException known -> known;
                case CharacterCodingException _ -> rows.invalidRow("or soon after it: the text is not UTF-8");
                default -> rows.invalidRow("this is not valid CSV: " + cause.getMessage());
            };
        }
    }

    /** The first comma, semicolon or tab of the header that is not in quotes. */
    private static char separatorOfHeader(BufferedReader text) throws IOException {
        text.mark(MAX_HEADER_LENGTH);
        boolean quoted = false;
        boolean begun = false;
        char separator = ',';
        for (int count = 0; count < MAX_HEADER_LENGTH; count++) {
            int next = text.read();
            quoted ^= next == '"';
            if (!quoted && (next == ',' || next == ';' || next == '\t')) {
                separator = (char) next;
                break;
            }
            if (next < 0 || (!quoted && begun && next == '\n')) {
                break;
            }
            begun |= next > ' ';
        }
        text.reset();
        // While the long mark stands, the reader's next refill makes a buffer of that length.
        text.mark(0);
        return separator;
    }

    @Override
    protected void handleField(int index, char[] text, int offset, int length, boolean quoted) {
        if (columns.isEmpty()) {
            header.add(new String(text, offset, length).strip());
            if (header.size() > rows.columnCount()) {
                // One of the names must be unknown or repeated, and this says which.
                columns = rows.columns(header);
            }
            return;
        }
        if (index >= columns.size()) {
            throw wrongFieldCount("more");
        }
        ColumnBuilder column = columns.get(index);
        rows.beginValue(column);
        if (length == 0 && !(quoted && column.column().type().hasVariableLength())) {
            column.addNull();
        } else {
            rows.addText(column, text, offset, length);
        }
    }

    @Override
    protected Boolean buildRecord() {
        if (getRecordType() != RecordType.DATA && columns.size() != 1) {
            return false;
        }
        if (columns.isEmpty()) {
            columns = rows.columns(header);
        } else if (Math.max(1, getFieldCount()) < columns.size()) {
            throw wrongFieldCount("fewer");
        } else {
            rows.endRow();
        }
        return true;
    }

    private TidewaterException wrongFieldCount(String comparison) {
        return rows.invalidRow("line %s: it has %s fields than the header's %s"
                .formatted(getStartingLineNumber(), comparison, columns.size()));
    }
}
