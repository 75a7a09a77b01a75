package io.tidewater.control.store;

import io.tidewater.control.leader.Timing;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.objects.ObjectStore;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Whether the store's record has exactly a state's definitions, and lets a run serve them. It blocks, and fails if the store does not answer. */
public final class RecordCheck implements Predicate<ControlState> {
    private final RecordStore records;
    private final Member self;

    private volatile long downAtVersion;

    public RecordCheck(ObjectStore store, Member self) {
        this.self = self;
        records = new RecordStore(store);
    }

    @Override
    public boolean test(ControlState state) {
        ClusterRecord record =
                records.read(Deadline.afterMillis(Timing.STORE_READ_MILLIS)).record();
        downAtVersion = record.downNodes().contains(self.id()) ? record.version() : 0;
        return matches(record, state) && !record.displacedRuns().contains(self.runId());
    }

    /** Whether the record that was read last shows that the controller has gone on from this version without this node. */
    public boolean isLeftBehind(long version) {
        return downAtVersion > version;
    }

    /** The state's pending edit does not count: once the record has it, it may have taken effect elsewhere. */
    public static boolean matches(ClusterRecord record, ControlState state) {
        return record.incarnation() == state.incarnation()
                && !record.isOfAnotherCluster(state)
                && record.credentials().equals(state.credentials())
                && Set.copyOf(record.tables())
                        .equals(state.tables().values().stream()
                                .map(TablePlacement::definition)
                                .collect(Collectors.toSet()));
    }
}
