package io.tidewater.objects.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which objects are cached, and the room that they take. Bytes are reserved before they are written, and the objects
 * that have gone longest without a lease are evicted to make room. Files are deleted outside the lock, so each copy has
 * a serial number in its name: {@code <key, URL-encoded>_<size>_<serial>}.
 */
final class CacheSpace {
    private static final Logger LOG = LoggerFactory.getLogger(CacheSpace.class);
    private static final Pattern DATA_FILE =
            Pattern.compile("(((?:[\\w.*+-]|%\\p{XDigit}{2})+)_(\\d{1,13}))_(\\d{1,18})\\.data");
    /** Bounds the heap and the time to start, when objects are tiny. */
    private static final int MAX_OBJECTS = 50_000;

    /** The mutable fields are guarded by the space. */
    static final class Slot {
        private final String name;
        private final CachedObject object;
        private long bytes;
        private int leases;
        private boolean unwanted;

        private Slot(String name, CachedObject object) {
            this.name = name;
            this.object = object;
        }

        CachedObject object() {
            return object;
        }
    }

    private final Path directory;
    private final long maxBytes;
    private final LongSupplier freeDiskBytes;
    private final long minFreeBytes;
    private final LongAdder evictions;
    /** The least recently leased comes first. */
    private final Map<String, Slot> slots = new LinkedHashMap<>(16, 0.75f, true);

    private final List<Runnable> idleHolders = new CopyOnWriteArrayList<>();

    private long usedBytes;
    private long lastSerial;

    CacheSpace(Path directory, long maxBytes, LongSupplier freeDiskBytes, long minFreeBytes, LongAdder evictions) {
        this.directory = directory;
        this.maxBytes = maxBytes;
        this.freeDiskBytes = freeDiskBytes;
        this.minFreeBytes = minFreeBytes;
        this.evictions = evictions;
    }

    /** Takes over what an earlier run left, and deletes what it cannot use. */
    synchronized void load() throws IOException {
        record Found(Path path, long modifiedMillis) {}
        for (Found found : files().stream()
                .map(path -> new Found(path, path.toFile().lastModified()))
                .sorted(Comparator.comparingLong(Found::modifiedMillis))
                .toList()) {
            Matcher name = DATA_FILE.matcher(found.path().getFileName().toString());
            if (name.matches() && !slots.containsKey(name.group(1))) {
                String stem = name.group(1) + "_" + name.group(4);
                lastSerial = Math.max(lastSerial, Long.parseLong(name.group(4)));
                restore(name.group(1), stem, Long.parseLong(name.group(3)));
            }
        }
        deleteUnlisted();
        trim();
    }

    /** Deletes the files of no listed object, such as those whose deletion has failed or is still under way. */
    void deleteUnlisted() throws IOException {
        // An object is listed before it has files, so the folder is read first.
        Set<Path> unlisted = new HashSet<>(files());
        synchronized (this) {
            slots.values().forEach(slot -> slot.object.files().forEach(unlisted::remove));
        }
        for (Path file : unlisted) {
            Files.deleteIfExists(file);
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> listing = Files.list(directory)) {
            return listing.toList();
        } catch (NoSuchFileException _) {
            // The folder may be deleted at any time.
            return List.of();
        }
    }

    Slot lease(String key, long sizeBytes) {
        String name = nameOf(key, sizeBytes);
        synchronized (this) {
            Slot slot = slots.computeIfAbsent(
                    name,
                    _ -> new Slot(name, new CachedObject(directory.resolve(name + "_" + ++lastSerial), sizeBytes)));
            slot.leases++;
            return slot;
        }
    }

    /** One more lease on a slot that the caller holds. */
    synchronized void retain(Slot slot) {
        slot.leases++;
    }

    void release(Slot slot) {
        synchronized (this) {
            if (--slot.leases > 0) {
                return;
            }
            notifyAll();
            if (!slot.unwanted && slot.bytes > 0) {
                return;
            }
            slots.remove(slot.name);
            usedBytes -= slot.bytes;
        }
        delete(slot);
    }

    void forget(String key, long sizeBytes) {
        Slot slot = lease(key, sizeBytes);
        synchronized (this) {
            slot.unwanted = true;
        }
        release(slot);
    }

    /** Gives up the copy of every object whose key is not wanted. One that is leased goes when it is released. */
    void retainOnly(Predicate<String> isWanted) {
        List<String> names;
        synchronized (this) {
            names = List.copyOf(slots.keySet());
        }
        for (String name : names) {
            int keyEnd = name.lastIndexOf('_');
            String key = keyOf(name);
            if (!isWanted.test(key)) {
                forget(key, Long.parseLong(name.substring(keyEnd + 1)));
            }
        }
    }

