package io.tidewater.derived.search;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.spi.table.Stemming;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SlowCodecReaderWrapper;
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

/** Writes an {@link IndexSegment}, numbering documents in the order in which they are added. One thread uses it. */
final class IndexSegmentWriter implements Closeable {
    /** Lucene's work for each segment and each term only pays for itself beyond this. */
    private static final long MAX_UNWRITTEN_BYTES = 2 << 20;

    private final PieceWriter out;
    private final List<CodecReader> waiting = new ArrayList<>();
    private final BatchBuilder lengths = new BatchBuilder(List.of(new Column(0, "", ColumnType.INTEGER, false)));
    private final Stemming stemming;
    private final long maxHeapBytes;
    private Inverter inverter;
    private long waitingBytes;
    private @Nullable Path folder;
    private @Nullable IndexWriter writer;

    /**
     * @param out the piece, to which the caller adds the rows themselves
     * @param maxHeapBytes beyond this, the words so far go to the disk
     */
    IndexSegmentWriter(PieceWriter out, Stemming stemming, long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
        this.out = out;
        this.stemming = stemming;
        this.inverter = new Inverter(stemming);
    }

    /** None of the texts is null. */
    void add(ColumnVector texts) throws IOException {
        for (int row = 0; row < texts.rowCount(); row++) {
            inverter.add(texts.sliceAt(row));
            if (waitingBytes + inverter.sizeBytes() >= maxHeapBytes) {
                write(false);
            }
        }
    }

    /** The segment must be a stored one, and stay open until the end. */
    void add(IndexSegment split) throws IOException {
        endInversion();
        add(split, (CodecReader) split.segment());
    }

    private void add(IndexSegment split, CodecReader segment) {
        waiting.add(segment);
        for (int row = 0; row < segment.maxDoc(); row++) {
            lengths.column(0).addInt(split.leastLength(row));
        }
    }

    private void endInversion() throws IOException {
        if (!inverter.isEmpty()) {
            waitingBytes += inverter.sizeBytes();
            HeapIndex heapIndex = inverter.finish();
            inverter = new Inverter(stemming);
            add(IndexSegment.of(heapIndex), SlowCodecReaderWrapper.wrap(heapIndex));
        }
    }

    private IndexWriter write(boolean isLast) throws IOException {
        endInversion();
        if (writer == null) {
            folder = isLast && out.sizeBytes() <= maxHeapBytes ? null : out.scratchPath();
            // This policy merges only neighbours, which keeps the documents' numbers.
            LogDocMergePolicy inOrder = new LogDocMergePolicy();
            inOrder.setNoCFSRatio(0);
            IndexWriterConfig config = new IndexWriterConfig(null)
                    .setMergePolicy(inOrder)
                    .setMergeScheduler(new SerialMergeScheduler())
                    .setUseCompoundFile(false)
                    .setCommitOnClose(false);
            writer = new IndexWriter(folder == null ? new ByteBuffersDirectory() : scratchDirectory(folder), config);
        }
        if (!waiting.isEmpty()) {
            writer.addIndexes(waiting.toArray(CodecReader[]::new));
        }
        waiting.clear();
        waitingBytes = 0;
        return writer;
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

    /** Gives the piece its index: as sections, or on the heap if it is small and not for the store. */
    void finish() throws IOException {
        if (writer == null && waiting.isEmpty() && inverter.isEmpty()) {
            return;
        }
        if (writer == null && waiting.isEmpty() && !out.isForStore() && out.sizeBytes() <= MAX_UNWRITTEN_BYTES) {
            out.attach(IndexSegment.of(inverter.finish()));
            return;
        }
        IndexWriter index = write(true);
        index.forceMerge(1);
        index.commit();
        index.close();
        for (String name : index.getDirectory().listAll()) {
            try (IndexInput file = index.getDirectory().openInput(name, IOContext.DEFAULT)) {
                out.addSection(name, stream -> new OutputStreamDataOutput(stream).copyBytes(file, file.length()));
                // The section's own checksum would vouch for whatever the disk gave back.
                CodecUtil.checksumEntireFile(file);
            }
        }
        ColumnVector all = lengths.build().column(0);
        byte[] bytes = all.slice(0, all.rowCount()).toArray(ValueLayout.JAVA_BYTE);
        out.addSection(IndexSegment.LENGTHS, stream -> stream.write(bytes));
    }

    @Override
    public void close() throws IOException {
        try {
            if (writer != null) {
                IOUtils.close(writer, writer.getDirectory());
            }
        } finally {
            if (folder != null) {
                IOUtils.rm(folder);
            }
        }
    }
}
