package io.tidewater.objects.s3;

import io.tidewater.objects.policy.AttemptFailure;
import io.tidewater.objects.policy.AttemptFailure.Kind;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore.Entry;
import io.tidewater.spi.objects.ObjectStore.Page;
import io.tidewater.spi.objects.ObjectStore.Versioned;
import io.tidewater.spi.objects.StoreAddress;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.sts.model.StsException;

/** Single attempts at S3's calls. Each returns a definite answer, or throws {@link AttemptFailure}. */
final class S3Calls implements AutoCloseable {
    private static final String PROBE_KEY = "probe-for-a-key-that-is-never-written";
    private static final int CONNECTIONS_FOR_PROBES = 64;
    private static final Set<String> PASSING_CLIENT_ERRORS =
            Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "OperationAborted");
    private static final Map<String, Kind> PASSING_KEY_ERRORS = Map.of(
            "SlowDown", Kind.THROTTLED,
            "ServiceUnavailable", Kind.THROTTLED,
            "InternalError", Kind.BROKEN,
            "OperationAborted", Kind.BROKEN);
    /** The SDK knows the status 429 and the other codes for throttling, some of which come with the status 400. */
    private static final String KMS_THROTTLING = "KMS.ThrottlingException";

    private static final Set<String> CONDITION_UNMET =
            Set.of("PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey");

    private final S3Client s3;
    private final URI endpoint;
    private final String bucket;
    private final String prefix;
    private final StoreQuirks quirks = new StoreQuirks();

    /** Everything is given outright, so the SDK reads no profile and asks no metadata service. */
    S3Calls(URI endpoint, Settings settings, AwsCredentialsProvider credentials) {
        this.endpoint = endpoint;
        bucket = settings.get(StoreSettings.BUCKET);
        prefix = settings.get(StoreSettings.PREFIX);
        s3 = S3Client.builder()
                .endpointOverride(endpoint)
                // The environment can switch these on, and the SDK then refuses an endpoint that is given outright.
                .fipsEnabled(false)
                .dualstackEnabled(false)
                .forcePathStyle(true)
                .region(Region.of(settings.get(StoreSettings.REGION)))
                .credentialsProvider(credentials)
                // Some stores want Content-MD5 on DeleteObjects, and know none of the newer checksums.
                .addPlugin(LegacyMd5Plugin.create())
                .defaultsMode(DefaultsMode.LEGACY)
                // Over HTTP the signature covers a body, and over HTTPS the connection does.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Chunked signing copies every byte to a new array. A second pass over a cached file costs no more.
                .serviceConfiguration(
                        service -> service.expectContinueEnabled(false).chunkedEncodingEnabled(false))
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        // A conditional PUT that the SDK repeats gets 412 from its own first attempt.
                        .retryStrategy(AwsRetryStrategy.doNotRetry()))
                .httpClientBuilder(defaults -> new ResettingHttpClient(Apache5HttpClient.builder()
                        // An overdue upload has a second copy.
                        .maxConnections(2 * settings.get(StoreSettings.MAX_REQUESTS) + CONNECTIONS_FOR_PROBES)
                        // The policy says when a request is given up.
                        .socketTimeout(Duration.ZERO)
                        .connectionMaxIdleTime(Duration.ofSeconds(20))
                        .expectContinueEnabled(false)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariableValues(false)
                                .build())
                        .buildWithDefaults(defaults)))
                .build();
    }

    private S3Calls(S3Calls shared, StoreAddress folder) {
        s3 = shared.s3;
        endpoint = shared.endpoint;
        bucket = folder.bucket();
        prefix = folder.path();
    }

    /** The calls for another folder, over the same connections. It is not to be closed. */
    S3Calls in(StoreAddress folder) {
        return new S3Calls(this, folder);
    }

    String locationOf(String key) {
        return "s3://" + bucket + "/" + prefix + key;
    }

    String address() {
        return locationOf("") + " at " + endpoint;
    }

    void probe() {
        get(PROBE_KEY, null);
    }

    /** With a null {@code range}, the whole object. A range past the end has no bytes. */
    Optional<Versioned> get(String key, @Nullable String range) {
        return unless(Set.of("NoSuchKey"), () -> {
            try {
                return s3.getObject(
                        request -> request.bucket(bucket).key(prefix + key).range(range), (head, body) -> {
                            if (head.contentLength() == null) {
                                return new Versioned(body.readAllBytes(), head.eTag());
                            }
                            byte[] bytes = new byte[Math.toIntExact(head.contentLength())];
                            if (body.readNBytes(bytes, 0, bytes.length) != bytes.length) {
                                throw new IOException("The reply was cut short");
                            }
                            return new Versioned(bytes, head.eTag());
                        });
            } catch (AwsServiceException e) {
                if (codeOf(e).equals("InvalidRange")) {
                    return new Versioned(new byte[0], "");
                }
                throw e;
            }
        });
    }

    String put(String key, RequestBody body) {
        return call(() -> putObject(key, body, null, null));
    }

    /** False if there is no such object. */
    boolean copy(StoreAddress from, String key) {
        return unless(
                        Set.of("NoSuchKey"),
                        () -> s3.copyObject(request -> request.sourceBucket(from.bucket())
                                .sourceKey(from.path())
                                .destinationBucket(bucket)
                                .destinationKey(prefix + key)))
                .isPresent();
    }

    Optional<String> putIf(String key, RequestBody body, @Nullable String etag) {
        return unless(
                CONDITION_UNMET,
                () -> etag == null
                        ? putObject(key, body, null, "*")
                        : quirks.ifMatch(
                                etag,
                                () -> get(key, null).map(Versioned::etag),
                                spelling -> putObject(key, body, spelling, null)));
    }

    private String putObject(String key, RequestBody body, @Nullable String ifMatch, @Nullable String ifNoneMatch) {
        return quirks.upload(
                        body,
                        md5 -> s3.putObject(
                                request -> request.bucket(bucket)
                                        .key(prefix + key)
                                        .ifMatch(ifMatch)
                                        .ifNoneMatch(ifNoneMatch)
                                        .contentMD5(md5),
                                body))
                .eTag();
    }

    Page page(String keyPrefix, String startAfter, @Nullable String token) {
        var page = call(() -> s3.listObjectsV2(request -> request.bucket(bucket)
                .prefix(prefix + keyPrefix)
                .startAfter(startAfter.isEmpty() ? null : prefix + startAfter)
                .continuationToken(token)));
        String next = Objects.requireNonNullElse(page.nextContinuationToken(), "");
        if (next.isEmpty() && Objects.requireNonNullElse(page.isTruncated(), false)) {
            throw new AttemptFailure(Kind.BROKEN, "it cut a listing short, and gave no token to go on with", null);
        }
        return new Page(
                page.contents().stream()
                        .map(object -> new Entry(
                                object.key().substring(prefix.length()),
                                object.size(),
                                object.lastModified(),
                                Objects.requireNonNullElse(object.eTag(), "")))
                        .toList(),
                next.isEmpty() ? null : next);
    }

    /** The store answers for each key by itself. An error that may pass fails the attempt, so that all are sent again. */
    FailedDeletes delete(List<String> keys) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(prefix + key).build())
                .toList();
        var errors = call(() -> s3.deleteObjects(request -> request.bucket(bucket)
                        .delete(delete -> delete.objects(objects).quiet(true)))
                .errors());
        Map<String, String> reasons = new HashMap<>();
        for (S3Error error : errors) {
            String reason = error.code() + ": " + error.message();
            Kind passing = PASSING_KEY_ERRORS.get(String.valueOf(error.code()));
            if (passing != null) {
                throw new AttemptFailure(passing, reason, null);
            }
            reasons.put(error.key().substring(prefix.length()), reason);
        }
        return new FailedDeletes(reasons);
    }

    String beginUpload(String key) {
        return call(
                () -> s3.createMultipartUpload(request -> request.bucket(bucket).key(prefix + key))
                        .uploadId());
    }

    /** This and the calls below are empty if the store no longer knows the upload. */
    Optional<CompletedPart> uploadPart(String key, String uploadId, int number, RequestBody body) {
        return ofUpload(() -> quirks.upload(
                        body,
                        md5 -> s3.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(prefix + key)
                                        .uploadId(uploadId)
                                        .partNumber(number)
                                        .contentMD5(md5),
                                body)))
                .map(reply -> CompletedPart.builder()
                        .partNumber(number)
                        .eTag(reply.eTag())
                        .build());
    }

    Optional<?> completeUpload(String key, String uploadId, List<CompletedPart> parts) {
        return ofUpload(() -> s3.completeMultipartUpload(request -> request.bucket(bucket)
                .key(prefix + key)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts))));
    }

    Optional<?> abortUpload(String key, String uploadId) {
        return ofUpload(() -> s3.abortMultipartUpload(
                request -> request.bucket(bucket).key(prefix + key).uploadId(uploadId)));
    }

    @Override
    public void close() {
        s3.close();
    }

    private static <T> Optional<T> ofUpload(Supplier<T> request) {
        return unless(Set.of("NoSuchUpload"), request);
    }

    private static <T> T call(Supplier<T> request) {
        return unless(Set.of(), request).orElseThrow();
    }

    /** Empty for these error codes. A status alone proves nothing: a missing bucket or a proxy gives 404 too. */
    private static <T> Optional<T> unless(Set<String> codes, Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (AwsServiceException e) {
            if (codes.contains(codeOf(e))) {
                return Optional.empty();
            }
            String detail =
                    e.awsErrorDetails() == null ? "" : e.awsErrorDetails().errorMessage();
            String source = e instanceof StsException ? "the token service answered " : "";
            throw new AttemptFailure(kindOf(e), "%s%s %s: %s".formatted(source, e.statusCode(), codeOf(e), detail), e);
        } catch (SdkException | IllegalStateException e) {
            // The HTTP client throws IllegalStateException when its pool was closed or a lease was cancelled.
            throw new AttemptFailure(
                    Kind.BROKEN, Objects.requireNonNullElse(e.getCause(), e).toString(), e);
        }
    }

    private static Kind kindOf(AwsServiceException error) {
        int status = error.statusCode();
        if (status == 503 || error.isThrottlingException() || KMS_THROTTLING.equals(codeOf(error))) {
            return Kind.THROTTLED;
        }
        boolean lasting = status >= 300 && status < 500 && !PASSING_CLIENT_ERRORS.contains(codeOf(error));
        return lasting || status == 501 ? Kind.REFUSED : Kind.BROKEN;
    }

    private static String codeOf(AwsServiceException error) {
        return error.awsErrorDetails() == null
                ? ""
                : Objects.requireNonNullElse(error.awsErrorDetails().errorCode(), "");
    }
}
