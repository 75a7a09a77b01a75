package io.tidewater.peers.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.GroupMethod;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forty nodes on real sockets, sixteen of which relay. */
class FanoutTest {
    private static final Codec<String> TEXT = Codec.of(String.class);
    private static final GroupMethod<String, String, String> ECHO = new GroupMethod<>(900, "echo", TEXT, TEXT, TEXT);
    private static final GroupMethod<String, String, Long> CLOCK =
            new GroupMethod<>(901, "clock", Method.Lane.CONTROL, TEXT, TEXT, Codec.of(Long.class), true);
    private static final Method<Empty, Empty> FREEZE =
            Method.of(902, "freeze", Method.Lane.BULK, Empty.class, Empty.class);
    private static final List<String> IDS = idsOf(40);
    private static final String ASKER = "n0";

    private final Map<String, LoopbackNode> nodes = new TreeMap<>();
    private final CompletableFuture<Empty> frozen = new CompletableFuture<>();
    private final CompletableFuture<Empty> thawed = new CompletableFuture<>();
    private final CompletableFuture<String> late = new CompletableFuture<>();
    private final AtomicLong clock = new AtomicLong();
    private final AtomicInteger clockReadings = new AtomicInteger();

    @BeforeEach
    void start() {
        Map<String, Member> members = membersOf(IDS, _ -> Member.State.UP).stream()
                .collect(Collectors.toMap(Member::id, Function.identity()));
        for (String id : IDS) {
            nodes.put(id, new LoopbackNode(id, Path.of(id), Map.of()));
            fanoutOf(id).arrange(new ClusterState(1, 1, members, Map.of()), 8);
            fanoutOf(id).allowSilence(8_000);
            fanoutOf(id).serve(ECHO, (common, part, origin) -> switch (part) {
                case "late" -> late;
                case "fail" -> throw new TidewaterException(ErrorCode.POSITION_LOST, "lost on " + id);
                case "large" -> CompletableFuture.completedFuture(id.repeat(100_000));
                default -> CompletableFuture.completedFuture(String.join(" ", common, part, origin, id));
            });
            fanoutOf(id).serve(CLOCK, (_, _, _) -> {
                clockReadings.incrementAndGet();
                return CompletableFuture.completedFuture(clock.get());
            });
            node(id).context().peers().serve(FREEZE, (_, _) -> {
                frozen.complete(Empty.VALUE);
                return CompletableFuture.completedFuture(thawed.join());
            });
        }
        LoopbackNode.introduce(nodes.values());
    }

    @AfterEach
    void stop() {
        thawed.complete(Empty.VALUE);
        nodes.values().parallelStream().forEach(LoopbackNode::close);
    }

    @Test
    void eachNodeAnswersItsOwnPartAndLearnsWhoAsked() {
        assertEchoes(echo(Function.identity()), Set.of());
    }

    @Test
    void aFailureOrALateAnswerHoldsUpNoOther() {
        var answers = echo(id -> id.equals("n7") ? "late" : id.equals("n8") ? "fail" : id);
        assertEchoes(answers, Set.of("n7", "n8"));
        assertThat(failureOf(answers, "n8").problem().message()).isEqualTo("lost on n8");
        assertThat(failureOf(answers, "n8").code()).isEqualTo(ErrorCode.POSITION_LOST);
        assertThat(answers.get("n7")).isNotDone();
        late.complete("at last");
        assertThat(Objects.requireNonNull(answers.get("n7")).join()).isEqualTo("at last");
    }

    @Test
    void answersThatFillSeveralMessagesAllArrive() {
        echo(_ -> "large").forEach((id, answer) -> assertThat(answer.join()).isEqualTo(id.repeat(100_000)));
    }

