package io.tidewater.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Method;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.node.Peers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a calls an address at which another node answers, or one of another cluster. */
class StrangersTest {
    private static final Method<String, String> TELL =
            Method.of(990, "tell", Method.Lane.CONTROL, String.class, String.class);
    private static final Method<String, String> INTRODUCE = Method.of(
                    991, "introduce", Method.Lane.CONTROL, String.class, String.class)
            .openTo(Method.Reach.STORE);
    private static final Method<String, String> PROVE = Method.of(
                    992, "prove", Method.Lane.CONTROL, String.class, String.class)
            .openTo(Method.Reach.ALL);

    private final List<String> heardByB = new CopyOnWriteArrayList<>();
    private List<LoopbackNode> nodes;
    private Peers a;
    private Peers b;

    @BeforeEach
    void start(@TempDir Path folder) {
        nodes = Stream.of("a", "b")
                .map(id -> new LoopbackNode(id, folder, Map.of()))
                .toList();
        LoopbackNode.introduce(nodes);
        a = nodes.get(0).context().peers();
        b = nodes.get(1).context().peers();
        for (Method<String, String> method : List.of(TELL, INTRODUCE, PROVE)) {
            b.serve(method, (word, _) -> {
                heardByB.add(word);
                return CompletableFuture.completedFuture(word);
            });
        }
    }

    @AfterEach
    void stop() {
        nodes.forEach(LoopbackNode::close);
    }

    @Test
    void aNodeWhoseAddressIsNoneIsMerelyOutOfReach() {
        a.locate("c", "db_c:7402");

        a.send("c", TELL, "lost");

        assertThat(a.call("c", TELL, "lost", 60_000).exceptionNow()).hasMessage("Cannot reach node c");
    }

    @Test
    void aNodeAtAnothersAddressTakesNothingInItsPlace() {
        a.locate("c", nodes.get(1).address());

        assertThatThrownBy(() -> call("c", INTRODUCE, "for c")).hasMessageContaining("at the address of node c");
        assertThat(heardByB).isEmpty();
    }

    @Test
    void anOpenConnectionCarriesOnlyIntroductionsOnceItsEndsAreOfTwoClusters() {
        call("b", TELL, "neither knows");
        a.belongTo(1);
        call("b", TELL, "one knows");
        b.belongTo(2);

        a.send("b", TELL, "sent");
        assertThatThrownBy(() -> call("b", TELL, "called")).hasMessageContaining("belongs to cluster");
        call("b", INTRODUCE, "introduced");

        assertThat(heardByB).containsExactly("neither knows", "one knows", "introduced");
    }

    @Test
    void onlyProofsPassBetweenNodesUntilTheyShareANameForTheStore() {
        a.nameStore(Set.of("gateway a"));
        call("b", TELL, "one names it");
        b.nameStore(Set.of("gateway b", "gateway c"));

        a.send("b", TELL, "sent");
        assertThatThrownBy(() -> call("b", TELL, "called")).hasMessageContaining("same object store");
        assertThatThrownBy(() -> call("b", INTRODUCE, "introduced")).hasMessageContaining("same object store");
        call("b", PROVE, "proved");
        a.nameStore(Set.of("gateway a", "gateway c"));
        call("b", TELL, "shared");

        assertThat(heardByB).containsExactly("one names it", "proved", "shared");
    }

    @Test
    void aNodeOfNoClusterRelaysNothingForOneOfACluster() {
        a.belongTo(1);

        assertThatThrownBy(() ->
                        call("b", Detours.RELAY, new Detours.RelayedCall("a", Probes.PROBE.id(), 1_000, new byte[0])))
                .hasMessageContaining("joined no cluster");
    }

    private <Q> void call(String nodeId, Method<Q, ?> method, Q request) {
        Deadline.afterMillis(30_000).await(a.call(nodeId, method, request, 30_000));
    }
}
