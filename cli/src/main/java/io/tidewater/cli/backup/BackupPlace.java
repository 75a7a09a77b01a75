package io.tidewater.cli.backup;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.objects.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Where one backup is kept: its index, and the objects that this names. Its text is its name in messages. Calls block, and those for one object
 * may come from several threads at once.
 */
interface BackupPlace {
    /**
     * For a backup, which takes an empty place or an earlier backup.
     *
     * @param beforeTakeover runs first if opening ends another run, so that a backup which will be refused ends none. It may read the index
     */
    Closeable openToWrite(IORunnable beforeTakeover) throws IOException;

    Closeable openToRead() throws IOException;

    /** An IllegalArgumentException says that it is damaged. */
    Optional<BackupFolder.Index> index() throws IOException;

    IllegalArgumentException damagedIndex(@Nullable String sign);

    /** Empty if it is missing or damaged. */
    Optional<Root> rootOf(TableImages.Image image);

    /** Comes once the versions are chosen, and before any of their objects. It returns what every index lists besides. */
    Map<String, Long> beginPass() throws IOException;

    /**
     * What the index lists for an object that is here and sound. Empty if it must be copied.
     *
     * @param known what was listed for it before, if anything
     */
    OptionalLong find(TableImages.Part part, @Nullable Long known);

    /** Returns what the index lists for it. It fails with NOT_FOUND if the store no longer has it. */
    long copyIn(TableImages.Part part, ObjectStore store);

    /** The earlier backup stays whole until this one has replaced it. */
    void commit(BackupFolder.Index index) throws IOException;

    /** Fails if the object is not as the index lists it. */
    void copyOut(String key, long listed, ObjectStore store);

    /** Checks the objects that {@link #copyOut} has put in the store, if that could not. Their parts are read from there. */
    default void requireSoundIn(ObjectStore store, Supplier<Stream<TableImages.Part>> parts) {}

    /** How many objects to copy at once. */
    int width();

    /** A backup with a damaged file must not replace one without. */
    static TidewaterException damagedIn(ObjectStore store, String key, String sign) {
        return CorruptObjects.of(
                "The file %s is damaged (%s), so no backup was made. Put it back, or drop its table with PURGE"
                        .formatted(store.locationOf(key), sign));
    }

    static TidewaterException missingIn(Object file) {
        return new TidewaterException(
                ErrorCode.INVALID_REQUEST, "The backup's file %s is missing or damaged".formatted(file));
    }
}
