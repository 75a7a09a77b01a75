package io.tidewater.kafka;

import java.time.Duration;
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

    private static final Duration CONNECT_LIMIT = Duration.ofSeconds(5);

    private Map<String, String> settings = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return SinkConfig.definition();
    }

    /** Also tries the connections. A task waits out any outage, so it could never say that an address is wrong. */
    @Override
    public Config validate(Map<String, String> given) {
        Config checked = super.validate(given);
        List<ConfigValue> values = checked.configValues();
        if (values.stream().allMatch(value -> value.errorMessages().isEmpty())) {
            try {
                SinkConfig config = new SinkConfig(given);
                ClusterDestination.tryConnecting(config, CONNECT_LIMIT);
                KafkaBrokers.tryConnecting(config, CONNECT_LIMIT);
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
