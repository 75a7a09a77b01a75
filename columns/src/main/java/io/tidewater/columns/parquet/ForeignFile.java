package io.tidewater.columns.parquet;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.task.Threads;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.EncryptionAlgorithm;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file that another program has written. Java reads only its footer, as a stream, and cuts out row groups for DuckDB to decode.
 * Calls block, and fail with INVALID_ROW if it is no such file.
 */
public final class ForeignFile {
    private static final int TAIL_BYTES = 64 << 10;
    private static final int FOOTER_STEP_BYTES = 1 << 20;
    private static final int RANGE_BYTES = 2 << 20;
    private static final int RANGES_AT_ONCE = 4;
    private static final int END_BYTES = 2 * Integer.BYTES;
    /** "PARE". */
    private static final int ENCRYPTED_MAGIC = 0x45524150;
    /** Early releases of parquet-mr left a dictionary's header out of its chunk's size. */
    private static final int SLACK_BYTES = 256;

    /** Reads exactly these bytes of the file. */
    public interface Ranges {
        byte[] read(long offset, int length);
    }

    /** A row group, by what it takes in the file. */
    public record Group(long rows, long sizeBytes) {}

    /**
     * A column at the top of the file's schema.
     *
     * @param fault why the engine would not give its values as they were written, or null
     * @param hasOldCalendar whether its early dates and times are of the {@link OldCalendar}
     */
    public record Field(String name, @Nullable String fault, boolean hasOldCalendar) {}

    /**
     * @param folderFaults why a folder's name would not give a column's value as it was written, by the column's folded name
     * @param lostIndex the name of a pandas index for which no column was written, or null
     * @param rawTimes the copy's further columns, which follow the stored ones
     */
    public record Fields(
            List<Field> stored,
            Map<String, String> folderFaults,
            @Nullable String lostIndex,
            List<RawTimes> rawTimes) {}

    private final String name;
    private final long sizeBytes;
    private final Ranges ranges;
    private final byte[] tail;
    private final long footerStart;

