package io.tidewater.core.wire;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.tidewater.core.batch.ColumnBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;

/**
 * Records as bytes, in Smile (binary JSON), by the names of their components. Unknown names are skipped, so a
 * component can be added without breaking a node of the previous release.
 */
public final class Records {
    private static final ObjectMapper SMILE = configure(new SmileMapper());

    /** A token can take one byte in a frame, and a hundred on the heap. */
    private static final int MAX_CLIENT_TOKENS = 500_000;

    private static final ObjectMapper FROM_CLIENTS = withTokenLimit(configure(new SmileMapper()));

    private Records() {}

    /** Makes a mapper treat records and batches in this way, whatever its format. */
    public static ObjectMapper configure(ObjectMapper mapper) {
        SimpleModule batches = new SimpleModule()
                .addSerializer(ColumnBatch.class, new JsonSerializer<>() {
                    @Override
                    public void serialize(ColumnBatch batch, JsonGenerator out, SerializerProvider provider)
                            throws IOException {
                        out.writeBinary(batch.bytes().toArray(ValueLayout.JAVA_BYTE));
                    }
                })
                .addDeserializer(ColumnBatch.class, new JsonDeserializer<>() {
                    @Override
                    public ColumnBatch deserialize(JsonParser in, DeserializationContext context) throws IOException {
                        return ColumnBatch.of(in.getBinaryValue());
                    }
                });
        mapper.getFactory()
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Frames.MAX_BYTES)
                        .build());
        return mapper.registerModule(batches)
                .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
                .setDefaultPropertyInclusion(
                        JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }

    public static byte[] toBytes(Object value) {
        try {
            return SMILE.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T fromBytes(byte[] bytes, Class<T> type) {
        return read(SMILE, bytes, type);
    }

    /** The same for what a client has sent, which may have only so many parts. */
    public static <T> T fromClient(byte[] bytes, Class<T> type) {
        return read(FROM_CLIENTS, bytes, type);
    }

    private static <T> T read(ObjectMapper mapper, byte[] bytes, Class<T> type) {
        try {
            return mapper.readValue(bytes, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ObjectMapper withTokenLimit(ObjectMapper mapper) {
        StreamReadConstraints limits = mapper.getFactory().streamReadConstraints();
        mapper.getFactory()
                .setStreamReadConstraints(
                        limits.rebuild().maxTokenCount(MAX_CLIENT_TOKENS).build());
        return mapper;
    }
}
