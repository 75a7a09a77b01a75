package io.tidewater.lake.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Stores and reads the objects that definitions and edits name: the positions of DELETEs and the conditions of ERASEs. Calls block. */
public final class DefinitionObjects {
    private static final long TIMEOUT_MILLIS = 60_000;

    /** A mapping takes no heap, but a process can have only so many. */
    private static final int MAX_MAPPINGS = 8_192;

    private final ObjectStore store;
    private final DefinitionCopies copies;
    private final EditPages editPages;
    private final long heapBytes;
    private final Threads threads;
    private final Cache<StoredObject, CompletableFuture<ByteBuffer>> positions;

    /** Those of pending ERASEs, which count toward {@link MemoryShare#DEFINITIONS}. */
    private final Map<StoredObject, CompletableFuture<ErasureCondition>> conditions = new ConcurrentHashMap<>();

    /** @param heapBytes for positions that have no copy to map */
    public DefinitionObjects(ObjectStore store, DefinitionCopies copies, long heapBytes, Threads threads) {
        this.store = store;
        this.copies = copies;
        this.editPages = new EditPages(store);
        this.heapBytes = heapBytes;
        this.threads = threads;
        this.positions = Caffeine.newBuilder()
                .executor(Runnable::run)
                .softValues()
                .maximumWeight(heapBytes)
                .weigher((StoredObject object, CompletableFuture<ByteBuffer> bytes) ->
                        bytes.state() == Future.State.SUCCESS
                                        && !bytes.resultNow().isDirect()
                                ? object.sizeBytes()
                                : Math.toIntExact(heapBytes / MAX_MAPPINGS))
                .build();
    }

    public EditPages editPages() {
        return editPages;
    }

    public DeletedPositions put(long tableId, int schemaVersion, byte[] bytes, Deadline deadline) {
        return putUnlessSmall(ObjectKeys.deletion(tableId, schemaVersion, nonce()), bytes, deadline);
    }

    /** @param basis the newest version of the table that is known */
    public DeletedPositions putOfEdits(long tableId, long basis, byte[] bytes, Deadline deadline) {
        return putUnlessSmall(ObjectKeys.editedRows(tableId, basis, nonce()), bytes, deadline);
    }

    private DeletedPositions putUnlessSmall(String key, byte[] bytes, Deadline deadline) {
        return bytes.length <= DeletedPositions.MAX_INLINE_BYTES
                ? new DeletedPositions(bytes, null)
                : new DeletedPositions(null, upload(key, bytes, deadline));
    }

    StoredObject upload(String key, byte[] bytes, Deadline deadline) {
        store.put(key, bytes, deadline);
        StoredObject object = new StoredObject(key, bytes.length, Checksums.crc32c(bytes));
        copies.spread(object, bytes, deadline);
        return object;
    }

    static long nonce() {
        return ThreadLocalRandom.current().nextLong();
    }

    public ByteBuffer get(DeletedPositions deleted, Deadline deadline) {
        StoredObject object = deleted.object();
        return object == null
                ? ByteBuffer.wrap(Objects.requireNonNull(deleted.bytes()))
                : shared(positions.asMap(), object, this::openPositions, deadline)
                        .duplicate();
    }

    ErasureCondition get(Erasure erasure, Deadline deadline) {
        return shared(
                conditions,
                erasure.object(),
                object -> Records.fromBytes(read(object), ErasureCondition.class),
                deadline);
    }

    /** All who ask for an object at once wait for one load, which goes on if their time runs out. */
    private <T> T shared(
            Map<StoredObject, CompletableFuture<T>> loads,
            StoredObject object,
            Function<StoredObject, T> loader,
            Deadline deadline) {
        CompletableFuture<T> known = loads.get(object);
        if (known != null && known.state() == Future.State.SUCCESS) {
            return known.resultNow();
        }
        CompletableFuture<T> load = loads.compute(
                object,
                (_, last) -> last == null || last.isCompletedExceptionally()
                        ? threads.supply(() -> loader.apply(object))
                        : last);
        try {
            // Only now can it be weighed.
            return deadline.await(load.whenComplete((_, _) -> loads.replace(object, load, load)));
        } catch (TidewaterException e) {
            throw e.code() == ErrorCode.TIMEOUT || e.code() == ErrorCode.UNAVAILABLE
                    ? new TidewaterException(DefinitionCopies.unavailable().problem(), e)
                    : e;
        }
    }

    private ByteBuffer openPositions(StoredObject object) {
        ByteBuffer bytes = copies.open(object);
        if (!bytes.isDirect() && copies.uncopiedBytes() > heapBytes) {
            throw Problem.of(
                            ErrorCode.OVERLOADED,
                            "This node's disk takes no copy of what the table's DELETEs took. Try again, or try another node")
                    .withRetryHint()
                    .toException();
        }
        return bytes;
    }

    private byte[] read(StoredObject object) {
        byte[] bytes = new byte[object.sizeBytes()];
        copies.open(object).get(bytes);
        return bytes;
    }

    public void distrust(DeletedPositions deleted) {
        if (deleted.object() != null) {
            positions.invalidate(deleted.object());
        }
    }

    /** Stores this node's copy of an object that the store lacks. */
    public void putBack(StoredObject object) {
        store.put(object.key(), read(object), Deadline.afterMillis(TIMEOUT_MILLIS));
    }

    /** Makes this node's copies those that its definitions name. One that cannot be had holds up no other. */
    public void keepCopies() throws IOException {
        dropUnnamed();
        Exception failure = null;
        for (StoredObject object : copies.named()) {
            try {
                copies.keep(object);
            } catch (IOException | TidewaterException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    /** Takes all that this node's definitions do not name off its disk and out of its memory, but for the objects of later schema versions. */
    public void prune() throws IOException {
        copies.forgetUnnamedEdits();
        dropUnnamed();
    }

    private void dropUnnamed() throws IOException {
        copies.prune();
        Set<StoredObject> named = copies.named();
        conditions.keySet().retainAll(named);
        positions.asMap().keySet().retainAll(named);
    }
}