    public ForeignFile(String name, long sizeBytes, Ranges ranges) {
        this.name = name;
        this.sizeBytes = sizeBytes;
        this.ranges = ranges;
        if (sizeBytes < Integer.BYTES + END_BYTES) {
            throw invalid("is not a Parquet file");
        }
        int tailBytes = (int) Math.min(sizeBytes, TAIL_BYTES);
        tail = ranges.read(sizeBytes - tailBytes, tailBytes);
        ByteBuffer end = ByteBuffer.wrap(tail, tailBytes - END_BYTES, END_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        footerStart = sizeBytes - END_BYTES - Integer.toUnsignedLong(end.getInt());
        int magic = end.getInt();
        if (magic != Footer.MAGIC || footerStart < Integer.BYTES) {
            throw invalid(magic == ENCRYPTED_MAGIC ? "is encrypted" : "is not a Parquet file, or is cut short");
        }
    }

    public List<Group> groups() {
        List<Group> groups = new ArrayList<>();
        var _ = readFooter(group -> groups.add(new Group(group.num_rows, endOf(group) - startOf(group))));
        return groups;
    }

    /** Writes some row groups as a file of their own, and returns its columns. */
    public Fields copyGroups(int first, int count, Path to) throws IOException {
        List<RowGroup> groups = new ArrayList<>();
        AtomicInteger place = new AtomicInteger(-first);
        FileMetaData footer = readFooter(group -> {
            int index = place.getAndIncrement();
            if (index >= 0 && index < count && group.num_rows > 0) {
                groups.add(group);
            }
        });
        ForeignSchema schema;
        try {
            schema = new ForeignSchema(footer);
        } catch (IOException e) {
            throw invalid("has damaged metadata of Arrow or pandas");
        }
        footer.unsetKey_value_metadata();
        long start = groups.stream().mapToLong(this::startOf).min().orElse(0);
        long end = Math.min(
                footerStart, groups.stream().mapToLong(this::endOf).max().orElse(0) + SLACK_BYTES);
        footer.setRow_groups(groups.stream()
                        .map(group -> moved(group, Integer.BYTES - start))
                        .toList())
                .setNum_rows(groups.stream().mapToLong(RowGroup::getNum_rows).sum());
        if (groups.stream().anyMatch(group -> group.columns.size() != schema.chunkCount())) {
            throw invalid("has a damaged footer");
        }
        List<RawTimes> rawTimes;
        try {
            rawTimes = RawTimes.addTo(footer);
        } catch (IndexOutOfBoundsException _) {
            throw invalid("has a damaged footer");
        }
        ByteArrayOutputStream footerBytes = new ByteArrayOutputStream();
        try {
            Util.writeFileMetaData(footer, footerBytes);
        } catch (IOException e) {
            throw invalid("has a type of column that cannot be read");
        }
        try (OutputStream out = Files.newOutputStream(to)) {
            out.write(littleEndian(Footer.MAGIC));
            for (long offset = start; offset < end; offset += (long) RANGES_AT_ONCE * RANGE_BYTES) {
                List<Long> offsets = LongStream.iterate(offset, at -> at < end, at -> at + RANGE_BYTES)
                        .limit(RANGES_AT_ONCE)
                        .boxed()
                        .toList();
                for (byte[] range :
                        Threads.inParallel(offsets, at -> read(at, (int) Math.min(RANGE_BYTES, end - at)))) {
                    out.write(range);
                }
            }
            footerBytes.writeTo(out);
            out.write(littleEndian(footerBytes.size()));
            out.write(littleEndian(Footer.MAGIC));
        }
        try (FileChannel copy = FileChannel.open(to)) {
            for (RowGroup group : footer.row_groups) {
                for (int chunk = 0; chunk < schema.chunkCount(); chunk++) {
                    ColumnMetaData pages = group.columns.get(chunk).meta_data;
                    if (!PageChecksums.hold(copy, startOf(pages), pages.num_values)) {
                        schema.noteDamage(chunk);
                    }
                }
            }
        }
        return schema.fields(rawTimes);
    }

    /** Leaves out all that lies outside the chunks, and the statistics, on which the engine would act without checking them. */
    private static RowGroup moved(RowGroup group, long shift) {
        List<ColumnChunk> chunks = new ArrayList<>();
        for (ColumnChunk chunk : group.columns) {
            ColumnMetaData old = chunk.meta_data;
            ColumnMetaData moved = new ColumnMetaData(
                    old.type,
                    old.encodings,
                    old.path_in_schema,
                    old.codec,
                    old.num_values,
                    old.total_uncompressed_size,
                    old.total_compressed_size,
                    old.data_page_offset + shift);
            if (startOf(old) != old.data_page_offset) {
                moved.setDictionary_page_offset(old.dictionary_page_offset + shift);
            }
            chunks.add(new ColumnChunk(0).setMeta_data(moved));
        }
        return new RowGroup(chunks, group.total_byte_size, group.num_rows);
    }

    /** The result has no row groups. */
    private FileMetaData readFooter(Consumer<RowGroup> onGroup) {
        FileMetaData footer = new FileMetaData();
        try {
            Util.readFileMetaData(footerStream(), new FooterParts(footer, onGroup));
        } catch (IOException | RuntimeException e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof TidewaterException known) {
                    throw known;
                }
            }
            throw invalid("has a damaged footer");
        }
        if (footer.isSetEncryption_algorithm()) {
            throw invalid("is encrypted");
        }
        if (footer.getSchemaSize() == 0) {
            throw invalid("has a damaged footer");
        }
        return footer;
    }

    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing newer.
    private InputStream footerStream() {
        long end = sizeBytes - END_BYTES;
        return new SequenceInputStream(new Enumeration<InputStream>() {
            private long offset = footerStart;

            @Override
            public boolean hasMoreElements() {
                return offset < end;
            }

            @Override
            public InputStream nextElement() {
                byte[] bytes = read(offset, (int) Math.min(FOOTER_STEP_BYTES, end - offset));
                offset += bytes.length;
                return new ByteArrayInputStream(bytes);
            }
        });
    }

    private byte[] read(long offset, int length) {
        long inTail = offset - (sizeBytes - tail.length);
        return inTail >= 0
                ? Arrays.copyOfRange(tail, (int) inTail, (int) inTail + length)
                : ranges.read(offset, length);
    }

    private long startOf(RowGroup group) {
        return chunksOf(group).mapToLong(ForeignFile::startOf).min().orElse(0);
    }

    private long endOf(RowGroup group) {
        return chunksOf(group)
                .mapToLong(chunk -> startOf(chunk) + chunk.total_compressed_size)
                .max()
                .orElse(0);
    }

    /** Some writers put 0 for a dictionary that is not there. */
    private static long startOf(ColumnMetaData chunk) {
        return chunk.dictionary_page_offset >= Integer.BYTES
                ? Math.min(chunk.dictionary_page_offset, chunk.data_page_offset)
                : chunk.data_page_offset;
    }

    private Stream<ColumnMetaData> chunksOf(RowGroup group) {
        if (group.num_rows < 0) {
            throw invalid("has a damaged footer");
        }
        return group.columns.stream().filter(_ -> group.num_rows > 0).map(chunk -> {
            if (chunk.isSetCrypto_metadata()
                    || !Objects.requireNonNullElse(chunk.file_path, "").isEmpty()) {
                throw invalid(chunk.isSetCrypto_metadata() ? "is encrypted" : "only lists the rows of other files");
            }
            ColumnMetaData place = chunk.meta_data;
            if (place == null
                    || startOf(place) < Integer.BYTES
                    || place.total_compressed_size < 0
                    || place.total_compressed_size > footerStart - startOf(place)) {
                throw invalid("has a damaged footer");
            }
            return place;
        });
    }

    private static byte[] littleEndian(int value) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(value)
                .array();
    }

    private TidewaterException invalid(String cause) {
        return new TidewaterException(ErrorCode.INVALID_ROW, name + " " + cause);
    }

    /** Keeps only what decoding needs. */
    private static final class FooterParts extends Util.FileMetaDataConsumer {
        private final FileMetaData footer;
        private final Consumer<RowGroup> onGroup;

        FooterParts(FileMetaData footer, Consumer<RowGroup> onGroup) {
            this.footer = footer;
            this.onGroup = onGroup;
        }

        @Override
        public void setVersion(int version) {
            footer.setVersion(version);
        }

        @Override
        public void setSchema(List<SchemaElement> schema) {
            footer.setSchema(schema);
        }

        @Override
        public void setCreatedBy(String writer) {
            footer.setCreated_by(writer);
        }

        @Override
        public void setEncryptionAlgorithm(EncryptionAlgorithm algorithm) {
            footer.setEncryption_algorithm(algorithm);
        }

        @Override
        public void addRowGroup(RowGroup group) {
            onGroup.accept(group);
        }

        @Override
        public void setNumRows(long rows) {}

        @Override
        public void addKeyValueMetaData(KeyValue entry) {
            if (ForeignSchema.needs(entry.key)) {
                footer.addToKey_value_metadata(entry);
            }
        }

        @Override
        public void setFooterSigningKeyMetadata(byte[] key) {}
    }
}
