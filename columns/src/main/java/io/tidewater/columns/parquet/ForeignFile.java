package io.tidewater.columns.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final String ARROW_KEY = "ARROW:schema";
    private static final String PANDAS_KEY = "pandas";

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
     */
    public record Field(String name, @Nullable String fault) {}

    /**
     * @param lostIndex the name of a pandas index for which no column was written, or null
     * @param rawTimes the copy's further columns, which follow the stored ones
     */
    public record Fields(List<Field> stored, @Nullable String lostIndex, List<RawTimes> rawTimes) {}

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
        Fields own = fieldsOf(footer);
        footer.unsetKey_value_metadata();
        long start = groups.stream().mapToLong(this::startOf).min().orElse(0);
        long end = Math.min(
                footerStart, groups.stream().mapToLong(this::endOf).max().orElse(0) + SLACK_BYTES);
        footer.setRow_groups(groups.stream()
                        .map(group -> moved(group, Integer.BYTES - start))
                        .toList())
                .setNum_rows(groups.stream().mapToLong(RowGroup::getNum_rows).sum());
        Fields fields;
        try {
            fields = new Fields(own.stored, own.lostIndex, RawTimes.addTo(footer));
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
        return fields;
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

    private Fields fieldsOf(FileMetaData footer) {
        Set<String> counts = new HashSet<>();
        String index = null;
        try {
            for (KeyValue entry : Objects.requireNonNullElse(footer.key_value_metadata, List.<KeyValue>of())) {
                byte[] value = entry.value.getBytes(UTF_8);
                if (entry.key.equals(ARROW_KEY)) {
                    counts.addAll(FrameMetadata.countsOfUnits(value));
                } else {
                    counts.addAll(FrameMetadata.durations(value));
                    index = FrameMetadata.rangeIndex(value)
                            .map(FrameMetadata.RangeIndex::name)
                            .orElse(null);
                }
            }
        } catch (IOException e) {
            throw invalid("has damaged metadata of Arrow or pandas");
        }
        List<Field> fields = new ArrayList<>();
        long nested = 0;
        for (SchemaElement element : footer.schema.subList(1, footer.schema.size())) {
            if (nested == 0) {
                fields.add(new Field(
                        element.name,
                        counts.contains(element.name) ? "a period or duration would lose its unit" : null));
            } else {
                nested--;
            }
            nested += element.num_children;
            if (element.precision > MAX_DECIMAL_DIGITS
                    || (element.isSetLogicalType()
                            && element.logicalType.isSetDECIMAL()
                            && element.logicalType.getDECIMAL().precision > MAX_DECIMAL_DIGITS)) {
                fields.add(new Field(fields.removeLast().name, "a decimal of over 38 digits would be rounded"));
            }
        }
        return new Fields(fields, index, List.of());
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
            if (entry.value != null && (ARROW_KEY.equals(entry.key) || PANDAS_KEY.equals(entry.key))) {
                footer.addToKey_value_metadata(entry);
            }
        }

        @Override
        public void setFooterSigningKeyMetadata(byte[] key) {}
    }
}
