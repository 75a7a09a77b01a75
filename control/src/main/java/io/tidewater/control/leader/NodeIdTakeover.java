package io.tidewater.control.leader;

import io.tidewater.control.protocol.ControlProtocol.Folder.Joined;
import io.tidewater.control.protocol.ControlProtocol.Registration;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new process may register under a node ID that another process, the <em>holder</em>, has. If it
 * brings another data folder, the cluster loses the old folder's replicas. So that must follow from an operator's act,
 * and never from a pause or a crash alone.
 */
final class NodeIdTakeover {
    private NodeIdTakeover() {}

    /**
     * What keeps the ID from this run, if anything.
     *
     * @param voterAddress where the leader's {@code cluster.voters} has this node, if it is a voter
     */
    static @Nullable String obstacle(
            Registration registration,
            @Nullable Member holder,
            HeartbeatManager heartbeats,
            @Nullable String voterAddress) {
        Member run = registration.member();
        if (holder == null || holder.state() == Member.State.GONE || !isRival(run, holder)) {
            return null;
        }
        String other = "the other node called %s, at %s,".formatted(holder.id(), holder.nativeAddress());
        if (isStale(registration, holder) && !isOwnDisk(registration, holder, voterAddress)) {
            return "an operator, since %s has a later folder or has left no record in this one; stop this one, or start it at that address if it is that node's own disk, or to go on without the other folder, stop that node and run %s"
                    .formatted(other, OperatorAdvice.declareGone(List.of(holder.id())));
        }
        if (registration.claim().wasTaken() || isTaken(registration, holder, heartbeats)) {
            return "an operator, since %s was running when this one started; stop this one, or to replace the other, stop that and start this one again"
                    .formatted(other);
        }
        // A restart from the same folder need not wait for a new leader to mark the earlier run down.
        boolean mayRun = holder.folderId() == run.folderId()
                ? heartbeats.isAnswering(holder.id())
                : !heartbeats.isDown(holder.id());
        return mayRun ? other + " to stop" : null;
    }

    /** Whether the two have run at the same time, so that this one is no replacement for a node that had failed. */
    static boolean isTaken(Registration registration, @Nullable Member holder, HeartbeatManager heartbeats) {
        return holder != null
                && isRival(registration.member(), holder)
                && heartbeats.wasAliveWithin(holder.id(), registration.claim().askingMillis());
    }

    /** A new run at the same place shows that the old one has ended. An address alone can move to another machine. */
    static boolean hasEnded(Member old, Member next) {
        return old.nativeAddress().equals(next.nativeAddress())
                && (old.place().isEmpty() || old.place().equals(next.place()));
    }

    /**
     * Whether the holder may still be alive elsewhere. A run at the holder's own place may have any folder, since an
     * operator must have put it there.
     */
    private static boolean isRival(Member run, Member holder) {
        return run.runId() != holder.runId()
                && (!hasEnded(holder, run) || (holder.place().isEmpty() && holder.folderId() != run.folderId()));
    }

    /** A folder is current if the holder ran from it. One that has been used otherwise may lack rows that the holder acknowledged. */
    private static boolean isStale(Registration registration, Member holder) {
        boolean isEmpty = !hasJoined(registration) && registration.logIncarnation() == 0;
        return !isEmpty && !registration.claim().folder().runIds().contains(holder.runId());
    }

    /**
     * Whether a stale folder passes for the holder's own disk after a rollback or an upgrade. It must be at the holder's address. An
     * upgraded voter may also be where the operator has moved it in {@code cluster.voters}.
     */
    private static boolean isOwnDisk(Registration registration, Member holder, @Nullable String voterAddress) {
        Member run = registration.member();
        boolean isUpgraded = registration.claim().folder().joined() != Joined.WITH_RECORDED_RUN;
        boolean isInPlace = run.nativeAddress().equals(holder.nativeAddress())
                || (isUpgraded && run.nativeAddress().equals(voterAddress));
        return isInPlace && (run.folderId() == holder.folderId() || !hasJoined(registration));
    }

    private static boolean hasJoined(Registration registration) {
        return registration.shownInVersion() != 0
                || registration.claim().folder().joined() != Joined.NEVER;
    }
}
