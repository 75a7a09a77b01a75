package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.objects.FileCache.Piece;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Where things are in one Parquet file. Any thread may use it. */
public final class Footer {
    /** "PAR1". */
    static final int MAGIC = 0x31524150;
    /** The version names the choice of encodings, which {@link PageDecoder} relies on. */
    static final String WRITER = "tidewater version 1.1.0 (build pages)";

    /** Lists, for each row group, the checksum of each chunk and then that of its page index. */
    static final String CHECKSUMS_KEY = "tidewater.crc32";

    /** Holds the {@link FileKeys}, if the file has any. */
    static final String KEYS_KEY = "tidewater.keys";

    /** One fetch of this many bytes nearly always brings the footer. */
    private static final int MAX_TAIL_BYTES = 256 << 10;
    /** A footer and its page indexes mostly take under a hundredth of their file. */
    private static final int TAIL_DIVISOR = 32;

    /** Its bytes, and the objects that Thrift and this class make of them. */
    private static final int PARSED_COPIES = 12;

    private static final int VERIFY_BYTES = 64 << 10;

    /** One column of one row group. */
    record Chunk(
            Piece bytes,
            int checksum,
            boolean compressed,
            Encoding encoding,
            ValueRange extent,
            boolean hasNulls,
            Piece offsetIndex,
            @Nullable Piece columnIndex) {}

    /**
     * The pages of a row group. Its columns all break at the same rows.
     *
     * @param firstRows by page, and then the group's row count
     * @param offsets by column and page, and then where the chunk ends
     * @param extents by column and page; null for a column without an index
     */
    record Pages(int[] firstRows, long[][] offsets, ValueRange[] @Nullable [] extents) {
        int count() {
            return firstRows.length - 1;
        }

        int rows(int page) {
            return firstRows[page + 1] - firstRows[page];
        }
    }

    /** A row group, whose page index is read when it is first needed. */
    static final class Group {
        final int rows;
        final long uncompressedBytes;
        final List<Chunk> chunks;
        final int indexChecksum;
        volatile @Nullable Pages pages;

        Group(int rows, long uncompressedBytes, List<Chunk> chunks, int indexChecksum) {
            this.indexChecksum = indexChecksum;
            this.rows = rows;
            this.uncompressedBytes = uncompressedBytes;
            this.chunks = chunks;
        }

        Piece indexBytes() {
            Chunk last = chunks.getLast();
            Piece end = last.columnIndex() == null ? last.offsetIndex() : last.columnIndex();
            long start = chunks.getFirst().offsetIndex().offset();
            return new Piece(start, end.offset() + end.length() - start);
        }
    }

    final List<Column> columns;
    final List<Group> groups;
    private final long sizeBytes;

    /** How many of the file's rows come before these groups. */
    private final long firstRow;

    private final boolean whole;
    private final @Nullable StoredKeys keys;

    private Footer(Footer all, int fromGroup, int toGroup) {
        columns = all.columns;
        groups = all.groups.subList(fromGroup, toGroup);
        sizeBytes = all.sizeBytes;
        firstRow = rowsIn(all.groups.subList(0, fromGroup));
        whole = false;
        keys = all.keys;
    }

    private Footer(FileMetaData metadata, long sizeBytes, @Nullable StoredKeys keys) {
        this.keys = keys;
        this.sizeBytes = sizeBytes;
        firstRow = 0;
        whole = true;
        columns = metadata.getSchema().stream()
                .skip(1)
                .map(PhysicalType::columnOf)
                .toList();
        Bytes checksums = new Bytes();
        checksums.array = Base64.getDecoder()
                .decode(metadata.getKey_value_metadata().getFirst().getValue());
        groups = metadata.getRow_groups().stream()
                .map(group -> groupOf(group, checksums))
                .toList();
    }

    public static Footer read(FileSource file) throws IOException {
        fetch(file);
        return parse(file);
    }

