package io.tidewater.server.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.format.Microseconds;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.TextFormat;
import io.tidewater.server.postgres.wire.FrontendMessage;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/**
 * Reads COPY's text and CSV formats. As in PostgreSQL, a quote may
 * begin anywhere in a CSV field, and a line that holds only {@code \.} ends the rows.
 */
final class CopyDecoder extends CopyRows {
    private static final byte[] END_MARK = {'\\', '.'};
    private static final Pattern BARE_UUID = Pattern.compile("^(\\w{8})(\\w{4})(\\w{4})(\\w{4})(\\w{12})$");

    private final CopyFormat format;
    private final byte[] nullBytes;

    /** By byte, whether it can end a field or begin a quote or an escape. */
    private final boolean[] isSpecial = new boolean[256];

    /** The current field as it was sent. */
    private byte[] field = new byte[256];

    /** A field that is neither marked nor beyond ASCII is here as well, as far as there is room. */
    private char[] characters = new char[256];

    private boolean beyondAscii;
    private int length;
    private int fieldIndex;
    /** Whether the field has a quote or a backslash to remove. */
    private boolean marked;
    /** In CSV, inside quotes; in text, just after a backslash. */
    private boolean literal;

    private boolean afterReturn;
    private boolean hasLineFeeds;
    private boolean hasBareReturns;
    private boolean inHeader;
    private boolean ended;

    CopyDecoder(Schema schema, List<String> names, CopyFormat format, LongConsumer memory) {
        super(schema, names, memory);
        this.format = format;
        nullBytes = format.nullText().getBytes(UTF_8);
        inHeader = format.header() != CopyFormat.Header.NONE;
        for (char special : new char[] {'\n', '\r', format.delimiter(), format.csv() ? format.quote() : '\\'}) {
            isSpecial[special] = true;
        }
    }

    @Override
    void read(ByteBuffer data) {
        byte[] bytes = data.array();
        int end = data.arrayOffset() + data.limit();
        int at = data.arrayOffset() + data.position();
        while (at < end) {
            if (!afterReturn && !ended && (!literal || format.csv())) {
                at = addOrdinary(bytes, at, end);
            }
            if (at < end) {
                add(bytes[at++]);
            }
        }
    }

    /** Takes the bytes that only lengthen the field, and returns where they end. */
    private int addOrdinary(byte[] bytes, int start, int end) {
        int filled = length;
        int seen = 0;
        int at = start;
        for (; at < end && !isSpecial[bytes[at] & 0xFF]; at++, filled++) {
            if (filled == field.length) {
                grow();
            }
            byte next = bytes[at];
            seen |= next;
            field[filled] = next;
            if (filled < characters.length) {
                characters[filled] = (char) next;
            }
        }
        beyondAscii |= seen < 0;
        length = filled;
        return at;
    }

    @Override
    long bufferBytes() {
        return field.length + (long) Character.BYTES * characters.length;
    }

    @Override
    void endData() {
        if (literal) {
            throw malformed(format.csv() ? "a quote is never closed" : "the data ends in a backslash");
        }
        if (length > 0 || fieldIndex > 0) {
            add(ByteBuffer.wrap(new byte[] {'\n'}));
        }
        field = new byte[0];
        characters = new char[0];
    }

    private void add(byte next) {
        boolean secondHalfOfBreak = afterReturn && next == '\n';
        hasLineFeeds |= !literal && next == '\n';
        hasBareReturns |= afterReturn && !secondHalfOfBreak;
        afterReturn = false;
        if (hasLineFeeds && hasBareReturns) {
            // It is part of a value then, and would split that row in two.
            throw malformed(
                    "a carriage return that ends no line must be " + (format.csv() ? "quoted" : "written as \\r"));
        }
        if (secondHalfOfBreak) {
            return;
        }
        if (ended) {
            throw malformed("more follows the line \\. that ends the rows");
        }
        if (!literal && next == format.delimiter()) {
            endField();
        } else if (!literal && (next == '\n' || next == '\r')) {
            afterReturn = next == '\r';
            endLine();
        } else {
            boolean mark = next == (format.csv() ? format.quote() : '\\');
            marked |= mark;
            literal = format.csv() ? literal ^ mark : mark && !literal;
            if (length == field.length) {
                grow();
            }
            if (length < characters.length) {
                characters[length] = (char) next;
            }
            beyondAscii |= next < 0;
            field[length++] = next;
        }
    }

    private void grow() {
        if (field.length >= ColumnBatch.MAX_WRITE_BYTES) {
            throw tooLarge();
        }
        tellMemory(3L * field.length + (long) Character.BYTES * characters.length);
        field = Arrays.copyOf(field, 2 * field.length);
    }

