package io.tidewater.lake.publish;

import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.ReaderLeaseStore;
import io.tidewater.lake.format.Publication;
import io.tidewater.lake.publish.PublishCalls.Answer;
import io.tidewater.lake.publish.PublishCalls.Request;
import io.tidewater.lake.upkeep.ClusterClock;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Publishes one table's current version whenever someone asks, and does nothing otherwise. Any thread may call. */
final class Publisher implements AutoCloseable {
    private static final long POLL_MILLIS = 100;

    /** Erased rows that have been found are kept this long for the next caller. */
    private static final long KEEP_ERASED_MILLIS = 60_000;

    private final Publishers.Shared shared;
    private final long tableId;
    private final Task publishing;
    private final Task sweeping;

    /** Like requests share an answer, and each is gone within a turn. */
    private final Map<Request, CompletableFuture<String>> waiting = new ConcurrentHashMap<>();

    /** By pending ERASE, oldest first, and empty for one that is too large. Only rounds use it. */
    private final Map<Erasure, Optional<PendingErasure>> erased = new LinkedHashMap<>();

    Publisher(Publishers.Shared shared, long tableId) {
        this.shared = shared;
        this.tableId = tableId;
        PublicationSweeper sweeper = new PublicationSweeper(shared, tableId);
        this.sweeping = shared.node()
                .background()
                .task("Deleting old position deletes", tableId, shared.threads(), sweeper)
                .atMostEvery(sweeper.intervalMillis());
        this.publishing = shared.node()
                .background()
                .task("Publishing to Iceberg readers", tableId, shared.threads(), this::round);
        sweeping.wake();
    }

    /** It answers within a turn. A round that has begun goes on, so the caller loses nothing by asking again. */
    CompletableFuture<Answer> ask(Request request) {
        CompletableFuture<String> metadataKey = waiting.computeIfAbsent(
                request,
                _ -> new CompletableFuture<String>()
                        .completeOnTimeout("", PublishCalls.TURN_MILLIS, TimeUnit.MILLISECONDS));
        publishing.wake();
        return metadataKey.thenApply(key -> {
            waiting.remove(request, metadataKey);
            return new Answer(key, publishing.error());
        });
    }

    private long round() {
        if (waiting.isEmpty()) {
            erased.clear();
            return Task.SLEEP;
        }
        // A position delete holds only for the location that the manifests give its file.
        TableStore store = shared.catalog().store();
        if (store.hasMoved(
                tableId, store.requireHead(tableId, Publishers.soon()).pointer())) {
            return POLL_MILLIS;
        }
        // In this order, no publication replaces that of a later version.
        StoredPublication stored = StoredPublication.read(shared.store(), tableId, Publishers.soon());
        try (PinnedVersion current = shared.catalog().pinCurrent(tableId, Publishers.soon())) {
            TableDefinition known = shared.cluster().state().table(tableId).definition();
            // A definition gets to the catalog just before it comes in force.
            if (known.schema().version() < current.schemaVersion()) {
                return POLL_MILLIS;
            }
            if (findErasedRows(current.root().table())) {
                return 0;
            }
            if (erased.containsValue(Optional.empty())) {
                return POLL_MILLIS;
            }
            List<PendingErasure> pending =
                    erased.values().stream().flatMap(Optional::stream).toList();
            Publication published = new PublicationWriter(shared, current.known(), stored, pending).publish();
            sweeping.wake();
            List<Map.Entry<Request, CompletableFuture<String>>> served = waiting.entrySet().stream()
                    .filter(waiter -> waiter.getKey().leastVersion() <= current.version())
                    .toList();
            if (served.stream().anyMatch(waiter -> waiter.getKey().borrows())) {
                new ReaderLeaseStore(shared.store(), shared.settings().snapshotRetentionMillis())
                        .lease(
                                tableId,
                                current.version(),
                                ClusterClock.firstMajority(shared.node().peers(), shared.cluster()),
                                Publishers.soon());
            }
            served.forEach(waiter -> waiter.getValue().complete(published.metadataKey()));
        }
        return erased.isEmpty() ? Task.SLEEP : KEEP_ERASED_MILLIS;
    }

    /** Whether any had to be looked for. The pinned version may then have rows that were gone from the files in which it looked. */
    private boolean findErasedRows(TableDefinition table) {
        List<Erasure> pending = table.erasures().pending().stream()
                .filter(erasure -> !erasure.footprint().rows().isEmpty())
                .toList();
        erased.keySet().retainAll(pending);
        int before = erased.size();
        pending.forEach(erasure -> erased.computeIfAbsent(erasure, _ -> PendingErasure.find(shared, table, erasure)));
        return erased.size() > before;
    }

    @Override
    public void close() {
        publishing.close();
        sweeping.close();
        waiting.values().forEach(metadataKey -> metadataKey.complete(""));
    }
}
