package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.spi.node.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The reference page is made from the settings themselves, so it cannot drift from them. */
class SettingsPageTest {
    private static final Path PAGE = Path.of("../docs/settings.md");
    private static final String TABLE_HEAD = "| Setting | Default | Meaning |\n|---|---|---|\n";

    @Test
    void thePageListsEverySetting() throws IOException {
        String page = Files.readString(PAGE);
        String expected = page.substring(0, page.indexOf(TABLE_HEAD))
                + TABLE_HEAD
                + Node.SETTINGS.stream()
                        .sorted(Comparator.comparing(Setting::key))
                        .map(setting -> "| `%s` | %s | %s |\n"
                                .formatted(
                                        setting.key(),
                                        setting.defaultText().isEmpty() ? "" : "`" + setting.defaultText() + "`",
                                        setting.description().replaceFirst("\\.$", "")))
                        .collect(Collectors.joining());
        if (Boolean.getBoolean("rewriteSettingsPage")) {
            Files.writeString(PAGE, expected);
        }

        assertThat(Files.readString(PAGE))
                .as("run this test with -DrewriteSettingsPage=true")
                .isEqualTo(expected);
    }

    @Test
    void aBadSettingStopsTheNodeBeforeItListens() {
        Map<String, String> named = Map.of("node.id", "n1", "node.dir", "unused");

        assertThatThrownBy(() -> Node.start(with(named, "hot.max_byte", "1MiB")))
                .hasMessage("Unknown setting: hot.max_byte");
        assertThatThrownBy(() -> Node.start(with(named, "hot.max_bytes", "lots")))
                .hasMessageContaining("a size such as 64MiB");
        assertThatThrownBy(() -> Node.start(with(named, "node.host", "0.0.0.0")))
                .hasMessageContaining("only with credentials");
        assertThatThrownBy(() -> Node.start(with(named, "node.advertised_host", "db_d")))
                .hasMessageContaining("Set node.advertised_host");
        assertThatThrownBy(() -> Node.start(with(named, "node.advertised_host", "http://127.0.0.1")))
                .hasMessageContaining("Set node.advertised_host");
    }

    private static Map<String, String> with(Map<String, String> settings, String key, String value) {
        Map<String, String> all = new HashMap<>(settings);
        all.put(key, value);
        return all;
    }
}
