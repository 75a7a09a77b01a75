package io.tidewater.scan.worker;

import io.tidewater.core.PartitionId;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Records;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@linkplain BacklogCopies copies} through a restart. Each is a Parquet file, with its {@link Label} in a file beside it. */
record CopyFolder(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(CopyFolder.class);

    /** Another format of labels must take another suffix. Files without a label are deleted. */
    private static final String SUFFIX = ".label1";

    /**
     * @param series equal for copies whose rows the log has held together, so that its word for the last row is good for all
     * @param lastRows by partition, the position of the last row in the file
     */
    record Label(
            long historyId,
            long tableId,
            long series,
            long sizeBytes,
            long rowCount,
            PositionRanges ranges,
            Map<Integer, Long> lastRows) {
        boolean liesWithin(Map<PartitionId, Long> ends) {
            return lastRows.entrySet().stream()
                    .allMatch(
                            last -> last.getValue() <= ends.getOrDefault(new PartitionId(tableId, last.getKey()), 0L));
        }
    }

    record Saved(Path path, Label label) {
        StoredFile file() {
            return new StoredFile(path.toString(), label.sizeBytes(), label.rowCount());
        }
    }

    /** Moves the file here. */
    Saved save(Path written, Label label) throws IOException {
        Path file = path.resolve(written.getFileName());
        try (FileChannel channel = FileChannel.open(written, StandardOpenOption.WRITE)) {
            channel.force(true);
            Files.createDirectories(path);
            Files.move(written, file);
            byte[] body = Records.toBytes(label);
            Files.write(
                    Path.of(file + SUFFIX),
                    ByteBuffer.allocate(Integer.BYTES + body.length)
                            .putInt(checksumOf(body))
                            .put(body)
                            .array());
            return new Saved(file, label);
        } catch (IOException e) {
            delete(written);
            delete(file);
            throw e;
        }
    }

    /** Those that are whole. It deletes the rest. */
    List<Saved> load() throws IOException {
        List<Saved> whole = new ArrayList<>();
        try (Stream<Path> files = Files.exists(path) ? Files.list(path) : Stream.empty()) {
            for (Path file : files.map(
                            any -> path.resolve(any.getFileName().toString().replace(SUFFIX, "")))
                    .distinct()
                    .toList()) {
                try {
                    whole.add(read(file));
                } catch (IOException e) {
                    LOG.info("A copy of a backlog is discarded: {}", e.toString());
                    delete(file);
                }
            }
        }
        return whole;
    }

    /** What cannot be deleted is looked at again at the next start. */
    static void delete(Path file) {
        boolean _ = new File(file + SUFFIX).delete();
        boolean _ = file.toFile().delete();
    }

    private static Saved read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(Path.of(file + SUFFIX));
        byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
        if (body.length > 0 && ByteBuffer.wrap(bytes).getInt() == checksumOf(body)) {
            Label label = Records.fromBytes(body, Label.class);
            if (Files.size(file) == label.sizeBytes()) {
                return new Saved(file, label);
            }
        }
        throw new IOException(file + " is damaged");
    }

    private static int checksumOf(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
