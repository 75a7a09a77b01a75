package io.tidewater.spi.cluster;

import java.util.Set;

/**
 * A node as the controller knows it.
 *
 * @param runId of its latest registration
 * @param zone its failure domain, or empty
 * @param caughtUp whether, by its last report, every replica that it holds counts toward a recovery and is not far behind
 */
public record Member(
        String id,
        long runId,
        String nativeAddress,
        String httpAddress,
        String zone,
        Set<Role> roles,
        State state,
        boolean caughtUp) {
    public enum Role {
        CONTROLLER,
        INGEST,
        QUERY
    }

    public enum State {
        UP,
        /** Running, but giving up its leaderships: it is about to stop, is being drained, or cannot do the work. */
        LEAVING,
        /** Not answering. It may come back. */
        DOWN,
        /** An operator has declared its disk lost for good, so recovery no longer waits for it. */
        GONE;

        public boolean isRunning() {
            return this == UP || this == LEAVING;
        }
    }
}
