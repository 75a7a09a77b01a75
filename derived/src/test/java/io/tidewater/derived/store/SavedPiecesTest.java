package io.tidewater.derived.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceFinder;
import io.tidewater.derived.piece.PieceScan;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.piece.RowCopier;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedPiecesTest {
    private static final int CAPACITY_PIECES = 10;

    @TempDir
    Path directory;

    @Test
    void piecesKeptBetweenQueriesNeverKeepOthersOutOfTheCache() throws IOException {
        Path file = directory.resolve("piece");
        try (PieceWriter writer = new PieceWriter(List.of(Column.POSITION), () -> directory.resolve("scratch"), null);
                Piece piece = writer.finish(PositionRanges.of(0, 0, 1), Floors.NO_TIME, 0)) {
            piece.copyTo(file);
        }
        long sizeBytes = Files.size(file);
        CountingCache cache = new CountingCache(file, CAPACITY_PIECES * sizeBytes);
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                SavedPieces saved = new SavedPieces(
                        new StageDependencies(
                                node.context(), null, null, null, null, new MemoryObjectStore(), cache, null, null),
                        workers)) {
            for (int number = 0; number < 2 * CAPACITY_PIECES; number++) {
                saved.open(entry("idle" + number, sizeBytes), Deadline.afterMillis(60_000))
                        .close();
            }
            assertThat(cache.leases).isEqualTo(CAPACITY_PIECES / 2);

            try (Piece _ = saved.open(entry("in use", sizeBytes), Deadline.afterMillis(60_000))) {
                cache.letGo.run();
                assertThat(cache.leases).isOne();
            }
            assertThat(cache.leases).isZero();
        }
    }

    @Test
    void aPieceThatTheDiskHasChangedIsNotSaved() throws IOException {
        Path scratch = directory.resolve("scratch");
        MemoryObjectStore store = new MemoryObjectStore();
        CountingCache cache = new CountingCache(directory.resolve("copy"), Long.MAX_VALUE);
        try (PieceWriter writer = new PieceWriter(List.of(Column.POSITION), () -> scratch, null);
                Piece piece = writer.finish(PositionRanges.of(0, 0, 1), Floors.NO_TIME, 0);
                LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                SavedPieces saved = new SavedPieces(
                        new StageDependencies(node.context(), null, null, null, null, store, cache, null, null),
                        workers)) {
            byte[] bytes = Files.readAllBytes(scratch);
            bytes[5] ^= 1;
            Files.write(scratch, bytes, StandardOpenOption.WRITE);

            assertThatThrownBy(() -> saved.upload(piece, "key")).matches(CheckedFile::isDamage);
            assertThat(store.get("key", Deadline.afterMillis(60_000))).isEmpty();
            assertThat(piece.isDamaged()).isTrue();
        }
    }

    @Test
    void aReadFetchesOnlyTheFooterAndTheBlocksThatItWants() throws IOException {
        Path whole = directory.resolve("piece");
        List<Column> columns = List.of(Column.POSITION);
        try (PieceWriter writer = new PieceWriter(columns, () -> directory.resolve("scratch"), null)) {
            BatchBuilder rows = new BatchBuilder(columns);
            LongStream.range(0, 1_000_000).forEach(rows::addRow);
            writer.addInOrder(rows.build());
            try (Piece piece = writer.finish(PositionRanges.of(0, 0, 1), Floors.NO_TIME, 0)) {
                piece.copyTo(whole);
            }
        }
        byte[] bytes = Files.readAllBytes(whole);
        Path sparse = Files.write(directory.resolve("sparse"), new byte[bytes.length]);
        AtomicLong fetchedBytes = new AtomicLong();
        CountingCache cache = new CountingCache(sparse, Long.MAX_VALUE) {
            @Override
            public Lease open(String key, long sizeBytes, List<FileCache.Piece> pieces, Deadline deadline) {
                try (FileChannel file = FileChannel.open(sparse, StandardOpenOption.WRITE)) {
                    for (FileCache.Piece part : pieces) {
                        fetchedBytes.addAndGet(file.write(
                                ByteBuffer.wrap(bytes, (int) part.offset(), (int) part.length()), part.offset()));
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return open(key, sizeBytes, deadline);
            }
        };
        ColumnFilter one = new ColumnFilter(Column.POSITION.fieldId(), 500_000L, 500_000L, List.of());
        RowCopier copier = new RowCopier(new PieceSelection(columns, List.of(one), List.of(), PieceExpiry.NONE, null));
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                StageThreads workers = new StageThreads(node.context());
                SavedPieces saved = new SavedPieces(
                        new StageDependencies(
                                node.context(), null, null, null, null, new MemoryObjectStore(), cache, null, null),
                        workers)) {
            Manifest.Entry entry = entry("key", bytes.length);
            try (Piece piece = saved.open(
                    entry, any -> any.blocksFor(copier.rangeFilter), Deadline.afterMillis(60_000), () -> {})) {
                BatchBuilder found = new BatchBuilder(columns);
                new PieceScan(piece, 0, null, copier, PieceFinder.ALL).addNextBlockTo(found);
                assertThat(found.build().column(0).longAt(0)).isEqualTo(500_000);
            }
            assertThat(fetchedBytes.get()).isLessThan(bytes.length / 50);

            try (Piece piece = saved.open(entry, Deadline.afterMillis(60_000))) {
                assertThat(piece.read(1).column(0).longAt(0)).isEqualTo(2_048);
            }
        }
    }

    private static Manifest.Entry entry(String key, long sizeBytes) {
        return new Manifest.Entry(key, sizeBytes, "n1", RowBounds.UNKNOWN);
    }

    /** Every key is the same file. */
    private static class CountingCache implements FileCache, FileCache.Lease {
        private final Path file;
        private final long capacityBytes;
        private Runnable letGo = () -> {};
        private int leases;

        CountingCache(Path file, long capacityBytes) {
            this.file = file;
            this.capacityBytes = capacityBytes;
        }

        @Override
        public Lease open(String key, long sizeBytes, Deadline deadline) {
            leases++;
            return this;
        }

        @Override
        public Lease open(String key, long sizeBytes, List<FileCache.Piece> pieces, Deadline deadline) {
            return open(key, sizeBytes, deadline);
        }

        @Override
        public Path scratchFile() {
            return file;
        }

        @Override
        public void adopt(String key, CheckedFile adopted) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void whenFull(Runnable holder) {
            letGo = holder;
        }

        @Override
        public long capacityBytes() {
            return capacityBytes;
        }

        @Override
        public Path path() {
            return file;
        }

        @Override
        public long fetchedBytes() {
            return 0;
        }

        @Override
        public void close() {
            leases--;
        }
    }
}
