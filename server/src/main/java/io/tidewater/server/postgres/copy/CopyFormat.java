package io.tidewater.server.postgres.copy;

import io.netty.buffer.ByteBuf;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.wire.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** How one COPY spells its rows. */
public record CopyFormat(boolean binary, boolean csv, char delimiter, char quote, String nullText, Header header) {
    /** The signature, no flags, and no extension. */
    static final byte[] BINARY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

    private static final Set<String> OPTIONS =
            Set.of("format", "delimiter", "null", "header", "quote", "escape", "encoding");

    enum Header {
        NONE,
        PRESENT,
        /** It must name the columns in their order. */
        MATCH
    }

    /** An option that would not be obeyed is refused. */
    public static CopyFormat of(Map<String, String> options) {
        options.keySet().forEach(name -> require(OPTIONS.contains(name), "the option " + name));
        String format = options.getOrDefault("format", "text").toLowerCase(Locale.ROOT);
        boolean csv = format.equals("csv");
        boolean binary = format.equals("binary");
        require(csv || binary || format.equals("text"), "the format %s; use text, csv or binary".formatted(format));
        require(!binary || options.size() == 1, "options beside the binary format");
        require(options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8"), "an encoding other than UTF8");
        require(csv || !(options.containsKey("quote") || options.containsKey("escape")), "quotes outside CSV");
        char delimiter = character(options, "delimiter", csv ? ',' : '\t');
        char quote = character(options, "quote", '"');
        require(character(options, "escape", quote) == quote, "an ESCAPE that differs from QUOTE");
        require(
                csv
                        ? delimiter != quote
                        : delimiter != '\\' && delimiter != '.' && !Character.isLetterOrDigit(delimiter),
                "this delimiter");
        String nullText = options.getOrDefault("null", csv ? "" : "\\N");
        require(
                nullText.chars().noneMatch(c -> c == delimiter || c == '\n' || c == '\r' || (csv && c == quote)),
                "a NULL that holds the delimiter, a quote or a line break");
        return new CopyFormat(binary, csv, delimiter, quote, nullText, header(options.getOrDefault("header", "false")));
    }

    /** Writes the header if it is due. */
    public static ByteBuf withBinaryHeader(ByteBuf out, boolean isDue) {
        return isDue ? out.writeBytes(BINARY_HEADER) : out;
    }

    private static Header header(String text) {
        if (text.equalsIgnoreCase("match")) {
            return Header.MATCH;
        }
        try {
            return BindParameters.parseBoolean(text) ? Header.PRESENT : Header.NONE;
        } catch (IllegalArgumentException _) {
            throw SqlState.INVALID_VALUE.error("HEADER must be true, false or match");
        }
    }

    private static char character(Map<String, String> options, String name, char otherwise) {
        String text = options.getOrDefault(name, String.valueOf(otherwise));
        require(text.matches("[\\x01-\\x7F&&[^\\r\\n]]"), "a %s other than one ASCII character".formatted(name));
        return text.charAt(0);
    }

    private static void require(boolean holds, String what) {
        if (!holds) {
            throw SqlState.NOT_SUPPORTED.error("COPY does not support " + what);
        }
    }
}
