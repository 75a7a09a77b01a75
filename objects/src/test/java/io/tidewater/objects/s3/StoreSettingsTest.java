package io.tidewater.objects.s3;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No request is sent, and no name is looked up. */
class StoreSettingsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {
                "store.url http://192.0.2.1:9000",
                "store.url http://[2001:db8::1]",
                "store.url http://127.0.0.1.invalid",
                "store.url http://127.0.0.1:1,http://store.invalid",
                "store.sts_url http://tokens.invalid"
            })
    void plainHttpBeyondLoopbackMustBeAllowed(String key, String url) {
        Map<String, String> refused =
                key.equals("store.url") ? Map.of(key, url) : Map.of(key, url, "store.url", "http://127.0.0.1:1");
        Settings allowed = new Settings(Map.of(key, url, "tls.allow_plaintext", "true"));

        assertThatThrownBy(() -> new StoreClient(new Settings(refused), new Metrics()))
                .hasMessageContainingAll(key, "tls.allow_plaintext=true");
        assertThatCode(() -> StoreSettings.requireTlsBeyondLoopback(allowed)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://127.0.0.2:1", "http://localhost:1", "http://[::1]:1", "https://store.invalid"})
    void loopbackAndTlsNeedNothing(String url) {
        assertThatCode(() -> StoreSettings.requireTlsBeyondLoopback(new Settings(Map.of("store.url", url))))
                .doesNotThrowAnyException();
    }
}
