package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.server.erase.NodePlace;
import io.tidewater.server.erase.ScrubMarks;
import io.tidewater.spi.node.LocalPaths;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.CRC32C;

/** A node's folder, locked against a second process and marked with the node's ID, since its logs are that node's votes. */
record NodeFolder(Path path, FileChannel lock) implements AutoCloseable {
    static NodeFolder claim(Path directory, String nodeId, long memoryBytes) {
        Path path = directory.toAbsolutePath();
        try {
            FileChannel file = FileChannel.open(
                    LocalPaths.createPrivate(path).resolve("node.id"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE);
            try {
                mark(file, path, nodeId);
                closePlaces(path, path, 2);
                // A run that was killed in its warm-up has left that, and this one may have none.
                WarmUpCluster.erase(path.resolve(WarmUp.FOLDER));
                ScrubMarks.supplyIfMissing(path, memoryBytes);
            } catch (IOException | RuntimeException e) {
                file.close();
                throw e;
            }
            return new NodeFolder(path, file);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use %s as node.dir: %s".formatted(path, e), e);
        }
    }

    /** Each may be a link to another disk, which the node's own folder does not guard. */
    private static void closePlaces(Path root, Path folder, int depth) throws IOException {
        for (File child : Objects.requireNonNullElse(folder.toFile().listFiles(File::isDirectory), new File[0])) {
            if (NodePlace.isKnown(root.relativize(child.toPath()) + "/")) {
                LocalPaths.createPrivate(child.toPath());
            } else if (depth > 1) {
                closePlaces(root, child.toPath(), depth - 1);
            }
        }
    }

    private static void mark(FileChannel file, Path path, String nodeId) throws IOException {
        if (file.tryLock() == null) {
            throw new IllegalArgumentException("Another process is using " + path);
        }
        ByteBuffer content = ByteBuffer.allocate(256);
        file.read(content, 0);
        String found = new String(content.array(), 0, content.position(), UTF_8);
        String owner = found.lines().findFirst().orElse("");
        // A damaged mark names nobody, and must not keep the folder's own node from starting.
        if (!found.equals(markOf(owner))) {
            file.truncate(0).write(UTF_8.encode(markOf(nodeId)), 0);
        } else if (!owner.equals(nodeId)) {
            throw new IllegalArgumentException("%s holds the state of node %s, not %s".formatted(path, owner, nodeId));
        }
    }

    /** The node's ID and, on a second line, its checksum. */
    private static String markOf(String nodeId) {
        CRC32C checksum = new CRC32C();
        checksum.update(nodeId.getBytes(UTF_8));
        return String.format(Locale.ROOT, "%s\n%08x\n", nodeId, checksum.getValue());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
