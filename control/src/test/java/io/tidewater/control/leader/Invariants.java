package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.List;

/** What the log's recovery relies on, checked after every committed change. */
final class Invariants {
    void check(ControlState before, ControlState after) {
        after.tables().forEach((id, table) -> {
            TablePlacement old = before.tables().get(id);
            if (old != null) {
                aCommitterTermBelongsToOneRun(before, after, old, table);
            }
            for (int partition = 0; partition < table.assignments().size(); partition++) {
                Assignment next = table.assignments().get(partition);
                Assignment last = old == null ? null : old.assignments().get(partition);
                if (!next.equals(last)) {
                    isWellFormed(next, after);
                    if (last != null) {
                        anEpochBelongsToOneRunAndOneSet(last, next, after);
                        theActiveSetChangesOnlyToOneThatWasStarted(last, next);
                    }
                }
            }
        });
    }

    private static void isWellFormed(Assignment assignment, ControlState state) {
        assertThat(assignment.replicas()).hasSize(3).doesNotHaveDuplicates().contains(assignment.leader());
        assertThat(assignment.epoch()).isBetween(1, state.metadata().epochCeiling());
    }

    private static void anEpochBelongsToOneRunAndOneSet(Assignment last, Assignment next, ControlState state) {
        if (next.epoch() == last.epoch()) {
            assertThat(next.leaderRunId()).isEqualTo(last.leaderRunId());
            assertThat(next.replicas()).isEqualTo(last.replicas());
        } else {
            assertThat(next.epoch()).isGreaterThan(last.epoch());
            assertThat(next.leaderRunId())
                    .isEqualTo(state.members().get(next.leader()).runId());
        }
    }

    private static void theActiveSetChangesOnlyToOneThatWasStarted(Assignment last, Assignment next) {
        assertThat(List.of(last.activeReplicas(), last.replicas())).contains(next.activeReplicas());
    }

    private static void aCommitterTermBelongsToOneRun(
            ControlState before, ControlState after, TablePlacement last, TablePlacement next) {
        boolean sameRun = last.committer().equals(next.committer())
                && before.members().get(last.committer()).runId()
                        == after.members().get(next.committer()).runId();
        assertThat(next.committerTerm()).isGreaterThanOrEqualTo(last.committerTerm() + (sameRun ? 0 : 1));
    }
}
