package io.tidewater.cli.load;

import io.tidewater.cli.api.Api;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a load from reporting rows that the table lacks, and from adding earlier rows again unasked. A producer tells only what was
 * written, so wherever the table could differ from that, the file's rows are looked up in it. Any thread may call.
 */
public final class RepeatGuard {
    private final TidewaterClient client;
    private final Api api;
    private final LoadOptions options;
    private final boolean loadsAgain;
    private final boolean allowsMissing;

    /** The markers that this run is the first to set. Files that are given together are not versions of one. */
    private final Set<String> newNames = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private @Nullable RowSearch search;
    private @Nullable Boolean isKeyed;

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

    /** For a file of which nothing is written. The markers tell whether a load has met its name or its content before. */
    void requireNoRepeat(ValidatedFile file, String nameMarker, String contentMarker, Table table) throws IOException {
        if (!wasOpened(nameMarker, table)) {
            newNames.add(nameMarker);
        }
        boolean isCopy = wasOpened(contentMarker, table);
        if (loadsAgain || (newNames.contains(nameMarker) && !isCopy) || isKeyed(table)) {
            return;
        }
        String found;
        try {
            long present = count(file, file.findings().rowCount(), table, OptionalInt.empty());
            if (present == 0) {
                return;
            }
            found = String.format(Locale.ROOT, "the table has %,d of this one's rows already", present);
        } catch (TidewaterException e) {
            found = "this one's rows cannot be looked up (%s)".formatted(e.getMessage());
        }
        throw new IOException(
                isCopy
                        ? "%s: this file was loaded before under another name, and %s. Nothing of it was added. Leave it out, or pass --again to add it once more"
                                .formatted(file.path(), found)
                        : "%s: another file of this name was loaded before, and %s. Nothing was added. Put the new rows in a file of their own, or delete the earlier ones, or pass --again to add the whole file"
                                .formatted(file.path(), found));
    }

    private static boolean wasOpened(String marker, Table table) {
        return Deadline.awaitWithoutLimit(table.status(marker, StatusRequest.LATEST_SEQUENCE))
                        .generation()
                > 0;
    }

    /** Says what the table lacks of the file's first rows, which earlier runs wrote. */
    Optional<String> findRemoved(ValidatedFile file, long rows, Table table, int partition) throws IOException {
        if (rows == 0 || !searchOf(table).facts().mayHaveRemoved()) {
            return Optional.empty();
        }
        try {
            long missing = rows - count(file, rows, table, OptionalInt.of(partition));
            return Optional.of(String.format(
                            Locale.ROOT,
                            "the table no longer has %,d of the %,d rows that an earlier run loaded",
                            missing,
                            rows))
                    .filter(_ -> missing > 0);
        } catch (TidewaterException e) {
            return Optional.of(
                    "the table may have lost rows that an earlier run loaded, and they cannot be looked up (%s)"
                            .formatted(e.getMessage()));
        }
    }

    /** The same for a file whose rows no longer fit the table's columns. */
    Optional<String> findRemoved(Table table) throws IOException {
        return searchOf(table).facts().mayHaveRemoved()
                ? Optional.of(
                        "the table may have lost rows that an earlier run loaded, and its columns have changed too much to look them up")
                : Optional.empty();
    }

    /** Gives the note for the file's summary, if the load may go on. */
    String requireAllowed(Path file, String removed) throws IOException {
        if (!allowsMissing) {
            throw new IOException(
                    "%s: %s. Nothing was added. Pass --again to add the whole file again, or --allow-missing to go on without them"
                            .formatted(file, removed));
        }
        return removed;
    }

    /**
     * For a file that is written whole. Under a primary key, a row can lose to a deleted or an earlier one of its own version.
     *
     * @param sent its batches, if this run has sent them all
     * @return a note for the file's summary
     */
    Optional<String> requireVisible(ValidatedFile file, List<WriteAck> sent, Table table, int partition)
            throws IOException {
        if (!isKeyed(table)) {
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
            hidden = in.facts().versionColumn() == null || in.provesLive(sent)
                    ? 0
                    : rows - count(file, rows, table, OptionalInt.of(partition));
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

    /** How many of the file's first rows the table has. */
    private long count(ValidatedFile file, long rows, Table table, OptionalInt partition) throws IOException {
        RowSearch in = searchOf(table);
        Conversion conversion = file.findings().conversion(table.schema(), options);
        long found = 0;
        try (RecordReader records = RecordReader.open(file.path(), options, table.schema())) {
            Iterator<ColumnBatch> batches = file.dryRun()
                    .keptBatches()
                    .map(List::stream)
                    .orElseGet(() -> Chunks.of(records).map(conversion::toBatch))
                    .iterator();
            for (long left = rows; left > 0 && batches.hasNext(); ) {
                ColumnBatch batch = batches.next();
                found += in.count(batch, (int) Math.min(left, batch.rowCount()), partition);
                left -= batch.rowCount();
            }
        }
        return found;
    }

    /** Needs no SQL, so that a first load into a plain table depends on none. */
    private synchronized boolean isKeyed(Table table) throws IOException {
        if (isKeyed == null) {
            isKeyed =
                    api.get(Api.tablePath(table.name())).path("has_primary_key").asBoolean();
        }
        return isKeyed;
    }

    private synchronized RowSearch searchOf(Table table) throws IOException {
        if (search == null) {
            search = new RowSearch(client, table, TableFacts.of(table, client, api));
        }
        return search;
    }
}
