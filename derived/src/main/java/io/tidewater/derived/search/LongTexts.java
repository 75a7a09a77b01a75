package io.tidewater.derived.search;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Piece;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;

/**
 * Inverting a text takes many times its size, so a very long one is indexed under {@link #TERM} alone. This tests those texts
 * themselves, and leaves all others to the index.
 */
final class LongTexts implements Candidates {
    /** No word has a control character. */
    static final String TERM = "\u0001";

    private static final int MAX_INDEXED_BYTES = 128 << 10;

    private final Piece piece;
    private final int textFieldId;
    private final Search search;
    private final Candidates indexed;
    private final Candidates unindexed;
    private int block;

    LongTexts(Piece piece, int textFieldId, Search search, Candidates indexed) {
        this.piece = piece;
        this.textFieldId = textFieldId;
        this.search = search;
        this.indexed = indexed;
        this.unindexed = in(piece);
    }

    static Candidates in(Piece piece) {
        return IndexSegment.of(piece).find(new TermQuery(new Term(IndexSegment.FIELD, TERM)));
    }

    static boolean includes(MemorySegment text) {
        return text.byteSize() > MAX_INDEXED_BYTES;
    }

    @Override
    public int collect(int firstRow, int rowCount, int[] rows) {
        int longCount = unindexed.collect(firstRow, rowCount, rows);
        if (longCount == 0) {
            return indexed.collect(firstRow, rowCount, rows);
        }
        int[] others = new int[rowCount];
        BitSet hits = new BitSet();
        for (int index = indexed.collect(firstRow, rowCount, others); index-- > 0; ) {
            hits.set(others[index]);
        }
        ColumnVector texts = textsFrom(firstRow);
        for (int index = 0; index < longCount; index++) {
            hits.set(rows[index], search.matches(texts.sliceAt(rows[index])));
        }
        int[] found = hits.stream().toArray();
        System.arraycopy(found, 0, rows, 0, found.length);
        return found.length;
    }

    private ColumnVector textsFrom(int firstRow) {
        while (piece.blocks().get(block).firstRow() < firstRow) {
            block++;
        }
        ColumnBatch batch = piece.read(block);
        return batch.column(batch.indexOf(textFieldId));
    }
}
