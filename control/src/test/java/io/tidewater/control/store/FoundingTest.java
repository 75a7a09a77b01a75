package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Restores by voters that run where the record has them, on a clock that the test moves. */
class FoundingTest {
    private static final Map<String, String> VOTERS = Map.of("n1", "127.0.0.1:1");
    private static final Map<String, String> PLACES = Map.of("n1", "boot/namespace/127.0.0.1:1");

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final RecordStore records = new RecordStore(store);
    private final Random random = new Random(1);
    private long nowMillis;

    /** A known issue: a leader should go on from where the last one got to. */
    @Test
    void expectedFailureOfARestoreWhoseLeadersEachLastFifteenSeconds() {
        records.replace(
                records.read(), ClusterRecord.NONE.leap(1).ownedBy(7, VOTERS).keptAt(PLACES));

        for (int term = 0; term < 5; term++) {
            assertThat(leadFor(15_000)).isEqualTo(Founding.Status.WAITING);
        }

        assertThat(leadFor(20_000)).isEqualTo(Founding.Status.READY);
    }

    private Founding.Status leadFor(long millis) {
        RecordKeeper.Surroundings around = new RecordKeeper.Surroundings(
                store,
                () -> null,
                leaderOfEmptyNodes(),
                VOTERS,
                new RecordKeeper.Times(DefinitionsLease.WAIT_OUT_MILLIS),
                () -> nowMillis,
                InstantSource.system(),
                random);
        Founding attempt = new Founding(around, records.read(), random.nextLong(1, Long.MAX_VALUE), null);
        Founding.Status status = Founding.Status.WAITING;
        for (long end = nowMillis + millis; nowMillis < end && status == Founding.Status.WAITING; ) {
            status = attempt.step();
            nowMillis += Founding.POLL_MILLIS;
        }
        return status;
    }

    private RecordKeeper.Leader leaderOfEmptyNodes() {
        InvocationHandler answers = (_, method, arguments) -> switch (method.getName()) {
            case "places" -> PLACES;
            case "prepareFounding" -> arguments[1] == null ? ((ClusterRecord) arguments[0]).incarnation() + 1 : 0L;
            default -> throw new AssertionError(method);
        };
        return (RecordKeeper.Leader) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RecordKeeper.Leader.class}, answers);
    }
}
