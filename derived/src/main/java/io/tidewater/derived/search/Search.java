package io.tidewater.derived.search;

import io.tidewater.spi.table.Stemming;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;

/** A parsed search. It never changes, so any thread may use it. */
final class Search {
    /** BM25's usual constants. */
    private static final double SATURATION = 1.2;

    private static final double LENGTH_WEIGHT = 0.75;
    private static final double TYPICAL_WORDS = 100;

    private static final int MAX_SIFTED_BYTES = 64 << 10;
    private static final int MAX_SIFTED_LEAVES = 16;

    private final Stemming stemming;
    private final Clause clause;
    private final List<Clause.Leaf> sought;

    /** The sought terms, and then those that must be absent. */
    private final List<Clause.Leaf> leaves;

    private final int longestLeaf;

    /** @param hits by leaf, how often the text has it */
    private record Tally(int[] hits, int wordCount) {}

    /** Fails with INVALID_SQL if the search is malformed. */
    Search(String text, Stemming stemming) {
        this.stemming = stemming;
        clause = SearchParser.parse(text, stemming);
        sought = clause.leaves(true).toList();
        leaves = Stream.concat(sought.stream(), clause.leaves(false)).toList();
        longestLeaf = leaves.stream().mapToInt(Clause.Leaf::wordCount).max().orElseThrow();
    }

    Query toQuery(String field) {
        return clause.toQuery(field);
    }

    /** The terms that add to a score. */
    List<Clause.Leaf> sought() {
        return sought;
    }

    boolean matches(MemorySegment text) {
        return lacksEveryLeaf(text) ? clause.matches(_ -> false) : matches(tally(text));
    }

    /** Most texts do, and looking for a string is many times quicker than going through words. False if it cannot tell. */
    private boolean lacksEveryLeaf(MemorySegment text) {
        if (stemming != Stemming.NONE || text.byteSize() > MAX_SIFTED_BYTES || leaves.size() > MAX_SIFTED_LEAVES) {
            return false;
        }
        byte[] bytes = text.toArray(ValueLayout.JAVA_BYTE);
        int allBits = 0;
        for (byte next : bytes) {
            allBits |= next;
        }
        // Only in ASCII is a word's folded form just its small letters.
        if (allBits < 0) {
            return false;
        }
        String small = new String(bytes, StandardCharsets.US_ASCII).toLowerCase(Locale.ROOT);
        for (Clause.Leaf leaf : leaves) {
            if (small.contains(leaf.requiredText())) {
                return false;
            }
        }
        return true;
    }

    private boolean matches(Tally tally) {
        return clause.matches(leaf -> tally.hits[leaves.indexOf(leaf)] > 0);
    }

    /** It keeps only the last few words, since a text may have millions. */
    private Tally tally(MemorySegment text) {
        int[] hits = new int[leaves.size()];
        int wordCount = 0;
        List<String> last = new ArrayList<>();
        for (WordTokenizer words = new WordTokenizer(stemming).reset(text); words.next(); wordCount++) {
            if (last.size() == 2 * longestLeaf) {
                last.subList(0, longestLeaf).clear();
            }
            last.add(words.word());
            for (int leaf = 0; leaf < hits.length; leaf++) {
                hits[leaf] += leaves.get(leaf).ends(last) ? 1 : 0;
            }
        }
        return new Tally(hits, wordCount);
    }

    /**
     * BM25 without figures from other rows: with them, a cut that is read again after a merge would come out in another
     * order. A phrase weighs as much as its words, and a text that does not match gets 0.
     */
    double score(MemorySegment text) {
        Tally tally = tally(text);
        if (!matches(tally)) {
            return 0;
        }
        double score = 0;
        for (int leaf = 0; leaf < sought.size(); leaf++) {
            score += scoreOf(sought.get(leaf), tally.hits[leaf], tally.wordCount);
        }
        return score;
    }

    /** One term's part of a score. It rises with the hits and falls with the text's length. */
    static double scoreOf(Clause.Leaf leaf, int hits, int length) {
        double damping = SATURATION * (1 - LENGTH_WEIGHT + LENGTH_WEIGHT * length / TYPICAL_WORDS);
        return (double) leaf.wordCount() * hits * (SATURATION + 1) / (hits + damping);
    }

    String snippet(String text) {
        return Snippet.of(text, stemming, sought);
    }
}
