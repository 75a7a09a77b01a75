package io.tidewater.kafka;

import static java.util.stream.Collectors.joining;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnNames;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** The statements that give a table the columns which a record needs. Tasks may run them at the same time. */
final class NewColumns {
    private record Wanted(String name, ColumnType type) {
        String sql() {
            return Identifiers.quote(name) + " " + type;
        }
    }

    private NewColumns() {}

    /**
     * @param schema null if the table must be created
     * @param sample records at hand, which show whether a whole number's field has fractions too, and for a new table what other
     *     fields there are
     * @throws DataException if the record can give no row
     */
    static List<String> statements(
            String table, @Nullable Schema schema, SinkRecord record, List<SinkRecord> sample, SinkConfig config) {
        Map<String, Wanted> wanted = collect(record, true, schema, config, Map.of());
        if (wanted.isEmpty()) {
            throw new DataException("It has no value from which to make a column");
        }
        for (SinkRecord other : sample) {
            try {
                wanted = collect(other, schema == null, schema, config, wanted);
            } catch (DataException _) {
                // It is reported when its turn comes.
            }
        }
        String name = Identifiers.quote(table);
        Stream<String> columns = wanted.values().stream().map(Wanted::sql);
        if (schema != null) {
            return columns.map(column -> "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s".formatted(name, column))
                    .toList();
        }
        String options = config.getString(SinkConfig.CREATE_WITH);
        return List.of("CREATE TABLE IF NOT EXISTS %s (%s)%s"
                .formatted(name, columns.collect(joining(", ")), options.isEmpty() ? "" : " WITH (" + options + ")"));
    }

    /** The columns so far, and those of this record. */
    private static Map<String, Wanted> collect(
            SinkRecord record, boolean mayAdd, @Nullable Schema schema, SinkConfig config, Map<String, Wanted> soFar) {
        Map<String, Wanted> wanted = new LinkedHashMap<>(soFar);
        RecordFields.ofRecord(record, config.getString(SinkConfig.KEY_COLUMN), (name, ofValue, value) -> {
            ColumnType type = ConnectValues.typeOf(
                    ofValue, value, config.epochUnitOf(name).orElse(null));
            if (type == null || (schema != null && schema.find(name).isPresent())) {
                return;
            }
            Wanted earlier = wanted.get(Identifiers.fold(name));
            if (earlier == null && mayAdd) {
                wanted.put(Identifiers.fold(name), new Wanted(name, type));
            } else if (earlier != null && earlier.type().equals(ColumnType.BIGINT) && type.equals(ColumnType.DOUBLE)) {
                wanted.put(Identifiers.fold(name), new Wanted(earlier.name(), type));
            }
        });
        if (wanted.size() > soFar.size()) {
            Stream<String> existing =
                    schema == null ? Stream.empty() : schema.columns().stream().map(Column::name);
            List<String> names = Stream.concat(
                            existing, wanted.values().stream().map(Wanted::name))
                    .toList();
            ColumnNames.refusal(names).ifPresent(reason -> {
                throw new DataException(reason);
            });
        }
        return wanted;
    }
}
