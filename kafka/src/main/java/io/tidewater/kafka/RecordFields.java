package io.tidewater.kafka;

import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Walks the named values of a record, whether its converter gave a schema or not. Bytes are read as JSON. */
final class RecordFields {
    interface Visitor {
        void visit(String name, @Nullable Schema schema, @Nullable Object value);
    }

    private RecordFields() {}

    /** Some producers cannot send a null, and send no bytes in its place. */
    static boolean isTombstone(SinkRecord record) {
        return record.value() == null || (record.value() instanceof byte[] bytes && bytes.length == 0);
    }

    /** @param keyColumn the name that the record's key goes by, or empty to leave it out */
    static void ofRecord(SinkRecord record, String keyColumn, Visitor visitor) {
        if (isTombstone(record)) {
            throw new DataException("It is a tombstone. To skip those, set %s=ignore".formatted(SinkConfig.TOMBSTONES));
        }
        if (record.value() instanceof byte[] json) {
            ofValue(null, JsonBytes.parse(json), visitor);
        } else {
            ofValue(record.valueSchema(), record.value(), visitor);
        }
        if (!keyColumn.isEmpty()) {
            if (record.key() instanceof ExactJsonConverter.Unreadable(String reason)) {
                throw new DataException("Its key cannot be read. " + reason);
            }
            visitor.visit(keyColumn, record.keySchema(), record.key());
        }
    }

    static void ofValue(@Nullable Schema schema, Object value, Visitor visitor) {
        switch (value) {
            case ExactJsonConverter.Unreadable(String reason) -> throw new DataException(reason);
            case Map<?, ?> map -> {
                Schema ofValues = schema == null ? null : schema.valueSchema();
                for (Map.Entry<?, ?> field : map.entrySet()) {
                    visitor.visit(nameOf(field.getKey()), ofValues, field.getValue());
                }
            }
            case Struct struct -> {
                for (Field field : struct.schema().fields()) {
                    // Struct.get would turn a null that the source meant into the field's default.
                    Object inner = field.schema().isOptional() && field.schema().defaultValue() != null
                            ? struct.getWithoutDefault(field.name())
                            : struct.get(field);
                    visitor.visit(field.name(), field.schema(), inner);
                }
            }
            default ->
                throw new DataException(
                        "Its value is a %s, which has no fields. Check value.converter, or name it with the transform HoistField"
                                .formatted(value.getClass().getSimpleName()));
        }
    }

    private static String nameOf(@Nullable Object key) {
        if (key instanceof String || key instanceof Number || key instanceof Boolean) {
            return key.toString();
        }
        throw new DataException("It has a map with a key that is no text, number or boolean");
    }
}
