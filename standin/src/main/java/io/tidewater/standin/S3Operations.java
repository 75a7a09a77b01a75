package io.tidewater.standin;

import io.tidewater.standin.Bucket.Condition;
import io.tidewater.standin.Bucket.Opened;
import io.tidewater.standin.Bucket.Staged;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.Channels;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.w3c.dom.Element;

/** The S3 calls that the store knows. Any other is refused, so that none is mistaken for a plain read or write. */
final class S3Operations {
    private static final int MAX_KEYS_IN_DELETE = 1_000;
    private static final Pattern RANGE = Pattern.compile("bytes=(?:(\\d{1,30})-(\\d{1,30})?|-(\\d{1,30}))");
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    private final String bucketName;
    private final Bucket bucket;
    private final Uploads uploads;
    private final Supplier<Faults> faults;

    S3Operations(String bucketName, Bucket bucket, Supplier<Faults> faults) {
        this.bucketName = bucketName;
        this.faults = faults;
        this.bucket = bucket;
        this.uploads = new Uploads(bucket);
    }

    /** Reads the body, and returns what the request asks to have done. */
    Action receive(Request request, Payload payload) throws IOException {
        requireChecksum(request, payload);
        // The parameter x-id only repeats the name of the call.
        String call = request.query().keySet().stream()
                .filter(name -> !name.equals("x-id"))
                .sorted()
                .map(name -> " " + name)
                .collect(Collectors.joining("", request.method(), ""));
        return request.key().isEmpty() ? onBucket(call, request, payload) : onObject(call, request, payload);
    }

    /** For a request to copy a whole object of this or another bucket. */
    Action copy(Request request, S3Operations source, String sourceKey) throws IOException {
        if (!request.method().equals("PUT")
                || request.key().isEmpty()
                || request.query().containsKey("uploadId")) {
            throw S3Error.notImplemented("copying parts");
        }
        Opened opened = source.bucket.open(sourceKey);
        try (Reply content = slice(200, opened, 0, opened.object().sizeBytes())) {
            Staged staged = bucket.stage(
                    request.key(),
                    null,
                    out -> Streams.copy(content.body(), out, opened.object().sizeBytes()));
            return Action.owning(staged, () -> {
                bucket.publish(staged, conditionOf(request));
                return Reply.xml(
                        200,
                        new Xml("CopyObjectResult").add("ETag", staged.object().etag()));
            });
        }
    }

    private Action onBucket(String call, Request request, Payload payload) throws IOException {
        if (request.method().equals("GET") && request.parameter("list-type").equals("2")) {
            return () -> Reply.xml(200, Listing.page(request, bucket.index()));
        }
        return switch (call) {
            case "HEAD", "PUT" -> () -> Reply.empty(200).with("x-amz-bucket-region", "us-east-1");
            case "GET location" -> () -> Reply.xml(200, new Xml("LocationConstraint"));
            case "POST delete" -> deleteMany(Xml.parse(payload.document()));
            default -> throw S3Error.notImplemented(call + " on a bucket");
        };
    }

    private Action onObject(String call, Request request, Payload payload) throws IOException {
        String key = request.key();
        String uploadId = request.parameter("uploadId");
        return switch (call) {
            case "GET", "HEAD" -> () -> read(request);
            case "PUT" -> {
                Staged staged = bucket.stage(key, null, payload::transferTo);
                yield Action.owning(staged, () -> {
                    bucket.publish(staged, conditionOf(request));
                    return Reply.empty(200).with("ETag", staged.object().etag());
                });
            }
            case "DELETE" -> {
                if (request.header("If-Match") != null) {
                    throw S3Error.notImplemented("conditional deletes");
                }
                yield () -> {
                    bucket.delete(List.of(key));
                    return Reply.empty(204);
                };
            }
            case "POST uploads" ->
                () -> uploadReply("InitiateMultipartUploadResult", key, "UploadId", uploads.begin(key));
            case "PUT partNumber uploadId" -> {
                int number = Request.number("partNumber", request.parameter("partNumber"), 1, Uploads.MAX_PARTS);
                Staged part = bucket.stagePart(key, payload::transferTo);
                yield Action.owning(part, () -> {
                    uploads.addPart(uploadId, number, part);
                    return Reply.empty(200).with("ETag", part.object().etag());
                });
            }
            case "POST uploadId" -> {
                Element parts = Xml.parse(payload.document());
                yield () -> uploadReply(
                        "CompleteMultipartUploadResult",
                        key,
                        "ETag",
                        uploads.complete(uploadId, key, parts, conditionOf(request)));
            }
            case "DELETE uploadId" ->
                () -> {
                    uploads.abort(uploadId, key);
                    return Reply.empty(204);
                };
            default -> throw S3Error.notImplemented(call + " on an object");
        };
    }

