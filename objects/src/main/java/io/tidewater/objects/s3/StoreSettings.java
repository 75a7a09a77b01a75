package io.tidewater.objects.s3;

import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.net.InetAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Where the object store is, and how hard it may be driven. */
public final class StoreSettings {
    public static final Setting<List<URI>> URL = new Setting<>(
            "store.url",
            "",
            "The S3 endpoint, such as https://s3.us-east-1.amazonaws.com. Several stand-in stores, separated by commas,"
                    + " share the keys by hash; that list can never change.",
            text -> text.isEmpty()
                    ? List.of()
                    : Arrays.stream(text.split(",", -1))
                            .map(StoreSettings::endpoint)
                            .toList());
    public static final Setting<String> BUCKET =
            Setting.text("store.bucket", "tidewater", "The bucket. It must exist.");
    public static final Setting<String> PREFIX = new Setting<>(
            "store.prefix",
            "",
            "A folder in the bucket that holds all of this cluster's objects.",
            text -> text.isEmpty() || text.endsWith("/") ? text : text + "/");
    public static final Setting<String> REGION =
            Setting.text("store.region", "us-east-1", "The region that requests are signed for.");
    public static final Setting<String> ACCESS_KEY = Setting.text("store.access_key", "", "The store's access key.");
    public static final Setting<String> SECRET_KEY = Setting.text("store.secret_key", "", "The store's secret key.");
    public static final Setting<String> SESSION_TOKEN =
            Setting.text("store.session_token", "", "The token that goes with temporary keys.");
    static final Setting<StoreCredentials.Source> CREDENTIALS = new Setting<>(
            "store.credentials",
            "keys",
            "Where credentials come from: keys, profile, web_identity, container or instance. No other source is tried.",
            StoreCredentials.Source::named);
    static final Setting<String> ROLE_ARN =
            Setting.text("store.role_arn", "", "A role to assume with those credentials.");
    static final Setting<Optional<URI>> STS_URL = new Setting<>(
            "store.sts_url",
            "",
            "The token service for a role or a web identity, such as https://sts.us-east-1.amazonaws.com.",
            text -> text.isEmpty() ? Optional.empty() : Optional.of(endpoint(text)));
    public static final Setting<Integer> MAX_REQUESTS = Setting.count(
            "store.max_requests", 64, "The most requests that a node has in flight. Throttling lowers it for a time.");
    public static final Setting<Long> ATTEMPT_TIMEOUT = Setting.millis(
            "store.attempt_timeout",
            "5s",
            "How long a first attempt may take, plus a second for each MB. It doubles after each timeout.");

    /** The server lists it, since it also applies to a node's own ports. */
    public static final Setting<Boolean> ALLOW_PLAINTEXT = Setting.flag(
            "tls.allow_plaintext",
            false,
            "Lets a node without a certificate listen beyond loopback, and reach a store there by http. Keys and rows then cross the network in the clear");

    public static final List<Setting<?>> ALL = List.of(
            URL,
            BUCKET,
            PREFIX,
            REGION,
            ACCESS_KEY,
            SECRET_KEY,
            SESSION_TOKEN,
            CREDENTIALS,
            ROLE_ARN,
            STS_URL,
            MAX_REQUESTS,
            ATTEMPT_TIMEOUT,
            ExternalLocations.SETTING);

    private StoreSettings() {}

    /** Refuses to send rows or credentials over a network in the clear, unless that is allowed. */
    static void requireTlsBeyondLoopback(Settings settings) {
        if (!settings.get(ALLOW_PLAINTEXT)) {
            settings.get(URL).forEach(url -> requireTlsBeyondLoopback(URL, url));
            settings.get(STS_URL).ifPresent(url -> requireTlsBeyondLoopback(STS_URL, url));
        }
    }

    private static void requireTlsBeyondLoopback(Setting<?> setting, URI url) {
        if (url.getScheme().equals("http") && !isLoopback(url.getHost())) {
            throw new IllegalArgumentException(
                    "%s reaches %s without TLS: use https:// or, on a network that you trust, set tls.allow_plaintext=true"
                            .formatted(setting.key(), url.getHost()));
        }
    }

    /** No name is looked up, since it could lead elsewhere later. */
    private static boolean isLoopback(String host) {
        try {
            return host.equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static URI endpoint(String text) {
        URI url = URI.create(text.strip());
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException("expected a URL that starts with http:// or https://");
        }
        return url;
    }
}
