package io.tidewater.cli;

import io.tidewater.cli.output.TextTable;
import io.tidewater.server.HeapToucher;
import io.tidewater.server.Node;
import io.tidewater.server.NodeRuns;
import io.tidewater.server.ThreadPriorities;
import io.tidewater.spi.node.Setting;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = {"Run one node in the foreground.", "SIGTERM is a planned stop, which loses no accepted row."})
final class NodeCommand extends Subcommand {
    @Mixin
    private SettingsOptions given;

    @Option(names = "--list-settings", description = "Print every setting with its default, and exit.")
    private boolean listSettings;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (listSettings) {
            TextTable table = new TextTable(out(), List.of("setting", "default", "meaning"));
            Node.SETTINGS.stream()
                    .sorted(Comparator.comparing(Setting::key))
                    .forEach(
                            setting -> table.add(List.of(setting.key(), setting.defaultText(), setting.description())));
            table.flush();
            return 0;
        }
        Map<String, String> settings = given.values();
        NodeRuns node = NodeRuns.start(settings);
        ThreadPriorities.start(settings);
        HeapToucher.start();
        node.whenFailed().thenAccept(cause -> {
            LoggerFactory.getLogger(NodeCommand.class).error("The node cannot go on", cause);
            // A planned stop would use the parts that have failed. A crash is safe, and others fail over at once.
            Runtime.getRuntime().halt(1);
        });
        return Foreground.serveUntilSignalled(node::closeAfterClients);
    }
}
