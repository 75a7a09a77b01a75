package io.tidewater.sql.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.task.FailureTracker;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The folder of one export, which takes it empty, and marks it until it has committed. Calls block. */
public final class ExportFolder {
    static final String UNFINISHED = "_UNFINISHED";
    /** The commit, as Spark and Hadoop leave it. It outweighs any mark. */
    static final String SUCCESS = "_SUCCESS";

    private static final long CALL_MILLIS = 30_000;

    enum State {
        UNMARKED,
        UNFINISHED,
        FINISHED
    }

    private final StoreAddress address;
    private final ObjectStore store;
    private final String id =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    /** The first keeps other exports out. An earlier export's DELETE may arrive late and take it, but none can take the second. */
    private final List<String> marks = List.of(UNFINISHED, UNFINISHED + "-" + id);

    /** It sends no request. */
    public ExportFolder(ExternalStore external, StoreAddress address) {
        if (!address.isFolder()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "COPY writes its files into a folder, so end the address with a slash: %s/".formatted(address));
        }
        this.address = address;
        store = external.open(address);
    }

    /** The marks go only after the commit, so they are asked for first. */
    static State stateOf(ObjectStore store, String folder, Supplier<Deadline> deadlines) {
        Pattern mark = Pattern.compile(Pattern.quote(folder + UNFINISHED) + "(-\\p{XDigit}{16})?");
        boolean isMarked = store.listAll(folder + UNFINISHED, "", deadlines)
                .anyMatch(entry -> mark.matcher(entry.key()).matches());
        boolean isCommitted = store.list(folder + SUCCESS, "", deadlines.get()).stream()
                .anyMatch(entry -> entry.key().equals(folder + SUCCESS));
        return isCommitted ? State.FINISHED : isMarked ? State.UNFINISHED : State.UNMARKED;
    }

    /** Where the nodes write its files. */
    public ExportFiles files(List<ResultColumn> columns) {
        return new ExportFiles(address, id, columns);
    }

    /**
     * Takes the folder, has the files written, and commits them.
     *
     * @param hasSentFiles whether any node has begun an upload. Even one that was answered may have an earlier attempt on its way
     */
    public void fill(Runnable writing, BooleanSupplier hasSentFiles) {
        claim();
        try {
            // Another may have begun and ended since the first look.
            requireEmptyBut(UNFINISHED);
            store.put(marks.getLast(), new byte[0], soon());
            writing.run();
        } catch (RuntimeException e) {
            if (!hasSentFiles.getAsBoolean()) {
                tidy(() -> delete(marks));
                throw e;
            }
            tidy(() -> store.pages(ExportFiles.prefixOf(id), "", ExportFolder::soon)
                    .forEach(page ->
                            delete(page.stream().map(ObjectStore.Entry::key).toList())));
            throw e instanceof TidewaterException known
                    ? explained(known, "a file may still arrive in %s, so export into another folder")
                    : e;
        }
        commit();
        tidy(() -> delete(marks));
    }

    /** Of two exports that begin at once, one fails. */
    private void claim() {
        requireEmptyBut("");
        Deadline deadline = soon();
        Optional<ObjectStore.Versioned> mark = Optional.empty();
        while (mark.isEmpty()) {
            var _ = store.putIf(UNFINISHED, id.getBytes(UTF_8), null, deadline);
            mark = store.get(UNFINISHED, deadline);
        }
        if (!new String(mark.get().bytes(), UTF_8).equals(id)) {
            throw inUse(UNFINISHED);
        }
    }

    /** No file is deleted from here on, since the request may be applied at any later time. */
    private void commit() {
        try {
            store.put(SUCCESS, new byte[0], soon());
        } catch (TidewaterException e) {
            try {
                if (store.get(SUCCESS, soon()).isPresent()) {
                    return;
                }
            } catch (TidewaterException again) {
                e.addSuppressed(again);
            }
            TidewaterException failure = explained(e, "%s has all the files, which count once it has " + SUCCESS);
            throw new TidewaterException(failure.problem().withOutcome(Outcome.UNKNOWN), e);
        }
    }

    private TidewaterException explained(TidewaterException failure, String advice) {
        String message = "%s (%s)".formatted(failure.getMessage(), advice.formatted(address));
        return new TidewaterException(failure.problem().withCode(failure.code(), message), failure);
    }

    /** What stays is harmless: files beside a mark, or a mark. */
    private void tidy(Runnable deleting) {
        try {
            deleting.run();
        } catch (TidewaterException e) {
            FailureTracker.report("Tidying " + address, e);
        }
    }

    private void delete(List<String> keys) {
        store.delete(keys, soon()).requireNone();
    }

    /** A console makes a folder by an object of its name, which has the empty key here. */
    private void requireEmptyBut(String allowed) {
        store.listAll("", "", ExportFolder::soon)
                .map(ObjectStore.Entry::key)
                .filter(key -> !key.isEmpty() && !key.equals(allowed))
                .findFirst()
                .ifPresent(key -> {
                    throw inUse(key);
                });
    }

    private static Deadline soon() {
        return Deadline.afterMillis(CALL_MILLIS);
    }

    private TidewaterException inUse(String key) {
        return new TidewaterException(
                ErrorCode.INVALID_REQUEST,
                "%s holds %s. COPY writes only into an empty folder".formatted(address, key));
    }
}
