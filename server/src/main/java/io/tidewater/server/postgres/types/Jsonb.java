package io.tidewater.server.postgres.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.tidewater.core.batch.JsonSyntax;
import io.tidewater.core.schema.Column;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A value of PostgreSQL's {@code jsonb}, in which the order of names, repeated names, spaces and exponents are gone. */
public sealed interface Jsonb {
    JsonFactory PARSERS = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(100_000)
                    .build())
            .build();

    /** Shorter names come first. */
    Comparator<String> ORDER_OF_NAMES = Comparator.comparing(
            name -> name.getBytes(UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    record Members(Map<String, Jsonb> values) implements Jsonb {}

    record Elements(List<Jsonb> values) implements Jsonb {}

    record Text(String value) implements Jsonb {}

    /** It keeps its scale, but equals the same number in another. */
    record Numeric(BigDecimal value) implements Jsonb {
        @Override
        public boolean equals(Object other) {
            return other instanceof Numeric(BigDecimal number) && value.compareTo(number) == 0;
        }

        @Override
        public int hashCode() {
            return value.stripTrailingZeros().hashCode();
        }
    }

    enum Word implements Jsonb {
        TRUE,
        FALSE,
        NULL
    }

    /** @throws IllegalArgumentException if the text is no such value */
    static Jsonb parse(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        String fault = new JsonSyntax(Column.Syntax.JSONB).faultIn(bytes, bytes.length);
        if (fault != null) {
            throw new IllegalArgumentException(fault);
        }
        try (JsonParser parser = PARSERS.createParser(text)) {
            parser.nextToken();
            return read(parser);
        } catch (IOException e) {
            throw new IllegalArgumentException("the text is not valid JSON: " + e.getMessage(), e);
        }
    }

    private static Jsonb read(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, Jsonb> members = new HashMap<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    members.put(name, read(parser));
                }
                yield new Members(members);
            }
            case START_ARRAY -> {
                List<Jsonb> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(read(parser));
                }
                yield new Elements(elements);
            }
            case VALUE_STRING -> new Text(parser.getText());
            case VALUE_TRUE -> Word.TRUE;
            case VALUE_FALSE -> Word.FALSE;
            case VALUE_NULL -> Word.NULL;
            default -> new Numeric(parser.getDecimalValue());
        };
    }

    /** As PostgreSQL writes it. */
    default String spelled() {
        StringBuilder out = new StringBuilder();
        write(out);
        return out.toString();
    }

    private void write(StringBuilder out) {
        switch (this) {
            case Members(Map<String, Jsonb> members) -> {
                int start = out.append('{').length();
                members.entrySet().stream()
                        .sorted(Map.Entry.comparingByKey(ORDER_OF_NAMES))
                        .forEach(member -> {
                            quote(member.getKey(), out.append(out.length() > start ? ", " : ""));
                            member.getValue().write(out.append(": "));
                        });
                out.append('}');
            }
            case Elements(List<Jsonb> elements) -> {
                int start = out.append('[').length();
                elements.forEach(element -> element.write(out.append(out.length() > start ? ", " : "")));
                out.append(']');
            }
            case Text(String value) -> quote(value, out);
            case Numeric(BigDecimal value) ->
                out.append(value.setScale(Math.max(0, value.scale())).toPlainString());
            case Word word -> out.append(word.name().toLowerCase(Locale.ROOT));
        }
    }

    private static void quote(String text, StringBuilder out) {
        out.append('"');
        for (int at = 0; at < text.length(); at++) {
            char next = text.charAt(at);
            int escape = "\"\\\b\f\n\r\t".indexOf(next);
            if (escape >= 0) {
                out.append('\\').append("\"\\bfnrt".charAt(escape));
            } else if (next < ' ') {
                out.append(String.format(Locale.ROOT, "\\u%04x", (int) next));
            } else {
                out.append(next);
            }
        }
        out.append('"');
    }

    default @Nullable Jsonb member(String name) {
        return this instanceof Members(Map<String, Jsonb> members) ? members.get(name) : null;
    }

    /** A negative index counts from the end. */
    default @Nullable Jsonb element(int index) {
        List<Jsonb> elements = this instanceof Elements(List<Jsonb> all) ? all : List.of();
        int place = index < 0 ? index + elements.size() : index;
        return place >= 0 && place < elements.size() ? elements.get(place) : null;
    }

    /** The operator {@code @>}, within a container. */
    default boolean contains(Jsonb part) {
        if (this instanceof Members(var members) && part instanceof Members(var wanted)) {
            return wanted.entrySet().stream().allMatch(entry -> {
                Jsonb own = members.get(entry.getKey());
                return own != null && own.contains(entry.getValue());
            });
        }
        if (this instanceof Elements(var elements) && part instanceof Elements(var wanted)) {
            return wanted.stream().allMatch(each -> elements.stream().anyMatch(own -> own.contains(each)));
        }
        return equals(part);
    }

    default boolean isScalar() {
        return !(this instanceof Members || this instanceof Elements);
    }
}