    private void requireChecksum(Request request, Payload payload) {
        if (faults.get().requireMd5OnDelete()
                && request.query().containsKey("delete")
                && request.header("Content-MD5") == null) {
            throw new S3Error(400, "InvalidRequest", "This request needs the header Content-MD5");
        }
        if (faults.get().requireChecksumOnPut()
                && request.method().equals("PUT")
                && !request.key().isEmpty()
                && !payload.hasChecksum()) {
            throw new S3Error(
                    400, "InvalidRequest", "A PUT under Object Lock needs the header Content-MD5 or x-amz-checksum-");
        }
    }

    private Condition conditionOf(Request request) {
        if (faults.get().refuseQuotedEtags()
                && String.valueOf(request.header("If-Match")).startsWith("\"")) {
            throw S3Error.preconditionFailed();
        }
        return faults.get().ignoreConditions() ? new Condition(null, null) : Condition.of(request);
    }

    private Reply uploadReply(String root, String key, String name, String value) {
        return Reply.xml(
                200, new Xml(root).add("Bucket", bucketName).add("Key", key).add(name, value));
    }

    private Action deleteMany(Element document) {
        List<String> keys = Xml.children(document, "Object").stream()
                .map(object -> Xml.textOf(object, "Key"))
                .toList();
        if (keys.size() > MAX_KEYS_IN_DELETE) {
            throw new S3Error(400, "MalformedXML", "Delete at most " + MAX_KEYS_IN_DELETE + " keys at a time");
        }
        return () -> {
            bucket.delete(keys);
            Xml result = new Xml("DeleteResult");
            if (!Xml.textOf(document, "Quiet").equals("true")) {
                keys.forEach(key -> result.open("Deleted").add("Key", key).close());
            }
            return Reply.xml(200, result);
        };
    }

    private Reply read(Request request) throws IOException {
        Opened opened = bucket.open(request.key());
        try {
            return contentOf(request, opened)
                    .with("ETag", opened.object().etag())
                    .with("Last-Modified", HTTP_DATE.format(opened.object().modified()))
                    .with("Accept-Ranges", "bytes")
                    .with("Content-Type", "application/octet-stream");
        } catch (IOException | RuntimeException e) {
            opened.file().close();
            throw e;
        }
    }

    private static Reply contentOf(Request request, Opened opened) throws IOException {
        long sizeBytes = opened.object().sizeBytes();
        new Condition(request.header("If-Match"), null).require(opened.object());
        String known = request.header("If-None-Match");
        if (known != null && Condition.matches(known, opened.object().etag())) {
            return slice(304, opened, 0, 0);
        }
        Matcher range = RANGE.matcher(Objects.requireNonNullElse(request.header("Range"), ""));
        if (!range.matches()) {
            return slice(200, opened, 0, sizeBytes);
        }
        long start = range.group(1) != null
                ? atMost(range.group(1), sizeBytes)
                : sizeBytes - atMost(range.group(3), sizeBytes);
        long end = range.group(2) == null ? sizeBytes : atMost(range.group(2), sizeBytes - 1) + 1;
        if (start >= end) {
            throw new S3Error(416, "InvalidRange", "The range lies outside the object's " + sizeBytes + " bytes");
        }
        return slice(206, opened, start, end)
                .with("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + sizeBytes);
    }

    /** Some clients say "to the end" with the largest number that they have. */
    private static long atMost(String digits, long limit) {
        return new BigInteger(digits).min(BigInteger.valueOf(limit)).longValue();
    }

    private static Reply slice(int status, Opened opened, long start, long end) throws IOException {
        return new Reply(
                status,
                new HashMap<>(),
                end - start,
                Channels.newInputStream(opened.file().position(start)));
    }
}
