package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a query's result as CSV that a write reads back unchanged: null is an empty field, and empty text is quoted. */
final class CsvResult {
    private CsvResult() {}

    static void write(QueryPage.Head head, ResultOutput out) throws IOException {
        CsvWriter csv = CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(QuoteStrategies.EMPTY)
                .build(out, UTF_8);
        List<ResultColumn> columns = head.columns();
        csv.writeRecord(columns.stream().map(ResultColumn::name).toList());
        out.writeBatches(batch -> {
            String[] fields = new String[columns.size()];
            ColumnVector[] vectors =
                    IntStream.range(0, columns.size()).mapToObj(batch::column).toArray(ColumnVector[]::new);
            for (int row = 0; row < batch.rowCount(); row++) {
                for (int index = 0; index < vectors.length; index++) {
                    fields[index] = vectors[index].isNull(row) ? null : TextValues.format(vectors[index], row);
                }
                csv.writeRecord(fields);
            }
        });
        csv.flush();
    }
}
