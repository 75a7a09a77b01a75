package io.tidewater.sql.bulk;

import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Records;
import io.tidewater.scan.split.SpreadRows;
import io.tidewater.spi.lake.TableEdits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the parts of a statement write its rows: into an edit's files, with values for these columns, or else into an export. */
public record Destination(
        @Nullable RowTarget target,
        List<Column> columns,
        @Nullable ExportFiles export) {
    /** What one part has written. */
    public record Report(long rows, List<TableEdits.AddedFile> files) {
        public static Report sumOf(SpreadRows parts) {
            List<Report> all = parts.reports().stream()
                    .map(bytes -> Records.fromBytes(bytes, Report.class))
                    .toList();
            return new Report(
                    all.stream().mapToLong(Report::rows).sum(),
                    all.stream().flatMap(report -> report.files.stream()).toList());
        }
    }

    public void tell(SpreadRows parts) {
        // An edit has only the files that it names, but nothing hides one that has reached an export's folder.
        parts.aim(Records.toBytes(this), export == null);
    }
}
