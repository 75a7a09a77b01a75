package io.tidewater.control.protocol;

import io.tidewater.control.state.Command;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Member;
import java.util.List;

/** The methods between nodes and the controller's leader. */
public final class ControlProtocol {
    /** From a node to any voter. */
    public static final Method<Registration, Answer> REGISTER =
            Method.of(100, "register", Method.Lane.CONTROL, Registration.class, Answer.class);

    /** From a node to any voter. It is repeated, under the same ID, until the answer is final. */
    public static final Method<Request, Answer> REQUEST =
            Method.of(101, "controller request", Method.Lane.CONTROL, Request.class, Answer.class);

    /** From the leader to every node: news, heartbeat and probe in one. */
    public static final Method<Sync, Report> SYNC =
            Method.of(102, "sync", Method.Lane.CONTROLLER, Sync.class, Report.class);

    /** From a node to the leader: it has something to report, so sync it now. */
    public static final Method<Empty, Empty> NUDGE =
            Method.of(103, "nudge", Method.Lane.CONTROLLER, Empty.class, Empty.class);

    /** {@code logIncarnation} is that of the partition logs on the node's disk, or 0 if it has none. */
    public record Registration(Member member, long logIncarnation) {}

    public record Request(long id, Command command) {}

    /** Encoded changes, oldest first. The leader sends none until it knows the node's version. */
    public record Sync(long runId, List<byte[]> changes) {}

    private ControlProtocol() {}
}
