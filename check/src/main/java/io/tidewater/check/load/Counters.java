package io.tidewater.check.load;

import io.tidewater.check.history.Event.Counted;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Records one node's counters of short reads, which show by what path the lookups were answered. */
final class Counters {
    private static final Pattern COUNTER =
            Pattern.compile("^tidewater_((?:short_reads|mirror|trip)\\w*_total) (\\S+)$", Pattern.MULTILINE);

    private final CheckSession session;
    private final String node;
    private final Map<String, Long> last = new HashMap<>();

    Counters(CheckSession session, String node) {
        this.session = session;
        this.node = node;
    }

    void step() {
        Map<String, Long> rises = new TreeMap<>();
        COUNTER.matcher(session.http.page(node, "/metrics").orElse(""))
                .results()
                .forEach(line -> {
                    long value = (long) Double.parseDouble(line.group(2));
                    long before = last.getOrDefault(line.group(1), 0L);
                    last.put(line.group(1), value);
                    // A node that restarts counts from 0 again.
                    rises.put(line.group(1), value < before ? value : value - before);
                });
        if (!rises.isEmpty()) {
            session.history.record(new Counted(node, rises));
        }
    }
}
