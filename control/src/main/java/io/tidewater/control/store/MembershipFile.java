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

/** Names a node's folder, the cluster that it belongs to, and the store that the node had proved when it joined. */
final class MembershipFile {
    /**
     * Release 0.3.0 kept only the first two.
     *
     * @param aliases see {@link StoreProof#aliases}
     * @param folderId that of the first run that joined from this folder
     * @param joinedAt the native address of the latest, unless a later run has asked to join at another
     */
    record Content(
            long clusterId,
            String storeAddress,
            @Nullable Map<String, String> aliases,
            long folderId,
            @Nullable String joinedAt) {
        static final Content NONE = new Content(0, "", Map.of(), 0, null);

        Content withoutAddress() {
            return new Content(clusterId, storeAddress, aliases, folderId, null);
        }
    }

    private final Path path;

    MembershipFile(Path nodeDirectory) {
        this.path = nodeDirectory.resolve("membership");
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
        try {
            Files.createDirectories(path.getParent());
            CheckedFile.write(path, Records.toBytes(content));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }
}
