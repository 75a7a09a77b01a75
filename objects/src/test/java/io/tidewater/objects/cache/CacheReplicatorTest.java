package io.tidewater.objects.cache;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Rendezvous;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheReplicatorTest {
    private static final String KEY = "file";
    private static final List<String> OTHERS =
            List.of("b", "c").stream().sorted(Rendezvous.orderFor(KEY)).toList();
    private static final String STANDBY = OTHERS.getFirst();
    private static final String THIRD = OTHERS.getLast();

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final Map<String, LoopbackNode> nodes = new HashMap<>();
    private final Map<String, DiskCache> caches = new HashMap<>();
    private final byte[] content = new byte[(1 << 20) + 77];

    @BeforeEach
    void writeOnA(@TempDir Path directory) throws IOException {
        List<String> ids = List.of("a", "b", "c");
        for (String id : ids) {
            nodes.put(id, new LoopbackNode(id, Files.createDirectory(directory.resolve(id)), Map.of()));
            caches.put(id, DiskCache.open(nodes.get(id).context(), store));
            caches.get(id).replicator().serve();
            caches.get(id)
                    .replicator()
                    .setOthers(ids.stream().filter(other -> !other.equals(id)).toList());
        }
        LoopbackNode.introduce(nodes.values());
        new Random(1).nextBytes(content);
        store.put(KEY, content, soon());
        caches.get("a").adopt(KEY, CheckedFile.write(caches.get("a").scratchFile(), content));
    }

    @AfterEach
    void close() {
        caches.values().forEach(DiskCache::close);
        nodes.values().forEach(LoopbackNode::close);
    }

    @Test
    void aFileThatHasBeenReadOutlivesItsWriterAndTheStore() {
        store.setDown(true);
        readAndAwaitCopy();
        nodes.remove("a").close();

        AtomicInteger waits = new AtomicInteger();
        assertThat(read(caches.get(STANDBY).beforeWaiting(waits::incrementAndGet)))
                .isZero();
        assertThat(waits).hasValue(0);
        assertThat(read(caches.get(THIRD).beforeWaiting(waits::incrementAndGet)))
                .isZero();
        assertThat(waits).hasValue(1);
    }

    @Test
    void inAnOutageAWriterLendsItsFileThoughItHasRestartedAndIsOffDuty() {
        readAndAwaitCopy();
        store.setDown(true);
        nodes.remove(STANDBY).close();
        caches.get("a").close();
        nodes.get("a").close();
        nodes.put("a", new LoopbackNode("a", nodes.get("a").context().directory(), Map.of()));
        caches.put("a", DiskCache.open(nodes.get("a").context(), store));
        caches.get("a").replicator().serve();
        LoopbackNode.introduce(nodes.values());
        caches.get(THIRD).replicator().setOthers(List.of());
        caches.get(THIRD).replicator().setOffDuty(List.of("a"));

        assertThat(read(caches.get(THIRD))).isZero();
        assertThat(caches.get(THIRD).replicator().borrow("never cached", 100, 0, 100, soon()))
                .isNull();
    }

    @Test
    void theCopyMovesWhenItsNodeIsLostAndGoesWithTheOriginal() {
        readAndAwaitCopy();
        caches.get("a").replicator().setOthers(List.of(THIRD));
        await("the copies", () -> metric("a", "cache_copied_bytes_total") == 2L * content.length);
        assertThat(metric(THIRD, "cache_bytes")).isEqualTo(content.length);

        caches.get("a").forget(KEY, content.length);
        await("the copies", () -> metric(THIRD, "cache_bytes") == 0);
    }

    @Test
    void damagedBytesAreNotLent() throws IOException {
        caches.get("a").replicator().setOthers(List.of());
        try (FileCache.Lease lease =
                        caches.get("a").at(ObjectStore.Priority.BACKGROUND).open(KEY, content.length, soon());
                RandomAccessFile file = new RandomAccessFile(lease.path().toFile(), "rw")) {
            file.write(~content[0]);
        }
        assertThat(read(caches.get(THIRD))).isEqualTo(content.length);
    }

    @Test
    void aNodeThatGaveUpItsCopyGoesToTheStore() {
        assertThat(read(caches.get(THIRD))).isZero();
        caches.get(THIRD).forget(KEY, content.length);
        assertThat(read(caches.get(THIRD))).isEqualTo(content.length);
    }

    @Test
    void copiesArePacedUnlessTheStoreIsSlow() {
        RecentObjects recent = new RecentObjects(0);
        recent.setOthers(List.of("b"));
        recent.add("unread", 1, true, 0);
        recent.add("held for another", 1, false, 0);
        recent.add("large", RecentObjects.MAX_CREDIT_BYTES, true, 0);
        recent.add("huge", 2 * RecentObjects.MAX_CREDIT_BYTES, true, 0);
        recent.add("small", 10 * RecentObjects.PACED_BYTES_PER_MILLI, true, 0);
        List.of("held for another", "large", "huge", "small").forEach(recent::noteRead);

        assertThat(copyNext(recent, false, 0)).isEqualTo("small");
        assertThat(recent.next(false, 9)).isNull();
        assertThat(copyNext(recent, false, 10)).isEqualTo("large");
        assertThat(recent.next(false, RecentObjects.UNREAD_DELAY_MILLIS - 1)).isNull();
        assertThat(copyNext(recent, false, 60_000)).isEqualTo("unread");
        assertThat(recent.next(false, 60_000)).isNull();
        assertThat(copyNext(recent, true, 60_000)).isEqualTo("huge");
        assertThat(recent.hasWork()).isFalse();
    }

    private static String copyNext(RecentObjects recent, boolean storeIsSlow, long nowMillis) {
        RecentObjects.Copy copy = recent.next(storeIsSlow, nowMillis);
        recent.copied(copy);
        return copy.key();
    }

    private void readAndAwaitCopy() {
        read(caches.get("a"));
        await("the copies", () -> metric("a", "cache_copied_bytes_total") == content.length);
    }

    /** Returns the bytes that came from the store. */
    private long read(FileCache cache) {
        try (FileCache.Lease lease = cache.open(KEY, content.length, soon())) {
            assertThat(lease.path()).hasBinaryContent(content);
            return lease.fetchedBytes();
        }
    }

    private long metric(String node, String name) {
        return (long)
                nodes.get(node).context().metrics().all().get(name).value().getAsDouble();
    }

    private static Deadline soon() {
        return Deadline.afterMillis(30_000);
    }
}
