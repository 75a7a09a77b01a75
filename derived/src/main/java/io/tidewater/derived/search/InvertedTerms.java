package io.tidewater.derived.search;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Terms in order, each with the documents and positions where it is used, in plain arrays. It never changes. */
final class InvertedTerms extends Terms {
    private final byte[] termBytes;
    private final int[] termStarts;
    private final int[] firstUses;
    private final long[] uses;
    private final int documentCount;

    /**
     * @param termStarts by term, and then the end of the last; so is {@code firstUses}
     * @param documentCount of the documents that have a word
     * @param uses a document's number in the upper half and a position in the lower, rising for each term
     */
    InvertedTerms(byte[] termBytes, int[] termStarts, int[] firstUses, long[] uses, int documentCount) {
        this.termBytes = termBytes;
        this.termStarts = termStarts;
        this.firstUses = firstUses;
        this.uses = uses;
        this.documentCount = documentCount;
    }

    @Override
    public TermsEnum iterator() {
        return new Cursor();
    }

    @Override
    public long size() {
        return termStarts.length - 1L;
    }

    @Override
    public long getSumTotalTermFreq() {
        return uses.length;
    }

    /** An upper bound. Lucene only weighs plans with it, and counts for itself when it writes. */
    @Override
    public long getSumDocFreq() {
        return uses.length;
    }

    @Override
    public int getDocCount() {
        return documentCount;
    }

    @Override
    public boolean hasFreqs() {
        return true;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPositions() {
        return true;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    private final class Cursor extends BaseTermsEnum {
        private final BytesRef current = new BytesRef(termBytes);
        private int term = -1;

        @Override
        public SeekStatus seekCeil(BytesRef wanted) {
            int low = 0;
            int high = (int) size();
            while (low < high) {
                int middle = (low + high) >>> 1;
                seekExact(middle);
                int order = current.compareTo(wanted);
                if (order == 0) {
                    return SeekStatus.FOUND;
                }
                low = order < 0 ? middle + 1 : low;
                high = order < 0 ? high : middle;
            }
            term = low - 1;
            return next() == null ? SeekStatus.END : SeekStatus.NOT_FOUND;
        }

        @Override
        public void seekExact(long number) {
            term = (int) number;
            current.offset = termStarts[term];
            current.length = termStarts[term + 1] - termStarts[term];
        }

        @Override
        public @Nullable BytesRef next() {
            if (term + 1 >= size()) {
                return null;
            }
            seekExact(term + 1L);
            return current;
        }

        @Override
        public BytesRef term() {
            return current;
        }

        @Override
        public long ord() {
            return term;
        }

        @Override
        public int docFreq() {
            int count = 1;
            for (int use = firstUses[term] + 1; use < firstUses[term + 1]; use++) {
                count += Long.signum((uses[use] >>> 32) - (uses[use - 1] >>> 32));
            }
            return count;
        }

        @Override
        public long totalTermFreq() {
            return (long) firstUses[term + 1] - firstUses[term];
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return new Uses(firstUses[term], firstUses[term + 1]);
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            return new SlowImpactsEnum(postings(null, flags));
        }
    }

    private final class Uses extends PostingsEnum {
        private final int count;
        private final int end;
        private int document = -1;
        private int frequency;
        private int nextUse;
        private int nextDocumentsUse;

        Uses(int start, int end) {
            this.count = end - start;
            this.end = end;
            this.nextDocumentsUse = start;
        }

        @Override
        public int nextDoc() {
            nextUse = nextDocumentsUse;
            if (nextUse == end) {
                document = NO_MORE_DOCS;
                return document;
            }
            document = (int) (uses[nextUse] >>> 32);
            do {
                nextDocumentsUse++;
            } while (nextDocumentsUse < end && uses[nextDocumentsUse] >>> 32 == document);
            frequency = nextDocumentsUse - nextUse;
            return document;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public int docID() {
            return document;
        }

        @Override
        public int freq() {
            return frequency;
        }

        @Override
        public int nextPosition() {
            return (int) uses[nextUse++];
        }

        @Override
        public int startOffset() {
            return -1;
        }

        @Override
        public int endOffset() {
            return -1;
        }

        @Override
        public @Nullable BytesRef getPayload() {
            return null;
        }

        @Override
        public long cost() {
            return count;
        }
    }
}
