package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.lake.StateReader;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A {@link LogNode}'s interface to all but its disk: the clock, the network, the controller and the catalog. The
 * simulation has its own implementation. No call blocks or calls back at once.
 */
public interface LogEnvironment {
    /** A monotonic clock. */
    long nowMillis();

    int featureLevel();

    /** Encodes the message before it returns. It may be lost, late or repeated. */
    void send(String nodeId, Envelope envelope);

    /** Gives up the connections to a node, which may be stuck although the network has healed. */
    void reconnect(String nodeId);

    /** How long ago the node's stream last brought any bytes, even of a message that has not all arrived. Pings do not count. */
    long streamQuietMillis(String nodeId);

    void suspect(String nodeId);

    void activate(Map<PartitionId, Integer> epochs);

    void requestEpochs(Map<PartitionId, Integer> epochs);

    void reportCaughtUp(boolean caughtUp);

    /** The nodes that are down, and without which recoveries here cannot go on. It is only for messages to people. */
    default void reportAwaited(List<String> nodeIds) {}

    /** Adds to a refusal's message what the cluster is waiting for, if anything. */
    default String explain(String refusal) {
        return refusal;
    }

    /** Reads a table's durable state. The reader and then {@code done} run on the log's thread, with false if the store failed. */
    void readCatalog(long tableId, StateReader reader, Consumer<Boolean> done);

    boolean storeKnownDown();

    /** How many of a table's files wait for compaction. */
    int unmergedFiles(long tableId);

    /** See {@link io.tidewater.spi.stage.DerivedStages#fill}. */
    double stageFill(long tableId);

    /** See {@link io.tidewater.spi.log.HotTier#onProgress}. */
    void progressed(long tableId);
}
