package io.tidewater.server.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.server.postgres.types.RowEncoder;
import java.util.Arrays;
import java.util.List;

/** Writes rows as the lines of a COPY, into buffers on the heap. */
public final class CopyEncoder {
    private static final byte[] END_MARK = {'\\', '.'};

    private final CopyFormat format;
    private final byte[] nullBytes;
    private final boolean[] special = new boolean[256];

    public CopyEncoder(CopyFormat format) {
        this.format = format;
        nullBytes = format.nullText().getBytes(UTF_8);
        ("\r\n" + format.delimiter() + (format.csv() ? String.valueOf(format.quote()) : "\\\t"))
                .chars()
                .forEach(c -> special[c] = true);
    }

    public boolean hasHeader() {
        return format.header() != CopyFormat.Header.NONE;
    }

    public void writeHeader(List<ResultColumn> columns, ByteBuf out) {
        for (int index = 0; index < columns.size(); index++) {
            int start = out.writerIndex();
            ByteBufUtil.writeUtf8(out, columns.get(index).name());
            protect(start, out);
            out.writeByte(index == columns.size() - 1 ? '\n' : format.delimiter());
        }
    }

    public void write(RowEncoder texts, ColumnVector[] vectors, int row, ByteBuf out) {
        for (int index = 0; index < vectors.length; index++) {
            if (vectors[index].isNull(row)) {
                out.writeBytes(nullBytes);
            } else {
                int start = out.writerIndex();
                texts.writeValue(index, vectors[index], row, out);
                protect(start, out);
            }
            out.writeByte(index == vectors.length - 1 ? '\n' : format.delimiter());
        }
    }

    /** Quotes or escapes the value that was just written, if it could be taken for anything else. */
    private void protect(int start, ByteBuf out) {
        byte[] bytes = out.array();
        int from = out.arrayOffset() + start;
        int to = out.arrayOffset() + out.writerIndex();
        boolean plain = !Arrays.equals(bytes, from, to, nullBytes, 0, nullBytes.length)
                && !Arrays.equals(bytes, from, to, END_MARK, 0, END_MARK.length);
        for (int index = from; plain && index < to; index++) {
            plain = !special[bytes[index] & 0xFF];
        }
        if (plain) {
            return;
        }
        byte[] value = Arrays.copyOfRange(bytes, from, to);
        out.writerIndex(start);
        if (format.csv()) {
            quote(value, out);
        } else {
            escape(value, out);
        }
    }

    private void quote(byte[] value, ByteBuf out) {
        out.writeByte(format.quote());
        for (byte next : value) {
            if (next == format.quote()) {
                out.writeByte(next);
            }
            out.writeByte(next);
        }
        out.writeByte(format.quote());
    }

    private void escape(byte[] value, ByteBuf out) {
        for (byte next : value) {
            if (special[next & 0xFF]) {
                out.writeByte('\\');
            }
            int control = "\n\r\t".indexOf(next);
            out.writeByte(control < 0 ? next : "nrt".charAt(control));
        }
    }
}
