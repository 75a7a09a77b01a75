package io.tidewater.control.leader;

import io.tidewater.control.plan.NodeUtilization;
import io.tidewater.control.plan.PlacementPlanner;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs one simulated failover on a follower and throws the result away. A voter's first act as leader is usually to
 * replace the dead one, and without this it would load and link all that code while writes are stalled.
 */
public final class FailoverWarmUp implements Controller.Effects {
    private static final int ROUNDS = 3;

    private final List<Member> synced = new ArrayList<>();
    private boolean proposed;

    private FailoverWarmUp() {}

    public static void play(ControlState state, List<String> voters, ControllerTimeouts timeouts) {
        FailoverWarmUp effects = new FailoverWarmUp();
        Controller controller = new Controller(state, voters, timeouts, PlacementPlanner.REPLICAS, false, effects, 0);
        for (int round = 0; round < ROUNDS; round++) {
            controller.advanceTo(round * 100L);
            List<Member> waiting = List.copyOf(effects.synced);
            effects.synced.clear();
            for (Member member : waiting) {
                if (member.id().equals(voters.getFirst())) {
                    controller.failed(member, true);
                } else {
                    SyncReport report = new SyncReport(
                            member.runId(),
                            controller.state().version(),
                            0,
                            Long.MAX_VALUE,
                            false,
                            false,
                            true,
                            false,
                            false,
                            false,
                            false,
                            0,
                            NodeUtilization.NONE,
                            Map.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            null,
                            null);
                    controller.answered(member, Records.fromBytes(Records.toBytes(report), SyncReport.class));
                }
            }
            controller.act();
            if (effects.proposed) {
                effects.proposed = false;
                controller.committed();
            }
        }
    }

    @Override
    public void propose(byte[] change) {
        proposed = true;
    }

    @Override
    public void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis) {
        Records.toBytes(sync);
        synced.add(member);
    }

    @Override
    public boolean isStoreKnownDown() {
        return false;
    }
}
