package io.tidewater.control.leader;

import io.tidewater.control.protocol.ControlProtocol.Registration;
import io.tidewater.spi.cluster.Member;
import org.jspecify.annotations.Nullable;

/**
 * Whether a run may take its node's ID from the run that holds it. A change of folder costs the cluster a disk, so it must follow
 * from an operator's act, and never from a pause or a crash alone.
 */
final class Succession {
    private Succession() {}

    /** What keeps the ID from this run, if anything. */
    static @Nullable String obstacle(Registration registration, @Nullable Member holder, Roster roster) {
        Member run = registration.member();
        if (holder == null || holder.state() == Member.State.GONE || !isRival(run, holder)) {
            return null;
        }
        String other = "the other node called %s, at %s,".formatted(holder.id(), holder.nativeAddress());
        if (hasOlderFolder(registration, holder)) {
            return "an operator, since %s has a later folder; stop this one, or to go on without that folder, stop the other and declare it gone"
                    .formatted(other);
        }
        if (registration.claim().wasTaken() || isTaken(registration, holder, roster)) {
            return "an operator, since %s was running when this one started; stop this one, or to replace the other, stop that and start this one again"
                    .formatted(other);
        }
        // A folder's own restart does not wait for a new leader to find the earlier run down.
        boolean mayRun =
                holder.folderId() == run.folderId() ? roster.isAnswering(holder.id()) : !roster.isDown(holder.id());
        return mayRun ? other + " to stop" : null;
    }

    /** Whether the two have run at the same time, so that this one is no replacement for a node that had failed. */
    static boolean isTaken(Registration registration, @Nullable Member holder, Roster roster) {
        return holder != null
                && isRival(registration.member(), holder)
                && roster.wasAliveWithin(holder.id(), registration.claim().askingMillis());
    }

    /** A new run at the same place shows that the old one has ended. An address alone can move to another machine. */
    static boolean hasEnded(Member old, Member next) {
        return old.nativeAddress().equals(next.nativeAddress())
                && (old.place().isEmpty() || old.place().equals(next.place()));
    }

    /** Whether the holder may be alive elsewhere. At its very place, a run may have any folder, since someone has put it there. */
    private static boolean isRival(Member run, Member holder) {
        return run.runId() != holder.runId()
                && (!hasEnded(holder, run) || (holder.place().isEmpty() && holder.folderId() != run.folderId()));
    }

    /** Another folder has had the ID since this one, or a copy of this one has taken it to another address. */
    private static boolean hasOlderFolder(Registration registration, Member holder) {
        Member run = registration.member();
        String joinedAt = registration.shownInVersion() != 0
                ? run.nativeAddress()
                : registration.claim().joinedAt();
        boolean isLeftBehind =
                run.nativeAddress().equals(joinedAt) && !holder.nativeAddress().equals(joinedAt);
        return joinedAt != null && (holder.folderId() != run.folderId() || isLeftBehind);
    }
}
