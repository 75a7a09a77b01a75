package io.tidewater.derived.search;

import io.tidewater.spi.table.Stemming;
import java.util.List;
import org.apache.lucene.search.Query;

/** A parsed search. It never changes, so any thread may use it. */
final class Search {
    /** BM25's usual constants. */
    private static final double SATURATION = 1.2;

    private static final double LENGTH_WEIGHT = 0.75;
    private static final double TYPICAL_WORDS = 100;

    private final Stemming stemming;
    private final Clause clause;
    private final List<Clause.Leaf> sought;

    /** Fails with INVALID_SQL if the search is malformed. */
    Search(String text, Stemming stemming) {
        this.stemming = stemming;
        clause = SearchParser.parse(text, stemming);
        sought = clause.leaves(true).toList();
    }

    Query toQuery(String field) {
        return clause.toQuery(field);
    }

    /** The terms that add to a score. */
    List<Clause.Leaf> sought() {
        return sought;
    }

    boolean matches(String text) {
        return clause.matches(Words.of(text, stemming));
    }

    /**
     * BM25 without figures from other rows: with them, a cut that is read again after a merge would come out in another
     * order. A phrase weighs as much as its words, and a text that does not match gets 0.
     */
    double score(String text) {
        List<String> words = Words.of(text, stemming);
        if (!clause.matches(words)) {
            return 0;
        }
        double score = 0;
        for (Clause.Leaf leaf : sought) {
            int hits = 0;
            for (int index = 0; index < words.size(); index++) {
                hits += leaf.startsAt(words, index) ? 1 : 0;
            }
            score += scoreOf(leaf, hits, words.size());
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
