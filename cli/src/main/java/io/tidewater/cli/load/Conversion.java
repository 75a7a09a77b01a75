package io.tidewater.cli.load;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.format.RowAssembler;
import java.util.List;
import java.util.Objects;

/** The second pass over a file: turns its rows into batches, as the survey decided. */
final class Conversion {
    private final RowAssembler rows;
    private final List<Survey.Reading> readings;
    private final List<ColumnBuilder> targets;
    private final LoadOptions options;

    Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options) {
        this.rows = new RowAssembler(schema);
        this.readings = readings;
        this.targets =
                readings.stream().map(reading -> rows.column(reading.name())).toList();
        this.options = options;
    }

    void addRow(Records records) {
        for (int column = 0; column < readings.size(); column++) {
            Survey.Reading reading = readings.get(column);
            String field = records.value(reading.index());
            Records.Form form = records.form(reading.index());
            if (field != null && !Trial.isNull(field, form, reading.type(), options)) {
                String text = Objects.requireNonNullElse(
                        Trial.standard(field, form, reading.type(), reading.convention()), field);
                rows.beginValue(targets.get(column));
                rows.addText(targets.get(column), text.toCharArray(), 0, text.length());
            }
        }
        rows.endRow();
    }

    /** Makes a batch of the rows so far, and starts afresh. */
    ColumnBatch build() {
        return rows.finish();
    }
}
