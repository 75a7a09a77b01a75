package io.tidewater.server.format;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Union;
import org.jspecify.annotations.Nullable;

/** Weighs the header of an Arrow message before Arrow decodes it. A schema's parts may share bytes, so its length tells little. */
final class ArrowHeaders {
    private static final long MAX_SCHEMA_HEAP_BYTES = 32 << 20;
    private static final int MAX_DEPTH = 64;

    /** With its vector. */
    private static final int FIELD_BYTES = 1_024;

    private static final int ENTRY_BYTES = 128;

    /** A batch's header names each buffer in 16 bytes, and Arrow makes several objects for it. */
    private static final int BYTES_PER_BATCH_BYTE = 12;

    private long bytes;

    private ArrowHeaders() {}

    static long heapBytes(Message message) throws IOException {
        if (message.headerType() != MessageHeader.Schema) {
            return (long) BYTES_PER_BATCH_BYTE * message.getByteBuffer().capacity();
        }
        Schema schema = (Schema) message.header(new Schema());
        ArrowHeaders scale = new ArrowHeaders();
        for (int index = 0; index < schema.fieldsLength(); index++) {
            scale.addField(schema.fields(index), 0);
        }
        for (int index = 0; index < schema.customMetadataLength(); index++) {
            scale.addEntry(schema.customMetadata(index));
        }
        return scale.bytes;
    }

    private void addField(Field field, int depth) throws IOException {
        add(depth > MAX_DEPTH ? MAX_SCHEMA_HEAP_BYTES : FIELD_BYTES + textBytes(field.nameAsByteBuffer()));
        if (field.typeType() == Type.Timestamp) {
            add(textBytes(((Timestamp) field.type(new Timestamp())).timezoneAsByteBuffer()));
        } else if (field.typeType() == Type.Union) {
            add(Integer.BYTES * Integer.toUnsignedLong(((Union) field.type(new Union())).typeIdsLength()));
        }
        for (int index = 0; index < field.customMetadataLength(); index++) {
            addEntry(field.customMetadata(index));
        }
        for (int index = 0; index < field.childrenLength(); index++) {
            addField(field.children(index), depth + 1);
        }
    }

    private void addEntry(KeyValue entry) throws IOException {
        add(ENTRY_BYTES + textBytes(entry.keyAsByteBuffer()) + textBytes(entry.valueAsByteBuffer()));
    }

    private void add(long more) throws IOException {
        bytes += more;
        if (bytes > MAX_SCHEMA_HEAP_BYTES) {
            throw new IOException("its schema is too large");
        }
    }

    /** It is decoded into characters, and then copied. */
    private static long textBytes(@Nullable ByteBuffer text) {
        return text == null ? 0 : 4L * text.remaining();
    }
}
