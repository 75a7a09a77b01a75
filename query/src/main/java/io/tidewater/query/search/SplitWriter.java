package io.tidewater.query.search;

import io.tidewater.query.stage.PieceWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Split}, numbering documents in the order in which they are added. One thread uses it. */
final class SplitWriter implements Closeable {
    private static final FieldType WORDS_ONLY = wordsOnly();

    private final @Nullable Path folder;
    private final Directory directory;
    private final IndexWriter writer;
    private final WordStream words = new WordStream();
    private final List<Field> document = List.of(new Field(Split.FIELD, words, WORDS_ONLY));

    /** @param folder a new path for Lucene's files, or null to keep them on the heap */
    SplitWriter(@Nullable Path folder) throws IOException {
        this.folder = folder;
        this.directory = folder == null ? new ByteBuffersDirectory() : scratchDirectory(folder);
        // This policy merges only neighbours, which keeps the documents' numbers.
        LogDocMergePolicy inOrder = new LogDocMergePolicy();
        inOrder.setNoCFSRatio(0);
        IndexWriterConfig config = new IndexWriterConfig(null)
                .setMergePolicy(inOrder)
                .setMergeScheduler(new SerialMergeScheduler())
                .setUseCompoundFile(false)
                .setCommitOnClose(false);
        this.writer = new IndexWriter(directory, config);
    }

    private static FieldType wordsOnly() {
        FieldType type = new FieldType();
        type.setIndexOptions(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS);
        type.setOmitNorms(true);
        type.freeze();
        return type;
    }

    /** These files need not survive a crash, and syncing them would slow the log's own writes. */
    private static Directory scratchDirectory(Path folder) throws IOException {
        return new FilterDirectory(new NIOFSDirectory(folder, NoLockFactory.INSTANCE)) {
            @Override
            public void sync(Collection<String> names) {}

            @Override
            public void syncMetaData() {}
        };
    }

    void add(String text) throws IOException {
        words.read(text);
        writer.addDocument(document);
    }

    void addAll(List<Split> splits) throws IOException {
        writer.addIndexes(splits.stream().map(Split::segment).toArray(CodecReader[]::new));
    }

    /** Adds Lucene's files to a piece as its sections. */
    void finish(PieceWriter out) throws IOException {
        writer.forceMerge(1);
        writer.commit();
        writer.close();
        for (String name : directory.listAll()) {
            try (IndexInput file = directory.openInput(name, IOContext.READONCE)) {
                out.addSection(name, stream -> new OutputStreamDataOutput(stream).copyBytes(file, file.length()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        try {
            IOUtils.close(writer, directory);
        } finally {
            if (folder != null) {
                IOUtils.rm(folder);
            }
        }
    }
}
