package io.tidewater.peers.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Calls;
import io.tidewater.spi.node.GroupMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * How soon a silent neighbour is given up. The test runs the timer's tasks itself, once enough time has passed, so a slow
 * machine can only add to a silence.
 */
class SilenceTest {
    private static final Codec<String> TEXT = Codec.of(String.class);
    private static final GroupMethod<String, String, String> ECHO = new GroupMethod<>(900, "echo", TEXT, TEXT, TEXT);

    private final List<Runnable> due = new ArrayList<>();
    private final List<String> asked = new ArrayList<>();
    private final List<CompletableFuture<?>> probes = new ArrayList<>();
    private boolean answersProbes;

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(0) {
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            due.add(task);
            return super.schedule(() -> {}, delay, unit);
        }
    };

    private final Calls neighbours = new Calls() {
        @Override
        public <Q, R> CompletableFuture<R> call(String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
            CompletableFuture<R> reply = new CompletableFuture<>();
            if (!request.equals(List.of())) {
                asked.add(nodeId);
            } else if (answersProbes) {
                reply.complete(null);
            } else {
                probes.add(reply);
            }
            return reply;
        }

        @Override
        public <Q, R> void serve(Method<Q, R> method, BiFunction<Q, String, CompletableFuture<R>> handler) {}
    };

    private final TreeFanout fanout = new TreeFanout("n0", neighbours, timer);

    @AfterEach
    void stop() {
        timer.shutdownNow();
    }

    @Test
    void aFrozenNodeIsGivenUpAfterASecond() throws InterruptedException {
        CompletableFuture<String> answer = ask("n1");
        checkTwiceAfter(501);

        assertThat(answer).isCompletedExceptionally();
        assertThat(TidewaterException.from(answer.exceptionNow()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aBusyNodeIsWaitedFor() throws InterruptedException {
        answersProbes = true;
        CompletableFuture<String> answer = ask("n1");
        checkTwiceAfter(501);

        assertThat(answer).isNotDone();
    }

    @Test
    void silenceIsExcusedWhileSeveralNodesAreLate() throws InterruptedException {
        assertThat(Stream.of("n1", "n2", "n3").map(this::ask)).hasSize(3);
        checkTwiceAfter(1_400);
        probes.forEach(probe -> probe.complete(null));

        CompletableFuture<String> answer = ask("n4");
        checkTwiceAfter(501);
        assertThat(answer).isNotDone();
    }

    @Test
    void aFrozenRelayIsLeftForAnotherAfter400Millis() throws InterruptedException {
        Map<String, Member> members = IntStream.range(0, 40)
                .mapToObj(node ->
                        new Member("n" + node, 1, "", "", "", Set.of(Member.Role.INGEST), Member.State.UP, true))
                .collect(Collectors.toMap(Member::id, member -> member));
        fanout.arrange(new ClusterState(1, 1, members, Map.of()), 8);
        RelayTree tree = RelayTree.DIRECT.among(members.values(), Set.of(), 8);
        String target = members.keySet().stream()
                .filter(id -> !id.equals("n0")
                        && !tree.isRelay(id)
                        && !tree.relaysFor(id).subList(0, 2).contains("n0"))
                .sorted()
                .findFirst()
                .orElseThrow();

        CompletableFuture<String> answer = ask(target);
        checkTwiceAfter(201);

        assertThat(asked).isEqualTo(tree.relaysFor(target).subList(0, 2));
        assertThat(answer).isNotDone();
    }

    private CompletableFuture<String> ask(String node) {
        return fanout.ask(ECHO, "", Map.of(node, ""), Deadline.afterMillis(600_000))
                .values()
                .iterator()
                .next();
    }

    /** The first check sends a probe, and the second looks for its answer. */
    private void checkTwiceAfter(long millis) throws InterruptedException {
        for (int check = 0; check < 2; check++) {
            Thread.sleep(millis);
            List<Runnable> tasks = List.copyOf(due);
            due.clear();
            tasks.forEach(Runnable::run);
        }
    }
}
