package io.tidewater.server.format;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Gives the very bytes of a value that a parser reads from this stream, so that no digit changes and nothing is spelled anew. */
public final class RawValues extends FilterInputStream {
    /** A parser has read a number whole when it tells of it. It takes none of over 1,000 digits. */
    private static final int LOOKAHEAD_BYTES = 1_024;

    private byte[] kept = new byte[0];
    private int keptBytes;
    /** The place in the stream of the first byte that is kept. */
    private long keptFrom;

    private boolean keepsAll;

    public RawValues(InputStream source) {
        super(source);
    }

    /** Takes the value at the parser's token, and leaves the parser at its last. The bytes last until the parser moves on. */
    public MemorySegment take(JsonParser parser) throws IOException {
        long from = parser.currentTokenLocation().getByteOffset();
        if (from < 0) {
            throw new JsonParseException(parser, "a column of JSON needs the text in UTF-8");
        }
        keepsAll = true;
        parser.skipChildren().finishToken();
        long to = parser.currentLocation().getByteOffset();
        keepsAll = false;
        return MemorySegment.ofArray(kept).asSlice(from - keptFrom, to - from);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        int dropped = keepsAll ? 0 : Math.max(0, keptBytes - LOOKAHEAD_BYTES);
        if (count > 0) {
            System.arraycopy(kept, dropped, kept, 0, dropped == 0 ? 0 : keptBytes - dropped);
            keptFrom += dropped;
            keptBytes -= dropped;
            if (kept.length < keptBytes + count) {
                kept = Arrays.copyOf(kept, 2 * (keptBytes + count));
            }
            System.arraycopy(buffer, offset, kept, keptBytes, count);
            keptBytes += count;
        }
        return count;
    }
}
