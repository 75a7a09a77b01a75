package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A node's folder, locked against a second process and marked with the node's ID, since its logs are that node's votes. */
record NodeFolder(Path path, FileChannel lock) implements AutoCloseable {
    static NodeFolder claim(Path directory, String nodeId) {
        Path path = directory.toAbsolutePath();
        try {
            FileChannel file = FileChannel.open(
                    Files.createDirectories(path).resolve("node.id"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE);
            try {
                mark(file, path, nodeId);
            } catch (IOException | RuntimeException e) {
                file.close();
                throw e;
            }
            return new NodeFolder(path, file);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use %s as node.dir: %s".formatted(path, e), e);
        }
    }

    private static void mark(FileChannel file, Path path, String nodeId) throws IOException {
        if (file.tryLock() == null) {
            throw new IllegalArgumentException("Another process is using " + path);
        }
        ByteBuffer content = ByteBuffer.allocate(256);
        file.read(content, 0);
        String owner = new String(content.array(), 0, content.position(), UTF_8).trim();
        if (owner.isEmpty()) {
            file.write(UTF_8.encode(nodeId + "\n"), 0);
        } else if (!owner.equals(nodeId)) {
            throw new IllegalArgumentException("%s holds the state of node %s, not %s".formatted(path, owner, nodeId));
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
