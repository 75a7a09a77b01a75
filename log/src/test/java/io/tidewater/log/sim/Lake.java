package io.tidewater.log.sim;

import io.tidewater.spi.log.PartitionState;
import java.util.List;

/** The store and its catalog, as the simulated nodes meet them. It seals by reading the nodes' logs. */
public interface Lake {
    boolean isDown();

    void setDown(boolean down);

    int unmergedFiles(long tableId);

    /** By partition, what has been committed so far. */
    List<PartitionState> durable(long tableId);
}
