package io.tidewater.sql.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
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

/** The folder of one export, which takes it empty, and marks it until its last file is there. Calls block. */
public final class ExportFolder {
    static final String UNFINISHED = "_UNFINISHED";
    /** As Spark and Hadoop leave it. */
    private static final String SUCCESS = "_SUCCESS";

    private static final long CALL_MILLIS = 30_000;

    private final StoreAddress address;
    private final ObjectStore store;
    private final String id =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());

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

    /** Whether the key is a mark that the store applied late, after its export had finished and deleted it. */
    static boolean isLateMark(ObjectStore store, String key) {
        String folder = key.substring(0, key.lastIndexOf('/') + 1);
        return key.equals(folder + UNFINISHED)
                && store.get(folder + SUCCESS, Deadline.afterMillis(CALL_MILLIS))
                        .isPresent();
    }

    /** Where the nodes write its files. */
    public ExportFiles files(List<ResultColumn> columns) {
        return new ExportFiles(address, id, columns);
    }

    /** Of two exports that begin at once, one fails. */
    public void claim() {
        requireEmptyBut("");
        Deadline deadline = Deadline.afterMillis(CALL_MILLIS);
        Optional<ObjectStore.Versioned> mark = Optional.empty();
        while (mark.isEmpty()) {
            var _ = store.putIf(UNFINISHED, id.getBytes(UTF_8), null, deadline);
            mark = store.get(UNFINISHED, deadline);
        }
        if (!new String(mark.get().bytes(), UTF_8).equals(id)) {
            throw inUse(UNFINISHED);
        }
        try {
            // Another may have begun and ended since the first look.
            requireEmptyBut(UNFINISHED);
        } catch (TidewaterException e) {
            abandon(false);
            throw e;
        }
    }

    public void finish() {
        delete(List.of(UNFINISHED));
        store.put(SUCCESS, new byte[0], Deadline.afterMillis(CALL_MILLIS));
    }

    /**
     * Deletes its own files, as far as the store lets it.
     *
     * @param staysMarked whether another node may still be sending one
     */
    public void abandon(boolean staysMarked) {
        try {
            for (List<String> own = ownKeys(); !own.isEmpty(); own = ownKeys()) {
                delete(own);
            }
            delete(staysMarked ? List.of() : List.of(UNFINISHED));
        } catch (TidewaterException e) {
            FailureTracker.report("Emptying " + address, e);
        }
    }

    private List<String> ownKeys() {
        return store.list(ExportFiles.prefixOf(id), "", Deadline.afterMillis(CALL_MILLIS)).stream()
                .map(ObjectStore.Entry::key)
                .toList();
    }

    private void delete(List<String> keys) {
        store.delete(keys, Deadline.afterMillis(CALL_MILLIS)).requireNone();
    }

    /** A console makes a folder by an object of its name, which has the empty key here. */
    private void requireEmptyBut(String allowed) {
        store.list("", "", Deadline.afterMillis(CALL_MILLIS)).stream()
                .map(ObjectStore.Entry::key)
                .filter(key -> !key.isEmpty() && !key.equals(allowed))
                .findFirst()
                .ifPresent(key -> {
                    throw inUse(key);
                });
    }

    private TidewaterException inUse(String key) {
        return new TidewaterException(
                ErrorCode.INVALID_REQUEST,
                "%s holds %s. COPY writes only into an empty folder".formatted(address, key));
    }
}
