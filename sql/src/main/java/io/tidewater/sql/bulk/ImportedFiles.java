package io.tidewater.sql.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.table.EditLog;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;

/**
 * The files that a table's edits have imported. Each edit stores 16 bytes for a file: the first 8 of the SHA-256 of its address, and those of
 * its size, a space and its ETag. One thread uses it.
 */
final class ImportedFiles {
    private static final int RECORD_BYTES = 2 * Long.BYTES;

    private final Map<Long, Long> versions = new HashMap<>();
    private int knownEdits;

    static void write(SourceFile file, ByteArrayOutputStream out) {
        out.writeBytes(ByteBuffer.allocate(RECORD_BYTES)
                .putLong(nameOf(file))
                .putLong(versionOf(file))
                .array());
    }

    /** Learns of the edits since the last call. */
    void catchUp(EditLog log, Catalog catalog, Deadline deadline) {
        log.importedAfter(knownEdits, catalog.edits().pages(deadline))
                .forEachOrdered(stored -> add(catalog.positionsOf(stored, deadline)));
        knownEdits = Math.max(knownEdits, log.count());
    }

    void add(ByteBuffer stored) {
        ByteBuffer records = stored.duplicate().order(ByteOrder.BIG_ENDIAN);
        while (records.hasRemaining()) {
            versions.put(records.getLong(), records.getLong());
        }
    }

    /** It fails if the file had another content then, since neither loading nor skipping it is sure to be right. */
    boolean contains(SourceFile file) {
        Long known = versions.get(nameOf(file));
        if (known != null && known != versionOf(file)) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s has changed since it was loaded. Delete its earlier rows and COPY this one file, or put the new rows in a file of their own"
                            .formatted(file.address()));
        }
        return known != null;
    }

    boolean hasAddressOf(SourceFile file) {
        return versions.containsKey(nameOf(file));
    }

    private static long nameOf(SourceFile file) {
        return hash(file.address().toString());
    }

    private static long versionOf(SourceFile file) {
        return hash(file.sizeBytes() + " " + file.etag());
    }

    private static long hash(String text) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
