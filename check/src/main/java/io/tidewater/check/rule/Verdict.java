package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Labels;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a history amounts to: its violations, and counts that show how much it put to the test. */
public final class Verdict {
    private static final int EXAMPLES_PER_RULE = 5;
    private static final int EXAMPLE_CHARACTERS = 2_500;

    private final Map<String, Long> violations = new TreeMap<>();
    private final Map<String, List<String>> examples = new TreeMap<>();
    private final Map<String, Map<String, Long>> counts = new TreeMap<>();
    private final Map<String, Long> counters = new TreeMap<>();
    private long operations;
    private long lookups;
    private long unjudged;
    private long lastMicros;
    private boolean finished;

    Verdict() {}

    /** How often each rule was broken, for those that were. */
    public Map<String, Long> violations() {
        return violations;
    }

    public void print(PrintWriter out) {
        counts.forEach((kind, outcomes) -> out.printf("%-24s %s%n", kind, outcomes));
        if (lookups > 0 && !counters.isEmpty()) {
            out.printf(
                    Locale.ROOT,
                    "%nOf %,d lookups, mirrors answered about %s%% and trips %s%%. The nodes counted %s%n",
                    lookups,
                    100 * counters.getOrDefault(Event.Counted.MIRRORED, 0L) / lookups,
                    100 * counters.getOrDefault(Event.Counted.BY_TRIP, 0L) / lookups,
                    counters);
        }
        examples.forEach((rule, lines) -> {
            out.printf(Locale.ROOT, "%nVIOLATED: %s, %,d times%n", rule, violations.get(rule));
            lines.forEach(line -> out.println("  " + line));
        });
        out.printf(
                Locale.ROOT,
                "%n%,d s%s, %,d operations (%,d too close to an era's end to compare with the table), %,d violations%n",
                lastMicros / 1_000_000,
                finished ? "" : " of an unfinished run",
                operations,
                unjudged,
                violations.values().stream().mapToLong(Long::longValue).sum());
    }

    void add(String rule, String what, @Nullable Entry evidence) {
        if (violations.merge(rule, 1L, Long::sum) <= EXAMPLES_PER_RULE) {
            String line = evidence == null ? what : what + "\n    at " + evidence.toJson();
            examples.computeIfAbsent(rule, _ -> new ArrayList<>())
                    .add(line.substring(0, Math.min(line.length(), EXAMPLE_CHARACTERS)));
        }
    }

    void count(Entry entry, boolean covered) {
        lastMicros = entry.micros();
        switch (entry.event()) {
            case Event.Exchange exchange -> {
                operations++;
                unjudged += !covered && exchange.call().succeeded() ? 1 : 0;
                lookups += exchange instanceof Event.Lookup && exchange.call().succeeded() ? 1 : 0;
                count(Labels.kindOf(exchange), Labels.outcomeOf(exchange));
            }
            case Event.Fault fault -> count("faults", fault.name());
            case Event.Counted counted ->
                counted.rises().forEach((name, rise) -> counters.merge(name, rise, Long::sum));
            case Event.Finished _ -> finished = true;
            default -> {}
        }
    }

    private void count(String kind, String outcome) {
        counts.computeIfAbsent(kind, _ -> new TreeMap<>()).merge(outcome, 1L, Long::sum);
    }
}
