package io.tidewater.derived.search;

import io.tidewater.derived.piece.Candidates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.jspecify.annotations.Nullable;

/**
 * Passes over the hits of one piece whose score, going by the index alone, is sure to be too low. Their texts are never
 * read. A ceiling is added up just as a score is, so rounding cannot put it below one.
 */
final class ScoreCeilings implements Candidates {
    /** Each pattern takes a byte for each document. Those beyond this count as frequent everywhere. */
    private static final long MAX_COUNTED_BYTES = 4 << 20;

    /** How often a term is in a document, or more. The documents never fall from call to call. */
    private interface Counter {
        int atMost(int document) throws IOException;
    }

    private final IndexSegment split;
    private final List<Clause.Leaf> leaves;
    private final Candidates hits;
    private final BestHits best;
    private Counter @Nullable [] counters;
    private long countedBytes;

    ScoreCeilings(IndexSegment split, Search search, Candidates hits, BestHits best) {
        this.split = split;
        this.leaves = search.sought();
        this.hits = hits;
        this.best = best;
    }

    @Override
    public int collect(int firstRow, int rowCount, int[] rows) {
        int count = hits.collect(firstRow, rowCount, rows);
        if (count == 0 || best.wantsAll()) {
            return count;
        }
        try {
            Counter[] all = counters();
            int kept = 0;
            for (int index = 0; index < count; index++) {
                int document = firstRow + rows[index];
                int length = split.leastLength(document);
                double ceiling = 0;
                for (int leaf = 0; leaf < all.length; leaf++) {
                    ceiling += Search.scoreOf(leaves.get(leaf), all[leaf].atMost(document), length);
                }
                if (best.wantsScore(ceiling)) {
                    rows[kept++] = rows[index];
                }
            }
            return kept;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Counter[] counters() throws IOException {
        if (counters == null) {
            counters = new Counter[leaves.size()];
            for (int index = 0; index < counters.length; index++) {
                Clause.Leaf leaf = leaves.get(index);
                counters[index] = switch (leaf) {
                    case Clause.Phrase(List<String> words) -> rarestOf(words);
                    case Clause.Pattern pattern -> sumOf(pattern.toQuery(IndexSegment.FIELD));
                };
            }
        }
        return counters;
    }

    private Counter rarestOf(List<String> words) throws IOException {
        PostingsEnum[] all = new PostingsEnum[words.size()];
        for (int index = 0; index < all.length; index++) {
            all[index] = split.segment().postings(new Term(IndexSegment.FIELD, words.get(index)), PostingsEnum.FREQS);
            if (all[index] == null) {
                return _ -> 0;
            }
        }
        return document -> {
            int least = Integer.MAX_VALUE;
            for (PostingsEnum uses : all) {
                int found = uses.docID() < document ? uses.advance(document) : uses.docID();
                least = Math.min(least, found == document ? uses.freq() : 0);
            }
            return least;
        };
    }

    private Counter sumOf(MultiTermQuery query) throws IOException {
        countedBytes += split.segment().maxDoc();
        if (countedBytes > MAX_COUNTED_BYTES) {
            return _ -> Integer.MAX_VALUE;
        }
        byte[] counts = new byte[split.segment().maxDoc()];
        Terms terms = split.segment().terms(IndexSegment.FIELD);
        TermsEnum matching = terms == null ? TermsEnum.EMPTY : query.getTermsEnum(terms);
        for (PostingsEnum uses = null; matching.next() != null; ) {
            uses = matching.postings(uses, PostingsEnum.FREQS);
            while (uses.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                counts[uses.docID()] = (byte) Math.min(Byte.MAX_VALUE, counts[uses.docID()] + uses.freq());
            }
        }
        return document -> counts[document] == Byte.MAX_VALUE ? Integer.MAX_VALUE : counts[document];
    }
}
