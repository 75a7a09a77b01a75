package io.tidewater.query.search;

import io.tidewater.query.stage.Candidates;
import io.tidewater.query.stage.Piece;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;

/** The Lucene index inside a piece: one segment, whose document numbers are the piece's row numbers. */
final class Split implements Closeable {
    static final String FIELD = "text";

    private final DirectoryReader reader;
    private final LeafReaderContext segment;
    private final IndexSearcher searcher;

    private Split(Piece piece) {
        try {
            reader = DirectoryReader.open(new SectionDirectory(piece.sections()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (reader.leaves().size() != 1 || reader.maxDoc() != piece.rowCount()) {
            throw new IllegalStateException("A search index has %d documents in %d segments for %d rows"
                    .formatted(reader.maxDoc(), reader.leaves().size(), piece.rowCount()));
        }
        segment = reader.leaves().getFirst();
        searcher = new IndexSearcher(reader);
        searcher.setQueryCache(null);
    }

    /** It belongs to the piece, which must have rows. */
    static Split of(Piece piece) {
        return piece.attachment(Split.class, Split::new);
    }

    CodecReader segment() {
        return (CodecReader) segment.reader();
    }

    Candidates find(Query query) {
        try {
            Scorer scorer = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1)
                    .scorer(segment);
            DocIdSetIterator documents = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
            return row -> advance(documents, row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int advance(DocIdSetIterator documents, int row) {
        try {
            int current = documents.docID();
            if (current >= row) {
                return current;
            }
            return current == row - 1 ? documents.nextDoc() : documents.advance(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
