package io.tidewater.standin;

import io.tidewater.standin.Bucket.Condition;
import io.tidewater.standin.Bucket.Staged;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.commons.codec.binary.Hex;
import org.apache.commons.codec.digest.DigestUtils;
import org.w3c.dom.Element;

/** Multipart uploads in progress. They do not survive a restart, and abandoned ones are dropped. */
final class Uploads {
    static final int MAX_PARTS = 10_000;
    private static final long MIN_PART_BYTES = 5 << 20;
    private static final long ABANDONED_NANOS = TimeUnit.HOURS.toNanos(6);

    /** Its monitor guards its parts, and its removal. */
    private record Upload(String key, long startNanos, Map<Integer, Staged> parts) {}

    private final Bucket bucket;
    private final Map<String, Upload> uploads = new ConcurrentHashMap<>();

    Uploads(Bucket bucket) {
        this.bucket = bucket;
    }

    String begin(String key) throws IOException {
        long nowNanos = System.nanoTime();
        for (var entry : uploads.entrySet()) {
            if (nowNanos - entry.getValue().startNanos() > ABANDONED_NANOS) {
                discard(entry.getKey(), entry.getValue());
            }
        }
        String id = UUID.randomUUID().toString();
        uploads.put(id, new Upload(key, nowNanos, new HashMap<>()));
        return id;
    }

    /** Takes the part's file over. */
    void addPart(String id, int number, Staged part) throws IOException {
        Upload upload = find(id, part.object().key());
        synchronized (upload) {
            find(id, upload.key());
            Path kept = Files.move(part.path(), Path.of(part.path() + ".part"));
            Staged replaced = upload.parts().put(number, new Staged(kept, part.object()));
            if (replaced != null) {
                replaced.close();
            }
        }
    }

    /** Joins the parts that the document lists, and returns the object's ETag. */
    String complete(String id, String key, Element document, Condition condition) throws IOException {
        Upload upload = find(id, key);
        synchronized (upload) {
            find(id, key);
            List<Staged> parts = listedParts(upload, document);
            MessageDigest md5 = DigestUtils.getDigest("MD5");
            parts.forEach(part ->
                    md5.update(HexFormat.of().parseHex(part.object().etag().replace("\"", ""))));
            String etag = "\"%s-%s\"".formatted(Hex.encodeHexString(md5.digest()), parts.size());
            try (Staged whole = bucket.stage(key, etag, out -> {
                for (Staged part : parts) {
                    try (InputStream in = Files.newInputStream(part.path())) {
                        Streams.copy(in, out, part.object().sizeBytes());
                    }
                }
            })) {
                bucket.publish(whole, condition);
            }
            discard(id, upload);
            return etag;
        }
    }

    void abort(String id, String key) throws IOException {
        discard(id, find(id, key));
    }

    private static List<Staged> listedParts(Upload upload, Element document) {
        List<Staged> parts = new ArrayList<>();
        int previous = 0;
        for (Element listed : Xml.children(document, "Part")) {
            int number = Request.number("PartNumber", Xml.textOf(listed, "PartNumber"), 1, MAX_PARTS);
            Staged part = upload.parts().get(number);
            if (number <= previous) {
                throw new S3Error(400, "InvalidPartOrder", "List the parts in ascending order");
            }
            if (part == null
                    || !Condition.matches(
                            Xml.textOf(listed, "ETag"), part.object().etag())) {
                throw new S3Error(400, "InvalidPart", "Part " + number + " is missing or has another ETag");
            }
            if (!parts.isEmpty() && parts.getLast().object().sizeBytes() < MIN_PART_BYTES) {
                throw new S3Error(400, "EntityTooSmall", "Every part but the last needs at least 5 MiB");
            }
            parts.add(part);
            previous = number;
        }
        if (parts.isEmpty()) {
            throw new S3Error(400, "MalformedXML", "List at least one part");
        }
        return parts;
    }

    private Upload find(String id, String key) {
        Upload upload = uploads.get(id);
        if (upload == null || !upload.key().equals(key)) {
            throw new S3Error(404, "NoSuchUpload", "There is no such upload");
        }
        return upload;
    }

    private void discard(String id, Upload upload) throws IOException {
        synchronized (upload) {
            uploads.remove(id);
            for (Staged part : upload.parts().values()) {
                part.close();
            }
        }
    }
}
