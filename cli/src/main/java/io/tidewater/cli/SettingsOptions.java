package io.tidewater.cli;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command gets a node's settings. */
final class SettingsOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A node's settings as key=value lines (Java properties, UTF-8).")
    private @Nullable Path config;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting, which overrides the file.")
    private Map<String, String> overrides = new HashMap<>();

    Map<String, String> values() {
        Map<String, String> settings = new HashMap<>();
        if (config != null) {
            Properties properties = new Properties();
            try (Reader lines = Files.newBufferedReader(config)) {
                properties.load(lines);
            } catch (IOException e) {
                throw new IllegalArgumentException("Cannot read the settings in %s: %s".formatted(config, e), e);
            }
            properties.forEach((key, value) -> settings.put(key.toString(), value.toString()));
        }
        settings.putAll(overrides);
        return settings;
    }
}
