package io.tidewater.control.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Finds broken network links from the nodes' reports. A node <em>suspects</em> a replica peer that has stopped
 * answering it. That peer may only be short of CPU, so a link counts as broken only once a suspicion has lasted:
 * briefly if both ends have it, and for seconds if only one has.
 */
final class BrokenLinkDetector {
    /** A broken link silences both its ends, so when both say so it is soon believed. */
    private static final long MUTUAL_MILLIS = 250;

    /** When only one end says so, the other's log is standing still. Most often it is short of CPU and soon goes on. */
    private static final long ONE_SIDED_MILLIS = 3_000;

    /** By reporter, its suspects and when it first named each. */
    private final Map<String, Map<String, Long>> byReporter = new HashMap<>();

    /** Replaces what the reporter said before, and returns the suspects that are new. */
    List<String> replace(String reporter, List<String> suspects, long nowMillis) {
        Map<String, Long> before = byReporter.getOrDefault(reporter, Map.of());
        Map<String, Long> after = new HashMap<>();
        List<String> fresh = new ArrayList<>();
        for (String suspect : suspects) {
            after.put(suspect, before.getOrDefault(suspect, nowMillis));
            if (!before.containsKey(suspect)) {
                fresh.add(suspect);
            }
        }
        byReporter.compute(reporter, (_, _) -> after.isEmpty() ? null : after);
        return fresh;
    }

    void forgetSaidBy(String reporter) {
        byReporter.remove(reporter);
    }

    void forgetSaidOf(String suspect) {
        byReporter.values().forEach(suspects -> suspects.remove(suspect));
    }

    boolean isEmpty() {
        return byReporter.isEmpty();
    }

    /** Whether the link between them was already known to be broken at this time. */
    boolean wasBroken(String nodeId, String otherId, long atMillis) {
        long one = ageMillis(nodeId, otherId, atMillis);
        long other = ageMillis(otherId, nodeId, atMillis);
        return Math.max(one, other) >= (Math.min(one, other) >= 0 ? MUTUAL_MILLIS : ONE_SIDED_MILLIS);
    }

    /** For each node, the nodes to which its link is broken, among those that it suspects or that suspect it. */
    Map<String, Set<String>> brokenLinks(BiPredicate<String, String> areDisconnected) {
        Map<String, Set<String>> brokenLinks = new HashMap<>();
        byReporter.forEach((reporter, suspects) -> {
            for (String suspect : suspects.keySet()) {
                if (areDisconnected.test(reporter, suspect)) {
                    brokenLinks.computeIfAbsent(reporter, _ -> new HashSet<>()).add(suspect);
                    brokenLinks.computeIfAbsent(suspect, _ -> new HashSet<>()).add(reporter);
                }
            }
        });
        return brokenLinks;
    }

    /** Negative if there was no such suspicion then. */
    private long ageMillis(String reporter, String suspect, long atMillis) {
        Long sinceMillis = byReporter.getOrDefault(reporter, Map.of()).get(suspect);
        return sinceMillis == null ? -1 : atMillis - sinceMillis;
    }
}
