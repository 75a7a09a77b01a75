package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restores by voters that run where the record has them, on a clock that the test moves. */
class ClusterBootstrapTest {
    private static final Map<String, String> VOTERS = Map.of("n1", "127.0.0.1:1");
    private static final Map<String, String> PLACES = Map.of("n1", "boot/namespace/127.0.0.1:1");
    private static final RecordKeeper.Times TIMES = new RecordKeeper.Times(DefinitionsLease.WAIT_OUT_MILLIS);
    private static final long WHOLE_MILLIS = TIMES.claimMillis() + TIMES.outlastMillis();

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final RecordStore records = new RecordStore(store);
    private final Random random = new Random(1);
    private long nowMillis;
    private Map<String, String> places = PLACES;

    private final List<PendingIncarnation> answering = new ArrayList<>();

    @BeforeEach
    void loseTheCluster() {
        records.replace(
                records.read(), ClusterRecord.NONE.leap(1).ownedBy(7, VOTERS).keptAt(PLACES));
    }

    @Test
    void leadersThatEachLastSixSecondsWaitAsLongAsOneWould() {
        for (int term = 0; term < 3; term++) {
            assertThat(run(elect(), 6_000)).isEqualTo(ClusterBootstrap.Status.WAITING);
        }

        assertThat(run(elect(), 6_000)).isEqualTo(ClusterBootstrap.Status.READY);
        assertThat(nowMillis).isGreaterThanOrEqualTo(WHOLE_MILLIS);
    }

    @Test
    void anIncarnationThatMayHaveStartedIsWaitedOutInFull() {
        assertThat(run(elect(), 20_000)).isEqualTo(ClusterBootstrap.Status.READY);

        assertWaitsInFull();
    }

    @Test
    void anIncarnationWhoseWriterIsSilentIsWaitedOutInFull() {
        run(elect(), 15_000);
        answering.clear();

        assertWaitsInFull();
    }

    @Test
    void aLeaderThatHasGivenItsIncarnationUpDoesNotStartIt() {
        ClusterBootstrap deposed = elect();
        run(deposed, 15_000);

        elect();

        assertThat(run(deposed, 20_000)).isEqualTo(ClusterBootstrap.Status.OVERTAKEN);
    }

    @Test
    void aWriterThatIsSilentAtTheElectionIsAskedAgainWhenItIsBack() {
        run(elect(), 15_000);
        PendingIncarnation writer = answering.removeFirst();
        places = Map.of();
        ClusterBootstrap next = elect();
        assertThat(run(next, 2_000)).isEqualTo(ClusterBootstrap.Status.WAITING);

        answering.add(writer);
        places = PLACES;

        assertThat(run(next, 2_000)).isEqualTo(ClusterBootstrap.Status.READY);
        assertThat(nowMillis).isGreaterThanOrEqualTo(WHOLE_MILLIS);
    }

    @Test
    void aBackupsRestoreOnSeveralMachinesGoesOnAfterAnElection() {
        beginToRestoreABackupOnSeveralMachines();

        assertThat(run(elect(), WHOLE_MILLIS)).isEqualTo(ClusterBootstrap.Status.READY);
        assertThat(nowMillis).isGreaterThanOrEqualTo(WHOLE_MILLIS);
    }

    @Test
    void otherVotersNeedAnOperatorSinceAnIncarnationMayHaveStartedElsewhere() {
        assertThat(run(beginToRestoreABackupOnSeveralMachines(), WHOLE_MILLIS))
                .isEqualTo(ClusterBootstrap.Status.READY);
        answering.clear();

        assertWaitsForAnOperator();
    }

    @Test
    void aBackupsRestoreOnSeveralMachinesOutlivesItsLeader() {
        answering.add(new PendingIncarnation(() -> nowMillis));
        beginToRestoreABackupOnSeveralMachines();
        answering.removeLast();

        assertWaitsInFull();
    }

