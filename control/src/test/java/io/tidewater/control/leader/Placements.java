package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.Command;
import io.tidewater.spi.cluster.Assignment;
import java.util.Map;
import java.util.stream.Collectors;

/** Puts tables on a simulated cluster, and judges how they are spread. */
final class Placements {
    static final int[] PARTITIONS = {2_000, 256, 16};

    private Placements() {}

    static void createTables(Simulation cluster, int... partitionCounts) {
        for (int i = 0; i < partitionCounts.length; i++) {
            VoterResponse answer =
                    cluster.request(new Command.CreateTable(Tables.table(i + 1, "t" + i, partitionCounts[i])));
            assertThat(answer.refusal()).isNull();
        }
    }

    static void assertEven(Simulation cluster, int size) {
        cluster.state().tables().values().forEach(table -> {
            Map<String, Long> led = table.assignments().stream()
                    .collect(Collectors.groupingBy(Assignment::leader, Collectors.counting()));
            int partitions = table.assignments().size();
            assertThat(led).hasSize(Math.min(size, partitions));
            assertThat(led.values()).allMatch(count -> count == partitions / size || count == partitions / size + 1);
        });
    }
}
