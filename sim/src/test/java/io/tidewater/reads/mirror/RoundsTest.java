package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The real rounds against replicas that answer late, in part, out of order or never, while leaders move. */
class RoundsTest {
    private static final int PARTITIONS = 9;
    private static final List<String> NODES = List.of("a", "b", "c", "d");
    private static final long LATE = 40;
    private static final int BATCH_ROWS = 4;

    /** A question on its way, and its answer once the node has made it. */
    private record Message(Rounds.Ask ask, Rounds.@Nullable Answer answer, boolean handled) {}

    /** Runs so many seeds from the first, and prints the first that fails. */
    static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
            try {
                new Run(seed).run(Set.of());
            } catch (AssertionError e) {
                System.out.println("seed " + seed + ": " + e.getMessage().strip());
                return;
            }
        }
        System.out.println("Every seed passed");
    }

    @Test
    void aRoundEndsWithEveryRowThatWasReplicatedBeforeItOnce() {
        for (long seed = 0; seed < Long.getLong("sim.seeds", 300); seed++) {
            assertThat(new Run(seed).run(Set.of()))
                    .as("rounds with seed %d", seed)
                    .isPositive();
        }
    }

    @Test
    void followersCarryRoundsPastAFrozenLeader() {
        assertThat(new Run(1).run(Set.of("b"))).isGreaterThan(3);
    }

    @Test
    void followersAreAskedLaterWhenManyLeadersAreLate() {
        List<Assignment> assignments = IntStream.range(0, 40)
                .mapToObj(index -> List.of("leader" + index, "follower" + index))
                .map(replicas -> new Assignment(1, replicas.getFirst(), 1, replicas, replicas))
                .toList();
        Rounds rounds = new Rounds(new long[assignments.size()]);
        rounds.begin(0);
        List<Rounds.Ask> ofLeaders = rounds.due(assignments, 0, 10);
        assertThat(rounds.due(assignments, 10, 10)).isEmpty();

        ofLeaders.stream().skip(2).forEach(ask -> rounds.take(ask, new Rounds.Answer(ask.after(), true, new byte[0])));
        assertThat(rounds.due(assignments, 10, 10))
                .extracting(ask -> ask.source().node())
                .containsExactly("follower0", "follower1");

        Rounds stuck = new Rounds(new long[assignments.size()]);
        stuck.begin(0);
        assertThat(stuck.due(assignments, 80, 10)).hasSize(2 * assignments.size());
    }

    @Test
    void aRoundThatWaitsForOneLeaderKeepsTakingTheOthersRows() {
        List<Assignment> assignments = Stream.of("a", "b")
                .map(node -> new Assignment(1, node, 1, List.of(node), List.of(node)))
                .toList();
        Rounds rounds = new Rounds(new long[2]);
        rounds.begin(0);
        rounds.take(rounds.due(assignments, 0, 10).getFirst(), new Rounds.Answer(new long[] {5}, true, new byte[0]));
        rounds.poll();
        assertThat(rounds.due(assignments, 1, 10)).isEmpty();

        rounds.refresh();
        rounds.take(rounds.due(assignments, 2, 10).getFirst(), new Rounds.Answer(new long[] {9}, true, new byte[0]));

        assertThat(rounds.positions()).containsExactly(9, 0);
        assertThat(rounds.isOpen()).isTrue();
    }

    @Test
    void aPartitionThatIsRefreshedIntoABatchIsAwaitedAgain() {
        List<Assignment> assignments = Stream.of("a", "b")
                .map(node -> new Assignment(1, node, 1, List.of(node), List.of(node)))
                .toList();
        Rounds rounds = new Rounds(new long[2]);
        rounds.begin(0);
        List<Rounds.Ask> first = rounds.due(assignments, 0, 10);
        rounds.take(first.getFirst(), through(5, true));
        rounds.refresh();
        rounds.take(rounds.due(assignments, 1, 10).getFirst(), through(7, false));
        rounds.take(first.getLast(), through(3, true));
        assertThat(rounds.isOpen()).isTrue();

        rounds.take(rounds.due(assignments, 2, 10).getFirst(), through(9, true));
        assertThat(rounds.isOpen()).isFalse();
        assertThat(rounds.positions()).containsExactly(9, 3);
    }

    @Test
    void aProofFromBeforeABatchDoesNotEndARoundWithinIt() {
        List<String> replicas = List.of("a", "b");
        Rounds rounds = new Rounds(new long[1]);
        rounds.begin(0);
        List<Rounds.Ask> asks = rounds.due(List.of(new Assignment(1, "a", 1, replicas, replicas)), 10, 10);
        rounds.take(asks.getFirst(), through(7, false));
        rounds.take(asks.getLast(), through(0, true));

        assertThat(rounds.isOpen()).isTrue();
    }

    private static Rounds.Answer through(long position, boolean proved) {
        return new Rounds.Answer(new long[] {position}, proved, new byte[0]);
    }

    private static final class Run {
        private final long seed;
        private final Random random;
        private final long[] replicated = new long[PARTITIONS];
        private final long[] held = new long[PARTITIONS];
        private final Rounds rounds = new Rounds(held);
        private final List<Message> network = new ArrayList<>();
        private List<Assignment> assignments;
        private long[] owed = new long[PARTITIONS];
        private int ended;

        Run(long seed) {
            this.seed = seed;
            random = new Random(seed);
            assignments = IntStream.range(0, PARTITIONS).mapToObj(this::place).toList();
        }

        int run(Set<String> frozen) {
            for (long now = 0; now < 4_000; now++) {
                replicated[random.nextInt(PARTITIONS)] += (long) BATCH_ROWS * random.nextInt(3);
                if (random.nextInt(200) == 0) {
                    assignments = new ArrayList<>(assignments);
                    assignments.set(random.nextInt(PARTITIONS), place(random.nextInt(NODES.size())));
                }
                if (!rounds.isOpen()) {
                    owed = replicated.clone();
                    rounds.begin(now);
                } else if (random.nextInt(60) == 0) {
                    rounds.refresh();
                } else if (now % LATE == 0) {
                    rounds.poll();
                }
                rounds.due(assignments, now, LATE).stream()
                        .filter(ask -> !frozen.contains(ask.source().node()))
                        .forEach(ask -> network.add(new Message(ask, null, false)));
                assertThat(network).hasSizeLessThanOrEqualTo(NODES.size() * NODES.size());
                if (!network.isEmpty() && random.nextInt(3) == 0) {
                    deliver(network.remove(random.nextInt(network.size())));
                }
            }
            return ended;
        }

        private void deliver(Message message) {
            Rounds.Ask ask = message.ask();
            if (!message.handled()) {
                network.add(new Message(ask, random.nextInt(10) == 0 ? null : answer(ask), true));
                return;
            }
            if (rounds.take(ask, message.answer())) {
                for (int index = 0; index < ask.partitions().length; index++) {
                    if (message.answer().through()[index] > ask.after()[index]) {
                        assertThat(held[ask.partitions()[index]])
                                .as("rows are added once, seed %d", seed)
                                .isEqualTo(ask.after()[index]);
                        held[ask.partitions()[index]] = message.answer().through()[index];
                    }
                }
            }
            if (!rounds.isOpen()) {
                ended++;
                assertThat(rounds.positions())
                        .as("the cut names the rows, seed %d", seed)
                        .isEqualTo(held);
                assertThat(Arrays.compare(new Cut(1, held, 1, Floors.NONE).min(owed), owed))
                        .as("the cut is fresh, seed %d", seed)
                        .isZero();
                assertThat(Arrays.stream(held))
                        .as("the cut has whole batches, seed %d", seed)
                        .allMatch(position -> position % BATCH_ROWS == 0);
            }
        }

        private Rounds.Answer answer(Rounds.Ask ask) {
            boolean whole = random.nextInt(5) > 0;
            long[] through = new long[ask.partitions().length];
            Arrays.setAll(through, index -> {
                int partition = ask.partitions()[index];
                if (!assignments.get(partition).leader().equals(ask.source().leader()) || random.nextInt(12) == 0) {
                    return Rounds.NOT_GIVEN;
                }
                return whole ? replicated[partition] : random.nextLong(ask.after()[index], replicated[partition] + 1);
            });
            return new Rounds.Answer(through, whole, new byte[0]);
        }

        private Assignment place(int first) {
            List<String> replicas = IntStream.range(first, first + 3)
                    .mapToObj(index -> NODES.get(index % NODES.size()))
                    .toList();
            return new Assignment(1, replicas.getFirst(), 1, replicas, replicas);
        }
    }
}
