package io.tidewater.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a load from reporting rows that the table lacks, and from adding earlier rows again unasked. A producer tells only what was
 * written, so wherever the table could differ from that, the file's rows are looked up in it. Any thread may call.
 */
public final class RepeatGuard {
    /** That the table may lack rows which were written. A lookup that fails proves nothing. */
    record Loss(String description, boolean isProved) {}

    /** Why a file's rows may be in the table already. */
    private enum Earlier {
        COPY(
                "this file was loaded before under another name",
                "Nothing of it was added. Leave it out, or pass --again to add it once more"),
        NAMESAKE(
                "another file of this name was loaded before",
                "Nothing was added. Put the new rows in a file of their own, or delete the earlier ones, or pass --again to add the whole file");

        private final String description;
        private final String advice;

        Earlier(String description, String advice) {
            this.description = description;
            this.advice = advice;
        }
    }

    /** Opened if the table had never had a row when a load first met it. It is then no copy, and all its files have markers. */
    private static final String BEGAN_EMPTY = "load-marks-all";

    /** For lookups that only spare a longer way to the same answer. */
    private static final Duration SHORTCUT_TIME = Duration.ofSeconds(5);

    /** Asking about so many lines is quicker than a query. */
    private static final int FEW_ROWS = 100;

    private static final int ROWS_AFTER_REMOVALS = 1_000;

    private final TidewaterClient client;
    private final Api api;
    private final LoadOptions options;
    private final boolean loadsAgain;
    private final boolean allowsMissing;

    /** The last turn of each name that only this run has used. Files that are given together are not versions of one. */
    private final Map<String, Integer> newNames = new ConcurrentHashMap<>();

    // Guarded by this.
    private @Nullable RowSearch search;
    private @Nullable JsonNode described;
    private @Nullable Boolean beganEmpty;

    /**
     * @param loadsAgain whether a file that would stop the load is written whole
     * @param allowsMissing whether the load goes on though the table lacks rows that were written
     */
    public RepeatGuard(
            TidewaterClient client, Api api, LoadOptions options, boolean loadsAgain, boolean allowsMissing) {
        this.client = client;
        this.api = api;
        this.options = options;
        this.loadsAgain = loadsAgain;
        this.allowsMissing = allowsMissing;
    }

    boolean loadsAgain() {
        return loadsAgain;
    }

    /**
     * Claims the file's content and name, and fails if its unwritten rows would repeat those of another load.
     *
     * @return the turns, which last until the rows are written
     */
    List<Turn> admit(
            ValidatedFile file,
            FileIdentity identity,
            Producer producer,
            long writtenRows,
            Table table,
            Consumer<String> progress)
            throws IOException {
        if (writtenRows == file.findings().rowCount() || isKeyed(table)) {
            mark(identity, table);
            return List.of();
        }
        List<Turn> turns = new ArrayList<>();
        try {
            // Every load takes them in this order, so no two wait for each other.
            for (String marker : List.of(identity.contentMarker(), identity.nameMarker())) {
                turns.add(Turn.take(
                        table,
                        marker + "-turn",
                        producer.id(),
                        () -> progress.accept(file.path() + ": waiting for another load of this name or content")));
            }
            if (!loadsAgain && writtenRows == 0) {
                requireNoRepeat(file, identity, turns.getLast(), table);
            } else if (!loadsAgain && turns.stream().anyMatch(Turn::followsAnother)) {
                requireAbsent(
                        file, writtenRows, turns.getFirst().followsAnother() ? Earlier.COPY : Earlier.NAMESAKE, table);
            }
            mark(identity, table);
            if (!turns.stream().allMatch(Turn::beginWriting)) {
                throw new IOException(
                        file.path()
                                + ": another load of this name or content took over while this one was silent. Nothing was added. Run the load again");
            }
            return turns;
        } catch (IOException | RuntimeException e) {
            turns.forEach(Turn::end);
            throw e;
        }
    }

    /** The markers tell later loads that one has met the file's name or its content. */
    static void mark(FileIdentity identity, Table table) {
        Stream.of(identity.nameMarker(), identity.contentMarker())
                .map(table::openFirst)
                .toList()
                .forEach(Deadline::awaitWithoutLimit);
    }

    private void requireNoRepeat(ValidatedFile file, FileIdentity identity, Turn ofName, Table table)
            throws IOException {
        String name = identity.nameMarker();
        boolean isCopy = wasOpened(identity.contentMarker(), table);
        boolean isNew = wasOpened(name, table)
                ? Objects.equals(newNames.get(name), ofName.number() - 1)
                : !hasGrownUnmarked(file, identity, table);
        if (isNew) {
            newNames.put(name, ofName.number());
        }
        if (isCopy || !isNew) {
            requireAbsent(file, 0, isCopy ? Earlier.COPY : Earlier.NAMESAKE, table);
        }
    }

