package io.tidewater.cli.load;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * A file with its producer's ID, and the one that it would have without its folders.
 *
 * @param contentMarker a producer without batches, which every load of a file with this content and these folders opens
 */
record FileIdentity(FileVersion version, String plainId, String id, String contentMarker) {
    static final String FIRST_LOAD = "load-1-";
    static final String LATER_LOAD = "load-again-";

    /** A producer without batches, which every load of a file with this name and these folders opens. */
    String nameMarker() {
        return "load-name-" + textOf(digestOfName());
    }

    /** With the file's content it makes the {@link #id}. */
    MessageDigest digestOfName() {
        return digestOfName(version.path(), FolderRecords.foldersOf(version.path()));
    }

    static String producerId(Path file, List<String> folders) throws IOException {
        return FIRST_LOAD + digestOfContent(file, digestOfName(file, folders));
    }

    static String contentMarkerOf(Path file, List<String> folders) throws IOException {
        return "load-content-" + digestOfContent(file, digestOfFolders(folders));
    }

    /** A file gets the next of a series of IDs each time that {@code --again} loads it anew. */
    static String successorOf(String id) {
        return LATER_LOAD + DigestUtils.sha256Hex(id).substring(0, 32);
    }

    static String textOf(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest(), 0, 16);
    }

    private static MessageDigest digestOfFolders(List<String> folders) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        folders.forEach(folder -> DigestUtils.updateDigest(digest, folder + "/"));
        return digest;
    }

    private static MessageDigest digestOfName(Path file, List<String> folders) {
        return DigestUtils.updateDigest(
                digestOfFolders(folders), file.getFileName().toString().replaceFirst("(?i)\\.gz$", "") + "/");
    }

    private static String digestOfContent(Path file, MessageDigest begun) throws IOException {
        try (InputStream content = RecordReader.bytesOf(file)) {
            return textOf(DigestUtils.updateDigest(begun, content));
        }
    }
}
