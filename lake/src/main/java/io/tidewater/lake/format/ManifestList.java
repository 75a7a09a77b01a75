package io.tidewater.lake.format;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Iceberg v2 manifest lists. Iceberg's own writer is private to its commit path, so this uses Avro directly. */
public final class ManifestList {
    /** Each field is listed with its value in {@link #record}. Format 2 requires all but the last. */
    private static final Schema SCHEMA = AvroSchemaUtil.convert(
            new org.apache.iceberg.Schema(
                    ManifestFile.PATH,
                    ManifestFile.LENGTH,
                    ManifestFile.SPEC_ID,
                    ManifestFile.MANIFEST_CONTENT.asRequired(),
                    ManifestFile.SEQUENCE_NUMBER.asRequired(),
                    ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
                    ManifestFile.SNAPSHOT_ID.asRequired(),
                    ManifestFile.ADDED_FILES_COUNT.asRequired(),
                    ManifestFile.EXISTING_FILES_COUNT.asRequired(),
                    ManifestFile.DELETED_FILES_COUNT.asRequired(),
                    ManifestFile.ADDED_ROWS_COUNT.asRequired(),
                    ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
                    ManifestFile.DELETED_ROWS_COUNT.asRequired(),
                    ManifestFile.PARTITION_SUMMARIES),
            "manifest_file");

    private static final Schema SUMMARY_SCHEMA =
            SCHEMA.getFields().getLast().schema().getTypes().getLast().getElementType();

    private ManifestList() {}

    public static byte[] encode(Root root, UnaryOperator<String> locate) {
        return encode(root, List.of(), locate);
    }

    /** @param deletes manifests of delete files */
    public static byte[] encode(Root root, List<ManifestRef> deletes, UnaryOperator<String> locate) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>(SCHEMA))) {
            // Avro lets a file leave its codec unnamed, but pyiceberg then cannot read it.
            writer.setCodec(CodecFactory.nullCodec())
                    .setMeta("format-version", "2")
                    .setMeta("snapshot-id", Long.toString(root.version()))
                    .setMeta("sequence-number", Long.toString(root.version()))
                    .create(SCHEMA, bytes);
            for (ManifestRef ref : root.manifests()) {
                writer.append(record(ref, ManifestContent.DATA, locate.apply(ref.key())));
            }
            for (ManifestRef ref : deletes) {
                writer.append(record(ref, ManifestContent.DELETES, locate.apply(ref.key())));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static GenericRecord record(ManifestRef ref, ManifestContent content, String location) {
        long version = ObjectKeys.version(ref.key());
        Object[] values = {
            location,
            ref.sizeBytes(),
            ref.shelf().byDay() ? IcebergTable.DAY_SPEC_ID : IcebergTable.UNSPLIT_SPEC_ID,
            content.id(),
            version,
            ref.firstSourceVersion(),
            version,
            ref.addedFiles(),
            ref.files() - ref.addedFiles(),
            0,
            ref.addedRows(),
            ref.rows() - ref.addedRows(),
            0L,
            ref.shelf().byDay() ? List.of(summary(ref)) : List.of()
        };
        GenericRecord record = new GenericData.Record(SCHEMA);
        for (int field = 0; field < values.length; field++) {
            record.put(field, values[field]);
        }
        return record;
    }

    private static GenericRecord summary(ManifestRef ref) {
        GenericRecord summary = new GenericData.Record(SUMMARY_SCHEMA);
        summary.put("contains_null", ref.hasNullDay());
        summary.put("contains_nan", false);
        if (ref.firstDay() <= ref.lastDay()) {
            summary.put("lower_bound", Conversions.toByteBuffer(Types.DateType.get(), ref.firstDay()));
            summary.put("upper_bound", Conversions.toByteBuffer(Types.DateType.get(), ref.lastDay()));
        }
        return summary;
    }
}
