package io.tidewater.lake.catalog;

import io.tidewater.lake.format.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The versions of a table that a node remembers, in the form that is saved. Each builds on the one before, so a file's
 * entry is there once.
 */
record VersionHistory(long incarnation, List<Step> steps) {
    /** @param turn its place among all the versions that the node has known */
    record Step(long turn, VersionDelta news) {}

    static VersionHistory of(long incarnation, NavigableMap<Long, KnownVersion> byTurn) {
        List<Step> steps = new ArrayList<>();
        Root base = null;
        for (Map.Entry<Long, KnownVersion> each : byTurn.entrySet()) {
            KnownVersion known = each.getValue();
            steps.add(new Step(each.getKey(), VersionDelta.between(base, known.root(), known::inMemory)));
            base = known.root();
        }
        return new VersionHistory(incarnation, steps);
    }

    NavigableMap<Long, KnownVersion> byTurn(ManifestCache cache) {
        NavigableMap<Long, KnownVersion> versions = new TreeMap<>();
        KnownVersion base = null;
        for (Step step : steps) {
            base = KnownVersion.recalled(step.news(), base, cache);
            versions.put(step.turn(), base);
        }
        return versions;
    }
}
