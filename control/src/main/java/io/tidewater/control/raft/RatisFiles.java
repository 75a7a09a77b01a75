package io.tidewater.control.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;

/**
 * Puts right the two small files that Ratis keeps without a checksum, and checks its log, before it opens a voter's folder.
 *
 * @param current Ratis's folder in that one
 */
record RatisFiles(Path directory, Path current) {
    static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf("7MB");

    /** Once started, Ratis would look for the missing entries without end, and could not be closed. */
    static void requireNoGapAfter(long snapshotIndex, RaftStorage storage) throws IOException {
        AtomicLong first = new AtomicLong(-1);
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            if (first.get() < 0) {
                LogSegment.readSegmentFile(
                        segment.getPath().toFile(),
                        segment.getStartEnd(),
                        MAX_ENTRY,
                        storage.getLogCorruptionPolicy(),
                        null,
                        entry -> first.compareAndSet(-1, entry.getIndex()));
            }
        }
        if (first.get() > snapshotIndex + 1) {
            throw new IOException("No snapshot covers the entries before the log's first");
        }
    }

    /**
     * The voters' IDs are fixed for a cluster's life, and as leader Ratis would commit a damaged list. So its own is never
     * read, and a checked one shows that the settings have not changed since the folder became a cluster's.
     */
    void settleVoters(List<String> voters, boolean founded) throws IOException {
        Path file = directory.resolve("voters");
        String wanted = String.join(",", voters);
        String kept = votersIn(file);
        if (!kept.equals(wanted)) {
            if (founded && !kept.isEmpty()) {
                throw new UnsupportedOperationException(
                        "This cluster's voters are %s, so cluster.voters cannot name %s".formatted(kept, wanted));
            }
            ChecksummedFile.write(file, wanted.getBytes(UTF_8));
        }
        Files.deleteIfExists(current.resolve("raft-meta.conf"));
    }

    /**
     * On a full disk Ratis replaces its term and vote by an empty file. That is no worse than an old disk, so the log is
     * kept. The gate allows no vote in the term that is written here.
     */
    void raiseTerm(long term) throws IOException {
        Path file = current.resolve("raft-meta");
        if (Files.notExists(file)) {
            return;
        }
        Properties kept = new Properties();
        kept.load(new StringReader(Files.readString(file)));
        if (Files.size(file) == 0 || Long.parseLong(kept.getProperty("term")) < term) {
            ChecksummedFile.replace(file, "term=%s\nvotedFor=\n".formatted(term).getBytes(UTF_8));
        }
    }

    private static String votersIn(Path file) throws IOException {
        try {
            return new String(ChecksummedFile.read(file), UTF_8);
        } catch (NoSuchFileException | ChecksumException _) {
            return "";
        }
    }
}
