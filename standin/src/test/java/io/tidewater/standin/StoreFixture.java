package io.tidewater.standin;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A store on a free port, and the AWS SDK with its default checksums and chunking. */
abstract class StoreFixture {
    static final String BUCKET = "tidewater";

    @TempDir
    Path root;

    StoreServer server;
    S3Client s3;

    @BeforeEach
    void start() throws IOException {
        server = StoreServer.start(options());
        s3 = client("access", "secret").build();
    }

    @AfterEach
    void stop() {
        s3.close();
        server.close();
    }

    StoreServer.Options options() {
        return StoreServer.Options.onLoopback(root.resolve("store"), 0, "access", "secret");
    }

    S3ClientBuilder client(String accessKey, String secretKey) {
        return S3Client.builder()
                .endpointOverride(URI.create(server.url()))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)))
                .overrideConfiguration(overrides -> overrides.retryStrategy(AwsRetryStrategy.doNotRetry()));
    }

    String put(String key, String content) {
        return s3.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(content))
                .eTag();
    }

    String get(String key) {
        return s3.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asUtf8String();
    }

    List<String> keys() {
        return s3.listObjectsV2Paginator(request -> request.bucket(BUCKET).maxKeys(2)).contents().stream()
                .map(S3Object::key)
                .toList();
    }
}
