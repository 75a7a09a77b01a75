package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.table.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The body of a write whose columns go by name, so that each version of the schema makes another batch of it. A batch is
 * stamped with the version that made it. The checksum that the log remembers then tells under which one a retry counts.
 */
public final class NamedRows {
    /** From the weakest to the strongest. Over several versions, the strongest counts. */
    public enum Match {
        OTHER_ROWS,
        /** The values are the original's, but it may have had them under other names, which columns have passed round. */
        UNKNOWN,
        RETRY
    }

    private final Function<Schema, ColumnBatch> decoder;

    public NamedRows(Function<Schema, ColumnBatch> decoder) {
        this.decoder = decoder;
    }

    /** Whether a body that failed so may pass under another schema. */
    public static boolean blamesRows(ErrorCode code) {
        return code == ErrorCode.INVALID_ROW || code == ErrorCode.TOO_LARGE;
    }

    public ColumnBatch under(Schema schema) {
        return decoder.apply(schema).stamped(schema.version());
    }

    /**
     * Compares these rows, under one version of the schema, with the original. Under the latest, the original may have been
     * written with any: its sender may have followed a rename.
     */
    public Match compare(OriginalBatch original, TableDefinition table, int version) {
        Schema schema = table.schema(version);
        ColumnBatch batch;
        try {
            batch = decoder.apply(schema);
        } catch (RuntimeException e) {
            if (blamesRows(TidewaterException.from(e).code())) {
                return Match.OTHER_ROWS;
            }
            throw e;
        }
        if (batch.rowCount() != original.rows()) {
            return Match.OTHER_ROWS;
        }
        boolean isLatest = version == table.schema().version();
        List<Schema> makers = makersOf(original.identity(), batch, table, isLatest ? table.schemas() : List.of(schema));
        if (makers.isEmpty() || !(isLatest || makers.contains(schema))) {
            return Match.OTHER_ROWS;
        }
        BitSet confusable = confusableFields(batch, schema, table);
        return makers.stream().anyMatch(maker -> namesOtherwise(maker, schema, confusable))
                ? Match.UNKNOWN
                : Match.RETRY;
    }

    /**
     * The schemas under which the original can have been this batch. That is one of the candidates, unless an earlier release
     * left it without a stamp, or with the last stamp and no trailer.
     */
    private static List<Schema> makersOf(
            BatchIdentity original, ColumnBatch batch, TableDefinition table, List<Schema> candidates) {
        for (Schema schema : candidates.reversed()) {
            if (BatchIdentity.of(batch.stamped(schema.version())).equals(original)) {
                return List.of(schema);
            }
        }
        List<Schema> all = table.schemas();
        Stream<Schema> makers = Stream.empty();
        if (BatchIdentity.withStamp(batch, ColumnBatch.NO_STAMP).equals(original)) {
            makers = all.stream();
        } else if (BatchIdentity.withStamp(batch, ColumnBatch.LAST_STAMP).equals(original)) {
            // Versions leap when a backup is restored, and every release that does so gives those a trailer.
            makers = IntStream.range(0, all.size())
                    .filter(at ->
                            all.get(at).version() == at + 1 && ColumnBatch.stampOf(at + 1) == ColumnBatch.LAST_STAMP)
                    .mapToObj(all::get);
        }
        return makers.filter(schema -> hasAllFields(schema, batch)).toList();
    }

    private static boolean hasAllFields(Schema schema, ColumnBatch batch) {
        return fieldsOf(batch).stream().allMatch(fieldId -> schema.find(fieldId).isPresent());
    }

    /** The batch's fields whose names in this schema have meant another field in some version. */
    private static BitSet confusableFields(ColumnBatch batch, Schema schema, TableDefinition table) {
        Map<String, Integer> fieldsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        schema.columns().forEach(column -> fieldsByName.put(column.name(), column.fieldId()));
        BitSet confusable = new BitSet();
        for (Schema other : table.schemas()) {
            for (Column column : other.columns()) {
                Integer fieldId = fieldsByName.get(column.name());
                if (fieldId != null && fieldId != column.fieldId()) {
                    confusable.set(fieldId);
                }
            }
        }
        confusable.and(fieldsOf(batch));
        return confusable;
    }

    private static boolean namesOtherwise(Schema maker, Schema schema, BitSet fields) {
        return fields.stream().anyMatch(fieldId -> !nameOf(fieldId, maker).equalsIgnoreCase(nameOf(fieldId, schema)));
    }

    private static String nameOf(int fieldId, Schema schema) {
        return schema.find(fieldId).map(Column::name).orElse("");
    }

    private static BitSet fieldsOf(ColumnBatch batch) {
        BitSet fields = new BitSet();
        IntStream.range(0, batch.columnCount()).map(batch::fieldId).forEach(fields::set);
        return fields;
    }
}
