package io.tidewater.cli.load;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.format.RowAssembler;
import java.util.List;
import java.util.Objects;

/** The second pass over a file: turns its rows into batches, as the survey decided. */
record Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options) {
    ColumnBatch toBatch(List<Row> chunk) {
        RowAssembler rows = new RowAssembler(schema);
        List<ColumnBuilder> targets =
                readings.stream().map(reading -> rows.column(reading.name())).toList();
        for (Row row : chunk) {
            for (int column = 0; column < readings.size(); column++) {
                Survey.Reading reading = readings.get(column);
                String field = row.value(reading.index());
                Records.Form form = row.form(reading.index());
                if (field != null && !Trial.isNull(field, form, reading.type(), options)) {
                    String text = Objects.requireNonNullElse(
                            Trial.standard(field, form, reading.type(), reading.convention()), field);
                    rows.beginValue(targets.get(column));
                    rows.addText(targets.get(column), text.toCharArray(), 0, text.length());
                }
            }
            rows.endRow();
        }
        return rows.finish();
    }
}
