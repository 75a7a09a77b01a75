package io.tidewater.objects.s3;

import io.tidewater.core.Deadline;
import io.tidewater.spi.node.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The SDK's provider for the one source that the settings name, which renews credentials before they expire. The SDK's chain
 * is not used: after a slip in the settings it would go on to the machine's own role. Making one sends no request.
 */
final class StoreCredentials implements AutoCloseable {
    private static final String SESSION_NAME = "tidewater";
    private static final long PROFILE_MILLIS = 1_000;
    private static final Duration STS_TIMEOUT = Duration.ofSeconds(10);

    enum Source {
        KEYS,
        PROFILE,
        WEB_IDENTITY,
        CONTAINER,
        INSTANCE;

        static Source named(String text) {
            return Arrays.stream(values())
                    .filter(source -> source.name().equalsIgnoreCase(text))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "expected one of " + Arrays.toString(values()).toLowerCase(Locale.ROOT)));
        }
    }

    private final Settings settings;
    private final Deque<SdkAutoCloseable> owned = new ArrayDeque<>();
    private final AwsCredentialsProvider provider;

    // Guarded by this.
    private @Nullable ProfileFile profiles;
    private Deadline profilesDue = Deadline.afterMillis(0);

    StoreCredentials(Settings settings) {
        this.settings = settings;
        Source source = settings.get(StoreSettings.CREDENTIALS);
        String role = settings.get(StoreSettings.ROLE_ARN);
        require(
                source == Source.KEYS || settings.get(StoreSettings.ACCESS_KEY).isEmpty(),
                "Set either store.access_key or store.credentials");
        require(
                settings.get(StoreSettings.STS_URL).isPresent() || (role.isEmpty() && source != Source.WEB_IDENTITY),
                "A role or a web identity needs store.sts_url, such as https://sts.us-east-1.amazonaws.com");
        AwsCredentialsProvider base = open(source);
        provider = role.isEmpty()
                ? base
                : own(StsAssumeRoleCredentialsProvider.builder()
                        .stsClient(sts(base))
                        .refreshRequest(request -> request.roleArn(role).roleSessionName(SESSION_NAME))
                        .asyncCredentialUpdateEnabled(true)
                        .build());
    }

    /** The SDK's providers throw whatever their files give. To a request, each such failure is a store that cannot be reached. */
    AwsCredentialsProvider provider() {
        return () -> {
            try {
                return provider.resolveCredentials();
            } catch (SdkException e) {
                throw e;
            } catch (RuntimeException e) {
                throw SdkClientException.create("There are no credentials for the store: " + e);
            }
        };
    }

    /** The SDK's own supplier misses a file that is renamed into place with an older time, or that did not exist at the start. */
    private synchronized ProfileFile profiles() {
        if (profiles == null || profilesDue.hasPassed()) {
            profiles = ProfileFile.defaultProfileFile();
            profilesDue = Deadline.afterMillis(PROFILE_MILLIS);
        }
        return profiles;
    }

    @Override
    public void close() {
        owned.forEach(SdkAutoCloseable::close);
    }

    private AwsCredentialsProvider open(Source source) {
        return switch (source) {
            case KEYS -> keys();
            case PROFILE ->
                own(ProfileCredentialsProvider.builder()
                        .profileFile(this::profiles)
                        .build());
            case WEB_IDENTITY -> {
                require(
                        isSet(SdkSystemSetting.AWS_ROLE_ARN) && isSet(SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE),
                        "A web identity needs AWS_ROLE_ARN and AWS_WEB_IDENTITY_TOKEN_FILE in the environment");
                yield own(StsWebIdentityTokenFileCredentialsProvider.builder()
                        .stsClient(sts(AnonymousCredentialsProvider.create()))
                        .roleSessionName(SESSION_NAME)
                        .asyncCredentialUpdateEnabled(true)
                        .build());
            }
            case CONTAINER -> {
                require(
                        isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
                                || isSet(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI),
                        "A container's role needs AWS_CONTAINER_CREDENTIALS_FULL_URI or _RELATIVE_URI in the environment");
                yield own(ContainerCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build());
            }
            case INSTANCE -> {
                require(
                        !SdkSystemSetting.AWS_EC2_METADATA_DISABLED.getBooleanValueOrThrow(),
                        "An instance's role needs the metadata service, which AWS_EC2_METADATA_DISABLED turns off");
                yield own(InstanceProfileCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build());
            }
        };
    }

    private AwsCredentialsProvider keys() {
        String access = settings.get(StoreSettings.ACCESS_KEY);
        String secret = settings.get(StoreSettings.SECRET_KEY);
        String token = settings.get(StoreSettings.SESSION_TOKEN);
        require(
                !access.isEmpty() && !secret.isEmpty(),
                "Set store.access_key and store.secret_key, or store.credentials");
        return StaticCredentialsProvider.create(
                token.isEmpty()
                        ? AwsBasicCredentials.create(access, secret)
                        : AwsSessionCredentials.create(access, secret, token));
    }

    private StsClient sts(AwsCredentialsProvider caller) {
        return own(StsClient.builder()
                .endpointOverride(settings.get(StoreSettings.STS_URL).orElseThrow())
                .fipsEnabled(false)
                .dualstackEnabled(false)
                .region(Region.of(settings.get(StoreSettings.REGION)))
                .credentialsProvider(caller)
                .defaultsMode(DefaultsMode.LEGACY)
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(STS_TIMEOUT))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariableValues(false)
                                .build()))
                .build());
    }

    private <T extends SdkAutoCloseable> T own(T resource) {
        owned.push(resource);
        return resource;
    }

    private static boolean isSet(SdkSystemSetting setting) {
        return setting.getStringValue().isPresent();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
