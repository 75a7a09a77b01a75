package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.ChunkEncoder.Chunk;
import io.tidewater.columns.parquet.ChunkEncoder.Page;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.table.TableDefinition;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** A Parquet file being written: row groups, then their page indexes, then the footer. It is open only during a call. */
final class OutputFile {
    /**
     * A footer is on the heap whole, for the writer and for each reader. Rows that compress well, or have many columns, reach
     * this many column chunks long before they reach any size in bytes.
     */
    static final int MAX_CHUNKS = 16_384;

    /** A file is full at this share of that, so a merge of this many that are not makes at most one more. */
    private static final int FULL_DIVISOR = 4;

    /** About what the description of a chunk takes on the heap until its file ends. */
    static final int CHUNK_BYTES = 512;

    private static final int MIN_PAGE_SPANS = 4;
    private static final int WRITE_BYTES = 64 << 10;

    private final Path path;
    private final List<Column> columns;
    private final TableDefinition table;
    private final List<RowGroup> groups = new ArrayList<>();
    private final Bytes indexes = new Bytes();
    private final Bytes checksums = new Bytes();
    private final ValueRange[] extents;
    private final long[] nullCounts;
    private final BlockChecksums blockChecksums = new BlockChecksums();
    private long sizeBytes;
    private long rowCount;
    private @Nullable FileKeys keys;

