package io.tidewater.lake.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.spi.lake.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/** An Iceberg v2 manifest of position delete files. Only outside readers read it. */
public record DeleteManifest(ManifestRef ref, byte[] bytes) {
    /** @param files each has a delete file, which Iceberg applies only within its data file's partition */
    public static DeleteManifest of(
            String key, Root root, boolean byDay, List<Publication.Checked> files, UnaryOperator<String> locate) {
        PartitionSpec spec = IcebergTable.spec(root.table(), byDay);
        InMemoryOutputFile out = new InMemoryOutputFile("deletes.avro");
        List<FileEntry> entries = new ArrayList<>();
        try (var writer = ManifestFiles.writeDeleteManifest(2, spec, out, root.version())) {
            for (Publication.Checked file : files) {
                Publication.DeleteFile deletes = Objects.requireNonNull(file.deletes());
                String target = locate.apply(file.dataKey());
                // Readers that do not know referenced_data_file find the data file by these bounds.
                Map<Integer, ByteBuffer> bounds =
                        Map.of(MetadataColumns.DELETE_FILE_PATH.fieldId(), ByteBuffer.wrap(target.getBytes(UTF_8)));
                FileMetadata.Builder builder = FileMetadata.deleteFileBuilder(spec)
                        .ofPositionDeletes()
                        .withPath(locate.apply(deletes.key()))
                        .withFormat(FileFormat.PARQUET)
                        .withFileSizeInBytes(deletes.sizeBytes())
                        .withReferencedDataFile(target)
                        .withMetrics(new Metrics(deletes.rowCount(), null, null, null, null, bounds, bounds));
                if (byDay) {
                    PartitionData day = new PartitionData(spec.partitionType());
                    day.set(0, file.day() == FileEntry.NULL_DAY ? null : Integer.valueOf(file.day()));
                    builder.withPartition(day);
                }
                writer.add(builder.build(), root.version());
                entries.add(new FileEntry(
                        new DataFile(deletes.key(), deletes.sizeBytes(), deletes.rowCount(), 0, "", List.of()),
                        file.day(),
                        root.version(),
                        root.version()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] bytes = out.toByteArray();
        return new DeleteManifest(ManifestRef.of(key, bytes, new ManifestRef.Group(byDay, false), entries), bytes);
    }
}
