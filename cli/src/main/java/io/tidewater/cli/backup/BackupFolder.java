package io.tidewater.cli.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.JsonSeal;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.node.LocalPaths;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.ObjectStore;
import java.io.CharConversionException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/** A backup on disk: {@code backup.json}, and under {@code tables/} the objects that it names. Any thread may fetch. */
record BackupFolder(Path root) implements BackupPlace {
    static final int FORMAT = 2;

    /**
     * An empty file that every index lists. Release 0.4.0 reads this format, knows no feature levels, and would leave out primary keys
     * and DELETEs. It refuses this name, which every build of level 5 takes for the condition of an ERASE.
     */
    static final String GUARD_KEY = ObjectKeys.erasure(0, 0, 0);

    /** Some builds of level 5 gave this number to the same layout. */
    private static final int LAST_KNOWN_FORMAT = 3;

    /** Releases before 0.4.0 wrote it. Its index has no checksum. */
    private static final int UNCHECKED_FORMAT = 1;

    private static final String MARK = "tidewater-backup";
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());
    private static final int RANGE_BYTES = 8 << 20;
    private static final long RANGE_MILLIS = 300_000;
    private static final long UPLOAD_MILLIS = 3_600_000;
    private static final int PARALLEL_FILES = 8;

    /** @param checksums by key, each object's CRC-32C, or in a {@link BackupBucket} its size */
    record Index(
            int format,
            String takenAt,
            ClusterRecord cluster,
            List<TableImages.Image> tables,
            Map<String, Long> checksums) {
        static Index parse(byte[] bytes, BackupPlace place) throws IOException {
            try {
                JsonNode tree = JSON.readTree(bytes);
                int format = tree.path("format").asInt();
                if (format != UNCHECKED_FORMAT && !JsonSeal.holds(bytes)) {
                    throw place.damagedIndex("its checksum does not match");
                }
                if (format > LAST_KNOWN_FORMAT) {
                    throw new IOException("This release cannot read a backup of format " + format);
                }
                Build.THIS.requireLevel(
                        tree.path("cluster").path("formatVersion").asInt(), "This backup");
                return JSON.readValue(bytes, Index.class);
            } catch (JacksonException | CharConversionException e) {
                throw place.damagedIndex(e.getMessage());
            }
        }

        byte[] toBytes() throws IOException {
            return JsonSeal.add(JSON.writeValueAsBytes(this));
        }

        /** The checksums of those that belong in a store. */
        List<Map.Entry<String, Long>> objects() {
            return checksums.entrySet().stream()
                    .filter(entry -> !entry.getKey().equals(GUARD_KEY))
                    .toList();
        }
    }

    interface Writing {
        void to(OutputStream out) throws IOException;
    }

    /** The mark shows that all files in the folder are the backup's to delete. */
    @Override
    public Closeable openToWrite(IORunnable beforeTakeover) throws IOException {
        Path mark = Files.createDirectories(root).resolve(MARK);
        if (!Files.exists(mark)) {
            if (!PathUtils.isEmptyDirectory(root)) {
                throw new IllegalArgumentException(
                        root + " holds other files. Name an empty folder, or an earlier backup");
            }
            Files.createFile(mark);
        }
        LocalPaths.createPrivate(root);
        return lock(false);
    }

    @Override
    public Closeable openToRead() throws IOException {
        return lock(true);
    }

    /** Restores share the folder, and a backup has it alone. No backup writes to one that lacks the mark. */
    private Closeable lock(boolean isShared) throws IOException {
        Path mark = root.resolve(MARK);
        if (isShared && Files.notExists(mark)) {
            return () -> {};
        }
        FileChannel file = FileChannel.open(mark, isShared ? StandardOpenOption.READ : StandardOpenOption.WRITE);
        if (file.tryLock(0, Long.MAX_VALUE, isShared) == null) {
            file.close();
            throw new IOException("%s is using %s. Try again once that has ended"
                    .formatted(isShared ? "A backup" : "Another backup or a restore", root));
        }
        return file;
    }

    @Override
    public Map<String, Long> beginPass() throws IOException {
        write(fileOf(GUARD_KEY), _ -> {});
        return Map.of(GUARD_KEY, new CRC32C().getValue());
    }

    @Override
    public Optional<Index> index() throws IOException {
        if (!Files.exists(indexFile())) {
            return Optional.empty();
        }
        return Optional.of(Index.parse(Files.readAllBytes(indexFile()), this));
    }

    @Override
    public IllegalArgumentException damagedIndex(@Nullable String sign) {
        return new IllegalArgumentException("The backup's file %s is damaged: %s".formatted(indexFile(), sign));
    }

    @Override
    public void commit(Index index) throws IOException {
        try (Stream<Path> paths = Files.walk(root.toRealPath())) {
            for (Path folder : paths.filter(Files::isDirectory).toList()) {
                sync(folder);
            }
        }
        write(indexFile(), out -> out.write(index.toBytes()));
        sync(root);
        try (Stream<Path> paths = Files.walk(Files.createDirectories(root.resolve("tables")))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (!index.checksums().containsKey(root.relativize(file).toString())) {
                    Files.delete(file);
                }
            }
        }
    }

    Path fileOf(String key) {
        return root.resolve(checked(key));
    }

    /** A key from an index must not lead anywhere else. */
    static String checked(String key) {
        if (!ObjectKeys.isVersioned(key) && !ObjectKeys.isOfDefinition(key)) {
            throw new IllegalArgumentException("A table has no object named " + key);
        }
        return key;
    }

    @Override
    public Optional<Root> rootOf(TableImages.Image image) {
        String key = ObjectKeys.root(image.tableId(), image.pointer().commit());
        try {
            return Optional.of(Root.fromBytes(key, Files.readAllBytes(fileOf(key))));
        } catch (IOException | TidewaterException _) {
            return Optional.empty();
        }
    }

    @Override
    public OptionalLong find(TableImages.Part part, @Nullable Long known) {
        return known != null
                        && holds(part.key(), known)
                        && damageIn(part, fileOf(part.key())).isEmpty()
                ? OptionalLong.of(known)
                : OptionalLong.empty();
    }

    @Override
    public long copyIn(TableImages.Part part, ObjectStore store) {
        long checksum = fetch(part.key(), store);
        damageIn(part, fileOf(part.key())).ifPresent(sign -> {
            throw BackupPlace.damagedIn(store, part.key(), sign);
        });
        return checksum;
    }

    @Override
    public void copyOut(String key, long listed, ObjectStore store) {
        if (!holds(key, listed)) {
            throw BackupPlace.missingIn(fileOf(key));
        }
        store.putFile(key, CheckedFile.read(fileOf(key), (int) listed), Deadline.afterMillis(UPLOAD_MILLIS));
    }

    @Override
    public int width() {
        return PARALLEL_FILES;
    }

    @Override
    public String toString() {
        return root.toString();
    }

    /** What is wrong with the copy of an object, by the size and checksums that its writer gave it. */
    static Optional<String> damageIn(TableImages.Part part, Path copy) {
        try {
            part.check().requireIntact(copy);
            return Optional.empty();
        } catch (IOException | TidewaterException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    boolean holds(String key, long checksum) {
        try {
            return Files.exists(fileOf(key))
                    && FileUtils.checksum(fileOf(key).toFile(), new CRC32C()).getValue() == checksum;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the checksum. */
    private long fetch(String key, ObjectStore store) {
        CRC32C checksum = new CRC32C();
        try {
            write(fileOf(key), out -> {
                int length = RANGE_BYTES;
                for (long offset = 0; length == RANGE_BYTES; offset += length) {
                    byte[] range = store.getRange(key, offset, RANGE_BYTES, Deadline.afterMillis(RANGE_MILLIS));
                    out.write(range);
                    checksum.update(range);
                    length = range.length;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return checksum.getValue();
    }

    private Path indexFile() {
        return root.resolve("backup.json");
    }

    private static void write(Path file, Writing content) throws IOException {
        Path partial = Files.createDirectories(file.getParent()).resolve(file.getFileName() + ".partial");
        try (OutputStream out = Files.newOutputStream(partial)) {
            content.to(out);
        }
        sync(partial);
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