    @Test
    void aDeadRelayCostsOnlyItsOwnAnswer() {
        String relay = someRelay();
        assertEchoes(echo(Function.identity()), Set.of());
        node(relay).close();
        var answers = echo(Function.identity());
        assertEchoes(answers, Set.of(relay));
        assertThat(failureOf(answers, relay).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void theOthersAreReachedWhenEveryRelayIsDead() {
        RelayTree tree = RelayTree.DIRECT.among(membersOf(IDS, _ -> Member.State.UP), Set.of(), 8);
        Set<String> relays =
                IDS.stream().filter(id -> tree.isRelay(id) && !id.equals(ASKER)).collect(Collectors.toSet());
        relays.parallelStream().forEach(id -> node(id).close());
        // A call tries three relays, so the first question finds the dead ones and the second goes round them all.
        echo(Function.identity())
                .values()
                .forEach(answer -> answer.handle((_, _) -> "").join());
        assertEchoes(echo(Function.identity()), relays);
    }

    @Test
    void aFrozenRelayCostsOnlyItsOwnAnswer() {
        String relay = someRelay();
        node(ASKER).context().peers().call(relay, FREEZE, Empty.VALUE, 120_000);
        frozen.join();
        var answers = echo(Function.identity());
        assertEchoes(answers, Set.of(relay));
        assertThat(failureOf(answers, relay).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aCallForANodeWhoseAddressAnotherHasTakenFailsAndGoesNoFurther() {
        for (String heir : List.of("n8", ASKER)) {
            nodes.values()
                    .forEach(node ->
                            node.context().peers().locate("n7", node(heir).address()));
            var answers = echo(Function.identity());
            assertEchoes(answers, Set.of("n7"));
            assertThat(failureOf(answers, "n7").problem().message()).contains("n7", heir);
            assertThat(failureOf(answers, "n7").code()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void aSharedAnswerIsNeverOlderThanItsQuestion() {
        Map<String, String> everyone = IDS.stream().collect(Collectors.toMap(Function.identity(), _ -> ""));
        List<CompletableFuture<Boolean>> fresh = new ArrayList<>();
        for (int question = 0; question < 400; question++) {
            long askedAt = clock.incrementAndGet();
            fanoutOf(IDS.get(question % 4))
                    .ask(CLOCK, "", everyone, Deadline.afterMillis(120_000))
                    .values()
                    .forEach(answer -> fresh.add(answer.thenApply(time -> time >= askedAt)));
        }
        assertThat(fresh).allMatch(CompletableFuture::join);
        assertThat(clockReadings.get()).isLessThan(fresh.size());
    }

    @Test
    void fewNodesRelayAndTheLossOfAZoneLeavesMostOtherRoutes() {
        List<String> ids = idsOf(1_000);
        Predicate<String> survives = id -> Integer.parseInt(id.substring(1)) % 3 != 1;
        RelayTree before = RelayTree.DIRECT.among(membersOf(ids, _ -> Member.State.UP), Set.of(), 24);
        RelayTree after = before.among(
                membersOf(ids, id -> survives.test(id) ? Member.State.UP : Member.State.DOWN), Set.of(), 24);
        Map<String, Long> children = ids.stream()
                .collect(Collectors.groupingBy(id -> before.relaysFor(id).getFirst(), Collectors.counting()));
        assertThat(children).hasSize(79);
        assertThat(children.values()).allMatch(count -> count < 30);
        assertThat(ids).allMatch(id -> after.relaysFor(id).stream().allMatch(survives));
        assertThat(ids)
                .filteredOn(id -> after.relaysFor(id)
                        .getFirst()
                        .equals(before.relaysFor(id).getFirst()))
                .hasSizeGreaterThan(400);
    }

    @Test
    void nodesWithoutALogRelayIfThereAreEnough() {
        List<Member> members = new ArrayList<>(membersOf(IDS, _ -> Member.State.UP));
        List<String> spare = List.of("q1", "q2", "q3", "q4", "q5");
        spare.forEach(
                id -> members.add(new Member(id, 1, "", "", "", Set.of(Member.Role.QUERY), Member.State.UP, true)));
        RelayTree tree = RelayTree.DIRECT.among(members, Set.of("q5"), 24);
        assertThat(IDS.stream().map(id -> tree.relaysFor(id).getFirst())).hasSameElementsAs(spare.subList(0, 4));
        assertThat(tree.among(members, Set.of(), 45).relaysFor(ASKER)).isEmpty();
    }

    @Test
    void relaysFollowTheNodesWithLogsAndNotAllMembers() {
        RelayTree few = treeOf(24, 276);
        assertThat(few.isDirectFor(24)).isTrue();
        assertThat(few.isDirectFor(25)).isFalse();

        RelayTree many = treeOf(64, 236);
        assertThat(many.isDirectFor(1)).isFalse();
        assertThat(idsOf(64).stream().map(id -> many.relaysFor(id).getFirst()).distinct())
                .hasSizeBetween(10, 12);
        assertThat(many.relaysFor("n0")).hasSize(43);
        assertThat(IntStream.range(0, 236)
                        .mapToObj(index -> many.relaysFor("q" + index).getFirst())
                        .distinct())
                .hasSize(43);
    }

    private static RelayTree treeOf(int withLogs, int without) {
        List<Member> members = new ArrayList<>(membersOf(idsOf(withLogs), _ -> Member.State.UP));
        for (int index = 0; index < without; index++) {
            members.add(new Member("q" + index, 1, "", "", "", Set.of(Member.Role.QUERY), Member.State.UP, true));
        }
        return RelayTree.DIRECT.among(members, Set.of(), 24);
    }

    private Map<String, CompletableFuture<String>> echo(Function<String, String> partOf) {
        Map<String, String> parts = new HashMap<>();
        IDS.forEach(id -> parts.put(id, partOf.apply(id)));
        return fanoutOf(ASKER).ask(ECHO, "hello", parts, Deadline.afterMillis(120_000));
    }

    private static void assertEchoes(Map<String, CompletableFuture<String>> answers, Set<String> except) {
        assertThat(answers.keySet()).containsExactlyInAnyOrderElementsOf(IDS);
        answers.forEach((id, answer) -> {
            if (!except.contains(id)) {
                assertThat(answer.join()).isEqualTo(String.join(" ", "hello", id, ASKER, id));
            }
        });
    }

    private static TidewaterException failureOf(Map<String, CompletableFuture<String>> answers, String id) {
        return TidewaterException.from(
                Objects.requireNonNull(answers.get(id)).handle((_, e) -> e).join());
    }

    /** The first choice for a node that is no relay itself. */
    private static String someRelay() {
        RelayTree tree = RelayTree.DIRECT.among(membersOf(IDS, _ -> Member.State.UP), Set.of(), 8);
        return IDS.stream()
                .filter(id -> !id.equals(ASKER) && !tree.relaysFor(id).contains(id))
                .map(id -> tree.relaysFor(id).getFirst())
                .filter(relay -> !relay.equals(ASKER))
                .findFirst()
                .orElseThrow();
    }

    private static List<Member> membersOf(List<String> ids, Function<String, Member.State> stateOf) {
        return ids.stream()
                .map(id -> new Member(id, 1, "", "", "", Set.of(Member.Role.INGEST), stateOf.apply(id), true))
                .toList();
    }

    private static List<String> idsOf(int count) {
        return IntStream.range(0, count).mapToObj(index -> "n" + index).toList();
    }

    private LoopbackNode node(String id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    private TreeFanout fanoutOf(String id) {
        return (TreeFanout) node(id).context().peers().fanout();
    }
}
