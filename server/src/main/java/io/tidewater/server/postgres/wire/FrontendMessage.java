package io.tidewater.server.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One message from a client, read field by field. A field that the body does not hold is a protocol violation. */
public final class FrontendMessage {
    private static final char REPLACEMENT = 0xFFFD;

    private final char type;
    private final ByteBuffer body;

    FrontendMessage(char type, byte[] body) {
        this.type = type;
        this.body = ByteBuffer.wrap(body);
    }

    /** Refuses bytes that are not UTF-8, where {@code new String} would change them in silence. */
    public static String decode(ByteBuffer bytes) {
        String text = new String(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining(), UTF_8);
        if (text.indexOf(REPLACEMENT) < 0) {
            bytes.position(bytes.limit());
            return text;
        }
        try {
            return UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException _) {
            throw SqlState.BAD_ENCODING.error("The text is not valid UTF-8");
        }
    }

    public char type() {
        return type;
    }

    public int sizeBytes() {
        return body.limit();
    }

    public char letter() {
        return (char) (take(1).get() & 0xFF);
    }

    public int unsignedShort() {
        return take(2).getChar();
    }

    public int integer() {
        return take(4).getInt();
    }

    public String string() {
        int end = body.position();
        while (end < body.limit() && body.get(end) != 0) {
            end++;
        }
        ByteBuffer text = take(end - body.position());
        take(1);
        return decode(text);
    }

    /** Bytes that follow their length, where -1 stands for null. */
    public @Nullable ByteBuffer value() {
        int length = integer();
        return length == -1 ? null : take(length);
    }

    /** Elements that follow their count. */
    public <T> List<T> list(Supplier<T> element) {
        List<T> elements = new ArrayList<>();
        for (int left = unsignedShort(); left > 0; left--) {
            elements.add(element.get());
        }
        return elements;
    }

    public ByteBuffer rest() {
        return take(body.remaining());
    }

    public void end() {
        if (body.hasRemaining()) {
            throw malformed();
        }
    }

    private ByteBuffer take(int length) {
        if (length < 0 || length > body.remaining()) {
            throw malformed();
        }
        ByteBuffer taken = body.slice(body.position(), length);
        body.position(body.position() + length);
        return taken;
    }

    private PostgresException malformed() {
        return SqlState.PROTOCOL_VIOLATION.error("A message's fields do not fit its length");
    }
}