    private void requireAbsent(ValidatedFile file, long fromRow, Earlier earlier, Table table) throws IOException {
        String found;
        try {
            RowSearch in = searchOf(table);
            long present = count(file, fromRow, file.findings().rowCount(), table, rows -> in.countAlike(rows, null));
            if (present == 0) {
                return;
            }
            found = String.format(Locale.ROOT, "the table has %,d of this one's rows already", present);
        } catch (TidewaterException e) {
            found = "this one's rows cannot be looked up (%s)".formatted(e.getMessage());
        }
        throw new IOException("%s: %s, and %s. %s".formatted(file.path(), earlier.description, found, earlier.advice));
    }

    /**
     * For a file of which the table has no batch. A copy can have changed the rows of its original, and other files can have equal
     * ones, so no lookup tells whether a copy has the file. It fails unless the user has decided.
     *
     * @return the note for the file's summary, if it is to be left out
     */
    Optional<String> findReasonToLeaveOut(Path file, FileIdentity identity, Table table) throws IOException {
        if (beganEmpty(table) || loadsAgain) {
            return Optional.empty();
        }
        // The decision outlasts the former holder.
        String leftOut = identity.id() + "-left-out";
        String note = "it is left out, since it was loaded into the table that had this one's name before";
        if (wasOpened(leftOut, table)) {
            return Optional.of(note);
        }
        if (isKnownToFormerHolder(identity.id(), table)) {
            if (!allowsMissing) {
                throw new IOException(
                        file
                                + ": it was loaded into the table that had this one's name before, and this one may be a copy. Nothing of it was added. Pass --allow-missing to leave such files out from now on, or --again to add them");
            }
            Deadline.awaitWithoutLimit(table.openFirst(leftOut));
            return Optional.of(note);
        }
        // A table with a primary key takes other files of a name or content.
        for (String marker :
                isKeyed(table) ? List.<String>of() : List.of(identity.nameMarker(), identity.contentMarker())) {
            if (isKnownToFormerHolder(marker, table) && !wasOpened(marker, table)) {
                throw new IOException(
                        file
                                + ": another file of this name or content was loaded into the table that had this one's name before, and this one may be a copy. Nothing of it was added. Put the new rows in a file of another name, or pass --again to add the whole file");
            }
        }
        return Optional.empty();
    }

    private boolean isKnownToFormerHolder(String producerId, Table table) throws IOException {
        return described(table).path("has_former_holder").asBoolean()
                && api.get(Api.tablePath(table.name()) + "?producer=" + producerId)
                        .path("former_holder_knows_producer")
                        .asBoolean();
    }

    /** The marker is read last, since another load opens it before it writes the first rows. */
    private synchronized boolean beganEmpty(Table table) {
        if (beganEmpty == null) {
            if (!wasOpened(BEGAN_EMPTY, table) && hasHadNoRow(table)) {
                Deadline.awaitWithoutLimit(table.openFirst(BEGAN_EMPTY));
            }
            beganEmpty = wasOpened(BEGAN_EMPTY, table);
        }
        return beganEmpty;
    }

    private boolean hasHadNoRow(Table table) {
        try {
            JsonNode now = api.get(Api.tablePath(table.name()) + "/usage");
            return now.path("table_id").asText().equals(Long.toString(table.id()))
                    && !now.path("has_had_rows").asBoolean(true);
        } catch (IOException | TidewaterException _) {
            // A node of 0.6.0 does not know the question. Without an answer the load only checks more.
            return false;
        }
    }

    /** Whether a release that left no markers loaded the file's beginning, and the table may still have that. */
    private boolean hasGrownUnmarked(ValidatedFile file, FileIdentity identity, Table table) throws IOException {
        if (RecordReader.isParquet(file.path()) || beganEmpty(table)) {
            return false;
        }
        try {
            RowSearch in = searchOf(table);
            if (!in.facts().isReadable()) {
                // There is no shortcut, and the longer way takes two calls for each line.
                return file.findings().rowCount() <= FEW_ROWS && Beginnings.wasAnyLoaded(identity, table);
            }
            // Unless rows were removed, an earlier load has left the first one.
            long tried = in.facts().mayHaveRemoved() ? ROWS_AFTER_REMOVALS : 1;
            if (file.findings().rowCount() > FEW_ROWS
                    && count(file, 0, tried, table, rows -> in.countAlike(rows, SHORTCUT_TIME)) == 0) {
                return false;
            }
        } catch (TidewaterException _) {
            // The producers give the answer without SQL or the store.
        }
        return Beginnings.wasAnyLoaded(identity, table);
    }

    private static boolean wasOpened(String marker, Table table) {
        return Deadline.awaitWithoutLimit(Turn.read(table, marker)) > 0;
    }

