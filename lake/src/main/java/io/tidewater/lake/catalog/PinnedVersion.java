package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pin on one version, which keeps its files from being deleted until it is closed. Garbage collection asks every node
 * for its pins.
 */
public final class PinnedVersion implements TableVersion {
    private static final int MANIFESTS_PER_PLANNER = 3;
    private static final int MAX_MANIFESTS_AT_ONCE = 96;

    private final KnownVersion known;
    private final ManifestPlanners planners;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    PinnedVersion(KnownVersion known, ManifestPlanners planners, Runnable release) {
        this.planners = planners;
        this.known = known;
        this.release = release;
    }

    public KnownVersion known() {
        return known;
    }

    public Root root() {
        return known.root();
    }

    @Override
    public long version() {
        return known.version();
    }

    @Override
    public long[] boundary() {
        return root().extent().clone();
    }

    @Override
    public long[] boundaryOfLogs() {
        return root().boundary().clone();
    }

    @Override
    public int schemaVersion() {
        return root().table().schema().version();
    }

    @Override
    public Floors floors() {
        return root().removed();
    }

    @Override
    public @Nullable Floors floorsUnder(TableDefinition table) {
        return root().floorsUnder(table);
    }

    @Override
    public Stream<DataFile> files(List<ColumnFilter> filters, long @Nullable [] after, Deadline deadline) {
        long afterVersion = after == null ? 0 : known.versionWithin(after, deadline);
        FilePruner pruner = new FilePruner(root().table(), filters, afterVersion);
        List<ManifestRef> refs =
                root().manifests().stream().filter(pruner::mayMatch).toList();
        if (refs.stream().filter(ref -> known.inMemory(ref) == null).count() <= KnownVersion.MANIFESTS_AHEAD) {
            return files(refs, pruner, deadline);
        }
        int atOnce = Math.clamp(
                (long) MANIFESTS_PER_PLANNER * planners.count(), KnownVersion.MANIFESTS_AHEAD, MAX_MANIFESTS_AT_ONCE);
        return refs.stream()
                .gather(Gatherers.mapConcurrent(atOnce, ref -> {
                    Optional<List<DataFile>> answer = known.inMemory(ref) != null
                            ? Optional.empty()
                            : planners.ask(
                                    new ManifestPlanners.Question(root().table(), ref, filters, afterVersion),
                                    deadline);
                    return answer.orElseGet(
                            () -> files(List.of(ref), pruner, deadline).toList());
                }))
                .flatMap(List::stream);
    }

    @Override
    public @Nullable List<DataFile> filesAtHand(List<ColumnFilter> filters, int maxCount) {
        FilePruner pruner = new FilePruner(root().table(), filters, 0);
        List<DataFile> files = new ArrayList<>();
        for (ManifestRef ref : root().manifests()) {
            List<FileEntry> entries = pruner.mayMatch(ref) ? known.inMemory(ref) : List.of();
            if (entries == null || files.size() > maxCount) {
                return null;
            }
            for (FileEntry entry : entries) {
                if (pruner.mayMatch(entry)) {
                    files.add(entry.file());
                }
            }
        }
        return files.size() > maxCount ? null : files;
    }

    private Stream<DataFile> files(List<ManifestRef> refs, FilePruner pruner, Deadline deadline) {
        return known.stream(refs, pruner::mayMatch, deadline).map(FileEntry::file);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
