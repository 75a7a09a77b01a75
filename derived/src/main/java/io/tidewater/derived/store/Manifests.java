package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.node.Neighbours;
import io.tidewater.derived.node.Workers;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes one stage's manifest in the store. Edits go to the table's committer, which makes one conditional PUT
 * of all that have come. That only spares the store a race between every node: two committers at once are safe.
 */
public final class Manifests implements AutoCloseable {
    public record Commit(StageId stage, Edit edit) {}

    public static final Method<Commit, Manifest> COMMIT =
            Method.of(600, "commit pieces", Method.Lane.BULK, Commit.class, Manifest.class);
    public static final Method<StageId, Manifest> KNOWN =
            Method.of(601, "known pieces", Method.Lane.BULK, StageId.class, Manifest.class);

    private static final long COMMIT_MILLIS = 20_000;
    private static final long LOAD_MILLIS = 2_000;
    private static final int MAX_WAITING_EDITS = 4_096;

    private record Stored(Manifest manifest, @Nullable String etag) {}

    private record Waiting(Edit edit, CompletableFuture<Manifest> outcome) {}

    private final StageId id;
    private final int partitionCount;
    private final ObjectStore store;
    private final Cluster cluster;
    private final Peers peers;
    private final Consumer<Manifest> committed;
    private final BlockingQueue<Waiting> waiting = new ArrayBlockingQueue<>(MAX_WAITING_EDITS);
    private final Task committing;

    /** What this node last wrote. Only {@link #committing} uses it. */
    private @Nullable Stored written;

    /** @param committed hears the manifest after each commit that this node makes */
    public Manifests(StageId id, int partitionCount, Neighbours parts, Workers workers, Consumer<Manifest> committed) {
        this.id = id;
        this.partitionCount = partitionCount;
        this.store = parts.store();
        this.cluster = parts.cluster();
        this.peers = parts.node().peers();
        this.committed = committed;
        this.committing = parts.node()
                .background()
                .task("Committing " + id.manifestKey(), id.tableId(), workers.waiting, this::commitWaiting);
    }

    /** The store's manifest, or while that is down the committer's. */
    public Manifest load() {
        Deadline deadline = Deadline.afterMillis(LOAD_MILLIS);
        if (!store.isKnownDown()) {
            try {
                return read(deadline).manifest;
            } catch (TidewaterException e) {
                if (!e.code().isTransient()) {
                    throw e;
                }
            }
        }
        return askCommitter(KNOWN, id, Deadline.afterMillis(LOAD_MILLIS));
    }

    public Manifest knownBy(String node, Deadline deadline) {
        Deadline soon = deadline.atMostMillis(LOAD_MILLIS);
        return soon.await(peers.call(node, KNOWN, id, soon.remainingMillis()));
    }

    /** Returns a manifest that has the edit, or to which it did not apply. After a failure it may still be made. */
    public Manifest commit(Edit edit) {
        return askCommitter(COMMIT, new Commit(id, edit), Deadline.afterMillis(COMMIT_MILLIS));
    }

    private <Q> Manifest askCommitter(Method<Q, Manifest> method, Q request, Deadline deadline) {
        String committer = cluster.state().table(id.tableId()).committer();
        return deadline.await(peers.call(committer, method, request, deadline.remainingMillis()));
    }

    /** Commits an edit on this node. It does not block. */
    public CompletableFuture<Manifest> accept(Edit edit) {
        CompletableFuture<Manifest> outcome = new CompletableFuture<>();
        if (!waiting.offer(new Waiting(edit, outcome))) {
            outcome.completeExceptionally(
                    new TidewaterException(ErrorCode.OVERLOADED, "Too many pieces are waiting for the store"));
        }
        committing.wake();
        return outcome;
    }

    private long commitWaiting() {
        List<Waiting> batch = new ArrayList<>();
        waiting.drainTo(batch);
        if (!batch.isEmpty()) {
            try {
                Manifest result = write(batch.stream().map(Waiting::edit).toList());
                committed.accept(result);
                batch.forEach(one -> one.outcome.complete(result));
            } catch (RuntimeException e) {
                batch.forEach(one -> one.outcome.completeExceptionally(e));
            }
        }
        return Task.SLEEP;
    }

    private Manifest write(List<Edit> edits) {
        Deadline deadline = Deadline.afterMillis(COMMIT_MILLIS);
        while (!deadline.hasPassed()) {
            Stored remembered = written;
            written = null;
            Stored current = remembered == null ? read(deadline) : remembered;
            Manifest edited = current.manifest;
            for (Edit edit : edits) {
                edited = edit.applyTo(edited);
            }
            if (edited.version() != current.manifest.version()) {
                Optional<String> etag = store.putIf(id.manifestKey(), Records.toBytes(edited), current.etag, deadline);
                if (etag.isPresent()) {
                    written = new Stored(edited, etag.get());
                    return edited;
                }
            } else if (remembered == null) {
                // Only a manifest fresh from the store can show that the edits are in it, or never will be.
                return edited;
            }
        }
        throw new TidewaterException(
                ErrorCode.UNAVAILABLE, "The store did not confirm a change to " + id.manifestKey());
    }

    private Stored read(Deadline deadline) {
        return store.get(id.manifestKey(), deadline)
                .map(object -> new Stored(Manifest.parse(object.bytes()), object.etag()))
                .orElseGet(() -> new Stored(Manifest.empty(partitionCount), null));
    }

    @Override
    public void close() {
        committing.close();
    }
}
