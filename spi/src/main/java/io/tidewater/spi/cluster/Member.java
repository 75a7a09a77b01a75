package io.tidewater.spi.cluster;

import io.tidewater.core.Build;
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
 * @param cold whether it is still warming up: its code is not compiled yet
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
        long folderId,
        boolean cold,
        Duty duty,
        Build build) {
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

    /** Whether it gets the work that reads and writes wait for: leaderships, queries, mirrors and hubs. It follows in any case. */
    public enum Duty {
        ON,
        /** It is cold or down, or waits for its turn to come back. */
        STANDBY,
        /** It answers its peers far later than the others do. */
        SLOW,
        /** It is copying the mirrors that it is about to own. */
        PREPARING
    }

    public Member {
        place = Objects.requireNonNullElse(place, "");
        // The states of releases before 0.5.0 name none.
        duty = Objects.requireNonNullElse(duty, Duty.ON);
        build = Objects.requireNonNullElse(build, Build.EARLIER);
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
        this(id, runId, nativeAddress, httpAddress, zone, roles, state, caughtUp, "", 0, false, Duty.ON, Build.THIS);
    }

    public Member at(String newPlace) {
        return new Member(
                id,
                runId,
                nativeAddress,
                httpAddress,
                zone,
                roles,
                state,
                caughtUp,
                newPlace,
                folderId,
                cold,
                duty,
                build);
    }

    public Member from(long newFolderId) {
        return new Member(
                id,
                runId,
                nativeAddress,
                httpAddress,
                zone,
                roles,
                state,
                caughtUp,
                place,
                newFolderId,
                cold,
                duty,
                build);
    }

    public Member with(boolean isCold, Duty newDuty) {
        return cold == isCold && duty == newDuty
                ? this
                : new Member(
                        id,
                        runId,
                        nativeAddress,
                        httpAddress,
                        zone,
                        roles,
                        state,
                        caughtUp,
                        place,
                        folderId,
                        isCold,
                        newDuty,
                        build);
    }

    public boolean isOnDuty() {
        return state == State.UP && duty == Duty.ON;
    }
}