    OutputFile(Path path, FileColumns stored) throws IOException {
        this.path = path;
        this.columns = stored.all();
        this.table = stored.table();
        extents = new ValueRange[columns.size()];
        Arrays.fill(extents, ValueRange.Special.EMPTY);
        nullCounts = new long[columns.size()];
        Bytes magic = new Bytes();
        magic.writeInt(Footer.MAGIC);
        Files.write(path, Arrays.copyOf(magic.array, magic.at));
        blockChecksums.update(magic.array, 0, magic.at);
        sizeBytes = magic.at;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Once this has been called, it must be given the keys of all rows. */
    FileKeys keys() {
        keys = keys == null ? new FileKeys() : keys;
        return keys;
    }

    /** What it keeps for its footer. */
    long heapBytes() {
        return (long) CHUNK_BYTES * groups.size() * columns.size() + indexes.array.length;
    }

    boolean hasRoom() {
        return groups.size() < FULL_DIVISOR || (groups.size() + 1L) * columns.size() <= MAX_CHUNKS;
    }

    void addRowGroup(int rows, List<Chunk> chunks, boolean synced) throws IOException {
        int indexStart = indexes.at;
        RowGroup group = new RowGroup().setNum_rows(rows).setFile_offset(sizeBytes);
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.APPEND)) {
            OutputStream out = new BufferedOutputStream(
                    new CheckedOutputStream(Channels.newOutputStream(file), blockChecksums), WRITE_BYTES);
            for (int index = 0; index < columns.size(); index++) {
                Chunk chunk = chunks.get(index);
                group.addToColumns(describe(columns.get(index), chunk, rows));
                group.setTotal_byte_size(group.getTotal_byte_size() + chunk.uncompressedBytes());
                extents[index] = extents[index].union(chunk.extent());
                nullCounts[index] += chunk.nullCount();
                CRC32 crc = new CRC32();
                for (ByteBuffer part : chunk.parts()) {
                    crc.update(part.array(), part.arrayOffset(), part.limit());
                    out.write(part.array(), part.arrayOffset(), part.limit());
                }
                checksums.writeInt((int) crc.getValue());
                sizeBytes += chunk.length();
            }
            out.flush();
            if (synced) {
                file.force(false);
            }
        }
        groups.add(group.setTotal_compressed_size(sizeBytes - group.getFile_offset()));
        checksums.writeInt(Bytes.checksum(indexes.array, indexStart, indexes.at - indexStart));
        rowCount += rows;
    }

    ParquetFiles.Written finish(@Nullable Integer day) throws IOException {
        groups.stream().flatMap(group -> group.getColumns().stream()).forEach(chunk -> {
            chunk.setOffset_index_offset(chunk.getOffset_index_offset() + sizeBytes);
            if (chunk.isSetColumn_index_offset()) {
                chunk.setColumn_index_offset(chunk.getColumn_index_offset() + sizeBytes);
            }
        });
        List<SchemaElement> schema = new ArrayList<>();
        schema.add(new SchemaElement("table").setNum_children(columns.size()));
        columns.forEach(column -> schema.add(PhysicalType.elementOf(column)));
        String listed = Base64.getEncoder().encodeToString(Arrays.copyOf(checksums.array, checksums.at));
        List<KeyValue> notes = new ArrayList<>(List.of(new KeyValue(Footer.CHECKSUMS_KEY).setValue(listed)));
        String keyText = keys == null ? null : keys.toText();
        if (keyText != null) {
            notes.add(new KeyValue(Footer.KEYS_KEY).setValue(table.keyFieldId() + " " + keyText));
        }
        indexes.writeInt(0);
        int footerStart = indexes.at;
        Util.writeFileMetaData(
                new FileMetaData(2, schema, rowCount, groups)
                        .setCreated_by(Footer.WRITER)
                        .setKey_value_metadata(notes)
                        .setColumn_orders(
                                Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
                indexes);
        Bytes.INT.set(
                indexes.array, footerStart - 4, Bytes.checksum(indexes.array, footerStart, indexes.at - footerStart));
        indexes.writeInt(indexes.at - footerStart);
        indexes.writeInt(Footer.MAGIC);
        try (OutputStream out = Files.newOutputStream(path, StandardOpenOption.APPEND)) {
            out.write(indexes.array, 0, indexes.at);
        }
        blockChecksums.update(indexes.array, 0, indexes.at);
        List<ColumnBounds> bounds = Stream.concat(
                        Stream.of(Column.PARTITION, Column.POSITION), table.schema().columns().stream())
                .filter(column -> ColumnBounds.isListed(table, column.fieldId()))
                // This is also how the lake tells these files from older ones, whose footers have bounds on UUIDs.
                .filter(column -> !column.type().equals(ColumnType.UUID))
                .map(column -> boundsOf(column.fieldId()))
                .toList();
        boolean isFull = groups.size() >= FULL_DIVISOR && groups.size() * columns.size() >= MAX_CHUNKS / FULL_DIVISOR;
        return new ParquetFiles.Written(
                path, sizeBytes + indexes.at, blockChecksums.toArray(), rowCount, bounds, day, isFull);
    }

    private ColumnBounds boundsOf(int fieldId) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).fieldId() == fieldId) {
                return new ColumnBounds(
                        fieldId, nullCounts[index], icebergBound(index, false), icebergBound(index, true));
            }
        }
        return new ColumnBounds(fieldId, rowCount, null, null);
    }

    /** The index offsets that this sets count from the first index, until {@link #finish} knows where that lies. */
    private ColumnChunk describe(Column column, Chunk chunk, int rows) throws IOException {
        ValueRange extent = chunk.extent();
        ColumnMetaData metadata = new ColumnMetaData(
                        PhysicalType.physical(column.type()),
                        chunk.encoding() == Encoding.RLE_DICTIONARY
                                ? List.of(Encoding.RLE, Encoding.PLAIN, chunk.encoding())
                                : List.of(Encoding.RLE, chunk.encoding()),
                        List.of(column.name()),
                        chunk.codec(),
                        rows,
                        chunk.uncompressedBytes(),
                        chunk.length(),
                        sizeBytes + chunk.pages().getFirst().offset())
                .setStatistics(new Statistics().setNull_count(chunk.nullCount()));
        ChunkBounds.write(column.type(), extent, metadata);
        if (chunk.encoding() == Encoding.RLE_DICTIONARY) {
            metadata.setDictionary_page_offset(sizeBytes);
        }
        ColumnChunk described = new ColumnChunk(0).setMeta_data(metadata).setOffset_index_offset(indexes.at);
        Util.writeOffsetIndex(offsetIndex(chunk), indexes);
        described.setOffset_index_length(indexes.at - (int) described.getOffset_index_offset());
        if ((FileColumns.isIndexed(table, column.fieldId()) || isClustered(chunk))
                && !extent.equals(ValueRange.Special.UNKNOWN)
                && !(extent instanceof ValueRange.WideNumbers)) {
            described.setColumn_index_offset(indexes.at);
            Util.writeColumnIndex(columnIndex(column.type(), chunk), indexes);
            described.setColumn_index_length(indexes.at - (int) described.getColumn_index_offset());
        }
        return described;
    }

    /** Whether a page's numbers span little of the chunk's on average, as when a column follows the key. */
    private static boolean isClustered(Chunk chunk) {
        return spanOf(chunk.extent())
                > MIN_PAGE_SPANS
                        * chunk.pages().stream()
                                .mapToDouble(page -> spanOf(page.extent()))
                                .average()
                                .orElseThrow();
    }

    private static double spanOf(ValueRange extent) {
        return extent instanceof ValueRange.Numbers(long lower, long upper) ? (double) upper - (double) lower : 0;
    }

    private OffsetIndex offsetIndex(Chunk chunk) {
        List<Page> pages = chunk.pages();
        OffsetIndex index = new OffsetIndex();
        for (int number = 0; number < pages.size(); number++) {
            Page page = pages.get(number);
            int end = number + 1 < pages.size() ? pages.get(number + 1).offset() : chunk.length();
            index.addToPage_locations(
                    new PageLocation(sizeBytes + page.offset(), end - page.offset(), page.firstRow()));
        }
        return index;
    }

    private static ColumnIndex columnIndex(ColumnType type, Chunk chunk) {
        ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
        for (Page page : chunk.pages()) {
            index.addToNull_pages(page.extent().equals(ValueRange.Special.EMPTY));
            index.addToNull_counts(page.nullCount());
            index.addToMin_values(orEmpty(PhysicalType.boundOf(page.extent(), type, false)));
            index.addToMax_values(orEmpty(PhysicalType.boundOf(page.extent(), type, true)));
        }
        return index;
    }

    private static ByteBuffer orEmpty(byte @Nullable [] bytes) {
        return ByteBuffer.wrap(bytes == null ? new byte[0] : bytes);
    }

    /** Iceberg's form differs from Parquet's for decimals. */
    private byte @Nullable [] icebergBound(int index, boolean upper) {
        ColumnType type = columns.get(index).type();
        if (type.kind() == ColumnType.Kind.DECIMAL && extents[index] instanceof ValueRange.Numbers numbers) {
            return BigInteger.valueOf(upper ? numbers.upper() : numbers.lower()).toByteArray();
        }
        if (extents[index] instanceof ValueRange.WideNumbers numbers) {
            return (upper ? numbers.upper() : numbers.lower()).toByteArray();
        }
        return PhysicalType.boundOf(extents[index], type, upper);
    }
}
