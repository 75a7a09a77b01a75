package io.tidewater.derived.build;

import io.tidewater.derived.store.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which pieces to merge and to save.
 *
 * @param settleNanos a piece is left alone this long, so that cuts chosen just before it was made can use its neighbours
 * @param saveNanos a chain is saved once its oldest piece is this old, or later in a large cluster
 * @param manyRows that many rows are saved as soon in a large cluster as in a small one
 * @param fullBytes merges aim at this size, and a piece of half of it is not merged again
 * @param longChain beyond this many unsaved pieces, even large ones are merged
 */
record MergePolicy(long settleNanos, long saveNanos, long manyRows, long fullBytes, int longChain) {
    /** More leaders than these wait longer in proportion, so the saves of a stage grow with its rows and not with its nodes. */
    private static final int LEADERS_PER_INTERVAL = 20;

    private static final int CHAIN_FAN_IN = 10;
    static final int SHORT_CHAIN = 24;

    /** Large pieces are pruned by block, so a read gains little from merging them before they are saved. */
    private static final long CHEAP_MERGE_BYTES = 4 << 20;

    /** Each tier of saved pieces is this many times larger than the last, and is merged when it has this many. */
    private static final int SAVED_FAN_IN = 6;

    private static final long FIRST_TIER_BYTES = 64 << 10;

    /** Up to this many rows take about as long to read again as a saved piece does to open. */
    static final long FEW_ROWS = 4_096;

    /** With more stages than these, few rows wait longer in proportion. See journal/many-tables.md. */
    private static final int STAGES_PER_INTERVAL = 16;

    private static final int MAX_INTERVALS = 30;

    /** How long few rows wait to be saved on a node with this many views and indexes. It is 0 if no longer than others do. */
    long patienceNanos(int stages) {
        int intervals = Math.min(MAX_INTERVALS, Math.ceilDiv(stages, STAGES_PER_INTERVAL));
        return intervals > 1 ? intervals * saveNanos : 0;
    }

    /** How much longer these links are too small to be worth a save. Those from before a move never are. */
    long nanosToPutOff(List<UnsavedChain.Link> durable, long era, int stages, long nowNanos) {
        long patienceNanos = patienceNanos(stages);
        if (patienceNanos == 0
                || durable.isEmpty()
                || durable.stream().anyMatch(link -> link.series().era() != era)
                || UnsavedChain.sizeBytes(durable) > FIRST_TIER_BYTES
                || CatchUpRanges.rowsAtLeast(UnsavedChain.rangesOf(durable)) > FEW_ROWS) {
            return 0;
        }
        return Math.max(0, patienceNanos - (nowNanos - durable.getFirst().firstNanos()));
    }

    /**
     * The links that should now be saved as one piece; often none.
     *
     * @param era the current one. After a move the new leader waits for the pieces of the old, and a new replica lacks
     *     their rows, so those are saved at once
     */
    List<UnsavedChain.Link> toSave(
            List<UnsavedChain.Link> durable, long[] boundary, long era, int leaders, long nowNanos) {
        boolean isUrgent = durable.stream().anyMatch(link -> link.series().era() != era);
        List<UnsavedChain.Link> ready = UnsavedChain.followingOn(
                durable.stream()
                        .filter(link -> isUrgent || isSettled(link, nowNanos))
                        .toList(),
                boundary);
        long bytes = 0;
        for (int count = 1; count <= ready.size(); count++) {
            bytes += ready.get(count - 1).piece().sizeBytes();
            List<UnsavedChain.Link> full =
                    bytes < fullBytes ? List.of() : UnsavedChain.followingOn(ready.subList(0, count), boundary);
            if (!full.isEmpty()) {
                return full;
            }
        }
        if (ready.isEmpty() || ready.stream().anyMatch(link -> link.series().era() != era)) {
            return ready;
        }
        long intervals = CatchUpRanges.rowsAtLeast(UnsavedChain.rangesOf(ready)) >= manyRows
                ? 1
                : Math.ceilDiv(leaders, LEADERS_PER_INTERVAL);
        return nowNanos - ready.getFirst().firstNanos() >= intervals * saveNanos ? ready : List.of();
    }

    /** The run of unsaved pieces that stands for the least time, if the chain is long enough to slow reads. */
    List<UnsavedChain.Link> toMergeUnsaved(List<UnsavedChain.Link> chain, long @Nullable [] durable, long nowNanos) {
        if (chain.size() <= SHORT_CHAIN) {
            return List.of();
        }
        long maxBytes = chain.size() > longChain ? 2 * fullBytes : CHEAP_MERGE_BYTES;
        List<UnsavedChain.Link> best = List.of();
        long fewestSteps = Long.MAX_VALUE;
        for (List<UnsavedChain.Link> series : chain.stream()
                .collect(Collectors.groupingBy(UnsavedChain.Link::series))
                .values()) {
            int durableCount = durablePrefix(series, durable);
            int settled = (int)
                    series.stream().takeWhile(link -> isSettled(link, nowNanos)).count();
            for (int end = settled; end >= CHAIN_FAN_IN; end--) {
                List<UnsavedChain.Link> run = series.subList(end - CHAIN_FAN_IN, end);
                long steps = run.stream().mapToLong(UnsavedChain.Link::steps).sum();
                // Joining durable rows to later ones would keep them from being saved.
                boolean straddles = end - CHAIN_FAN_IN < durableCount && durableCount < end;
                if (steps <= fewestSteps && UnsavedChain.sizeBytes(run) <= maxBytes && !straddles) {
                    best = run;
                    fewestSteps = steps;
                }
            }
        }
        return best;
    }

    /** The oldest saved pieces of the lowest tier that is full. */
    List<Manifest.Entry> toMergeSaved(List<Manifest.Entry> pieces) {
        Map<Integer, List<Manifest.Entry>> tiers = new TreeMap<>();
        for (Manifest.Entry piece : pieces) {
            if (piece.sizeBytes() < fullBytes / 2) {
                tiers.computeIfAbsent(tier(piece.sizeBytes()), _ -> new ArrayList<>())
                        .add(piece);
            }
        }
        for (List<Manifest.Entry> tier : tiers.values()) {
            long bytes = 0;
            for (int count = 1; count <= tier.size(); count++) {
                bytes += tier.get(count - 1).sizeBytes();
                if (count == SAVED_FAN_IN || bytes >= fullBytes) {
                    return tier.subList(0, count);
                }
            }
        }
        return List.of();
    }

    private static int tier(long sizeBytes) {
        int tier = 0;
        for (long limit = FIRST_TIER_BYTES; sizeBytes > limit; limit *= SAVED_FAN_IN) {
            tier++;
        }
        return tier;
    }

    private boolean isSettled(UnsavedChain.Link link, long nowNanos) {
        return nowNanos - link.lastNanos() >= settleNanos;
    }

    private static int durablePrefix(List<UnsavedChain.Link> chain, long @Nullable [] durable) {
        if (durable == null) {
            return 0;
        }
        return (int) chain.stream()
                .takeWhile(link -> link.piece().ranges().liesWithin(durable))
                .count();
    }
}
