package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.ErasureConditions;
import io.tidewater.lake.catalog.FilePruner;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that may hold rows of the ERASEs {@linkplain Erasures#inRewrite in a rewrite}. Every merge that is planned during
 * it leaves those rows out, and no seal has any, so only older files can. One thread uses it, apart from the calls that say otherwise.
 */
final class ErasedFiles {
    /** A round reads no more manifests than this. */
    private static final int MAX_MANIFESTS = 16;

    /** And no more footers. */
    private static final int MAX_PROBES = 256;

    /**
     * @param filters those of each ERASE
     * @param clean the keys of the files and manifests that are known to have no such row
     * @param probed those of the files whose footers have not ruled them out
     */
    private record Rewrite(
            int erasure,
            long firstVersion,
            List<List<ColumnFilter>> filters,
            List<FilePruner> pruners,
            Set<String> clean,
            Set<String> probed) {
        boolean suspects(ManifestRef ref) {
            return !clean.contains(ref.key()) && pruners.stream().anyMatch(pruner -> pruner.mayMatch(ref));
        }

        boolean suspects(FileEntry entry) {
            return ObjectKeys.version(entry.key()) < firstVersion
                    && !clean.contains(entry.key())
                    && pruners.stream().anyMatch(pruner -> pruner.mayMatch(entry));
        }
    }

    private final ErasureConditions conditions;
    private final KeyProbe probe;
    private volatile @Nullable Rewrite rewrite;
    private volatile int rewritten;
    private volatile int doubted;

    ErasedFiles(ErasureConditions conditions, KeyProbe probe) {
        this.probe = probe;
        this.conditions = conditions;
    }

    /** The latest ERASE of which it has found that no file has a row, or 0. Any thread may call. */
    int rewritten() {
        return rewritten;
    }

    /** Takes that finding back. The next search rules out no file by its bounds. Any thread may call. */
    void doubt() {
        doubted = rewritten;
        rewritten = 0;
    }

    boolean isSearching() {
        return rewrite != null;
    }

    /** A worker has found no erased row in the files, under this definition. Any thread may call. */
    void noteClean(TableDefinition table, List<FileEntry> files) {
        Rewrite current = rewrite;
        if (current != null && current.erasure == table.erasures().rewriting()) {
            files.forEach(file -> current.clean.add(file.key()));
        }
    }

    /** Up to so many that are not busy. They stay the same until they are replaced or found clean. It may block on the store. */
    List<FileEntry> next(KnownVersion version, Set<String> busy, int count) {
        TableDefinition table = version.root().table();
        Erasures erasures = table.erasures();
        if (erasures.rewriting() <= Math.max(rewritten, erasures.removed())) {
            rewrite = null;
            return List.of();
        }
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        Rewrite current = rewrite;
        if (current == null || current.erasure != erasures.rewriting()) {
            List<List<ColumnFilter>> filters = doubted == erasures.rewriting()
                    ? List.of(List.of())
                    : erasures.inRewrite().stream()
                            .filter(table::mayStoreRowsOf)
                            .map(erasure -> conditions.get(erasure, deadline).filters())
                            .toList();
            current = new Rewrite(
                    erasures.rewriting(),
                    version.version(),
                    filters,
                    filters.stream().map(own -> new FilePruner(table, own, 0)).toList(),
                    ConcurrentHashMap.newKeySet(),
                    new HashSet<>());
            rewrite = current;
        }
        List<ManifestRef> manifests = version.root().manifests();
        List<FileEntry> found = new ArrayList<>();
        int probesLeft = MAX_PROBES;
        for (ManifestRef ref : manifests.stream()
                .filter(current::suspects)
                .limit(MAX_MANIFESTS)
                .toList()) {
            List<FileEntry> entries = version.entries(ref, deadline);
            probesLeft -= probe(table, current, entries, probesLeft, deadline);
            List<FileEntry> suspects =
                    entries.stream().filter(current::suspects).toList();
            Set<String> probed = current.probed;
            if (suspects.isEmpty()) {
                current.clean.add(ref.key());
            }
            suspects.stream()
                    .filter(entry -> !busy.contains(entry.key()))
                    .filter(entry -> !KeyProbe.helps(table, entry) || probed.contains(entry.key()))
                    .limit((long) count - found.size())
                    .forEach(found::add);
            if (found.size() == count) {
                return found;
            }
        }
        if (manifests.stream().noneMatch(current::suspects)) {
            rewrite = null;
            rewritten = current.erasure;
        }
        return found;
    }

    /** Rules out some of the files by their footers, which is far cheaper than a worker's look. Returns how many it has read. */
    private int probe(TableDefinition table, Rewrite current, List<FileEntry> entries, int count, Deadline deadline) {
        List<FileEntry> unread = entries.stream()
                .filter(entry -> KeyProbe.helps(table, entry)
                        && current.suspects(entry)
                        && !current.probed.contains(entry.key()))
                .limit(count)
                .toList();
        List<Boolean> matches =
                Threads.inParallel(unread, entry -> probe.mayMatchAny(table, entry, current.filters, deadline));
        for (int at = 0; at < unread.size(); at++) {
            (matches.get(at) ? current.probed : current.clean)
                    .add(unread.get(at).key());
        }
        return unread.size();
    }
}
