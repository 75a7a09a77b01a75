package io.tidewater.objects.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Several stores as one, for loads that outgrow one stand-in's disk. A key lives in store CRC-32(key) mod n. */
record ShardedStore(List<ObjectStore> shards) implements ObjectStore {
    private static final Comparator<Entry> KEY_ORDER =
            Comparator.comparing(entry -> entry.key().getBytes(UTF_8), Arrays::compareUnsigned);

    @Override
    public ObjectStore at(Priority priority) {
        return new ShardedStore(shards.stream().map(shard -> shard.at(priority)).toList());
    }

    @Override
    public Optional<Versioned> get(String key, Deadline deadline) {
        return shardOf(key).get(key, deadline);
    }

    @Override
    public byte[] getRange(String key, long offset, int length, Deadline deadline) {
        return shardOf(key).getRange(key, offset, length, deadline);
    }

    @Override
    public void put(String key, byte[] bytes, Deadline deadline) {
        shardOf(key).put(key, bytes, deadline);
    }

    @Override
    public void putFile(String key, CheckedFile file, Deadline deadline) {
        shardOf(key).putFile(key, file, deadline);
    }

    @Override
    public void offerFile(String key, CheckedFile file, Deadline deadline) {
        shardOf(key).offerFile(key, file, deadline);
    }

    @Override
    public long fittingFileBytes() {
        return shards.stream().mapToLong(ObjectStore::fittingFileBytes).min().orElseThrow();
    }

    @Override
    public Optional<String> putIf(String key, byte[] bytes, @Nullable String etag, Deadline deadline) {
        return shardOf(key).putIf(key, bytes, etag, deadline);
    }

    /** The page ends where the first shard's page ends, since that shard may have more keys just after. */
    @Override
    public List<Entry> list(String prefix, String startAfter, Deadline deadline) {
        List<List<Entry>> pages = shards.stream()
                .map(shard -> shard.list(prefix, startAfter, deadline))
                .filter(page -> !page.isEmpty())
                .toList();
        return pages.stream()
                .map(List::getLast)
                .min(KEY_ORDER)
                .map(last -> pages.stream()
                        .flatMap(List::stream)
                        .filter(entry -> KEY_ORDER.compare(entry, last) <= 0)
                        .sorted(KEY_ORDER)
                        .toList())
                .orElse(List.of());
    }

    @Override
    public FailedDeletes delete(Collection<String> keys, Deadline deadline) {
        return keys.stream().collect(Collectors.groupingBy(this::shardOf)).entrySet().stream()
                .map(shard -> shard.getKey().delete(shard.getValue(), deadline))
                .reduce(FailedDeletes.NONE, FailedDeletes::plus);
    }

    @Override
    public String locationOf(String key) {
        return shardOf(key).locationOf(key);
    }

    @Override
    public String address() {
        return shards.stream().map(ObjectStore::address).collect(Collectors.joining(", "));
    }

    @Override
    public long setbacks() {
        return shards.stream().mapToLong(ObjectStore::setbacks).sum();
    }

    @Override
    public boolean isKnownDown() {
        return shards.stream().anyMatch(ObjectStore::isKnownDown);
    }

    @Override
    public boolean isSlow() {
        return shards.stream().anyMatch(ObjectStore::isSlow);
    }

    private ObjectStore shardOf(String key) {
        CRC32 hash = new CRC32();
        hash.update(key.getBytes(UTF_8));
        return shards.get((int) (hash.getValue() % shards.size()));
    }
}
