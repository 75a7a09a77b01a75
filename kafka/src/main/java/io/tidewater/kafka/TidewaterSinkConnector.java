package io.tidewater.kafka;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** The class that a connector's {@code connector.class} names. */
public final class TidewaterSinkConnector extends SinkConnector {
    static final String VERSION = Objects.requireNonNullElse(
            TidewaterSinkConnector.class.getPackage().getImplementationVersion(), "unpackaged");

    private Map<String, String> settings = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return SinkConfig.definition();
    }

    /** Also checks what the settings mean together, so that Connect refuses them before it starts anything. */
    @Override
    public Config validate(Map<String, String> given) {
        Config checked = super.validate(given);
        List<ConfigValue> values = checked.configValues();
        if (values.stream().allMatch(value -> value.errorMessages().isEmpty())) {
            try {
                var _ = new SinkConfig(given);
            } catch (ConfigException e) {
                String message = String.valueOf(e.getMessage());
                values.stream()
                        .filter(value -> message.contains(value.name() + ":"))
                        .findFirst()
                        .orElse(values.getFirst())
                        .addErrorMessage(message);
            }
        }
        return checked;
    }

    @Override
    public void start(Map<String, String> given) {
        settings = new HashMap<>(given);
    }

    @Override
    public Class<? extends Task> taskClass() {
        return TidewaterSinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return Collections.nCopies(maxTasks, settings);
    }

    @Override
    public void stop() {}
}
