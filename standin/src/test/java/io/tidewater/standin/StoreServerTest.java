package io.tidewater.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

class StoreServerTest extends StoreFixture {
    @Test
    void keepsObjectsAndEtagsAcrossRestart() throws IOException {
        String etag = put("a", "first");
        put("a/b", "");
        stop();
        start();
        assertThat(get("a")).isEqualTo("first");
        assertThat(get("a/b")).isEmpty();
        var head = s3.headObject(request -> request.bucket(BUCKET).key("a"));
        assertThat(head.eTag()).isEqualTo(etag);
        assertThat(head.contentLength()).isEqualTo(5);
        assertRefused("NoSuchKey", () -> get("b"));
        assertRefused(
                "NoSuchBucket",
                () -> s3.getObjectAsBytes(request -> request.bucket("other").key("a")));
    }

    @Test
    void servesRanges() {
        put("digits", "0123456789");
        assertThat(range("bytes=2-4")).isEqualTo("234");
        assertThat(range("bytes=7-")).isEqualTo("789");
        assertThat(range("bytes=8-99")).isEqualTo("89");
        assertThat(range("bytes=8-" + (Long.MAX_VALUE - 1))).isEqualTo("89");
        assertThat(range("bytes=-3")).isEqualTo("789");
        assertRefused("InvalidRange", () -> range("bytes=10-12"));
    }

    @Test
    void oneWriterWinsEachConditionalPut() throws Exception {
        String etag = null;
        for (int round = 0; round < 20; round++) {
            List<Future<String>> attempts = new ArrayList<>();
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int writer = 0; writer < 16; writer++) {
                    String expected = etag;
                    String content = round + " by " + writer;
                    attempts.add(threads.submit(() -> s3.putObject(
                                    request -> request.bucket(BUCKET)
                                            .key("pointer")
                                            .ifMatch(expected)
                                            .ifNoneMatch(expected == null ? "*" : null),
                                    RequestBody.fromString(content))
                            .eTag()));
                }
            }
            int[] winners = IntStream.range(0, attempts.size())
                    .filter(writer -> attempts.get(writer).state() == Future.State.SUCCESS)
                    .toArray();
            assertThat(winners).hasSize(1);
            assertThat(get("pointer")).isEqualTo(round + " by " + winners[0]);
            etag = attempts.get(winners[0]).get();
        }
        assertThat(root.resolve("store/incoming")).isEmptyDirectory();
    }

    @Test
    void keysAreOnlyNames() throws IOException {
        List<String> odd = List.of("../../outside", "/rooted", "a b+c%20&<d>", "x".repeat(1_024), "\ufb00", "😀");
        odd.forEach(key -> put(key, key));
        assertThat(odd).allSatisfy(key -> assertThat(get(key)).isEqualTo(key));
        assertThat(keys()).isEqualTo(odd);
        assertThat(s3.listObjectsV2(request -> request.bucket(BUCKET).encodingType(EncodingType.URL))
                        .contents())
                .extracting(S3Object::key)
                .isEqualTo(odd);
        try (Stream<Path> files = Files.list(root)) {
            assertThat(files).containsExactly(root.resolve("store"));
        }
        assertRefused("KeyTooLongError", () -> put("x".repeat(1_025), ""));
    }

    @Test
    void listsByPrefixAndDelimiterAndDeletes() {
        List.of("t/a/1", "t/a/2", "t/b", "t/c/1", "u").forEach(key -> put(key, "x"));
        var pages = s3.listObjectsV2Paginator(
                request -> request.bucket(BUCKET).prefix("t/").delimiter("/").maxKeys(1));
        assertThat(pages.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("t/a/", "t/c/");
        assertThat(pages.contents()).extracting(S3Object::key).containsExactly("t/b");
        assertThat(s3.listObjectsV2(
                                request -> request.bucket(BUCKET).prefix("t/").startAfter("t/a/2"))
                        .contents())
                .extracting(S3Object::key)
                .containsExactly("t/b", "t/c/1");

        s3.deleteObject(request -> request.bucket(BUCKET).key("u"));
        var doomed = Stream.of("t/a/1", "t/b", "absent")
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        s3.deleteObjects(request -> request.bucket(BUCKET).delete(delete -> delete.objects(doomed)));
        assertThat(keys()).containsExactly("t/a/2", "t/c/1");
    }

    @Test
    void multipartUploadAppearsWholeOrNotAtAll() {
        byte[] content = new byte[6 << 20];
        new Random(1).nextBytes(content);
        String id = s3.createMultipartUpload(request -> request.bucket(BUCKET).key("big"))
                .uploadId();
        CompletedPart second = part(id, 2, Arrays.copyOfRange(content, 5 << 20, content.length));
        CompletedPart first = part(id, 1, Arrays.copyOf(content, 5 << 20));
        CompletedPart third = part(id, 3, new byte[1]);
        assertRefused("InvalidPartOrder", () -> complete(id, second, first));
        assertRefused("EntityTooSmall", () -> complete(id, first, second, third));
        assertThat(keys()).isEmpty();

        complete(id, first, second);
        assertThat(s3.getObjectAsBytes(request -> request.bucket(BUCKET).key("big"))
                        .asByteArray())
                .isEqualTo(content);
        assertRefused("NoSuchUpload", () -> complete(id, first, second));
        assertThat(root.resolve("store/incoming")).isEmptyDirectory();
    }

    @Test
    void refusesWrongCredentialsAndDamagedBodies() {
        try (S3Client wrongSecret = client("access", "guess").build();
                S3Client wrongKey = client("guess", "secret").build()) {
            assertRefused(
                    "SignatureDoesNotMatch",
                    () -> wrongSecret.putObject(
                            request -> request.bucket(BUCKET).key("a"), RequestBody.fromString("x")));
            assertRefused("InvalidAccessKeyId", wrongKey::listBuckets);
        }
        assertRefused(
                "BadDigest",
                () -> s3.putObject(
                        request -> request.bucket(BUCKET).key("a").checksumCRC32("AAAAAA=="),
                        RequestBody.fromString("x")));
        assertThat(keys()).isEmpty();
    }

    @Test
    void unknownCallsChangeNothing() {
        put("a", "kept");
        assertRefused(
                "NotImplemented",
                () -> s3.deleteObjectTagging(request -> request.bucket(BUCKET).key("a")));
        assertThat(get("a")).isEqualTo("kept");
    }

    @Test
    void refusesToStartOnAFolderInUseOrDamaged() throws IOException {
        assertThatThrownBy(() -> StoreServer.start(options())).hasMessageContaining("Another store");
        stop();
        Files.writeString(root.resolve("store/objects/damaged"), "no footer here at all");
        assertThatThrownBy(() -> StoreServer.start(options())).hasMessageContaining("damaged");
    }

    private String range(String range) {
        return s3.getObjectAsBytes(
                        request -> request.bucket(BUCKET).key("digits").range(range))
                .asUtf8String();
    }

    private CompletedPart part(String id, int number, byte[] bytes) {
        String etag = s3.uploadPart(
                        request ->
                                request.bucket(BUCKET).key("big").uploadId(id).partNumber(number),
                        RequestBody.fromBytes(bytes))
                .eTag();
        return CompletedPart.builder().partNumber(number).eTag(etag).build();
    }

    private void complete(String id, CompletedPart... parts) {
        s3.completeMultipartUpload(request ->
                request.bucket(BUCKET).key("big").uploadId(id).multipartUpload(upload -> upload.parts(parts)));
    }

    private static void assertRefused(String code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        refusal -> assertThat(refusal.awsErrorDetails().errorCode())
                                .isEqualTo(code));
    }
}
