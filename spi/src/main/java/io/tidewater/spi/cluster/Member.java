package io.tidewater.spi.cluster;

import java.util.Objects;
import java.util.Set;

/**
 * A node as the controller knows it.
 *
 * @param runId of its latest registration
 * @param zone its failure domain, or empty
 * @param caughtUp whether, by its last report, every replica that it holds counts toward a recovery and is not far behind,
 *     and no partition waits for a replica in its zone
 * @param place where it runs: no two running processes have the same. It is empty if the system or the release does not say
 * @param folderId the same for all runs from one folder, or from copies of it. It is 0 for a folder that joined before release 0.4.0
 */
public record Member(
        String id,
        long runId,
        String nativeAddress,
        String httpAddress,
        String zone,
        Set<Role> roles,
        State state,
        boolean caughtUp,
        String place,
        long folderId) {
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

    public Member {
        place = Objects.requireNonNullElse(place, "");
    }

    public Member(
            String id,
            long runId,
            String nativeAddress,
            String httpAddress,
            String zone,
            Set<Role> roles,
            State state,
            boolean caughtUp) {
        this(id, runId, nativeAddress, httpAddress, zone, roles, state, caughtUp, "", 0);
    }

    public Member at(String newPlace) {
        return new Member(id, runId, nativeAddress, httpAddress, zone, roles, state, caughtUp, newPlace, folderId);
    }

    public Member from(long newFolderId) {
        return new Member(id, runId, nativeAddress, httpAddress, zone, roles, state, caughtUp, place, newFolderId);
    }
}
