package io.tidewater.cli.load;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recognises what earlier runs wrote of a file with columns that have been dropped or renamed since. */
final class LostColumns {
    record Progress(long writtenRows, long rowCount, Optional<WrittenColumns> columns) {}

    private LostColumns() {}

    /** One for each earlier schema under which the file's first rows make the producer's batches, the latest first. */
    static Stream<Progress> progressOf(
            Path file, LoadOptions options, Table table, Producer producer, boolean isAllText) {
        if (producer.nextSequence() == 0 || !EarlierLoad.isComparable(producer)) {
            return Stream.empty();
        }
        List<Schema> schemas =
                EarlierLoad.recall(table, producer, producer.nextSequence() - 1).schemas();
        return IntStream.iterate(schemas.size() - 2, index -> index >= 0, index -> index - 1)
                .filter(index ->
                        !between(schemas.get(index), schemas.get(index + 1)).isEmpty())
                .mapToObj(index -> new Schema(
                        1, schemas.get(index).columns(), schemas.getLast().lastFieldId()))
                .flatMap(before -> progressUnder(before, file, options, table, producer, isAllText).stream());
    }

    private static Optional<Progress> progressUnder(
            Schema before, Path file, LoadOptions options, Table table, Producer producer, boolean isAllText) {
        LoadOptions then = options.keeping(between(before, table.schema()));
        try (RecordReader surveyed = RecordReader.open(file, then, before, isAllText);
                RecordReader compared = RecordReader.open(file, then, before, isAllText)) {
            Survey.Findings found =
                    Survey.of(surveyed, before, then, null, _ -> {}).findings(List.of());
            Conversion asThen = new Conversion(before, found.readings(), then);
            EarlierLoad written = EarlierLoad.compare(compared, asThen, found.rowCount(), table, producer);
            return written.isSame()
                    ? Optional.of(new Progress(written.rows(), found.rowCount(), written.columns()))
                    : Optional.empty();
        } catch (IOException | UncheckedIOException _) {
            // No run can have loaded the file under this schema.
            return Optional.empty();
        }
    }

    private static List<String> between(Schema before, Schema after) {
        return before.columns().stream()
                .map(Column::name)
                .filter(name -> after.find(name).isEmpty())
                .toList();
    }
}
