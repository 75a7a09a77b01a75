package io.tidewater.sql.bulk;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives the files of a pattern in the order of their keys, and fails if one lies in an unfinished export or in a Delta or Hudi table. Calls
 * block.
 */
final class FileListing {
    private static final List<String> TABLE_LOGS = List.of("_delta_log/", ".hoodie/");
    private static final Pattern TABLE_LOG = Pattern.compile("(?<=^|/)(_delta_log|\\.hoodie)/");
    private static final String UNFINISHED = "%s holds an export that has not finished";
    private static final String TABLE =
            "%s holds a Delta or Hudi table, whose files may have dead rows; export it as plain Parquet";

    private final FilePattern pattern;
    private final ObjectStore store;
    private final Supplier<Deadline> deadlines;
    /** Folders that no export was writing when the listing reached their files. */
    private final Set<String> settled = new HashSet<>();
    /** Folders from which no file may come, with the reason. */
    private final Map<String, String> barred = new HashMap<>();

    private Iterator<ObjectStore.Entry> entries;
    private String lastGiven;

    /** @param deadlines is asked before each request, and may fail */
    FileListing(FilePattern pattern, ObjectStore store, String after, Supplier<Deadline> deadlines) {
        this.pattern = pattern;
        this.store = store;
        this.deadlines = deadlines;
        lastGiven = after;
        entries = rest();
    }

    /** Looks for the marks that a listing cannot show: those of the pattern's folder, and of the folders above it that the nodes may read. */
    static void requirePlainFolder(FilePattern pattern, ExternalStore external, Supplier<Deadline> deadlines) {
        StoreAddress folder = pattern.folder();
        if (ExportFolder.stateOf(external.open(folder), "", deadlines) == ExportFolder.State.UNFINISHED) {
            throw refusal(UNFINISHED, folder);
        }
        List<StoreAddress> around = new ArrayList<>(List.of(folder));
        for (String path = folder.path(); !path.isEmpty(); ) {
            path = folderOf(path.substring(0, path.length() - 1));
            around.add(new StoreAddress(folder.bucket(), path));
        }
        int table = Threads.inParallel(around, each -> showsTableLog(external, each, deadlines))
                .indexOf(true);
        if (table >= 0) {
            throw refusal(TABLE, around.get(table));
        }
    }

    private static boolean showsTableLog(ExternalStore external, StoreAddress folder, Supplier<Deadline> deadlines) {
        Deadline deadline = deadlines.get();
        try {
            ObjectStore store = external.open(folder);
            return TABLE_LOGS.stream()
                    .anyMatch(log -> !store.list(log, "", deadline).isEmpty());
        } catch (TidewaterException e) {
            // The setting, or the store's own rules, may open a folder and not the one above it.
            if (e.code() == ErrorCode.FORBIDDEN || e.code() == ErrorCode.INVALID_REQUEST) {
                return false;
            }
            throw e;
        }
    }

    /** Null after the last. */
    ObjectStore.@Nullable Entry next() {
        while (entries.hasNext()) {
            ObjectStore.Entry entry = entries.next();
            String key = entry.key();
            barred.keySet().removeIf(folder -> !key.startsWith(folder));
            boolean isWanted = pattern.matches(key);
            if (hasFinishedMeanwhile(key, isWanted)) {
                entries = rest();
            } else if (isWanted) {
                barred.forEach((folder, reason) -> bar(folder, reason, true));
                settled.removeIf(folder -> !key.startsWith(folder));
                lastGiven = key;
                return entry;
            } else {
                Matcher log = TABLE_LOG.matcher(key);
                if (log.find()) {
                    bar(key.substring(0, log.start()), TABLE, pattern.isWholeFolder());
                }
            }
        }
        return null;
    }

    /**
     * An export's files are all in a listing only if its commit came before. A listing has the commit ahead of the files, so the store is asked
     * only where it has shown none.
     */
    private boolean hasFinishedMeanwhile(String key, boolean isWanted) {
        String folder = folderOf(key);
        String name = key.substring(folder.length());
        if (name.equals(ExportFolder.SUCCESS)) {
            settled.add(folder);
        }
        boolean isExported = isWanted && ExportFiles.isName(name);
        if (settled.contains(folder) || !(isExported || name.startsWith(ExportFolder.UNFINISHED))) {
            return false;
        }
        ExportFolder.State state = ExportFolder.stateOf(store, folder, deadlines);
        if (state == ExportFolder.State.UNFINISHED) {
            bar(folder, UNFINISHED, pattern.matches(folder + ExportFiles.nameOf("0", 0)));
        } else if (state == ExportFolder.State.FINISHED || isExported) {
            settled.add(folder);
        }
        return state == ExportFolder.State.FINISHED;
    }

    private void bar(String folder, String reason, boolean isReached) {
        if (isReached || (!lastGiven.isEmpty() && lastGiven.startsWith(folder))) {
            throw refusal(reason, pattern.folder().resolve(folder));
        }
        barred.put(folder, reason);
    }

    private Iterator<ObjectStore.Entry> rest() {
        return store.listAll(pattern.start(), lastGiven, deadlines).iterator();
    }

    private static String folderOf(String key) {
        return key.substring(0, key.lastIndexOf('/') + 1);
    }

    private static TidewaterException refusal(String reason, StoreAddress folder) {
        return new TidewaterException(ErrorCode.INVALID_REQUEST, reason.formatted(folder));
    }
}
