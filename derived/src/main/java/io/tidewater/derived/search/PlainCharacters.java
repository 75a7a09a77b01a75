package io.tidewater.derived.search;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;

/**
 * Steps through a text's code points, with the {@link SpacelessScripts#respell plain ones} in the place of each compatibility
 * form. It decodes a little at a time. One thread uses it.
 */
final class PlainCharacters {
    static final int END = -1;

    private final CharsetDecoder decoder =
            StandardCharsets.UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
    private final CharBuffer decoded = CharBuffer.allocate(256);
    private ByteBuffer bytes = ByteBuffer.allocate(0);

    /** What is left of the current character's plain form, from {@code formAt} on. */
    private String form = "";

    private int formAt;
    private int current = END;
    private int offset;
    private int decodedLength;

    void reset(MemorySegment utf8) {
        bytes = utf8.asByteBuffer();
        decoder.reset();
        decoded.limit(0);
        formAt = form.length();
        decodedLength = 0;
        advance();
    }

    int current() {
        return current;
    }

    /** The length, as a {@link String}, of the text up to the character that gave the last one passed. */
    int offset() {
        return offset;
    }

    void advance() {
        offset = decodedLength;
        if (formAt == form.length()) {
            current = decode();
            String plain = SpacelessScripts.respell(current);
            if (plain == null) {
                return;
            }
            form = plain;
            formAt = 0;
        }
        current = form.codePointAt(formAt);
        formAt += Character.charCount(current);
    }

    private int decode() {
        if (!decoded.hasRemaining()) {
            decoder.decode(bytes, decoded.clear(), true);
            if (!decoded.flip().hasRemaining()) {
                return END;
            }
        }
        int character = Character.codePointAt(decoded.array(), decoded.position(), decoded.limit());
        decoded.position(decoded.position() + Character.charCount(character));
        decodedLength += Character.charCount(character);
        return character;
    }
}