    private void endLine() {
        if (fieldIndex == 0 && fieldIs(END_MARK)) {
            ended = true;
            length = 0;
            return;
        }
        endField();
        if (fieldIndex < columns.size() && !skipsLine()) {
            throw malformed("it has %s fields for %s columns".formatted(fieldIndex, columns.size()));
        }
        if (!inHeader) {
            rows.endRow();
        }
        inHeader = false;
        fieldIndex = 0;
    }

    private boolean skipsLine() {
        return inHeader && format.header() == CopyFormat.Header.PRESENT;
    }

    private void endField() {
        if (!skipsLine()) {
            if (fieldIndex == columns.size()) {
                throw malformed("it has more fields than the %s columns".formatted(columns.size()));
            }
            addValue(columns.get(fieldIndex));
        }
        fieldIndex++;
        length = 0;
        marked = false;
        beyondAscii = false;
    }

    private void addValue(ColumnBuilder column) {
        if (inHeader) {
            int count = decode();
            if (!new String(characters, 0, count)
                    .equalsIgnoreCase(column.column().name())) {
                throw malformed(
                        "the header does not name the column " + column.column().name());
            }
            return;
        }
        if (fieldIs(nullBytes)) {
            column.addNull();
            return;
        }
        int count = decode();
        try {
            switch (column.column().type().kind()) {
                case BLOB -> column.add(TextFormat.parseBytes(new String(characters, 0, count)));
                case BOOLEAN ->
                    column.addBoolean(BindParameters.parseBoolean(new String(characters, 0, count).strip()));
                case UUID -> {
                    char[] text = BARE_UUID
                            .matcher(new String(characters, 0, count))
                            .replaceFirst("$1-$2-$3-$4-$5")
                            .toCharArray();
                    rows.addText(column, text, 0, text.length);
                }
                case TIMESTAMP, TIMESTAMPTZ -> addTime(column, count);
                case INTEGER, BIGINT, REAL, DOUBLE, DECIMAL, DATE, TEXT -> rows.addText(column, characters, 0, count);
            }
        } catch (IllegalArgumentException e) {
            throw rows.invalidValue(column, String.valueOf(e.getMessage()));
        }
    }

    private void addTime(ColumnBuilder column, int count) {
        if (Microseconds.hasMorePlaces(CharBuffer.wrap(characters, 0, count))) {
            char[] text =
                    Microseconds.roundIso(new String(characters, 0, count)).toCharArray();
            rows.addText(column, text, 0, text.length);
        } else {
            rows.addText(column, characters, 0, count);
        }
    }

    private boolean fieldIs(byte[] text) {
        return length == text.length && Arrays.equals(field, 0, length, text, 0, text.length);
    }

    /** Puts the field's value into {@link #characters}, and returns its length. */
    private int decode() {
        if (!marked && !beyondAscii && length <= characters.length) {
            return length;
        }
        if (marked) {
            length = format.csv() ? unquote() : unescape();
        }
        if (characters.length < length) {
            tellMemory(field.length + (long) Character.BYTES * length);
            characters = new char[length];
        }
        for (int index = 0; index < length; index++) {
            if (field[index] < 0) {
                String text = FrontendMessage.decode(ByteBuffer.wrap(field, 0, length));
                text.getChars(0, text.length(), characters, 0);
                return text.length();
            }
            characters[index] = (char) field[index];
        }
        return length;
    }

    private int unquote() {
        int kept = 0;
        boolean quoted = false;
        int index = 0;
        while (index < length) {
            byte next = field[index++];
            if (next != format.quote()) {
                field[kept++] = next;
            } else if (quoted && index < length && field[index] == next) {
                field[kept++] = field[index++];
            } else {
                quoted = !quoted;
            }
        }
        return kept;
    }

    private int unescape() {
        int kept = 0;
        int index = 0;
        while (index < length) {
            if (field[index++] != '\\') {
                field[kept++] = field[index - 1];
                continue;
            }
            int radix = field[index] == 'x' ? 16 : 8;
            int first = radix == 16 ? index + 1 : index;
            int end = first;
            int value = 0;
            while (end < Math.min(length, index + 3) && Character.digit(field[end], radix) >= 0) {
                value = value * radix + Character.digit(field[end++], radix);
            }
            field[kept++] = (byte) (end > first ? value : Lexer.unescape((char) (field[index] & 0xFF)));
            index = end > first ? end : index + 1;
        }
        return kept;
    }
}
