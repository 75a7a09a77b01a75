package io.tidewater.server;

import io.tidewater.core.wire.Network;
import io.tidewater.server.auth.Gatekeeper;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.util.List;
import java.util.Map;

/** One node: its parts, wired together and put behind its ports. */
public final class Node implements AutoCloseable {
    /** Every setting that a node knows. */
    public static final List<Setting<?>> SETTINGS = NodeSettings.ALL;

    private final Network network;

    private Node(Settings settings) {
        NodeSettings own = new NodeSettings(settings);
        network = new Network("http", 1);
        HttpRoutes routes =
                new HttpRoutes(new Gatekeeper(settings.get(NodeSettings.SECRET), settings.get(NodeSettings.ADMIN_KEY)));
        routes.listen(network, own.httpAddress(), own.memoryBytes() / 16);
    }

    /** Starts a node without waiting for any other. An IllegalArgumentException names a bad setting. */
    public static Node start(Map<String, String> values) {
        Settings settings = new Settings(values);
        settings.verify(SETTINGS);
        return new Node(settings);
    }

    @Override
    public void close() {
        network.close();
    }
}
