package io.tidewater.server.postgres.types;

import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the elements of a parameter that is an array of one dimension. */
public final class ArrayParameters {
    /** The opening, which may name the bounds, as in <code>[0:1]={</code>. Only ASCII's spaces are padding. */
    private static final Pattern OPENING =
            Pattern.compile("\\s*+(?:\\[(?:([-+]?\\d{1,9}):)?([-+]?\\d{1,9})]\\s*+=\\s*+)?\\{\\s*+(}\\s*+\\z)?");

    /** A quoted element or a bare one, which ends before its padding. In both, a backslash keeps the next character. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|((?:\\s*+(?:[^\"\\\\{},\\s]++|\\\\.))++))\\s*+(?:,|(}\\s*+\\z))",
            Pattern.DOTALL);

    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    /** More than a statement can name once they are unrolled. An element can take two bytes in a message, and far more here. */
    private static final int MAX_ELEMENTS = 200_000;

    private ArrayParameters() {}

    public static void requireFew(long elements) {
        if (elements > MAX_ELEMENTS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    String.format(Locale.ROOT, "A statement's arrays can have at most %,d elements", MAX_ELEMENTS));
        }
    }

    static boolean mayBeArray(String text) {
        return OPENING.matcher(text).lookingAt();
    }

    static List<@Nullable Object> fromText(String text, Function<String, Object> parseElement) {
        Matcher opening = OPENING.matcher(text);
        if (!opening.lookingAt()) {
            throw notAnArray();
        }
        List<@Nullable Object> elements = new ArrayList<>();
        Matcher element = ELEMENT.matcher(text).region(opening.end(), text.length());
        for (boolean last = opening.group(3) != null; !last; last = element.group(3) != null) {
            if (!element.find()) {
                throw notAnArray();
            }
            requireFew(elements.size());
            String bare = element.group(2);
            elements.add(
                    "null".equalsIgnoreCase(bare)
                            ? null
                            : parseElement.apply(ESCAPE.matcher(bare == null ? element.group(1) : bare)
                                    .replaceAll("$1")));
        }
        if (opening.group(2) != null) {
            requireFirstIndex(opening.group(1) == null ? 1 : Integer.parseInt(opening.group(1)));
            if (Integer.parseInt(opening.group(2)) != elements.size()) {
                throw notAnArray();
            }
        }
        return elements;
    }

    /** A list cannot keep another, and its subscripts would then give other elements. */
    private static void requireFirstIndex(int lowerBound) {
        if (lowerBound != 1) {
            throw SqlState.NOT_SUPPORTED.error("An array's first index must be 1");
        }
    }

    private static PostgresException notAnArray() {
        return SqlState.INVALID_TEXT.error("A parameter is not an array of one dimension");
    }

    static List<@Nullable Object> fromBinary(PostgresType elementType, ByteBuffer in) {
        List<@Nullable Object> elements = new ArrayList<>();
        try {
            int dimensions = in.getInt();
            // Whether there are nulls shows in the elements.
            in.getInt();
            if (in.getInt() != elementType.oid()) {
                throw SqlState.INVALID_BINARY.error("A binary array's elements must be " + elementType.displayName());
            }
            int count = dimensions == 0 ? 0 : in.getInt();
            int lowerBound = dimensions == 0 ? 1 : in.getInt();
            requireFirstIndex(count == 0 ? 1 : lowerBound);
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
