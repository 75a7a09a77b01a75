package io.tidewater.log;

import io.tidewater.core.PartitionId;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.log.protocol.Envelope;
import io.tidewater.log.protocol.LogEnvironment;
import io.tidewater.log.protocol.Message;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LogEnvironment} of a real node: its clock, sockets, controller and catalog. */
final class NodeLogEnvironment implements LogEnvironment {
    /** Pings have a connection apart from the rows, so that a busy stream does not look like silence. */
    static final Method<PeerStateVersion.Stamped, Empty> PING = method(200, "log ping", Method.Lane.PING);

    static final Method<PeerStateVersion.Stamped, Empty> STREAM = method(201, "log stream", Method.Lane.LOG);

    private static final Logger LOG = LoggerFactory.getLogger(NodeLogEnvironment.class);
    private static final long CATALOG_TIMEOUT_MILLIS = 10_000;

    final PeerStateVersion heard;

    private final long startNanos = System.nanoTime();
    private final Peers peers;
    private final Cluster cluster;
    private final Supplier<DurableTables> durableTables;
    private final BooleanSupplier storeKnownDown;
    private final Executor logThread;
    private final List<LongConsumer> progressListeners = new CopyOnWriteArrayList<>();

    private volatile LongToIntFunction unmergedFiles = _ -> 0;
    private volatile LongToDoubleFunction stageFill = _ -> 0;

    NodeLogEnvironment(
            Peers peers,
            Cluster cluster,
            Supplier<DurableTables> durableTables,
            BooleanSupplier storeKnownDown,
            Executor logThread) {
        this.peers = peers;
        this.cluster = cluster;
        this.heard = new PeerStateVersion(cluster::state);
        this.durableTables = durableTables;
        this.storeKnownDown = storeKnownDown;
        this.logThread = logThread;
    }

    void watchCompaction(LongToIntFunction source) {
        unmergedFiles = source;
    }

    void watchStages(LongToDoubleFunction source) {
        stageFill = source;
    }

    void onProgress(LongConsumer listener) {
        progressListeners.add(listener);
    }

    @Override
    public long nowMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    public int featureLevel() {
        return cluster.featureLevel();
    }

    @Override
    public void send(String nodeId, Envelope envelope) {
        Message message = envelope.message();
        boolean aboutLease = message instanceof Message.Ping
                || message instanceof Message.Pong
                || message instanceof Message.SessionEnded
                || message instanceof Message.Inquiry
                || message instanceof Message.Vouched;
        peers.send(nodeId, aboutLease ? PING : STREAM, heard.stamp(envelope));
    }

    @Override
    public void reconnect(String nodeId) {
        peers.reconnect(nodeId);
    }

    @Override
    public long streamQuietMillis(String nodeId) {
        return peers.quietMillis(nodeId, STREAM.lane());
    }

    @Override
    public void suspect(String nodeId) {
        cluster.suspect(nodeId);
    }

    @Override
    public void activate(Map<PartitionId, Integer> epochs) {
        cluster.activate(epochs);
    }

    @Override
    public void requestEpochs(Map<PartitionId, Integer> epochs) {
        cluster.requestEpochs(epochs);
    }

    @Override
    public void reportCaughtUp(boolean caughtUp) {
        cluster.reportCaughtUp(caughtUp);
    }

    @Override
    public void reportAwaited(List<String> nodeIds) {
        cluster.reportAwaited(nodeIds);
    }

    @Override
    public String explain(String refusal) {
        return cluster.explain(refusal);
    }

    @Override
    public void readCatalog(long tableId, StateReader reader, Consumer<Boolean> done) {
        Thread.ofVirtual().name("log-catalog").start(() -> {
            try {
                StateReader paced = new PacedReader(reader, logThread, CATALOG_TIMEOUT_MILLIS);
                durableTables.get().readState(tableId, CATALOG_TIMEOUT_MILLIS, paced);
                logThread.execute(() -> done.accept(true));
            } catch (RuntimeException e) {
                LOG.debug("Cannot read the catalog of table {} for a recovery", tableId, e);
                logThread.execute(() -> done.accept(false));
            }
        });
    }

    @Override
    public boolean storeKnownDown() {
        return storeKnownDown.getAsBoolean();
    }

    @Override
    public int unmergedFiles(long tableId) {
        return unmergedFiles.applyAsInt(tableId);
    }

    @Override
    public double stageFill(long tableId) {
        return stageFill.applyAsDouble(tableId);
    }

    @Override
    public void progressed(long tableId) {
        for (LongConsumer listener : progressListeners) {
            try {
                listener.accept(tableId);
            } catch (RuntimeException e) {
                LOG.error("A listener for the log's progress failed", e);
            }
        }
    }

    private static Method<PeerStateVersion.Stamped, Empty> method(int id, String name, Method.Lane lane) {
        return new Method<>(id, name, lane, PeerStateVersion.Stamped.CODEC, Codec.of(Empty.class));
    }
}