    /** Of the file's first rows, which earlier runs wrote. */
    Optional<Loss> findLoss(ValidatedFile file, EarlierLoad earlier, Table table) throws IOException {
        long written = earlier.rows();
        if (written == 0 || !searchOf(table).facts().mayHaveRemoved()) {
            return Optional.empty();
        }
        RowSearch in = searchOf(table);
        try {
            Occurrences equal = new Occurrences();
            long missing =
                    written - count(file, 0, written, table, rows -> in.countKept(rows, earlier.columns(), equal));
            String description = String.format(
                    Locale.ROOT,
                    "the table no longer has %,d of the %,d rows that an earlier run loaded",
                    missing,
                    written);
            return missing == 0 ? Optional.empty() : Optional.of(new Loss(description, true));
        } catch (TidewaterException e) {
            return Optional.of(new Loss(
                    "the table may have lost rows that an earlier run loaded, and they cannot be looked up (%s)"
                            .formatted(e.getMessage()),
                    false));
        }
    }

    /** The same for a file whose rows no longer fit the table's columns. */
    Optional<Loss> findLoss(Table table) throws IOException {
        return searchOf(table).facts().mayHaveRemoved()
                ? Optional.of(new Loss(
                        "the table may have lost rows that an earlier run loaded, and its columns have changed too much to look them up",
                        false))
                : Optional.empty();
    }

    /** Gives the note for the file's summary, if the load may go on. */
    String requireAllowed(Path file, Loss loss) throws IOException {
        if (!allowsMissing) {
            throw new IOException(
                    "%s: %s. Nothing was added. %s"
                            .formatted(
                                    file,
                                    loss.description(),
                                    loss.isProved()
                                            ? "Pass --again to add the whole file again, or --allow-missing to go on without them"
                                            : "Run the load again once they can be looked up, or pass --allow-missing to go on without knowing"));
        }
        return loss.description();
    }

    /**
     * For a file that is written whole. Under a primary key, a row can lose to a deleted or an earlier one of its own version.
     *
     * @return a note for the file's summary
     */
    Optional<String> requireVisible(ValidatedFile file, FileSender sender, Table table, Producer producer)
            throws IOException {
        // Once its rows have been seen to win, whatever stands in their place came later.
        String hasWon = producer.id() + "-won";
        if (!isKeyed(table) || wasOpened(hasWon, table)) {
            return Optional.empty();
        }
        RowSearch in = searchOf(table);
        long rows = file.findings().rowCount();
        if (!in.facts().isReadable()) {
            return Optional.of(
                    "without the read right, it is not known whether its rows won over others with their keys");
        }
        long hidden;
        try {
            Optional<WrittenColumns> written = sender.earlier().rows() > 0
                    ? sender.earlier().columns()
                    : Optional.of(WrittenColumns.of(file.findings().conversion(table.schema(), options)));
            hidden = in.facts().versionColumn() == null || in.provesLive(sender.allBatches())
                    ? 0
                    : rows - count(file, 0, rows, table, some -> in.countWinners(some, written, producer.partition()));
        } catch (TidewaterException e) {
            if (!allowsMissing) {
                throw new IOException(
                        "%s: its rows are written, but could not be looked up (%s). Run the load again, or pass --allow-missing"
                                .formatted(file.path(), e.getMessage()),
                        e);
            }
            return Optional.of("it is not known whether its rows won over others with their keys: " + e.getMessage());
        }
        if (hidden == 0) {
            Deadline.awaitWithoutLimit(table.openFirst(hasWon));
            return Optional.empty();
        }
        String note = String.format(
                Locale.ROOT,
                "%,d of its %,d rows are written but not visible: their keys were deleted, or have other values at the same version",
                hidden,
                rows);
        if (!allowsMissing) {
            throw new IOException("%s: %s. Give them a higher %s, or pass --allow-missing to go on without them"
                    .formatted(file.path(), note, in.facts().versionColumn()));
        }
        return Optional.of(note);
    }

    /** Adds up what a lookup finds of a range of the file's rows. */
    private long count(ValidatedFile file, long from, long to, Table table, ToLongFunction<RowSearch.Rows> lookup)
            throws IOException {
        Conversion conversion = file.findings().conversion(table.schema(), options);
        long found = 0;
        try (RecordReader records = RecordReader.open(file.path(), options, table.schema())) {
            Iterator<ColumnBatch> batches = file.dryRun()
                    .keptBatches()
                    .map(List::stream)
                    .orElseGet(() -> Chunks.of(records).map(conversion::toBatch))
                    .iterator();
            for (long passed = 0; passed < to && batches.hasNext(); ) {
                ColumnBatch batch = batches.next();
                int first = Math.clamp(from - passed, 0, batch.rowCount());
                int end = Math.clamp(to - passed, 0, batch.rowCount());
                found += first < end ? lookup.applyAsLong(new RowSearch.Rows(batch, first, end, conversion)) : 0;
                passed += batch.rowCount();
            }
        }
        return found;
    }

    private boolean isKeyed(Table table) throws IOException {
        return described(table).path("has_primary_key").asBoolean();
    }

    /** Needs no SQL, so that a first load into a plain table depends on none. */
    private synchronized JsonNode described(Table table) throws IOException {
        if (described == null) {
            described = api.get(Api.tablePath(table.name()));
        }
        return described;
    }

    private synchronized RowSearch searchOf(Table table) throws IOException {
        if (search == null) {
            search = new RowSearch(client, table, TableFacts.of(table, client, api));
        }
        return search;
    }
}
