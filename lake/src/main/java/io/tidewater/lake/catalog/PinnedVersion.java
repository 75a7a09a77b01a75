package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A hold on one version. Garbage collection asks every node for these. */
public final class PinnedVersion implements TableVersion {
    private final KnownVersion known;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    PinnedVersion(KnownVersion known, Runnable release) {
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
        return root().boundary().clone();
    }

    @Override
    public long retentionFloorMicros() {
        return root().floor().micros();
    }

    @Override
    public Stream<DataFile> files(List<ColumnFilter> filters, long @Nullable [] after, Deadline deadline) {
        FilePruner pruner =
                new FilePruner(root().table(), filters, after == null ? 0 : known.versionWithin(after, deadline));
        List<ManifestRef> refs =
                root().manifests().stream().filter(pruner::mayMatch).toList();
        return known.stream(refs, pruner::mayMatch, deadline).map(FileEntry::file);
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
