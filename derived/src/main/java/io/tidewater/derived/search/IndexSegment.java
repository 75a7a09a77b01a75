package io.tidewater.derived.search;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Piece;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;

/**
 * The index inside a piece: one Lucene segment, whose document numbers are the piece's row numbers. A small piece that is
 * not saved yet has a {@link HeapIndex} in its place.
 */
final class IndexSegment implements Closeable {
    static final String FIELD = "text";

    /** The section with each row's number of words. */
    static final String LENGTHS = "lengths";

    private final Closeable opened;
    private final LeafReader segment;
    private final MemorySegment lengths;
    private final IndexSearcher searcher;

    private IndexSegment(Closeable opened, LeafReader segment, MemorySegment lengths) {
        this.opened = opened;
        this.segment = segment;
        this.lengths = lengths;
        this.searcher = new IndexSearcher(segment);
        searcher.setQueryCache(null);
    }

    static IndexSegment of(HeapIndex heapIndex) {
        return new IndexSegment(heapIndex, heapIndex, MemorySegment.ofArray(heapIndex.lengths()));
    }

    /** It belongs to the piece, which must have rows. */
    static IndexSegment of(Piece piece) {
        return piece.attachment(IndexSegment.class, IndexSegment::open);
    }

    private static IndexSegment open(Piece piece) {
        Map<String, MemorySegment> sections = piece.sections();
        MemorySegment lengths = Objects.requireNonNull(sections.remove(LENGTHS));
        try {
            DirectoryReader reader = DirectoryReader.open(new SectionDirectory(sections));
            if (reader.leaves().size() != 1 || reader.maxDoc() != piece.rowCount()) {
                throw new IllegalStateException("A search index has %s documents in %s segments for %s rows"
                        .formatted(reader.maxDoc(), reader.leaves().size(), piece.rowCount()));
            }
            return new IndexSegment(reader, reader.leaves().getFirst().reader(), lengths);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    LeafReader segment() {
        return segment;
    }

    /** The number of words in a row's text, or fewer. */
    int leastLength(int row) {
        return lengths.getAtIndex(ColumnBatch.INT, row);
    }

    Candidates find(Query query) {
        try {
            Scorer scorer = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1)
                    .scorer(segment.getContext());
            DocIdSetIterator documents = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
            return (firstRow, rowCount, rows) -> collect(documents, firstRow, firstRow + rowCount, rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int collect(DocIdSetIterator documents, int firstRow, int endRow, int[] rows) {
        try {
            int count = 0;
            int row = documents.docID() < firstRow ? documents.advance(firstRow) : documents.docID();
            for (; row < endRow; row = documents.nextDoc()) {
                rows[count++] = row - firstRow;
            }
            return count;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        opened.close();
    }
}
