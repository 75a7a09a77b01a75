package io.tidewater.columns.parquet;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** What pandas and Arrow keep in a Parquet file's metadata, because its columns do not show it. */
public final class FrameMetadata {
    /** A named index of evenly spaced numbers, for which pandas writes no column. */
    public record RangeIndex(String name, long start, long stop, long step) {
        public long size() {
            return step == 0 ? 0 : Math.max(0, Math.ceilDiv(stop - start, step));
        }
    }

    private FrameMetadata() {}

    /** From the value of the key {@code pandas}. */
    public static Optional<RangeIndex> rangeIndex(byte[] pandas) throws IOException {
        for (JsonNode index : parse(pandas).path("index_columns")) {
            if (index.path("kind").asText().equals("range") && index.hasNonNull("name")) {
                return Optional.of(new RangeIndex(
                        index.path("name").asText(),
                        index.path("start").asLong(),
                        index.path("stop").asLong(),
                        index.path("step").asLong()));
            }
        }
        return Optional.empty();
    }

    /** The frame's columns of durations, also those that became folders. From the value of the key {@code pandas}. */
    public static List<String> durations(byte[] pandas) throws IOException {
        return parse(pandas)
                .path("columns")
                .valueStream()
                .filter(column -> column.path("numpy_type").asText().matches("(timedelta64|duration)\\[.*"))
                .map(column -> column.path("field_name").asText())
                .toList();
    }

    private static JsonNode parse(byte[] pandas) throws IOException {
        // Python writes NaN and Infinity as they are.
        return new ObjectMapper()
                .reader()
                .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .readTree(new ByteArrayInputStream(pandas));
    }

    public static IOException lostUnit(String place, String column) {
        return new IOException(
                "%s, column %s: a period or duration would lose its unit; write it as text, a date or a number, or leave it out with --skip"
                        .formatted(place, column));
    }

    /**
     * The columns with periods or durations, which Parquet has as bare counts of a unit. From the value of the key
     * {@code ARROW:schema}, which is not made into Arrow's own objects, since they refuse types that they do not know.
     */
    public static List<String> countsOfUnits(byte[] arrowSchema) throws IOException {
        try {
            ByteBuffer bytes =
                    ByteBuffer.wrap(Base64.getDecoder().decode(arrowSchema)).order(ByteOrder.LITTLE_ENDIAN);
            // Its length comes first, and since Arrow 0.15 a mark before that.
            int length = bytes.getInt();
            length = length == -1 ? bytes.getInt() : length;
            Schema schema = new Schema();
            if (length == 0 || Message.getRootAsMessage(bytes.slice()).header(schema) == null) {
                return List.of();
            }
            return IntStream.range(0, schema.fieldsLength())
                    .mapToObj(schema::fields)
                    .filter(FrameMetadata::countsUnits)
                    .map(Field::name)
                    .toList();
        } catch (IllegalArgumentException | BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new IOException("its Arrow schema is damaged", e);
        }
    }

    private static boolean countsUnits(Field field) {
        return field.typeType() == Type.Duration
                || IntStream.range(0, field.customMetadataLength())
                        .mapToObj(field::customMetadata)
                        .anyMatch(entry ->
                                "ARROW:extension:name".equals(entry.key()) && "pandas.period".equals(entry.value()))
                || IntStream.range(0, field.childrenLength())
                        .mapToObj(field::children)
                        .anyMatch(FrameMetadata::countsUnits);
    }
}
