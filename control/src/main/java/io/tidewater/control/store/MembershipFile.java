package io.tidewater.control.store;

import io.tidewater.control.raft.CheckedFile;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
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
     * @param folderKey see {@link #folderKey}
     */
    record Content(
            long clusterId,
            String storeAddress,
            @Nullable Map<String, String> aliases,
            long folderId,
            @Nullable String joinedAt,
            @Nullable String folderKey) {
        static final Content NONE = new Content(0, "", Map.of(), 0, null, null);

        Content withoutAddress() {
            return new Content(clusterId, storeAddress, aliases, folderId, null, folderKey);
        }
    }

    private final Path path;

    MembershipFile(Path nodeDirectory) {
        this.path = nodeDirectory.resolve("membership");
    }

    /** The folder's device and inode, which a copy of it does not have. Null if the system does not tell. */
    @Nullable
    String folderKey() {
        try {
            Path folder = Files.createDirectories(path.getParent());
            return Objects.toString(
                    Files.readAttributes(folder, BasicFileAttributes.class).fileKey(), null);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path.getParent(), e);
        }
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
