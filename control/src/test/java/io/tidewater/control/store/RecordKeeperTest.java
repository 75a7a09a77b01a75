package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.core.Build;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store is so slow that the leader's state has changed again whenever a write of the record ends. */
class RecordKeeperTest {
    private static final Map<String, String> VOTERS = Map.of("n1", "127.0.0.1:1");

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final RecordStore records = new RecordStore(store);
    private final List<String> told = new ArrayList<>();
    private ControllerMetadata metadata = ControllerMetadata.EMPTY.withClusterId(7);
    private ControlState state = stateAt(1, "n1");
    private long listingVersion;
    private RecordKeeper keeper;

    @BeforeEach
    void lead() {
        records.replace(records.read(), ClusterRecord.of(state).ownedBy(7, VOTERS));
        keeper = new RecordKeeper(new RecordKeeper.Dependencies(
                store,
                () -> null,
                leader(),
                VOTERS,
                Build.STABLE_LEVEL,
                new RecordKeeper.Times(6_000),
                null,
                null,
                () -> 0,
                InstantSource.system(),
                new Random(1)));
        settle();
        told.clear();
    }

    @Test
    void anEditAndAHigherCeilingAreReportedWhileNodesKeepJoining() {
        metadata = metadata.withPending(new ControllerMetadata.Pending(5, new Command.SetCredential("key", "hash")));

        for (int version = 2; version < 6; version++) {
            state = stateAt(version, "n" + version);
            listingVersion = version;
            keeper.step();
        }

        assertThat(told).containsOnlyOnce("editStored").contains("recordStored");
        assertThat(records.read().record().credentials()).containsKey("key");
    }

    /** An earlier leader's write that drops the node could still land on a record that merely lists it. */
    @Test
    void theRecordIsWrittenAgainForANodeThatWaitsToBeListedButNotForAMove() {
        state = stateAt(2, "n2");
        settle();
        assertThat(records.read().record().version()).isEqualTo(1);

        state = stateAt(3, "n2");
        listingVersion = 3;
        settle();
        assertThat(records.read().record().version()).isEqualTo(3);
    }

    private void settle() {
        while (keeper.step() == 0) {
            assertThat(told).hasSizeLessThan(20);
        }
    }

    private ControlState stateAt(long version, String holder) {
        Assignment assignment = new Assignment(1, holder, 1, List.of(holder), List.of(holder));
        TablePlacement table = new TablePlacement(Tables.table(11, "readings", 1), List.of(assignment), "n1", 1);
        return new ControlState(
                new ClusterState(version, 1, Map.of(), Map.of(11L, table), new History(20, List.of())),
                List.of(),
                Map.of(),
                metadata);
    }

    private RecordKeeper.Leader leader() {
        InvocationHandler answers = (_, method, _) -> switch (method.getName()) {
            case "state", "confirm" -> state;
            case "listingVersion" -> listingVersion;
            case "isInDoubt", "hasLeftPlaces" -> false;
            default -> told.add(method.getName());
        };
        return (RecordKeeper.Leader) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RecordKeeper.Leader.class}, answers);
    }
}
