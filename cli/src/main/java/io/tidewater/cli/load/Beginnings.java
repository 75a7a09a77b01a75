package io.tidewater.cli.load;

import io.tidewater.client.Table;
import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Releases up to 0.5.0 left no marker of a file's name. But if the file has only grown, its first lines still give the ID that it had. */
final class Beginnings {
    private static final int CALLS_AT_ONCE = 128;

    private Beginnings() {}

    /** It asks about each line, so it is for a file whose first row may be in the table. */
    static boolean wasAnyLoaded(FileIdentity file, Table table) throws IOException {
        MessageDigest digest = file.digestOfName();
        Queue<CompletableFuture<WriteStatus>> asked = new ArrayDeque<>();
        try (InputStream content =
                new BufferedInputStream(RecordReader.bytesOf(file.version().path()))) {
            for (int last = 0, next = content.read(); next >= 0; last = next, next = content.read()) {
                // The file may have ended with or without its last line's ending.
                if (endsLine(last) != endsLine(next)) {
                    asked.add(table.status(idOf(digest), StatusRequest.LATEST_SEQUENCE));
                }
                if (asked.size() == CALLS_AT_ONCE && isWritten(asked.remove())) {
                    return true;
                }
                digest.update((byte) next);
            }
        }
        return asked.stream().anyMatch(Beginnings::isWritten);
    }

    private static boolean endsLine(int character) {
        return character == '\n' || character == '\r';
    }

    private static boolean isWritten(CompletableFuture<WriteStatus> asked) {
        return Deadline.awaitWithoutLimit(asked).written();
    }

    private static String idOf(MessageDigest soFar) {
        try {
            return FileIdentity.FIRST_LOAD + FileIdentity.textOf((MessageDigest) soFar.clone());
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("The JDK's SHA-256 can be copied", e);
        }
    }
}
