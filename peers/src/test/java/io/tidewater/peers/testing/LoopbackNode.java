package io.tidewater.peers.testing;

import io.netty.channel.Channel;
import io.tidewater.core.wire.Dispatcher;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.PeerBuffers;
import io.tidewater.peers.SocketPeers;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.sql.Access;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** A {@link NodeContext} with real sockets on a free loopback port, for testing one part across several nodes. */
public final class LoopbackNode implements AutoCloseable {
    private final Network network;
    private final Channel listener;
    private final SocketPeers peers;
    private final NodeContext context;

    public LoopbackNode(String nodeId, Path directory, Map<String, String> settings) {
        this(nodeId, directory, settings, 0);
    }

    public LoopbackNode(String nodeId, Path directory, Map<String, String> settings, int port) {
        network = new Network(nodeId, 1);
        Dispatcher<SocketPeers.Caller> dispatcher = new Dispatcher<>(
                hello -> new SocketPeers.Caller(Objects.requireNonNullElse(hello.nodeId(), ""), Access.ALL));
        listener = network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), dispatcher::attach);
        peers = new SocketPeers(
                nodeId, null, network, dispatcher, new PeerBuffers(MemoryShare.PEER_FRAMES.of(1L << 30), directory));
        long runId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        context = new NodeContext(nodeId, runId, directory, 2, 1L << 30, new Settings(settings), new Metrics(), peers);
    }

    /** Tells each node where the others are. */
    public static void introduce(Collection<LoopbackNode> nodes) {
        nodes.forEach(from -> nodes.forEach(to -> from.peers.locate(to.context.nodeId(), to.address())));
    }

    public NodeContext context() {
        return context;
    }

    public String address() {
        return "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        peers.close();
        network.close();
    }
}
