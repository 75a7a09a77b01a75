package io.tidewater.lake.testing;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A store whose conditional PUTs lose their replies or land late, and whose uploads can be held. */
@SuppressWarnings("UnsynchronizedOverridesSynchronized") // A held request must not hold up the others.
public class FaultyStore extends MemoryObjectStore {
    public enum Fault {
        NONE,
        /** Applied, but not answered. */
        LOSE_REPLY,
        /** Neither applied nor answered. */
        DROP,
        /** Not answered, and applied by {@link #landLatePuts}. */
        APPLY_LATE
    }

    public volatile Supplier<Fault> pointerFault = () -> Fault.NONE;

    /** Runs after a plain PUT has been applied and before it returns. It may block or throw. */
    public volatile Consumer<String> afterPut = _ -> {};

    /** Runs before a file is uploaded. It may block or throw. */
    public volatile Consumer<String> beforeUpload = _ -> {};

    /** Runs before a GET. It may block or throw. */
    public volatile Consumer<String> beforeGet = _ -> {};

    /** Runs in place of {@link #beforeGet} before a request that only asks whether a key exists. */
    public volatile Consumer<String> beforeLook = _ -> {};

    /** Runs before the first page of a listing. */
    public volatile Consumer<String> beforeListing = _ -> {};

    public volatile boolean refusesUploads;
    public volatile boolean refusesDeletions;
    public volatile Predicate<String> isHeld = _ -> false;

    private final Queue<Runnable> latePuts = new ConcurrentLinkedQueue<>();

    public static TidewaterException unavailable() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "The store gave no answer");
    }

    public void landLatePuts() {
        for (Runnable put = latePuts.poll(); put != null; put = latePuts.poll()) {
            put.run();
        }
    }

    public List<String> keys(String prefix) {
        List<String> keys = new ArrayList<>();
        new TableStore(this).forEachPage(prefix, 1_000, keys::addAll);
        return keys;
    }

    /** Reads an object as a test does, free of faults. */
    public byte[] bytes(String key) {
        return super.get(key, Deadline.afterMillis(0))
                .orElseThrow(() -> new AssertionError("The store has no " + key))
                .bytes();
    }

    @Override
    public Optional<Versioned> get(String key, Deadline deadline) {
        beforeGet.accept(key);
        return super.get(key, deadline);
    }

    @Override
    public byte[] getRange(String key, long offset, int length, Deadline deadline) {
        if (length > 0) {
            return super.getRange(key, offset, length, deadline);
        }
        beforeLook.accept(key);
        if (super.get(key, deadline).isEmpty()) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, "No object " + key);
        }
        return new byte[0];
    }

    @Override
    public void put(String key, byte[] bytes, Deadline deadline) {
        super.put(key, bytes, deadline);
        afterPut.accept(key);
    }

    @Override
    public void putFile(String key, CheckedFile file, Deadline deadline) {
        refuseIf(refusesUploads);
        beforeUpload.accept(key);
        super.putFile(key, file, deadline);
    }

    @Override
    public List<Entry> list(String prefix, String startAfter, Deadline deadline) {
        if (startAfter.isEmpty()) {
            beforeListing.accept(prefix);
        }
        return super.list(prefix, startAfter, deadline);
    }

    @Override
    public FailedDeletes delete(Collection<String> keys, Deadline deadline) {
        refuseIf(refusesDeletions);
        FailedDeletes held = new FailedDeletes(
                keys.stream().filter(isHeld).collect(Collectors.toMap(key -> key, _ -> "under a legal hold")));
        return super.delete(held.removedOf(keys), deadline).plus(held);
    }

    private static void refuseIf(boolean refuses) {
        if (refuses) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Access denied");
        }
    }

    @Override
    public Optional<String> putIf(String key, byte[] bytes, @Nullable String etag, Deadline deadline) {
        switch (pointerFault.get()) {
            case NONE -> {
                return super.putIf(key, bytes, etag, deadline);
            }
            case LOSE_REPLY -> super.putIf(key, bytes, etag, deadline);
            case APPLY_LATE -> latePuts.add(() -> super.putIf(key, bytes, etag, deadline));
            case DROP -> {}
        }
        return Optional.empty();
    }
}
