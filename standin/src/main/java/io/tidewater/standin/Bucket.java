package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.commons.codec.binary.Hex;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * The objects on disk. A file is named by the SHA-256 of its key, so no key can name a path. A change is fsynced
 * before anyone can see it, and the sorted index is rebuilt from the files at start.
 */
final class Bucket implements Closeable {
    private static final int MAX_KEY_BYTES = 1_024;

    interface Content {
        void transferTo(OutputStream out) throws IOException;
    }

    /** An object's file that is not yet visible. Closing it removes the file unless it was published. */
    record Staged(Path path, ObjectFile object) implements Closeable {
        @Override
        public void close() throws IOException {
            Files.deleteIfExists(path);
        }
    }

    /** One version of an object, which later writes do not disturb. */
    record Opened(ObjectFile object, FileChannel file) {}

    /** The headers {@code If-Match} and {@code If-None-Match}. */
    record Condition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
        static Condition of(Request request) {
            return new Condition(request.header("If-Match"), request.header("If-None-Match"));
        }

        static boolean matches(String pattern, String etag) {
            return pattern.equals("*") || pattern.equals(etag) || etag.equals('"' + pattern + '"');
        }

        void require(@Nullable ObjectFile current) {
            if (current == null) {
                if (ifMatch != null) {
                    throw S3Error.noSuchKey();
                }
            } else if ((ifMatch != null && !matches(ifMatch, current.etag()))
                    || (ifNoneMatch != null && matches(ifNoneMatch, current.etag()))) {
                throw S3Error.preconditionFailed();
            }
        }
    }

    private final Path objects;
    private final Path incoming;
    private final FileChannel ownership;
    private final NavigableMap<String, ObjectFile> index = new ConcurrentSkipListMap<>(Bucket::compareKeys);
    private final Object[] locks = Stream.generate(Object::new).limit(1_024).toArray();

    Bucket(Path directory) throws IOException {
        objects = Files.createDirectories(directory.resolve("objects"));
        incoming = Files.createDirectories(directory.resolve("incoming"));
        ownership = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        try {
            if (ownership.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            load();
            sync(directory);
            sync(directory.resolve(".."));
        } catch (OverlappingFileLockException e) {
            ownership.close();
            throw new IOException("Another store is using " + directory, e);
        } catch (IOException e) {
            ownership.close();
            throw e;
        }
    }

    /** Sorted as S3 sorts, by the keys' UTF-8 bytes. */
    NavigableMap<String, ObjectFile> index() {
        return Collections.unmodifiableNavigableMap(index);
    }

    /** With a null {@code etag}, the ETag is the content's MD5. */
    Staged stage(String key, @Nullable String etag, Content content) throws IOException {
        return stage(key, etag, content, true);
    }

    /** A part is never published and does not outlive the process, so it need not reach the disk. */
    Staged stagePart(String key, Content content) throws IOException {
        return stage(key, null, content, false);
    }

    private Staged stage(String key, @Nullable String etag, Content content, boolean synced) throws IOException {
        if (key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
            throw new S3Error(400, "KeyTooLongError", "A key has at most " + MAX_KEY_BYTES + " bytes");
        }
        Path path = incoming.resolve(UUID.randomUUID().toString());
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
            OutputStream out = synced ? new SteadyOutput(file) : Channels.newOutputStream(file);
            MessageDigest md5 = DigestUtils.getDigest("MD5");
            content.transferTo(etag == null ? new DigestOutputStream(out, md5) : out);
            ObjectFile object = new ObjectFile(
                    key,
                    etag == null ? '"' + Hex.encodeHexString(md5.digest()) + '"' : etag,
                    Instant.now().truncatedTo(ChronoUnit.MILLIS),
                    file.position());
            out.write(object.footer());
            if (synced) {
                file.force(false);
            }
            return new Staged(path, object);
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(path);
            throw e;
        }
    }

    /** Checks the condition and replaces the object in one step. */
    void publish(Staged staged, Condition condition) throws IOException {
        String key = staged.object().key();
        synchronized (lockOf(key)) {
            condition.require(index.get(key));
            Files.move(staged.path(), pathOf(key), StandardCopyOption.ATOMIC_MOVE);
            try {
                sync(objects);
            } finally {
                // Even if the sync failed, the index must describe the file that is there now.
                index.put(key, staged.object());
            }
        }
    }

    Opened open(String key) throws IOException {
        synchronized (lockOf(key)) {
            ObjectFile object = index.get(key);
            if (object == null) {
                throw S3Error.noSuchKey();
            }
            return new Opened(object, FileChannel.open(pathOf(key)));
        }
    }

    void delete(Collection<String> keys) throws IOException {
        for (String key : keys) {
            synchronized (lockOf(key)) {
                Files.deleteIfExists(pathOf(key));
                index.remove(key);
            }
        }
        sync(objects);
    }

    @Override
    public void close() throws IOException {
        ownership.close();
    }

    static int compareKeys(String one, String other) {
        int shared = Math.min(one.length(), other.length());
        for (int at = 0; at < shared; at++) {
            if (one.charAt(at) != other.charAt(at)) {
                return Integer.compare(one.codePointAt(at), other.codePointAt(at));
            }
        }
        return one.length() - other.length();
    }

    private void load() throws IOException {
        PathUtils.cleanDirectory(incoming);
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(objects)) {
            for (Path path : paths) {
                try (FileChannel file = FileChannel.open(path)) {
                    ObjectFile object = ObjectFile.read(file);
                    index.put(object.key(), object);
                } catch (IOException e) {
                    // Skipping it would answer "no such key" for an object that was acknowledged.
                    throw new IOException("Cannot read the object in %s: %s".formatted(path, e.getMessage()), e);
                }
            }
        }
        sync(objects);
    }

    private Path pathOf(String key) {
        return objects.resolve(DigestUtils.sha256Hex(key));
    }

    private Object lockOf(String key) {
        return locks[Math.floorMod(key.hashCode(), locks.length)];
    }

    private static void sync(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