    /** Brings the footer to the disk, and returns about how much heap {@link #parse} will take at its peak. */
    public static long fetch(FileSource file) throws IOException {
        long size = file.sizeBytes();
        file.fetch(List.of(new Piece(size - tailBytes(size), tailBytes(size))));
        Piece footer = placeIn(file);
        if (footer.length() + 12 > tailBytes(size)) {
            file.fetch(List.of(new Piece(footer.offset() - 4, footer.length() + 12)));
        }
        return PARSED_COPIES * footer.length();
    }

    /** It must just have been {@linkplain #fetch fetched}. */
    public static Footer parse(FileSource file) throws IOException {
        Piece footer = placeIn(file);
        int length = (int) footer.length();
        // The footer's checksum stands just before it, where other readers do not look.
        Bytes bytes = file.read(new Piece(footer.offset() - 4, length + 4L), new Bytes());
        PageDecoder.verify(bytes.readInt() == Bytes.checksum(bytes.array, 4, length));
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(bytes.array, 4, length));
        if (!WRITER.equals(metadata.getCreated_by())) {
            throw new IOException("The file was written by %s, and not %s".formatted(metadata.getCreated_by(), WRITER));
        }
        StoredKeys keys = null;
        for (KeyValue note : metadata.getKey_value_metadata()) {
            if (note.getKey().equals(KEYS_KEY)) {
                keys = new StoredKeys(note.getValue(), bytes.array, footer.offset() - 4);
            }
        }
        return new Footer(metadata, file.sizeBytes(), keys);
    }

    /** A small file comes whole, since its pages would otherwise take a second round trip. */
    private static long tailBytes(long sizeBytes) {
        return sizeBytes <= 2 * MAX_TAIL_BYTES ? sizeBytes : Math.min(MAX_TAIL_BYTES, sizeBytes / TAIL_DIVISOR);
    }

    /** False if the filter names keys, and the file is known to have none of them. */
    public boolean mayHaveKeysOf(FileSource file, RowFilter filter) throws IOException {
        return keys == null
                || !filter.namesValuesOf(keys.fieldId())
                || keys.mayHaveAny(file, filter.hashesOf(keys.fieldId()));
    }

    /** The same file with only the row groups that start in this range of its bytes. */
    public Footer within(long fromByte, long toByte) {
        if (fromByte == 0 && toByte == sizeBytes) {
            return this;
        }
        return new Footer(this, groupsBefore(fromByte), groupsBefore(toByte));
    }

    private int groupsBefore(long offset) {
        return (int) groups.stream()
                .filter(group -> group.chunks.getFirst().bytes().offset() < offset)
                .count();
    }

    public boolean isWhole() {
        return whole;
    }

    public long firstRow() {
        return firstRow;
    }

    public long rowCount() {
        return rowsIn(groups);
    }

    /** The mean size of a row before compression, in the row group where it is greatest. */
    public long rowBytes() {
        return groups.stream()
                .mapToLong(group -> group.uncompressedBytes / Math.max(1, group.rows))
                .max()
                .orElse(0);
    }

    private static long rowsIn(List<Group> groups) {
        return groups.stream().mapToLong(group -> group.rows).sum();
    }

    private static Piece placeIn(FileSource file) throws IOException {
        long size = file.sizeBytes();
        Bytes bytes = file.read(new Piece(size - 8, 8), new Bytes());
        int length = bytes.readInt();
        PageDecoder.verify(bytes.readInt() == MAGIC && length >= 0 && length <= size - 16);
        return new Piece(size - 8 - length, length);
    }

    /**
     * Checks the bytes that DuckDB, which verifies nothing, may read for these fields. They must have been fetched.
     * No row group is skipped: a statement need not have the scan's filters, and DuckDB need not prune by those that it has.
     */
    public void verify(FileSource file, Collection<Integer> fieldIds) throws IOException {
        Bytes buffer = new Bytes();
        Piece footer = placeIn(file);
        verify(
                file,
                footer,
                file.read(new Piece(footer.offset() - 4, 4), buffer).readInt(),
                buffer);
        PageDecoder.verify(file.read(new Piece(0, 4), buffer).readInt() == MAGIC);
        for (Group group : groups) {
            verify(file, group.indexBytes(), group.indexChecksum, buffer);
            for (int column : fieldIds.stream()
                    .map(this::indexOf)
                    .filter(index -> index >= 0)
                    .toList()) {
                Chunk chunk = group.chunks.get(column);
                verify(file, chunk.bytes(), chunk.checksum(), buffer);
            }
        }
    }

    private static void verify(FileSource file, Piece piece, int checksum, Bytes buffer) throws IOException {
        CRC32 crc = new CRC32();
        for (long done = 0; done < piece.length(); done += VERIFY_BYTES) {
            int length = (int) Math.min(VERIFY_BYTES, piece.length() - done);
            crc.update(file.read(new Piece(piece.offset() + done, length), buffer).array, 0, length);
        }
        PageDecoder.verify((int) crc.getValue() == checksum);
    }

    /** Checks every byte of a local file. */
    public static void verifyWhole(Path path) throws IOException {
        try (FileSource file = new FileSource(path)) {
            Footer footer = read(file);
            footer.verify(file, footer.columns.stream().map(Column::fieldId).toList());
        }
    }

    private static byte[] readVerified(FileSource file, Piece piece, int checksum, Bytes into) throws IOException {
        PageDecoder.verify(Bytes.checksum(file.read(piece, into).array, 0, (int) piece.length()) == checksum);
        return into.array;
    }

    /**
     * All that any reader may touch to scan these fields: the magic number, their whole chunks in every row group, the
     * page indexes and the footer.
     */
    public List<Piece> piecesFor(Collection<Integer> fieldIds) {
        List<Piece> pieces = new ArrayList<>(List.of(new Piece(0, 4)));
        int[] wanted = IntStream.range(0, columns.size())
                .filter(column -> fieldIds.contains(columns.get(column).fieldId()))
                .toArray();
        for (Group group : groups) {
            // A reader counts rows from the first column when the file has none of the fields.
            for (int column : wanted.length == 0 ? new int[1] : wanted) {
                pieces.add(group.chunks.get(column).bytes());
            }
        }
        long indexes = groups.getFirst().indexBytes().offset();
        pieces.add(new Piece(indexes, sizeBytes - indexes));
        return pieces;
    }

    /** Whether the file's values of these columns all fit their types. */
    public boolean fitsIn(List<Column> wanted) {
        return wanted.stream().allMatch(column -> {
            int index = indexOf(column.fieldId());
            return index < 0 || columns.get(index).type().fitsIn(column.type());
        });
    }

    /** About how much heap this takes once every page index has been read. */
    public int weightBytes() {
        return 1_000 + (keys == null ? 0 : keys.weightBytes()) + groups.size() * (columns.size() * 700 + 5_000);
    }

    /** Whether rows of the group whose columns have these extents may meet a filter. A field that the file lacks is all null. */
    boolean mayMatch(RowFilter filter, Group group, IntFunction<ValueRange> byColumn) {
        return filter.mayMatch(byFieldId(byColumn), fieldId -> {
            int column = indexOf(fieldId);
            return column < 0 || group.chunks.get(column).hasNulls();
        });
    }

    /** The bounds of a field in all row groups. */
    public ValueRange extentOf(int fieldId) {
        return groups.stream()
                .map(group ->
                        byFieldId(column -> group.chunks.get(column).extent()).apply(fieldId))
                .reduce(ValueRange.Special.EMPTY, ValueRange::union);
    }

    /** Whether some row group passes a test of the extent of each field ID. */
    public boolean anyGroup(Predicate<IntFunction<ValueRange>> test) {
        return groups.stream()
                .anyMatch(group ->
                        test.test(byFieldId(column -> group.chunks.get(column).extent())));
    }

    private IntFunction<ValueRange> byFieldId(IntFunction<ValueRange> byColumn) {
        return fieldId -> {
            int column = indexOf(fieldId);
            return column < 0 ? ValueRange.Special.EMPTY : byColumn.apply(column);
        };
    }

    /** The field's place among the file's columns, or -1. */
    int indexOf(int fieldId) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).fieldId() == fieldId) {
                return index;
            }
        }
        return -1;
    }

    /** The group's pages. Its index is read from the file, unless it has been before. */
    Pages pagesOf(Group group, FileSource file) throws IOException {
        Pages pages = group.pages;
        if (pages == null) {
            Piece whole = group.indexBytes();
            pages = parsePages(group, readVerified(file, whole, group.indexChecksum, new Bytes()), whole.offset());
            group.pages = pages;
        }
        return pages;
    }

    private Pages parsePages(Group group, byte[] bytes, long start) throws IOException {
        long[][] offsets = new long[columns.size()][];
        ValueRange[] @Nullable [] extents = new ValueRange[columns.size()][];
        List<PageLocation> locations = List.of();
        for (int column = 0; column < offsets.length; column++) {
            Chunk chunk = group.chunks.get(column);
            locations = Util.readOffsetIndex(streamOf(bytes, start, chunk.offsetIndex()))
                    .getPage_locations();
            offsets[column] = new long[locations.size() + 1];
            for (int page = 0; page < locations.size(); page++) {
                offsets[column][page] = locations.get(page).getOffset();
            }
            offsets[column][locations.size()] =
                    chunk.bytes().offset() + chunk.bytes().length();
            if (chunk.columnIndex() != null) {
                extents[column] = extentsOf(column, Util.readColumnIndex(streamOf(bytes, start, chunk.columnIndex())));
            }
        }
        int[] firstRows = IntStream.concat(
                        locations.stream().mapToInt(page -> (int) page.getFirst_row_index()), IntStream.of(group.rows))
                .toArray();
        return new Pages(firstRows, offsets, extents);
    }

    private ValueRange[] extentsOf(int column, ColumnIndex index) {
        return IntStream.range(0, index.getNull_pagesSize())
                .mapToObj(page -> index.getNull_pages().get(page)
                        ? ValueRange.Special.EMPTY
                        : ValueRange.parse(
                                columns.get(column).type(),
                                arrayOf(index.getMin_values().get(page)),
                                arrayOf(index.getMax_values().get(page))))
                .toArray(ValueRange[]::new);
    }

    private static byte[] arrayOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    private static ByteArrayInputStream streamOf(byte[] bytes, long start, Piece piece) {
        return new ByteArrayInputStream(bytes, (int) (piece.offset() - start), (int) piece.length());
    }

    private Group groupOf(RowGroup group, Bytes checksums) {
        List<Chunk> chunks = new ArrayList<>();
        for (ColumnChunk chunk : group.getColumns()) {
            ColumnMetaData metadata = chunk.getMeta_data();
            long start = metadata.isSetDictionary_page_offset()
                    ? metadata.getDictionary_page_offset()
                    : metadata.getData_page_offset();
            chunks.add(new Chunk(
                    new Piece(start, metadata.getTotal_compressed_size()),
                    checksums.readInt(),
                    metadata.getCodec() == CompressionCodec.ZSTD,
                    metadata.getEncodings().getLast(),
                    ChunkBounds.read(columns.get(chunks.size()).type(), metadata),
                    metadata.getStatistics().getNull_count() > 0,
                    new Piece(chunk.getOffset_index_offset(), chunk.getOffset_index_length()),
                    chunk.isSetColumn_index_offset()
                            ? new Piece(chunk.getColumn_index_offset(), chunk.getColumn_index_length())
                            : null));
        }
        return new Group(Math.toIntExact(group.getNum_rows()), group.getTotal_byte_size(), chunks, checksums.readInt());
    }
}
