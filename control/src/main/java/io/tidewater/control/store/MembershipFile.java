package io.tidewater.control.store;

import io.tidewater.control.raft.CheckedFile;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.jspecify.annotations.Nullable;

/** Names the cluster that a node's folder belongs to, and the store that the node had proved when it joined. */
final class MembershipFile {
    /** @param aliases see {@link StoreProof#aliases}. Release 0.3.0 kept none */
    record Content(
            long clusterId, String storeAddress, @Nullable Map<String, String> aliases) {
        static final Content NONE = new Content(0, "", Map.of());
    }

    private final Path path;

    /** Only its presence counts, so that an operator can delete it. */
    private final Path superseded;

    MembershipFile(Path nodeDirectory) {
        this.path = nodeDirectory.resolve("membership");
        this.superseded = nodeDirectory.resolve("superseded");
    }

    /** A damaged file counts as none, so the proof is made again. */
    Content read() {
        try {
            return Files.exists(path) ? Records.fromBytes(CheckedFile.read(path), Content.class) : Content.NONE;
        } catch (ChecksumException _) {
            return Content.NONE;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path, e);
        }
    }

    void write(Content content) {
        write(path, Records.toBytes(content));
    }

    boolean isSuperseded() {
        return Files.exists(superseded);
    }

    void markSuperseded() {
        write(superseded, new byte[0]);
    }

    private static void write(Path file, byte[] bytes) {
        try {
            Files.createDirectories(file.getParent());
            CheckedFile.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file, e);
        }
    }
}
