package io.tidewater.spi.table;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.core.Since;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's schemas, of which each that has the columns of the one before shares that list, and is stored without it. */
@Since(6)
final class PackedSchemas extends AbstractList<Schema> implements RandomAccess {
    /** It is read back as a {@link Schema}. */
    private record Stored(int version, @Nullable List<Column> columns, int lastFieldId) {}

    private final List<Schema> schemas = new ArrayList<>();

    @JsonValue
    private final List<Stored> stored = new ArrayList<>();

    /** @param given those that have just been read may lack their columns */
    PackedSchemas(List<Schema> given) {
        List<Column> last = List.of();
        for (Schema schema : given) {
            boolean isNew =
                    schemas.isEmpty() || !Objects.equals(last, Objects.requireNonNullElse(schema.columns(), last));
            last = isNew ? schema.columns() : last;
            schemas.add(new Schema(schema.version(), last, schema.lastFieldId()));
            stored.add(new Stored(schema.version(), isNew ? last : null, schema.lastFieldId()));
        }
    }

    /** Each shared list once. */
    Stream<Column> storedColumns() {
        return stored.stream().map(Stored::columns).filter(Objects::nonNull).flatMap(List::stream);
    }

    @Override
    public Schema get(int index) {
        return schemas.get(index);
    }

    @Override
    public int size() {
        return schemas.size();
    }
}
