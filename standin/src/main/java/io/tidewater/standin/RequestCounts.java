package io.tidewater.standin;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** How many requests have come, by their verb and the shape of their key. Any thread may call. */
final class RequestCounts {
    private static final int MAX_KINDS = 1_000;

    /** A word with a digit, or of hexadecimal digits alone. */
    private static final Pattern NUMBER = Pattern.compile("\\b(\\w*\\d\\w*|[a-f]+)\\b");

    private final Map<String, Long> counts = new TreeMap<>();

    void add(Request request) {
        String kind;
        if (request.query().containsKey("list-type")) {
            kind = "LIST " + request.parameter("prefix");
        } else if (request.query().containsKey("delete")) {
            kind = "DELETE several";
        } else {
            kind = request.method() + " " + request.key();
        }
        add(NUMBER.matcher(kind).replaceAll("*"));
    }

    private synchronized void add(String kind) {
        counts.merge(counts.size() < MAX_KINDS || counts.containsKey(kind) ? kind : "other", 1L, Long::sum);
    }

    /** A line for each kind: its count, a space and its name. */
    synchronized String toText() {
        StringBuilder text = new StringBuilder();
        counts.forEach((kind, count) -> text.append(count + " " + kind + "\n"));
        return text.toString();
    }
}