    /** Returns whether the slot may grow by this much. Leases on other slots may have to end first. */
    boolean reserve(Slot slot, long bytes, Deadline deadline) throws InterruptedException {
        if (awaitRoom(slot, bytes, Deadline.afterMillis(0))) {
            return true;
        }
        idleHolders.forEach(Runnable::run);
        return awaitRoom(slot, bytes, deadline);
    }

    synchronized Stream<String> keys() {
        return List.copyOf(slots.keySet()).stream().map(CacheSpace::keyOf);
    }

    private static String keyOf(String name) {
        return URLDecoder.decode(name.substring(0, name.lastIndexOf('_')), UTF_8);
    }

    /** Has those who keep leases between reads give up the idle ones. */
    void endIdleLeases() {
        idleHolders.forEach(Runnable::run);
    }

    void whenFull(Runnable letGo) {
        idleHolders.add(letGo);
    }

    private boolean awaitRoom(Slot slot, long bytes, Deadline deadline) throws InterruptedException {
        long freeBytes = freeDiskBytes.getAsLong();
        List<Slot> evicted = new ArrayList<>();
        try {
            synchronized (this) {
                long limitBytes = limitBytes(freeBytes) - bytes;
                // No lease that ends could make room.
                if (limitBytes < slot.bytes) {
                    return false;
                }
                while (!evictDownTo(limitBytes, evicted)) {
                    if (deadline.hasPassed()) {
                        return false;
                    }
                    wait(Math.max(1, deadline.remainingMillis()));
                }
                charge(slot, bytes);
                return true;
            }
        } finally {
            evicted.forEach(CacheSpace::delete);
        }
    }

    synchronized void refund(Slot slot, long bytes) {
        charge(slot, -bytes);
        notifyAll();
    }

    /** Gives disk back when others have filled it. */
    void trim() {
        shrink(this::limitBytes);
    }

    /** Gives back what {@link #limitBytes} keeps for queries too. Returns whether anything was evicted. */
    boolean giveWay() {
        LongUnaryOperator limit = freeBytes -> Math.max(0, usedBytes + freeBytes - minFreeBytes);
        // The second round takes what the first made idle holders let go of.
        return shrink(limit) + shrink(limit) > 0;
    }

    /** Returns how many objects were evicted. The limit is worked out under the lock, from the disk's free bytes. */
    private int shrink(LongUnaryOperator limit) {
        long freeBytes = freeDiskBytes.getAsLong();
        List<Slot> evicted = new ArrayList<>();
        boolean fits;
        synchronized (this) {
            fits = evictDownTo(limit.applyAsLong(freeBytes), evicted);
        }
        evicted.forEach(CacheSpace::delete);
        if (!fits) {
            idleHolders.forEach(Runnable::run);
        }
        return evicted.size();
    }

    long maxBytes() {
        return maxBytes;
    }

    synchronized long usedBytes() {
        return usedBytes;
    }

    synchronized int objectCount() {
        return slots.size();
    }

    private void restore(String name, String stem, long sizeBytes) {
        Slot slot = new Slot(name, new CachedObject(directory.resolve(stem), sizeBytes));
        try {
            charge(slot, slot.object.load());
            slots.put(name, slot);
        } catch (IOException _) {
            // It stays unlisted, so its files are deleted.
        }
    }

    /**
     * It shrinks to leave the disk some room, but not to nothing: on a full disk, queries then take turns in what is
     * left.
     */
    private long limitBytes(long freeBytes) {
        long possibleBytes = usedBytes + freeBytes;
        return Math.min(maxBytes, Math.max(possibleBytes - minFreeBytes, Math.min(possibleBytes, minFreeBytes / 4)));
    }

    private void charge(Slot slot, long bytes) {
        slot.bytes += bytes;
        usedBytes += bytes;
    }

    private boolean evictDownTo(long limitBytes, List<Slot> evicted) {
        Iterator<Slot> oldestFirst = slots.values().iterator();
        while ((usedBytes > limitBytes || slots.size() > MAX_OBJECTS) && oldestFirst.hasNext()) {
            Slot slot = oldestFirst.next();
            if (slot.leases == 0) {
                oldestFirst.remove();
                usedBytes -= slot.bytes;
                evictions.increment();
                evicted.add(slot);
            }
        }
        return usedBytes <= limitBytes;
    }

    private static String nameOf(String key, long sizeBytes) {
        return URLEncoder.encode(key, UTF_8) + "_" + sizeBytes;
    }

    private static void delete(Slot slot) {
        try {
            slot.object.delete();
        } catch (IOException e) {
            LOG.warn("Could not delete {}", slot.object.path(), e);
        }
    }
}
