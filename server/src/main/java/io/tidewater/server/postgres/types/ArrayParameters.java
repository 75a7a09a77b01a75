package io.tidewater.server.postgres.types;

import io.tidewater.server.postgres.wire.SqlState;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the elements of a parameter that is an array of one dimension. */
public final class ArrayParameters {
    private static final Pattern ELEMENT = Pattern.compile(
            "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))(?:,|(}$))", Pattern.DOTALL);
    private static final Pattern PADDING = Pattern.compile("(?<!\\s)\\s++\\z");

    /** More than a statement can name once they are unrolled. An element can take two bytes in a message, and far more here. */
    private static final int MAX_ELEMENTS = 200_000;

    private ArrayParameters() {}

    public static void requireFew(long elements) {
        if (elements > MAX_ELEMENTS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "A statement's arrays can have at most %,d elements".formatted(MAX_ELEMENTS));
        }
    }

    static List<@Nullable Object> fromText(String text, Function<String, Object> parseElement) {
        List<@Nullable Object> elements = new ArrayList<>();
        Matcher element = ELEMENT.matcher(text).region(Math.min(1, text.length()), text.length());
        for (boolean last = text.equals("{}"); !last; last = element.group(3) != null) {
            if (!text.startsWith("{") || !element.find()) {
                throw SqlState.INVALID_TEXT.error("A parameter is not an array of one dimension");
            }
            // Only ASCII's spaces are padding. A driver does not quote an element for any other.
            requireFew(elements.size());
            String bare = element.group(2) == null
                    ? null
                    : PADDING.matcher(element.group(2)).replaceFirst("");
            elements.add(
                    bare == null
                            ? parseElement.apply(element.group(1).replaceAll("(?s)\\\\(.)", "$1"))
                            : bare.equalsIgnoreCase("null") ? null : parseElement.apply(bare));
        }
        return elements;
    }

    static List<@Nullable Object> fromBinary(PostgresType elementType, ByteBuffer in) {
        List<@Nullable Object> elements = new ArrayList<>();
        try {
            int dimensions = in.getInt();
            // Whether there are nulls, and the elements' type, are known without these two.
            in.getLong();
            int count = dimensions == 0 ? 0 : (int) (in.getLong() >> 32);
            while (dimensions == 1 && elements.size() < count) {
                requireFew(elements.size());
                int length = in.getInt();
                elements.add(length < 0 ? null : BinaryFormat.read(elementType, in.slice(in.position(), length)));
                in.position(in.position() + Math.max(0, length));
            }
            if (in.hasRemaining()) {
                throw new IllegalArgumentException();
            }
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException _) {
            throw SqlState.INVALID_BINARY.error("A parameter is not a binary array of one dimension");
        }
        return elements;
    }
}
