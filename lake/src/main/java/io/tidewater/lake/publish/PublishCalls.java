package io.tidewater.lake.publish;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** How any node gets a table's committer to publish it. Calls block. */
public record PublishCalls(Peers peers, Cluster cluster, NodeCatalog catalog) {
    /** A caller asks again this often, and so finds a new committer. */
    static final long TURN_MILLIS = 2_000;

    private static final long RETRY_MILLIS = 100;

    /** Below this feature level, the committer may be of a release that publishes nothing while an ERASE is pending. */
    private static final int ERASING_LEVEL = 7;

    /** Iceberg's Java client gives up after three minutes. */
    private static final long LOAD_MILLIS = 150_000;

    /** @param borrows whether an outside reader will get the publication, so that its version must be leased */
    record Request(long tableId, long leastVersion, boolean borrows) {}

    /**
     * @param metadataKey empty if it is not published yet
     * @param trouble why that is, or empty if it only takes time
     */
    record Answer(String metadataKey, String trouble) {}

    static final Method<Request, Answer> PUBLISH = Method.of(
                    350, "lake.publish", Method.Lane.BULK, Request.class, Answer.class)
            .withDetours();

    /** If not, every version can be handed out as it is. */
    static boolean mayNeedDeletes(TableDefinition table) {
        return hasDeadRows(table) || table.floorCount() > 0 || table.erasures().latest() > 0;
    }

    private static boolean hasDeadRows(TableDefinition table) {
        return table.primaryKey() != null || table.mayHaveDeletedRows();
    }

    /** If not, this version can be handed out as it is. Retention hides rows before it removes them, but mostly not for long. */
    public static boolean needsDeletes(KnownVersion version, Deadline deadline) {
        TableDefinition table = version.root().table();
        return hasDeadRows(table)
                || version.root().mayStoreErasedRows()
                || (table.floorCount() > 0 && mayStoreExpiredRows(version, deadline));
    }

    private static boolean mayStoreExpiredRows(KnownVersion version, Deadline deadline) {
        Root root = version.root();
        long floorMicros =
                Objects.requireNonNull(root.floorsUnder(root.table())).highest();
        if (floorMicros == Floors.NO_TIME) {
            return false;
        }
        Column time = root.table().timeColumn().orElseThrow();
        List<ManifestRef> early = root.manifests().stream()
                .filter(ref -> ref.mayHaveTimesBefore(floorMicros))
                .toList();
        return version.stream(
                        early, entry -> FileBounds.times(entry.file(), time).lower() < floorMicros, deadline)
                .findAny()
                .isPresent();
    }

    /**
     * Why no outside reader may have this version, even with position deletes, or empty.
     *
     * @param before from before the version was read, so that a statement which came meanwhile is no obstacle
     */
    public String obstacleTo(Root root, ClusterState before) {
        TableDefinition stored = root.table();
        TableDefinition known = before.findLiveTable(stored.id())
                .map(TablePlacement::definition)
                .orElse(stored);
        if ((root.mayStoreErasedRows() && cluster.featureLevel() < ERASING_LEVEL)
                || stored.erasures().latest() < known.erasures().latest()) {
            return "its files still hold erased rows, and are being rewritten";
        }
        return stored.deletions().size() < known.deletions().size() ? "its catalog lacks a DELETE" : "";
    }

    /** The key of the metadata of a publication of this version or a later one, which is leased. */
    public String lease(Root root) {
        return ask(root, true, Deadline.afterMillis(LOAD_MILLIS), () -> false);
    }

    /** Returns once a version with every commit made before this call is published. */
    public void await(long tableId, Deadline deadline, BooleanSupplier isAbandoned) {
        while (true) {
            Root root;
            String obstacle;
            ClusterState before = cluster.state();
            try (PinnedVersion current = catalog.pinCurrent(tableId, deadline)) {
                root = current.root();
                obstacle = obstacleTo(root, before);
                if (obstacle.isEmpty() && !needsDeletes(current.known(), deadline)) {
                    return;
                }
            }
            if (obstacle.isEmpty()) {
                ask(root, false, deadline, isAbandoned);
                return;
            }
            if (deadline.remainingMillis() < 3 * RETRY_MILLIS || isAbandoned.getAsBoolean()) {
                throw notPublished(ErrorCode.TIMEOUT, root, obstacle);
            }
            Threads.backOff(RETRY_MILLIS);
        }
    }

    private String ask(Root root, boolean borrows, Deadline deadline, BooleanSupplier isAbandoned) {
        long tableId = root.table().id();
        Request request = new Request(tableId, root.version(), borrows);
        String trouble = "";
        while (!deadline.hasPassed() && !isAbandoned.getAsBoolean()) {
            String committer = cluster.state()
                    .findLiveTable(tableId)
                    .orElseThrow(() -> TableStore.dropped(tableId))
                    .committer();
            Deadline pause = deadline.atMostMillis(RETRY_MILLIS);
            try {
                Answer answer = deadline.await(peers.call(committer, PUBLISH, request, 2 * TURN_MILLIS));
                if (!answer.metadataKey().isEmpty()) {
                    return answer.metadataKey();
                }
                trouble = answer.trouble();
            } catch (TidewaterException e) {
                trouble = deadline.hasPassed()
                        ? trouble
                        : "node %s did not answer (%s)".formatted(committer, e.getMessage());
            }
            if (!pause.hasPassed()) {
                Threads.backOff(RETRY_MILLIS);
            }
        }
        throw notPublished(
                borrows ? ErrorCode.UNAVAILABLE : ErrorCode.TIMEOUT,
                root,
                trouble.isEmpty() ? "its position deletes are being written" : trouble);
    }

    public static TidewaterException notPublished(ErrorCode code, Root root, String reason) {
        return new TidewaterException(
                code, "Table %s is not published yet: %s".formatted(root.table().name(), reason));
    }
}
