package io.tidewater.derived.build;

import io.tidewater.derived.store.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which pieces to merge and to save.
 *
 * @param settleNanos a piece is left alone this long, so that cuts chosen just before it was made can use its neighbours
 * @param saveNanos a chain is saved once its oldest piece is this old
 * @param fullBytes merges aim at this size, and a piece of half of it is not merged again
 * @param longChain beyond this many unsaved pieces, even large ones are merged
 */
record MergePolicy(long settleNanos, long saveNanos, long fullBytes, int longChain) {
    private static final int CHAIN_FAN_IN = 10;
    private static final int SHORT_CHAIN = 24;

    /** Large pieces are pruned by block, so a read gains little from merging them before they are saved. */
    private static final long CHEAP_MERGE_BYTES = 4 << 20;

    /** Each tier of saved pieces is this many times larger than the last, and is merged when it has this many. */
    private static final int SAVED_FAN_IN = 6;

    private static final long FIRST_TIER_BYTES = 64 << 10;

    /** The start of the chain that should now be saved as one piece; often none of it. */
    List<Chain.Link> toSave(List<Chain.Link> chain, long @Nullable [] durable, long nowNanos) {
        int ready = settled(chain.subList(0, durablePrefix(chain, durable)), nowNanos);
        long bytes = 0;
        int count = 0;
        while (count < ready && bytes < fullBytes) {
            bytes += chain.get(count++).piece().sizeBytes();
        }
        boolean due =
                count > 0 && (bytes >= fullBytes || nowNanos - chain.getFirst().firstNanos() >= saveNanos);
        return due ? chain.subList(0, count) : List.of();
    }

    MergePolicy withoutWaiting() {
        return new MergePolicy(0, 0, fullBytes, longChain);
    }

    boolean hasDurableStart(List<Chain.Link> chain, long @Nullable [] durable) {
        return durablePrefix(chain, durable) > 0;
    }

    /** The run of unsaved pieces that stands for the least time, if the chain is long enough to slow reads. */
    List<Chain.Link> toMergeUnsaved(List<Chain.Link> chain, long @Nullable [] durable, long nowNanos) {
        if (chain.size() <= SHORT_CHAIN) {
            return List.of();
        }
        long maxBytes = chain.size() > longChain ? 2 * fullBytes : CHEAP_MERGE_BYTES;
        int durableCount = durablePrefix(chain, durable);
        List<Chain.Link> best = List.of();
        long fewestSteps = Long.MAX_VALUE;
        for (int end = settled(chain, nowNanos); end >= CHAIN_FAN_IN; end--) {
            List<Chain.Link> run = chain.subList(end - CHAIN_FAN_IN, end);
            long steps = run.stream().mapToLong(Chain.Link::steps).sum();
            long bytes =
                    run.stream().mapToLong(link -> link.piece().sizeBytes()).sum();
            // Joining durable rows to later ones would keep them from being saved.
            boolean straddles = end - CHAIN_FAN_IN < durableCount && durableCount < end;
            if (steps <= fewestSteps && bytes <= maxBytes && !straddles) {
                best = run;
                fewestSteps = steps;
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

    private int settled(List<Chain.Link> chain, long nowNanos) {
        return (int) chain.stream()
                .takeWhile(link -> nowNanos - link.lastNanos() >= settleNanos)
                .count();
    }

    private static int durablePrefix(List<Chain.Link> chain, long @Nullable [] durable) {
        if (durable == null) {
            return 0;
        }
        return (int) chain.stream()
                .takeWhile(link -> link.piece().ranges().liesWithin(durable))
                .count();
    }
}
