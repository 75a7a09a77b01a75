package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes the sign off the zeros and NaNs at every depth of a value, by its type as DESCRIBE spells it. */
final class Signs {
    private static final Pattern FLOATING = Pattern.compile("REAL|FLOAT|DOUBLE");
    private static final Pattern LIST = Pattern.compile("(?s)(.*)\\[(\\d*)]");
    private static final Pattern NESTED = Pattern.compile("(?s)(STRUCT|TUPLE|MAP)\\((.*)\\)");
    private static final Pattern FIELD = Pattern.compile("(?s)(?:\"((?:[^\"]|\"\")*+)\"|(\\S++)) (.*)");
    private static final Expr ELEMENT = Expr.Name.of("signed_element");

    private Signs() {}

    static boolean areIn(String type) {
        return !removed(ELEMENT, type).equals(ELEMENT);
    }

    static Expr removed(Expr value, String type) {
        if (FLOATING.matcher(type).matches()) {
            return Operator.CASE.of(
                    Expr.Call.of("isnan", value),
                    Expr.Cast.of(Expr.Literal.of("NaN"), type),
                    Expr.Call.of("+", value, Expr.Literal.of(0)));
        }
        Matcher list = LIST.matcher(type);
        if (list.matches()) {
            Expr elements = inElements(value, list.group(1));
            return list.group(2).isEmpty() || elements.equals(value) ? elements : Expr.Cast.of(elements, type);
        }
        Matcher nested = NESTED.matcher(type);
        if (!nested.matches()) {
            return value;
        }
        List<String> parts = split(nested.group(2));
        if (!nested.group(1).equals("MAP")) {
            return inFields(value, parts, nested.group(1).equals("STRUCT"));
        }
        Expr entries = Expr.Call.of("map_entries", value);
        Expr changed = inElements(entries, "STRUCT(key %s, value %s)".formatted(parts.getFirst(), parts.getLast()));
        return changed.equals(entries) ? value : Expr.Call.of("map_from_entries", changed);
    }

    private static Expr inElements(Expr list, String type) {
        Expr element = removed(ELEMENT, type);
        return element.equals(ELEMENT)
                ? list
                : Expr.Call.of("list_transform", list, Operator.LAMBDA.of(ELEMENT, element));
    }

    private static Expr inFields(Expr struct, List<String> parts, boolean areNamed) {
        List<Item> fields = new ArrayList<>();
        boolean changes = false;
        for (String part : parts) {
            Matcher named = FIELD.matcher(part);
            if (areNamed && !named.matches()) {
                return struct;
            }
            Expr field = Expr.Call.of("struct_extract_at", struct, Expr.Literal.of(fields.size() + 1));
            Expr changed = removed(field, areNamed ? named.group(3) : part);
            changes |= !changed.equals(field);
            fields.add(new Item(changed, areNamed ? nameOf(named) : ""));
        }
        Expr packed = Expr.Call.of(areNamed ? "struct_pack" : "row").withArguments(fields);
        return changes ? Operator.CASE.of(Operator.IS_NOT_NULL.of(struct), packed, Expr.Literal.NULL) : struct;
    }

    private static String nameOf(Matcher field) {
        return field.group(1) == null ? field.group(2) : field.group(1).replace("\"\"", "\"");
    }

    /** At the commas outside parentheses and quotes. */
    private static List<String> split(String types) {
        List<String> parts = new ArrayList<>();
        int start = 0;
        int depth = 0;
        char quote = 0;
        for (int at = 0; at < types.length(); at++) {
            char next = types.charAt(at);
            if (quote != 0 || next == '"' || next == '\'') {
                quote = quote == 0 ? next : quote == next ? 0 : quote;
            } else if (next == '(' || next == ')') {
                depth += next == '(' ? 1 : -1;
            } else if (next == ',' && depth == 0) {
                parts.add(types.substring(start, at).strip());
                start = at + 1;
            }
        }
        parts.add(types.substring(start).strip());
        return parts;
    }
}
