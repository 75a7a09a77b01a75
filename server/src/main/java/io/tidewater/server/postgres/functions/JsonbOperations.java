package io.tidewater.server.postgres.functions;

import io.tidewater.server.postgres.types.Jsonb;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Computes {@code pg_jsonb(operation, document, operand)}. All three and the result are text. */
final class JsonbOperations {
    private static final String AS_TEXT = " as text";
    private static final Pattern INDEX = Pattern.compile("\\s*[-+]?\\d{1,9}");

    private JsonbOperations() {}

    static @Nullable String apply(String operation, String text, String operand) {
        Jsonb document = Jsonb.parse(text);
        if (operation.endsWith(AS_TEXT)) {
            Jsonb part = partOf(operation.substring(0, operation.length() - AS_TEXT.length()), document, operand);
            return part instanceof Jsonb.Text(String value)
                    ? value
                    : part == null || part == Jsonb.Word.NULL ? null : part.spelled();
        }
        return switch (operation) {
            case "spelled" -> document.spelled();
            case "equals" -> String.valueOf(document.equals(Jsonb.parse(operand)));
            case "contains" -> String.valueOf(contains(document, Jsonb.parse(operand)));
            case "has" ->
                String.valueOf(document.member(operand) != null || contains(document, new Jsonb.Text(operand)));
            case "type" -> typeOf(document);
            case "length" -> {
                if (document instanceof Jsonb.Elements(List<Jsonb> elements)) {
                    yield String.valueOf(elements.size());
                }
                throw new IllegalArgumentException("jsonb_array_length needs an array");
            }
            case "number", "boolean" -> {
                if (document != Jsonb.Word.NULL && !typeOf(document).equals(operation)) {
                    throw new IllegalArgumentException("a jsonb %s is no %s".formatted(typeOf(document), operation));
                }
                yield document == Jsonb.Word.NULL ? null : document.spelled();
            }
            default -> {
                Jsonb part = partOf(operation, document, operand);
                yield part == null ? null : part.spelled();
            }
        };
    }

    private static @Nullable Jsonb partOf(String operation, Jsonb document, String operand) {
        return switch (operation) {
            case "member" -> document.member(operand);
            // PostgreSQL keeps a scalar as an array of one.
            case "element" ->
                (document.isScalar() ? new Jsonb.Elements(List.of(document)) : document)
                        .element(Integer.parseInt(operand));
            case "path" -> at(document, Jsonb.parse(operand));
            default -> throw new IllegalArgumentException("pg_jsonb has no operation " + operation);
        };
    }

    /** The path is an array of names and indexes, all of them strings. */
    private static @Nullable Jsonb at(Jsonb document, Jsonb path) {
        Jsonb part = document;
        for (int index = 0; part != null && path.element(index) != null; index++) {
            if (!(path.element(index) instanceof Jsonb.Text(String step))) {
                return null;
            }
            part = part instanceof Jsonb.Elements && INDEX.matcher(step).matches()
                    ? part.element(Integer.parseInt(step.strip()))
                    : part.member(step);
        }
        return part;
    }

    /** Only the outermost array contains a bare scalar. */
    private static boolean contains(Jsonb document, Jsonb part) {
        return document.contains(
                document instanceof Jsonb.Elements && part.isScalar() ? new Jsonb.Elements(List.of(part)) : part);
    }

    private static String typeOf(Jsonb value) {
        return switch (value) {
            case Jsonb.Members _ -> "object";
            case Jsonb.Elements _ -> "array";
            case Jsonb.Text _ -> "string";
            case Jsonb.Numeric _ -> "number";
            case Jsonb.Word word -> word == Jsonb.Word.NULL ? "null" : "boolean";
        };
    }
}
