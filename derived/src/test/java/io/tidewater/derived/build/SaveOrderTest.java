package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.EmptyPieces;
import io.tidewater.derived.store.Manifest;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaders move and nodes die while the store is down. Afterwards, no pieces may wait for each other to be saved. */
class SaveOrderTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d");
    private static final int PARTITIONS = 12;

    @Test
    void allPiecesOfAnOutageCanBeSavedWithoutMakingAnyAgain() {
        assertThat(IntStream.range(0, 500).filter(seed -> !new Outage(seed).canBeSaved()))
                .isEmpty();
    }

    private static final class Outage {
        private final SplittableRandom random;
        private final Map<String, DerivationState> states = new TreeMap<>();
        private final List<Assignment> assignments = new ArrayList<>();
        private final long[] ends = new long[PARTITIONS];

        Outage(int seed) {
            random = new SplittableRandom(seed);
            for (int partition = 0; partition < PARTITIONS; partition++) {
                assignments.add(assign(partition, 1, ""));
                ends[partition] = Position.of(1, 0);
            }
            NODES.forEach(this::start);
            for (int round = 0; round < 8; round++) {
                write();
                String killed = random.nextInt(4) == 0 ? anyNode() : "";
                moveLeaders(killed);
                if (!killed.isEmpty()) {
                    start(killed);
                }
                states.values().forEach(state -> state.follow(assignments, 1));
                write();
                states.values().stream().filter(_ -> random.nextBoolean()).forEach(Outage::fill);
            }
            write();
            states.values().forEach(Outage::fill);
            states.values().forEach(Outage::mergeAll);
        }

        boolean canBeSaved() {
            long[] boundary = new long[PARTITIONS];
            for (long[] before = null; !Arrays.equals(before, boundary); ) {
                before = boundary.clone();
                for (DerivationState state : states.values()) {
                    List<UnsavedChain.Link> unsaved = state.links().stream()
                            .filter(link -> !link.piece().ranges().liesWithin(boundary))
                            .toList();
                    PositionRanges saved = UnsavedChain.rangesOf(UnsavedChain.followingOn(unsaved, boundary));
                    IntStream.range(0, saved.size()).forEach(at -> boundary[saved.partition(at)] = saved.through(at));
                }
            }
            return Arrays.equals(boundary, ends);
        }

        private void start(String node) {
            DerivationState state = new DerivationState(node, new long[PARTITIONS], Runnable::run);
            state.follow(assignments, 1);
            state.learn(Manifest.empty(PARTITIONS));
            states.put(node, state);
        }

        private void moveLeaders(String killed) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                Assignment old = assignments.get(partition);
                if (old.leader().equals(killed) || random.nextInt(5) == 0) {
                    assignments.set(partition, assign(partition, old.epoch() + 1, killed));
                    ends[partition] = Position.of(old.epoch() + 1, 0);
                }
            }
        }

        /** Each node takes two steps, and asks for handoffs until it has heard of all. */
        private void write() {
            for (int step = 0; step < 2; step++) {
                Arrays.setAll(ends, partition -> ends[partition] + 10);
                states.forEach((node, state) -> {
                    long[] mark = new long[PARTITIONS];
                    Arrays.setAll(mark, at -> assignments.get(at).leader().equals(node) ? ends[at] : -1);
                    if (!state.slice(mark).isEmpty()) {
                        state.append(EmptyPieces.of(state.slice(mark)), false, 0);
                    }
                    state.pass(mark);
                    Map<String, Map<Integer, Integer>> inquiries = state.inquiries();
                    List<Handoff> heard = new ArrayList<>();
                    inquiries.forEach(
                            (holder, epochs) -> heard.addAll(states.get(holder).giveHandoff(epochs, node)));
                    state.takeHandoffs(heard.stream().distinct().toList(), inquiries.values(), Set.of());
                    state.doubts()
                            .values()
                            .forEach(ranges -> state.prove(
                                    ranges,
                                    IntStream.range(0, ranges.size())
                                            .map(at -> assignments
                                                    .get(ranges.partition(at))
                                                    .epoch())
                                            .toArray()));
                });
            }
        }

        private static void fill(DerivationState state) {
            while (!state.gapsToFill().isEmpty()) {
                state.append(EmptyPieces.of(state.byGroup(state.gapsToFill()).getFirst()), true, 0);
            }
        }

        private static void mergeAll(DerivationState state) {
            state.links().stream()
                    .collect(Collectors.groupingBy(UnsavedChain.Link::series))
                    .values()
                    .forEach(run -> state.replace(run, EmptyPieces.of(UnsavedChain.rangesOf(run))));
        }

        private Assignment assign(int partition, int epoch, String killed) {
            List<String> replicas = NODES.stream()
                    .filter(node -> NODES.indexOf(node) != partition % NODES.size())
                    .toList();
            List<String> alive =
                    replicas.stream().filter(node -> !node.equals(killed)).toList();
            return new Assignment(epoch, alive.get(random.nextInt(alive.size())), 1, replicas, replicas);
        }

        private String anyNode() {
            return NODES.get(random.nextInt(NODES.size()));
        }
    }
}
