package io.tidewater.lake.catalog;

import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.Erasure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The conditions of ERASEs, each in an object of its own. Calls block. */
public record ErasureConditions(ObjectStore store, FileCache cache) {
    private static final long TIMEOUT_MILLIS = 60_000;

    public Erasure put(long tableId, ErasureCondition condition, Erasure.Footprint footprint, Deadline deadline) {
        String key = ObjectKeys.erasure(
                tableId, footprint.schemaVersion(), ThreadLocalRandom.current().nextLong());
        byte[] bytes = Records.toBytes(condition);
        store.put(key, bytes, deadline);
        return new Erasure(key, bytes.length, Checksums.crc32c(bytes), footprint);
    }

    public ErasureCondition get(Erasure erasure, Deadline deadline) {
        try (FileCache.Lease copy = cache.open(erasure.conditionKey(), erasure.conditionBytes(), deadline)) {
            return parse(erasure, copy.path());
        } catch (IOException e) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Cannot read %s: %s".formatted(erasure.conditionKey(), e), e);
        } catch (TidewaterException e) {
            if (CorruptObjects.isCauseOf(e)) {
                cache.forget(erasure.conditionKey(), erasure.conditionBytes());
            }
            throw e;
        }
    }

    public static ErasureCondition parse(Erasure erasure, Path copy) throws IOException {
        byte[] bytes = Files.readAllBytes(copy);
        if (Checksums.crc32c(bytes) != erasure.checksum()) {
            throw CorruptObjects.of(erasure.conditionKey() + " fails its checksum");
        }
        return Records.fromBytes(bytes, ErasureCondition.class);
    }

    /** With them go those that failed statements have left, which no later definition can name. */
    public void deleteThrough(long tableId, int schemaVersion) {
        new TableStore(store).forEachPage(ObjectKeys.erasures(tableId), TIMEOUT_MILLIS, keys -> {
            List<String> old = keys.stream()
                    .filter(key -> ObjectKeys.version(key) <= schemaVersion)
                    .toList();
            if (!old.isEmpty()) {
                store.delete(old, Deadline.afterMillis(TIMEOUT_MILLIS)).requireNone();
            }
        });
    }
}
