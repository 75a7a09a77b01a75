package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendingTest {
    private static final int NODES = 50;

    private final List<Rounds.Ask> asks = IntStream.range(0, NODES)
            .mapToObj(node -> new Rounds.Ask(1, new Rounds.Source("n" + node, "n" + node), new int[0], new long[0]))
            .toList();

    @Test
    void seldomSendersShareSevenHubsAndBusyOnesSpreadOverAllNodes() {
        Set<String> shared = new HashSet<>();
        Set<String> spread = new HashSet<>();
        for (int node = 0; node < NODES; node++) {
            Routes routes = routes(node, _ -> false);
            shared.addAll(hubsOf(new Sending(routes, routes.nextRow(false)).begin(asks, 0)));
            Set<String> own = hubsOf(new Sending(routes, routes.nextRow(true)).begin(asks, 0));
            assertThat(own).hasSize(7).contains("n" + node);
            spread.addAll(own);
        }
        assertThat(shared).hasSize(7);
        assertThat(spread).hasSize(NODES);
    }

    @Test
    void aNodeThatIsDownIsNoHub() {
        assertThat(new Sending(routes(1, node -> node % 3 == 0), 0).begin(asks, 0))
                .noneMatch(leg -> Integer.parseInt(leg.hub().substring(1)) % 3 == 0);
    }

    @Test
    void aSilentHubIsPassedOnlyOnceMostHaveAnsweredAndIsThenAvoided() {
        Routes routes = routes(0, _ -> false);
        Sending sending = new Sending(routes, 0);
        List<Sending.Leg> legs = sending.begin(asks, 0);
        String frozen = legs.getFirst().hub();
        assertThat(sending.passSilentHubs(1)).as("all are slow").isEmpty();

        legs.stream().filter(leg -> !leg.hub().equals(frozen)).forEach(sending::answered);
        List<Sending.Leg> again = sending.passSilentHubs(2);

        assertThat(hubsOf(again)).hasSize(1).doesNotContain(frozen);
        assertThat(again).isNotEmpty().allMatch(sending::answered);
        assertThat(legs).as("late copies").noneMatch(sending::answered);
        assertThat(hubsOf(new Sending(routes, 0).begin(asks, 3))).doesNotContain(frozen);
    }

    @Test
    void everyQuestionHasOneOutcomeHoweverItsCopiesFare() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Sending sending = new Sending(routes(0, _ -> false), 0);
            List<Sending.Leg> flying = new ArrayList<>(sending.begin(asks, 0));
            List<Rounds.Ask> outcomes = new ArrayList<>();
            for (long now = 0; !flying.isEmpty(); now++) {
                Sending.Leg leg = flying.remove(random.nextInt(flying.size()));
                if (random.nextBoolean()) {
                    List<Sending.Leg> instead = sending.failed(leg, now);
                    if (instead == null) {
                        outcomes.add(leg.ask());
                    } else {
                        flying.addAll(instead);
                    }
                } else if (sending.answered(leg)) {
                    outcomes.add(leg.ask());
                }
                flying.addAll(random.nextInt(4) == 0 ? sending.passSilentHubs(now) : List.of());
            }
            assertThat(outcomes).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(asks);
            assertThat(sending.awaitsHubs()).isFalse();
        }
    }

    private static Routes routes(int self, IntPredicate down) {
        return new Routes("n" + self).among(OwnersTest.cluster(NODES, down).members());
    }

    private static Set<String> hubsOf(List<Sending.Leg> legs) {
        return new HashSet<>(legs.stream().map(Sending.Leg::hub).toList());
    }
}
