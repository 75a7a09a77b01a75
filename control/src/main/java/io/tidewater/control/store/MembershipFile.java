package io.tidewater.control.store;

import io.tidewater.control.protocol.ControlProtocol.Folder;
import io.tidewater.control.raft.ChecksummedFile;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.jspecify.annotations.Nullable;

/** Names a node's folder, its latest runs, the cluster that it belongs to, and the store that the node had proved when it joined. */
final class MembershipFile {
    /**
     * Release 0.3.0 kept only the first two, and 0.4.0 the first four.
     *
     * @param aliases see {@link StoreProof#aliases}
     * @param folderId that of the first run that joined from this folder
     * @param joinedRunId the last run that has seen itself registered, or 0
     * @param laterRunIds those that have asked since. The controller may have registered one and never reached it
     * @param featureLevel what a build must know to use the folder, from the moment that a raise begins
     */
    record Content(
            long clusterId,
            String storeAddress,
            @Nullable Map<String, String> aliases,
            long folderId,
            long joinedRunId,
            List<Long> laterRunIds,
            int featureLevel) {
        static final Content NONE = new Content(0, "", Map.of(), 0, 0, List.of(), 0);

        /** Bounds the file in a crash loop. A folder that has forgotten a registered run only counts as stale. */
        private static final int MAX_LATER_RUNS = 256;

        Content {
            laterRunIds = Objects.requireNonNullElse(laterRunIds, List.of());
        }

        Content withRun(long runId) {
            List<Long> runIds = Stream.concat(Stream.of(runId), laterRunIds.stream())
                    .limit(MAX_LATER_RUNS)
                    .toList();
            return new Content(
                    clusterId,
                    storeAddress,
                    aliases,
                    equals(NONE) ? runId : folderId,
                    joinedRunId,
                    runIds,
                    featureLevel);
        }

        Folder toFolder() {
            if (joinedRunId == 0) {
                return new Folder(
                        storeAddress.isEmpty() ? Folder.Joined.NEVER : Folder.Joined.BEFORE_UPGRADE, laterRunIds);
            }
            return new Folder(
                    Folder.Joined.WITH_RECORDED_RUN,
                    Stream.concat(laterRunIds.stream(), Stream.of(joinedRunId)).toList());
        }
    }

    private final Path path;

    MembershipFile(Path nodeDirectory) {
        this.path = nodeDirectory.resolve("membership");
    }

    /** A damaged file counts as none, so the proof is made again. */
    Content read() {
        try {
            return Files.exists(path) ? Records.fromBytes(ChecksummedFile.read(path), Content.class) : Content.NONE;
        } catch (ChecksumException _) {
            return Content.NONE;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path, e);
        }
    }

    void write(Content content) {
        try {
            Files.createDirectories(path.getParent());
            ChecksummedFile.write(path, Records.toBytes(content));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }
}
