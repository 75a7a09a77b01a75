package io.tidewater.lake.format;

import io.tidewater.core.Checksums;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Iceberg v2 manifests, to and from bytes. */
public final class ManifestCodec {
    /** At Iceberg's default level, 9, compression takes most of the time that a manifest does. */
    private static final Map<String, String> FAST_DEFLATE = Map.of(TableProperties.AVRO_COMPRESSION_LEVEL, "1");

    private ManifestCodec() {}

    /** {@code locate} gives a key's location. */
    public static byte[] encode(
            TableDefinition table, long version, boolean byDay, List<FileEntry> entries, UnaryOperator<String> locate) {
        PartitionSpec spec = IcebergTable.spec(table, byDay);
        PartitionData partition = new PartitionData(spec.partitionType());
        DataFiles.Builder builder = DataFiles.builder(spec);
        InMemoryOutputFile out = new InMemoryOutputFile("manifest.avro");
        try (var writer = ManifestFiles.write(2, spec, out, version, FAST_DEFLATE)) {
            for (FileEntry entry : entries) {
                builder.withPath(locate.apply(entry.key()))
                        .withFormat(FileFormat.PARQUET)
                        .withFileSizeInBytes(entry.file().sizeBytes())
                        .withMetrics(metrics(entry.file(), table));
                if (byDay) {
                    partition.set(0, entry.hasDay() ? Integer.valueOf(entry.day()) : null);
                    builder.withPartition(partition);
                }
                if (entry.addedVersion() == version) {
                    writer.add(builder.build(), entry.sourceVersion());
                } else {
                    writer.existing(builder.build(), entry.addedVersion(), entry.sourceVersion(), entry.addedVersion());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    public static List<FileEntry> decode(TableDefinition table, ManifestRef ref, byte[] bytes) {
        if (ref.checksum() != null && ref.checksum() != Checksums.crc32c(bytes)) {
            throw CorruptObjects.of("Manifest %s is damaged: its checksum does not match".formatted(ref.key()));
        }
        List<FileEntry> entries = new ArrayList<>(ref.files());
        try (var reader = new DataFileStream<>(new ByteArrayInputStream(bytes), new ManifestReader(table, ref))) {
            reader.forEach(entries::add);
        } catch (IOException | AvroRuntimeException e) {
            throw CorruptObjects.of("Manifest %s is damaged: %s".formatted(ref.key(), e));
        }
        if (entries.size() != ref.files()) {
            throw CorruptObjects.of("Manifest %s is damaged: it lists %s files of %s"
                    .formatted(ref.key(), entries.size(), ref.files()));
        }
        return entries;
    }

    /**
     * The entry as a manifest must list it, which for most is the same object. Iceberg asks for a decimal's fewest bytes, and ClickHouse
     * misreads a negative one that has more, as release 0.5.0 wrote them.
     */
    public static FileEntry asListed(TableDefinition table, FileEntry entry) {
        DataFile file = entry.file();
        Predicate<ColumnBounds> isDue = bounds -> (isPaddedNegative(bounds.lower()) || isPaddedNegative(bounds.upper()))
                && kindOf(table, bounds) == ColumnType.Kind.DECIMAL;
        if (file.bounds().stream().noneMatch(isDue)) {
            return entry;
        }
        List<ColumnBounds> listed = file.bounds().stream()
                .map(bounds -> isDue.test(bounds)
                        ? new ColumnBounds(
                                bounds.fieldId(),
                                bounds.nullCount(),
                                shortest(bounds.lower()),
                                shortest(bounds.upper()))
                        : bounds)
                .toList();
        return new FileEntry(
                new DataFile(file.key(), file.sizeBytes(), file.rowCount(), file.level(), file.writer(), listed),
                entry.day(),
                entry.sourceVersion(),
                entry.addedVersion());
    }

    static boolean isPaddedNegative(byte @Nullable [] decimal) {
        return decimal != null && decimal.length > 1 && decimal[0] == -1 && decimal[1] < 0;
    }

    private static byte @Nullable [] shortest(byte @Nullable [] decimal) {
        return decimal == null ? null : new BigInteger(decimal).toByteArray();
    }

    private static ColumnType.@Nullable Kind kindOf(TableDefinition table, ColumnBounds bounds) {
        return table.schema()
                .find(bounds.fieldId())
                .map(column -> column.type().kind())
                .orElse(null);
    }

    private static Metrics metrics(DataFile file, TableDefinition table) {
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        for (ColumnBounds bounds : file.bounds()) {
            ColumnType.Kind kind = kindOf(table, bounds);
            values.put(bounds.fieldId(), file.rowCount());
            if (bounds.nullCount() >= 0) {
                nulls.put(bounds.fieldId(), bounds.nullCount());
            }
            if (bounds.lower() != null) {
                lower.put(bounds.fieldId(), bound(bounds.lower(), kind));
            }
            if (bounds.upper() != null) {
                upper.put(bounds.fieldId(), bound(bounds.upper(), kind));
            }
        }
        return new Metrics(file.rowCount(), null, values, nulls, null, lower, upper);
    }

    /** The same value, in a longer form where a reader needs one. */
    private static ByteBuffer bound(byte[] bytes, ColumnType.@Nullable Kind kind) {
        if (kind == ColumnType.Kind.BIGINT && bytes.length == Integer.BYTES) {
            // Iceberg allows a widened column's old bounds, but pyiceberg 0.11 fails on them.
            return Conversions.toByteBuffer(Types.LongType.get(), ColumnBounds.number(bytes, 0));
        }
        return ByteBuffer.wrap(bytes);
    }
}
