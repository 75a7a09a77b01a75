package io.tidewater.cli.load;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends what earlier runs have not written of one checked file. One thread at a time uses it. */
final class FileSender {
    private final ValidatedFile checked;
    private final Path file;
    private final Table table;
    private final Producer producer;
    private final LoadOptions options;
    private final Conversion conversion;
    private EarlierLoad earlier = new EarlierLoad(0, true, PrefixDigest.EMPTY);

    /** The file, read as far as earlier runs have written it. */
    private @Nullable RecordReader rest;

    FileSender(ValidatedFile checked, Table table, Producer producer, LoadOptions options) {
        this.checked = checked;
        this.table = table;
        this.producer = producer;
        this.options = options;
        file = checked.path();
        conversion = checked.findings().conversion(table.schema(), options);
    }

    /** Fails unless earlier runs wrote just what this one would have. To go on from their count of batches would double or skip rows. */
    void skipWhatIsWritten() throws IOException {
        if (!EarlierLoad.isComparable(producer)) {
            throw new IOException(file
                    + " was loaded before, wholly or in part, by a release before 0.4.0, and is too long to compare with what that wrote."
                    + " Nothing was added. Leave it out, or remove its rows and load it under another name");
        }
        if (producer.nextSequence() > 0 && !resume(false) && !(RecordReader.isParquet(file) && resume(true))) {
            throw new IOException(
                    file
                            + " was loaded before, wholly or in part, by a release or with options that read it otherwise. Nothing was added");
        }
    }

    long skippedRows() {
        return earlier.rows();
    }

    /** Returns a token for all of the file's rows. */
    Token send(Consumer<String> progress) throws IOException {
        Optional<List<ColumnBatch>> kept = checked.dryRun().batchesOf(conversion);
        if (rest == null && kept.isPresent()) {
            send(kept.get().stream(), progress);
        } else {
            try (RecordReader records = rest == null ? RecordReader.open(file, options, conversion.schema()) : rest) {
                send(Chunks.of(records).gather(Chunks.mapping(conversion::toBatch)), progress);
            }
        }
        return flush();
    }

    private void send(Stream<ColumnBatch> batches, Consumer<String> progress) {
        long rowCount = checked.findings().rowCount();
        AtomicLong sent = new AtomicLong(earlier.rows());
        AtomicReference<PrefixDigest> digest = new AtomicReference<>(earlier.digest());
        batches.forEachOrdered(batch -> {
            requireUnchanged(file, sent.addAndGet(batch.rowCount()) <= rowCount);
            producer.send(
                    batch,
                    digest.updateAndGet(before -> before.followedBy(batch)).bookmark());
            progress.accept("%s: sent %,d of %,d rows".formatted(file, sent.get(), rowCount));
        });
        requireUnchanged(file, sent.get() == rowCount);
    }

    private boolean resume(boolean isAllText) throws IOException {
        RecordReader records = RecordReader.open(file, options, conversion.schema(), isAllText);
        try {
            earlier =
                    EarlierLoad.compare(records, conversion, checked.findings().rowCount(), table, producer);
            rest = earlier.isSame() || wasReadWithLostColumns(earlier.rows(), isAllText) ? records : null;
            return rest != null;
        } finally {
            if (rest == null) {
                records.close();
            }
        }
    }

    /** Whether earlier runs wrote these first rows of the file, with columns that have been dropped or renamed since. */
    private boolean wasReadWithLostColumns(long rows, boolean isAllText) {
        long rowCount = checked.findings().rowCount();
        List<Schema> schemas =
                EarlierLoad.recall(table, producer, producer.nextSequence() - 1).schemas();
        for (int index = schemas.size() - 2; index >= 0; index--) {
            if (lostColumns(schemas.get(index), schemas.get(index + 1)).isEmpty()) {
                continue;
            }
            Schema before = new Schema(
                    1, schemas.get(index).columns(), schemas.getLast().lastFieldId());
            LoadOptions then = options.keeping(lostColumns(before, table.schema()));
            try (RecordReader surveyed = RecordReader.open(file, then, before, isAllText);
                    RecordReader compared = RecordReader.open(file, then, before, isAllText)) {
                Survey.Findings found =
                        Survey.of(surveyed, before, then, null, _ -> {}).findings(List.of());
                Conversion asThen = new Conversion(before, found.readings(), then);
                EarlierLoad written = EarlierLoad.compare(compared, asThen, rowCount, table, producer);
                if (found.rowCount() == rowCount && written.isSame() && written.rows() == rows) {
                    return true;
                }
            } catch (IOException | UncheckedIOException _) {
                // No run can have loaded the file under this schema.
            }
        }
        return false;
    }

    private static List<String> lostColumns(Schema before, Schema after) {
        return before.columns().stream()
                .map(Column::name)
                .filter(name -> after.find(name).isEmpty())
                .toList();
    }

    /** An earlier run may have written the last rows. */
    private Token flush() throws IOException {
        Token sent = producer.flush().join();
        if (!sent.marks().isEmpty() || producer.nextSequence() == 0) {
            return sent;
        }
        Token last =
                table.status(producer.id(), producer.nextSequence() - 1).join().token();
        if (last == null) {
            throw new IOException(file + ": a restore has just lost rows of an earlier run; load it again");
        }
        return last;
    }

    static void requireUnchanged(Path file, boolean unchanged) {
        if (!unchanged) {
            throw new UncheckedIOException(new IOException(file + " changed while it was being loaded"));
        }
    }
}
