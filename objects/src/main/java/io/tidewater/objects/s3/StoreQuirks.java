package io.tidewater.objects.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Learns where an S3-compatible store differs from S3, from the requests that it refuses. A request is repeated only
 * after a refusal, which proves that it was not applied. Any thread may call.
 */
final class StoreQuirks {
    private volatile boolean wantsMd5;
    private volatile boolean wantsBareEtags;
    private volatile boolean tookQuotedEtag;

    /** Buckets with Object Lock want a checksum. Others are spared it, since it takes one more pass over every byte. */
    <T> T upload(RequestBody body, Function<@Nullable String, T> sendWithMd5) {
        if (!wantsMd5) {
            try {
                return sendWithMd5.apply(null);
            } catch (AwsServiceException e) {
                if (e.statusCode() != 400
                        || !String.valueOf(e.getMessage())
                                .toLowerCase(Locale.ROOT)
                                .contains("content-md5")) {
                    throw e;
                }
                wantsMd5 = true;
            }
        }
        try (InputStream content = body.contentStreamProvider().newStream()) {
            return sendWithMd5.apply(Md5Utils.md5AsBase64(content));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Some stores never match an ETag in the quotes that they gave it. One shows that by refusing the ETag that it still holds. */
    <T> T ifMatch(String etag, Supplier<Optional<String>> currentEtag, Function<String, T> send) {
        if (!wantsBareEtags) {
            try {
                T reply = send.apply(etag);
                tookQuotedEtag = true;
                return reply;
            } catch (AwsServiceException e) {
                if (tookQuotedEtag
                        || e.statusCode() != 412
                        || !currentEtag.get().equals(Optional.of(etag))) {
                    throw e;
                }
            }
        }
        T reply = send.apply(etag.replace("\"", ""));
        wantsBareEtags = true;
        return reply;
    }
}
