package io.tidewater.spi.cluster;

import io.tidewater.core.Build;
import io.tidewater.core.Since;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
 * @param slowAt what it is slow at, while its duty is {@link Duty#SLOW}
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
        Build build,
        @Since(7) @Nullable Work slowAt) {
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
        /** Some kind of its {@link Work} takes far longer than the others' does. */
        SLOW,
        /** It is copying the mirrors that it is about to own. */
        PREPARING
    }

    /** What a node can be slow at. */
    public enum Work {
        /** Answering small messages, as on a starved machine. */
        ANSWERS,
        /** Getting whole messages to its peers and back at all. */
        NETWORK,
        DISK,
        STORE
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
        this(
                id,
                runId,
                nativeAddress,
                httpAddress,
                zone,
                roles,
                state,
                caughtUp,
                "",
                0,
                false,
                Duty.ON,
                Build.THIS,
                null);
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
                build,
                slowAt);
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
                build,
                slowAt);
    }

    public Member with(boolean isCold, Duty newDuty) {
        return with(isCold, newDuty, newDuty == Duty.SLOW ? slowAt : null);
    }

    public Member with(boolean isCold, Duty newDuty, @Nullable Work newSlowAt) {
        return cold == isCold && duty == newDuty && slowAt == newSlowAt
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
                        build,
                        newSlowAt);
    }

    public boolean isOnDuty() {
        return state == State.UP && duty == Duty.ON;
    }
}