    @Test
    void aFirstStartOnSeveralMachinesOutlivesALeaderThatWasAboutToServe() {
        places = Map.of("n1", "");
        store.delete(List.of(RecordStore.KEY), Deadline.afterMillis(10_000));
        answering.add(new PendingIncarnation(() -> nowMillis));
        assertThat(run(elect(), 1_000)).isEqualTo(ClusterBootstrap.Status.READY);
        answering.removeLast();

        assertWaitsInFull();
    }

    @Test
    void itsOwnVotersNeedAnOperatorOnceAnIncarnationHasServed() {
        run(beginToRestoreABackupOnSeveralMachines(), WHOLE_MILLIS);
        records.replace(records.read(), records.read().record().ownedBy(8, VOTERS));

        assertWaitsForAnOperator();
    }

    /** The store vouches for no places there. */
    private ClusterBootstrap beginToRestoreABackupOnSeveralMachines() {
        places = Map.of("n1", "");
        records.replace(records.read(), records.read().record().planted(8, Instant.now()));
        ClusterBootstrap first = elect();
        assertThat(run(first, 8_000)).isEqualTo(ClusterBootstrap.Status.WAITING);
        assertThat(records.read().record().isPlanted()).isFalse();
        return first;
    }

    private void assertWaitsForAnOperator() {
        RecordStore.Stored before = records.read();
        assertThat(run(elect(), 3 * WHOLE_MILLIS)).isEqualTo(ClusterBootstrap.Status.WAITING);
        assertThat(records.read()).isEqualTo(before);
    }

    private void assertWaitsInFull() {
        ClusterBootstrap next = elect();
        assertThat(run(next, WHOLE_MILLIS)).isEqualTo(ClusterBootstrap.Status.WAITING);
        assertThat(run(next, 1_000)).isEqualTo(ClusterBootstrap.Status.READY);
    }

    private ClusterBootstrap elect() {
        PendingIncarnation own = new PendingIncarnation(() -> nowMillis);
        answering.add(own);
        RecordKeeper.Dependencies around = new RecordKeeper.Dependencies(
                store,
                () -> null,
                leaderOfEmptyNodes(),
                VOTERS,
                Build.STABLE_LEVEL,
                TIMES,
                own,
                new Answering(),
                () -> nowMillis,
                InstantSource.system(),
                random);
        return new ClusterBootstrap(around, records.read(), random.nextLong(1, Long.MAX_VALUE), null);
    }

    private final class Answering implements PendingIncarnation.Voters {
        @Override
        public void announce(PendingIncarnation.Id raise) {
            answering.forEach(voter -> voter.witness(raise));
        }

        @Override
        public boolean haveWitnessed(PendingIncarnation.Id raise) {
            return answering.stream().anyMatch(voter -> voter.hasWitnessed(raise));
        }

        @Override
        public OptionalLong askToGiveUp(PendingIncarnation.Id raise) {
            return answering.stream()
                    .flatMapToLong(voter -> voter.giveUp(raise).stream())
                    .findFirst();
        }
    }

    private ClusterBootstrap.Status run(ClusterBootstrap attempt, long millis) {
        ClusterBootstrap.Status status = ClusterBootstrap.Status.WAITING;
        for (long end = nowMillis + millis; nowMillis < end && status == ClusterBootstrap.Status.WAITING; ) {
            status = attempt.step();
            nowMillis += ClusterBootstrap.POLL_MILLIS;
        }
        return status;
    }

    private RecordKeeper.Leader leaderOfEmptyNodes() {
        InvocationHandler answers = (_, method, arguments) -> switch (method.getName()) {
            case "places" -> places;
            case "prepareBootstrap" -> arguments[1] == null ? ((ClusterRecord) arguments[0]).incarnation() + 1 : 0L;
            default -> throw new AssertionError(method);
        };
        return (RecordKeeper.Leader) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RecordKeeper.Leader.class}, answers);
    }
}
