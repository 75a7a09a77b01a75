package io.tidewater.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.node.Peers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node a's link to node b is broken: it leads to a socket that never answers. */
class DetoursTest {
    private static final Method<String, String> GREET = Method.of(
                    990, "greet", Method.Lane.BULK, String.class, String.class)
            .withDetours();

    private List<LoopbackNode> nodes;
    private ServerSocket silent;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        nodes = Stream.of("a", "b", "c")
                .map(id -> new LoopbackNode(id, folder, Map.of()))
                .toList();
        LoopbackNode.introduce(nodes);
        silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        peers(0).locate("b", "127.0.0.1:" + silent.getLocalPort());
        peers(1).serve(GREET, (word, sender) -> {
            if (word.isEmpty()) {
                throw Problem.of(ErrorCode.OVERLOADED, "No room")
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .toException();
            }
            return CompletableFuture.completedFuture(word + " from " + sender);
        });
    }

    @AfterEach
    void stop() throws IOException {
        nodes.forEach(LoopbackNode::close);
        silent.close();
    }

    @Test
    void answersAndRefusalsComeThroughAThirdNode() {
        assertThat(greet("hello")).isEqualTo("hello from a");
        assertThat(greet("")).isEqualTo("No room: NOT_WRITTEN");
    }

    @Test
    void aMendedLinkIsUsedAgain() {
        greet("hello");
        peers(0).locate("b", nodes.get(1).address());
        peers(0).locate("c", "127.0.0.1:" + silent.getLocalPort());

        assertThat(greet("again")).isEqualTo("again from a");
    }

    /** No call is made meanwhile, so the next one would otherwise still go to c. */
    @Test
    @Timeout(60)
    void anIdleDetourGoesOnLookingForTheDirectLink() throws IOException {
        greet("hello");
        for (int look = 0; look < 2; look++) {
            try (ServerSocket moved = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
                moved.setSoTimeout(25_000);
                peers(0).locate("b", "127.0.0.1:" + moved.getLocalPort());
                try (Socket probe = moved.accept()) {
                    assertThat(probe.getInputStream().read()).isNotNegative();
                }
            }
        }
    }

    @Test
    void aNodeThatFindsAllItsLinksSilentLooksForFewDetoursAtATime() {
        List<String> others = IntStream.range(0, 1_000).mapToObj(i -> "n" + i).toList();
        List<String> relays = new ArrayList<>();
        long beganNanos = System.nanoTime();
        Detours detours = new Detours("a", new Detours.Links() {
            @Override
            public <Q, R> CompletableFuture<R> callDirectly(
                    String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
                if (method.id() == Detours.RELAY.id()) {
                    relays.add(nodeId);
                }
                return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.TIMEOUT, "Silent"));
            }

            @Override
            public Collection<String> nodes() {
                return others;
            }

            @Override
            public void checkAlive(String nodeId) {}
        });

        others.forEach(nodeId -> detours.call(nodeId, GREET, "hello", 500));

        // Each search tries three relays, and a slower run is allowed more searches.
        int seconds = 2 + (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos);
        assertThat(relays).hasSizeBetween(3 * Detours.SEARCHES_PER_SECOND, 3 * Detours.SEARCHES_PER_SECOND * seconds);
    }

    /** Asks until b itself answers. */
    private String greet(String word) {
        Deadline deadline = Deadline.afterMillis(30_000);
        while (true) {
            try {
                return deadline.await(peers(0).call("b", GREET, word, 500));
            } catch (TidewaterException e) {
                if (e.code() == ErrorCode.OVERLOADED) {
                    return e.problem().message() + ": " + e.problem().outcome().name();
                }
                if (deadline.hasPassed()) {
                    throw e;
                }
            }
        }
    }

    private Peers peers(int node) {
        return nodes.get(node).context().peers();
    }
}
