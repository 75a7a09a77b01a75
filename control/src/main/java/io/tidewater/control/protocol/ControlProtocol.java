package io.tidewater.control.protocol;

import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The methods between nodes and the controller's leader. */
public final class ControlProtocol {
    /** From a node to any voter, which tells one of another cluster why it stays out. */
    public static final Method<Registration, VoterResponse> REGISTER = Method.of(
                    100, "register", Method.Lane.CONTROL, Registration.class, VoterResponse.class)
            .openTo(Method.Reach.STORE);

    /** From a node to any voter. It is repeated, under the same ID, until the answer is final. */
    public static final Method<Request, VoterResponse> REQUEST = Method.of(
                    101, "controller request", Method.Lane.CONTROL, Request.class, VoterResponse.class)
            .withDetours();

    /** From the leader to every node: a heartbeat that also carries the state changes that the node lacks. */
    public static final Method<Sync, SyncReport> SYNC =
            Method.of(102, "sync", Method.Lane.CONTROLLER, Sync.class, SyncReport.class);

    /** The same, to a node that the leader may not reach directly. */
    public static final Method<Sync, SyncReport> SYNC_WITH_DETOURS = SYNC.withDetours();

    /** From a node to the leader: it has something to report, so sync it now. */
    public static final Method<Empty, Empty> NUDGE =
            Method.of(103, "nudge", Method.Lane.CONTROLLER, Empty.class, Empty.class);

    /** From a voter to every node, only to open or test the connection that it would need as leader. */
    public static final Method<Empty, Empty> GREET =
            Method.of(105, "greet", Method.Lane.CONTROLLER, Empty.class, Empty.class);

    /** From a node to the source that a sync has named: the changes after this version. */
    public static final Method<Long, News> NEWS = Method.of(104, "news", Method.Lane.CONTROL, Long.class, News.class);

    /**
     * The same from a node that no sync reaches, to a voter's node. Nothing has yet shown that their states are of the
     * same cluster and incarnation.
     */
    public static final Method<Known, News> POLL_STATE = Method.of(
                    106, "hearsay", Method.Lane.CONTROL, Known.class, News.class)
            .withDetours();

    public record Known(long clusterId, long incarnation, long version) {
        /** Asks any node for its {@code Placement}. One of release 0.5.0 gives its whole state, as for any version that it lacks. */
        public static Known askingForPlacement(ControlState state) {
            return new Known(state.metadata().clusterId(), state.incarnation(), -1);
        }

        public boolean asksForPlacement() {
            return version < 0;
        }

        public static Known of(ControlState state) {
            return new Known(state.metadata().clusterId(), state.incarnation(), state.version());
        }

        public boolean isHistoryOf(ControlState state) {
            return clusterId == state.metadata().clusterId() && incarnation == state.incarnation();
        }
    }

    /**
     * @param logIncarnation that of the partition logs on the node's disk, or 0 if it has none
     * @param shownInVersion the latest state that this run has seen itself in, or 0
     * @param saved the state whose placement an earlier run has left in the node's folder
     * @param logs what earlier runs have left in its log. It is null once this run has heard a state, and below feature level 7
     */
    public record Registration(
            Member member,
            long logIncarnation,
            ClusterIdentity identity,
            long shownInVersion,
            Claim claim,
            @Since(6) @Nullable Known saved,
            @Since(7) @Nullable Logs logs) {
        public Registration(
                Member member, long logIncarnation, ClusterIdentity identity, long shownInVersion, Claim claim) {
            this(member, logIncarnation, identity, shownInVersion, claim, null, null);
        }

        /** Of a run that has not been a member. */
        public Registration(Member member, long logIncarnation, ClusterIdentity identity) {
            this(member, logIncarnation, identity, 0, Claim.NEW);
        }
    }

    /** @param lastEpochs the epoch of each partition's last record, or null while the log is still being read back */
    @Since(Logs.LEVEL)
    public record Logs(@Nullable List<SyncReport.Epochs> lastEpochs) {
        public static final int LEVEL = 7;

        /** From each partition's last position, if those are known. */
        public static Logs endingAt(@Nullable Map<PartitionId, Long> ends) {
            if (ends == null) {
                return new Logs(null);
            }
            Map<PartitionId, Integer> epochs = new HashMap<>();
            ends.forEach((partition, position) -> epochs.put(partition, Position.epoch(position)));
            return new Logs(SyncReport.Epochs.group(epochs));
        }
    }

    /**
     * What decides whether a run may take its node's ID from another.
     *
     * @param askingMillis for how long the run has been asking
     * @param wasTaken whether any leader has given it {@link VoterResponse.Verdict#TAKEN}
     */
    public record Claim(Folder folder, long askingMillis, boolean wasTaken) {
        public static final Claim NEW = new Claim(Folder.EMPTY, 0, false);
    }

    /** @param runIds the runs that have asked to register from a folder, from the last that it knows to have been a member */
    public record Folder(Joined joined, List<Long> runIds) {
        public static final Folder EMPTY = new Folder(Joined.NEVER, List.of());

        public enum Joined {
            /** Or its file {@code membership} is missing or damaged. */
            NEVER,
            /** Only under releases up to 0.4.0, which did not record their runs. */
            BEFORE_UPGRADE,
            WITH_RECORDED_RUN
        }
    }

    /** {@code incarnation} is that of the sender's state, or 0 if it has none. */
    public record Request(long id, Command command, long incarnation) {
        public Request(long id, Command command) {
            this(id, command, 0);
        }
    }

    /**
     * @param changes encoded, oldest first. The leader sends none until it knows the node's version
     * @param source a node from which to fetch the news instead
     * @param grant the newest renewal of the node's lease
     * @param awaited see {@link SyncReport#awaited}. These are all nodes' together
     */
    public record Sync(
            long runId,
            List<byte[]> changes,
            @Nullable Source source,
            @Nullable Grant grant,
            List<String> awaited) {
        public static Sync carrying(List<byte[]> changes, long runId) {
            return new Sync(runId, changes, null, null, List.of());
        }

        public static Sync referringTo(Member source, long runId) {
            return new Sync(runId, List.of(), new Source(source.id(), source.nativeAddress()), null, List.of());
        }

        public Sync with(@Nullable Grant value) {
            return new Sync(runId, changes, source, value, awaited);
        }

        public Sync awaiting(List<String> nodeIds) {
            return new Sync(runId, changes, source, grant, nodeIds);
        }
    }

    /** At some moment after the node's clock showed {@code askedAtMillis}, this version's definitions were the newest. */
    public record Grant(long askedAtMillis, long incarnation, long version) {}

    public record Source(String nodeId, String address) {}

    public record News(List<byte[]> changes) {}

    /** Whether a call failed because nothing was listening, which needs no timeout to be believed. */
    public static boolean isRefusal(Throwable failure) {
        Problem problem = TidewaterException.from(failure).problem();
        return problem.code() == ErrorCode.UNAVAILABLE && problem.outcome() == Outcome.NOT_WRITTEN;
    }

    private ControlProtocol() {}
}
