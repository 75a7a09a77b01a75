package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.protocol.KeyOwners;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class KeyRouterTest {
    private final NodeHealth health = new NodeHealth();
    private CompletableFuture<KeyOwners> answer = CompletableFuture.completedFuture(
            KeyOwners.of(7, List.of("x", 7L), List.of(List.of("a", "b"), List.of("c", "d"))));
    private int asks;
    private long nowNanos;
    private final KeyRouter router = new KeyRouter(
            _ -> {
                asks++;
                return answer;
            },
            health);

    @Test
    void aFrequentLookupGoesToThoseOfItsKeysOwnersThatAnswer() {
        assertThat(ownersOver(1, 4)).containsOnly("any");
        ownersOver(2, 4);

        assertThat(ownersOver(1, 4)).containsOnly("a", "b");
        assertThat(ownersOver(1, -2)).containsOnly("c", "d");
        assertThat(asks).isEqualTo(2);

        health.silent("a");
        assertThat(ownersOver(1, 4)).containsOnly("b");
        health.silent("b");
        assertThat(ownersOver(1, 4)).containsOnly("any");
    }

    @Test
    void ownersThatCannotBeConfirmedAreForgotten() {
        ownersOver(3, 4);
        answer = CompletableFuture.failedFuture(new IllegalStateException());
        ownersOver(3, 4);

        assertThat(ownersOver(1, 4)).containsOnly("any");
    }

    private Set<String> ownersOver(int seconds, int key) {
        Set<String> owners = new HashSet<>();
        for (int read = 0; read < 100 * seconds; read++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(10);
            String owner = router.ownerFor(Query.of("SELECT * FROM t WHERE a = $1 AND k = $2", "x", key), nowNanos);
            owners.add(owner == null ? "any" : owner);
        }
        return owners;
    }
}
