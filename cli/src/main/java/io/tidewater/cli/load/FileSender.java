package io.tidewater.cli.load;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends what earlier runs have not written of one checked file. One thread at a time uses it. */
final class FileSender {
    private static final String CHANGED = "changed while it was being loaded";

    private final ValidatedFile checked;
    private final Path file;
    private final Table table;
    private final Producer producer;
    private final LoadOptions options;
    private final Conversion conversion;
    private final List<CompletableFuture<WriteAck>> acknowledgments = new ArrayList<>();
    private EarlierLoad earlier = EarlierLoad.NONE;

    /** The file, read as far as earlier runs have written it. */
    private @Nullable RecordReader rest;

    private boolean isCutAsText;
    private long sentRows;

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
        checked.version().requireCurrent();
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

    EarlierLoad earlier() {
        return earlier;
    }

    /** Once the file is sent: all its batches, or none if an earlier run wrote some. */
    List<WriteAck> allBatches() {
        return earlier.rows() > 0
                ? List.of()
                : acknowledgments.stream().map(CompletableFuture::join).toList();
    }

    /** In place of {@link #send}. */
    void abandon() throws IOException {
        if (rest != null) {
            rest.close();
        }
    }

    /** Sends no row that the check has not seen, and returns a token for all that it has. */
    Token send(Consumer<String> progress) throws IOException {
        Optional<List<ColumnBatch>> kept = checked.dryRun().keptBatches();
        sentRows = earlier.rows();
        try {
            if (rest == null && kept.isPresent()) {
                send(kept.get().stream(), progress);
            } else {
                try (RecordReader records =
                        rest == null ? RecordReader.open(file, options, conversion.schema()) : rest) {
                    send(readAgain(records).takeWhile(Optional::isPresent).map(Optional::orElseThrow), progress);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            throw unfinished(
                    checked.version().isCurrent() ? "could not be read again (%s)".formatted(e.getMessage()) : CHANGED,
                    e);
        }
        Token token = flush(file, table, producer);
        if (sentRows != checked.findings().rowCount()) {
            throw unfinished(CHANGED, null);
        }
        return token;
    }

    /** A batch is missing where the file has changed. */
    private Stream<Optional<ColumnBatch>> readAgain(RecordReader records) {
        if (isCutAsText) {
            // The check cut the file elsewhere, so its batches cannot be compared with these.
            return Chunks.of(records)
                    .gather(Chunks.mapping(conversion::toBatch))
                    .map(batch ->
                            Optional.of(batch).filter(_ -> checked.version().isCurrent()));
        }
        AtomicInteger number = new AtomicInteger(Math.toIntExact(producer.nextSequence()));
        return Chunks.of(records)
                .limit(checked.dryRun().batchCount() - number.longValue())
                .map(chunk -> Map.entry(number.getAndIncrement(), chunk))
                .gather(Chunks.mapping(numbered -> checked.dryRun().remake(numbered.getKey(), numbered.getValue())));
    }

    private void send(Stream<ColumnBatch> batches, Consumer<String> progress) {
        AtomicReference<PrefixDigest> digest = new AtomicReference<>(earlier.digest());
        batches.forEachOrdered(batch -> {
            acknowledgments.add(producer.send(
                    batch,
                    digest.updateAndGet(before -> before.followedBy(batch)).bookmark()));
            sentRows += batch.rowCount();
            progress.accept(String.format(
                    Locale.ROOT,
                    "%s: sent %,d of %,d rows",
                    file,
                    sentRows,
                    checked.findings().rowCount()));
        });
    }

    private IOException unfinished(String why, @Nullable Exception cause) {
        return new IOException(
                String.format(
                        Locale.ROOT,
                        ("%s %s. The first %,d of its %,d rows were sent. Load the same content again to add the rest;"
                                + " other content counts as another file"),
                        file,
                        why,
                        sentRows,
                        checked.findings().rowCount()),
                cause);
    }

    private boolean resume(boolean isAllText) throws IOException {
        RecordReader records = RecordReader.open(file, options, conversion.schema(), isAllText);
        try {
            long rowCount = checked.findings().rowCount();
            earlier = EarlierLoad.compare(records, conversion, rowCount, table, producer);
            boolean isSame = earlier.isSame();
            if (!isSame) {
                Optional<LostColumns.Progress> before = LostColumns.progressOf(
                                file, options, table, producer, isAllText)
                        .filter(done -> done.writtenRows() == earlier.rows() && done.rowCount() == rowCount)
                        .findFirst();
                isSame = before.isPresent();
                earlier = earlier.writtenAs(before.flatMap(LostColumns.Progress::columns));
            }
            checked.version().requireCurrent();
            rest = isSame ? records : null;
            isCutAsText = isAllText;
            return isSame;
        } finally {
            if (rest == null) {
                records.close();
            }
        }
    }

    /** An earlier run may have written the last rows. */
    static Token flush(Path file, Table table, Producer producer) throws IOException {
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
}
