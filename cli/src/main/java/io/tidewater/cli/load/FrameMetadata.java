package io.tidewater.cli.load;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Http;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageMetadataResult;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/** What pandas and Arrow keep in a Parquet file's metadata, because its columns do not show it. */
final class FrameMetadata {
    /** A named index of evenly spaced numbers, for which pandas writes no column. */
    record RangeIndex(String name, long start, long stop, long step) {
        long size() {
            return step == 0 ? 0 : Math.max(0, Math.ceilDiv(stop - start, step));
        }
    }

    private FrameMetadata() {}

    /** From the value of the key {@code pandas}. */
    static Optional<RangeIndex> rangeIndex(byte[] pandas) throws IOException {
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
    static List<String> durations(byte[] pandas) throws IOException {
        return parse(pandas)
                .path("columns")
                .valueStream()
                .filter(column -> column.path("numpy_type").asText().matches("(timedelta64|duration)\\[.*"))
                .map(column -> column.path("field_name").asText())
                .toList();
    }

    private static JsonNode parse(byte[] pandas) throws IOException {
        // Python writes NaN and Infinity as they are.
        return Http.JSON
                .reader()
                .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .readTree(new ByteArrayInputStream(pandas));
    }

    static IOException lostUnit(String place, String column) {
        return new IOException(
                "%s, column %s: a period or duration would lose its unit; write it as text, a date or a number, or leave it out with --skip"
                        .formatted(place, column));
    }

    /**
     * The columns with periods or durations, which Parquet has as bare counts of a unit. From the value of the key
     * {@code ARROW:schema}, which is not made into Arrow's own objects, since they refuse types that they do not know.
     */
    static List<String> countsOfUnits(byte[] arrowSchema) throws IOException {
        try (ReadChannel bytes = new ReadChannel(
                Channels.newChannel(new ByteArrayInputStream(Base64.getDecoder().decode(arrowSchema))))) {
            MessageMetadataResult message = MessageSerializer.readMessage(bytes);
            Schema schema = new Schema();
            if (message == null || message.getMessage().header(schema) == null) {
                return List.of();
            }
            return IntStream.range(0, schema.fieldsLength())
                    .mapToObj(schema::fields)
                    .filter(FrameMetadata::countsUnits)
                    .map(Field::name)
                    .toList();
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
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
