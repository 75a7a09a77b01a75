package io.tidewater.check.client;

import io.tidewater.check.testbed.Testbed;
import java.net.URI;
import java.time.Duration;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Read-only access to the testbed's store, which takes nothing from the environment. */
@SuppressWarnings("serial") // Iceberg's interface is serializable for the sake of distributed engines.
final class StoreFiles implements FileIO {
    private final S3Client s3;

    StoreFiles(Testbed testbed) {
        s3 = S3Client.builder()
                .endpointOverride(testbed.urlOf(Testbed.STORE))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .defaultsMode(DefaultsMode.LEGACY)
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(testbed.storeAccessKey(), testbed.storeSecretKey())))
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(Duration.ofMillis(Sql.TIMEOUT_MILLIS)))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariableValues(false)
                                .build()))
                .build();
    }

    /** Throws the SDK's exceptions. */
    byte[] read(String location) {
        URI uri = URI.create(location);
        return s3.getObjectAsBytes(request ->
                        request.bucket(uri.getHost()).key(uri.getPath().substring(1)))
                .asByteArrayUnsafe();
    }

    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, read(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException("The checker only reads the store");
    }

    @Override
    public void deleteFile(String location) {
        throw new UnsupportedOperationException("The checker only reads the store");
    }

    @Override
    public void close() {
        s3.close();
    }
}
