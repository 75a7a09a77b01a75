package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Files;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A copy of a store has its probes too. */
class StoreProofTest extends ClusterFixture {
    private static final String PROBES = "cluster/probes/";

    @Test
    void aProbeThatIsCopiedWithTheStoreProvesNothing() {
        startWaitingNode();

        moveVotersTo(new MemoryObjectStore());

        assertStaysOut();
    }

    @Test
    void aCopyThatKeepsUpWithTheOldStoreProvesNothing() {
        startWaitingNode();

        moveVotersTo(new MemoryObjectStore() {
            @Override
            public synchronized Optional<Versioned> get(String key, Deadline deadline) {
                return super.get(key, deadline).or(() -> nodes.store.get(key, deadline));
            }
        });

        assertStaysOut();
    }

    @Test
    void aNodeWhoseProbeIsLostWritesAnother() {
        startWaitingNode();
        nodes.store.delete(
                nodes.store.list(PROBES, "", soon()).stream()
                        .map(ObjectStore.Entry::key)
                        .toList(),
                soon());

        nodes.start(VOTERS);

        await("n4 has joined", this::hasJoined);
    }

    private void startWaitingNode() {
        startWithTable();
        nodes.killAll();
        nodes.start("n4");
        nodes.awaitWaitingFor("n4", "most voters must be up");
    }

    private void moveVotersTo(MemoryObjectStore copy) {
        for (ObjectStore.Entry entry : nodes.store.list("", "", soon())) {
            nodes.store.get(entry.key(), soon()).ifPresent(object -> copy.put(entry.key(), object.bytes(), soon()));
        }
        for (String id : VOTERS) {
            nodes.otherStores.put(id, copy);
            nodes.storeNames.put(id, "s3://memory/copy");
        }
        nodes.start(VOTERS);
        nodes.awaitLeaders();
    }

    private void assertStaysOut() {
        await(
                "n4 is let in or refused",
                () -> hasJoined()
                        || String.valueOf(nodes.part("n4").describe().waitingFor())
                                .contains("compare store.url"));
        assertThat(nodes.current().members()).containsOnlyKeys(VOTERS);
    }

    private boolean hasJoined() {
        return Files.exists(root.resolve("n4/membership"));
    }
}
