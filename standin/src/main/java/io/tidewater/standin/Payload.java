package io.tidewater.standin;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.commons.codec.binary.Hex;
import org.apache.commons.codec.digest.DigestUtils;

/** A request's body, plain or {@code aws-chunked}, checked against the signatures and checksums that came with it. */
final class Payload {
    private static final int MAX_LINE_CHARS = 512;
    private static final int MAX_TRAILERS = 8;
    private static final int MAX_DOCUMENT_BYTES = 4 << 20;
    private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
    private static final Map<String, Supplier<MessageDigest>> CHECKSUMS = Map.of(
            "content-md5", () -> DigestUtils.getDigest("MD5"),
            "x-amz-checksum-crc32", () -> Digests.of(new CRC32()),
            "x-amz-checksum-crc32c", () -> Digests.of(new CRC32C()),
            "x-amz-checksum-sha1", () -> DigestUtils.getDigest("SHA-1"),
            "x-amz-checksum-sha256", () -> DigestUtils.getDigest("SHA-256"));

    private final Request request;
    private final Signature signature;
    private final InputStream in;
    private final Map<String, String> trailers = new HashMap<>();

    Payload(Request request, Signature signature, InputStream body) {
        this.request = request;
        this.signature = signature;
        this.in = new BufferedInputStream(body);
    }

    /** Writes the content out, and then fails if it was damaged. So {@code out} counts only if this returns. */
    void transferTo(OutputStream out) throws IOException {
        Map<String, MessageDigest> digests = new HashMap<>();
        OutputStream digesting = out;
        for (var checksum : CHECKSUMS.entrySet()) {
            String name = checksum.getKey();
            if (has(name)) {
                MessageDigest digest = checksum.getValue().get();
                digests.put(name, digest);
                digesting = new DigestOutputStream(digesting, digest);
            }
        }
        decode(digesting, Long.MAX_VALUE);
        digests.forEach((name, digest) -> {
            String claimed = trailers.getOrDefault(name, request.header(name));
            if (!Base64.getEncoder().encodeToString(digest.digest()).equals(claimed)) {
                throw new S3Error(400, "BadDigest", "The body does not match its " + name);
            }
        });
    }

    /** The whole of a small body. Its checksum headers are left alone, since they may describe an object instead. */
    byte[] document() throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        decode(content, MAX_DOCUMENT_BYTES);
        return content.toByteArray();
    }

    boolean hasChecksum() {
        return CHECKSUMS.keySet().stream().anyMatch(this::has);
    }

    private boolean has(String checksum) {
        return request.header(checksum) != null || checksum.equalsIgnoreCase(request.header("x-amz-trailer"));
    }

    private void decode(OutputStream out, long limitBytes) throws IOException {
        String protection = signature.payloadHash();
        if (protection.startsWith("STREAMING-")) {
            decodeChunks(out, limitBytes, !protection.contains("UNSIGNED"));
            return;
        }
        MessageDigest hash = DigestUtils.getDigest("SHA-256");
        boolean signed = !protection.equals("UNSIGNED-PAYLOAD");
        Streams.copy(in, signed ? new DigestOutputStream(out, hash) : out, limitBytes);
        if (in.read() >= 0) {
            throw tooLarge();
        }
        if (signed && !Hex.encodeHexString(hash.digest()).equals(protection)) {
            throw new S3Error(400, "XAmzContentSHA256Mismatch", "The body does not match x-amz-content-sha256");
        }
    }

    private void decodeChunks(OutputStream out, long limitBytes, boolean signed) throws IOException {
        MessageDigest hash = DigestUtils.getDigest("SHA-256");
        OutputStream target = signed ? new DigestOutputStream(out, hash) : out;
        long totalBytes = 0;
        long chunkBytes;
        do {
            String[] head = readLine().split(";chunk-signature=", 2);
            if (!head[0].matches("\\p{XDigit}{1,12}")) {
                throw incomplete();
            }
            chunkBytes = Long.parseLong(head[0], 16);
            totalBytes += chunkBytes;
            if (totalBytes > limitBytes) {
                throw tooLarge();
            }
            if (Streams.copy(in, target, chunkBytes) != chunkBytes
                    || (chunkBytes > 0 && !readLine().isEmpty())) {
                throw incomplete();
            }
            if (signed) {
                signature.verifyChunk(hash.digest(), head[head.length - 1]);
            }
        } while (chunkBytes > 0);
        String declaredBytes = request.header("x-amz-decoded-content-length");
        if (declaredBytes != null && !declaredBytes.equals(Long.toString(totalBytes))) {
            throw incomplete();
        }
        readTrailers(signed);
    }

    private void readTrailers(boolean signed) throws IOException {
        StringBuilder signedLines = new StringBuilder();
        // Clients differ in where they put blank lines, so those end nothing.
        for (int lines = 0; lines < MAX_TRAILERS; lines++) {
            String[] field = readLine().split(":", 2);
            if (field.length == 2) {
                String name = field[0].toLowerCase(Locale.ROOT);
                trailers.put(name, field[1].strip());
                if (!name.equals(TRAILER_SIGNATURE)) {
                    signedLines
                            .append(name)
                            .append(':')
                            .append(field[1].strip())
                            .append('\n');
                }
            }
        }
        if (signed && !trailers.isEmpty()) {
            signature.verifyTrailer(signedLines.toString(), trailers.getOrDefault(TRAILER_SIGNATURE, ""));
        }
    }

    /** Empty at the end of the body. */
    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next >= 0 && next != '\n'; next = in.read()) {
            if (line.append((char) next).length() > MAX_LINE_CHARS) {
                throw incomplete();
            }
        }
        return line.toString().strip();
    }

    private static S3Error incomplete() {
        return new S3Error(400, "IncompleteBody", "The aws-chunked body is cut short or malformed");
    }

    private static S3Error tooLarge() {
        return new S3Error(400, "MaxMessageLengthExceeded", "The body is too large");
    }
}
