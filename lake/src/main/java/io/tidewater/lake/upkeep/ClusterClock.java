package io.tidewater.lake.upkeep;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the wall clocks of several nodes, so that no single one can make rows or a dropped table expire. */
public final class ClusterClock {
    private static final int MAX_ASKED = 5;
    private static final long TIMEOUT_MILLIS = 2_000;

    record Reading(long millis) {}

    private static final Method<Empty, Reading> READ = Method.of(
                    330, "lake.clock", Method.Lane.CONTROL, Empty.class, Reading.class)
            .withDetours();

    private ClusterClock() {}

    public static void serve(Peers peers) {
        peers.serve(READ, (_, _) -> CompletableFuture.completedFuture(new Reading(System.currentTimeMillis())));
    }

    /** A time that a majority of the members have reached, or of five of them. It blocks. */
    static long agreedMillis(Peers peers, Cluster cluster) {
        List<Member> asked = chosen(cluster).toList();
        List<Long> answers = read(peers, asked);
        if (answers.size() <= asked.size() / 2) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Retention needs the clocks of a majority, and only %s of %s nodes answer"
                            .formatted(answers.size(), asked.size()));
        }
        return Retention.agreedMillis(answers, asked.size());
    }

    /** See {@link io.tidewater.spi.lake.Catalog#nowMillis}. */
    public static OptionalLong nowMillis(Peers peers, Cluster cluster) {
        List<Member> asked = chosen(cluster).toList();
        return notPassed(
                read(
                        peers,
                        asked.stream()
                                .filter(member -> member.state().isRunning())
                                .toList()),
                asked.size());
    }

    /** The earliest time that a majority of {@code asked} clocks are known not to have passed. */
    static OptionalLong notPassed(List<Long> answers, int asked) {
        return answers.stream()
                .mapToLong(Long::longValue)
                .sorted()
                .skip(asked / 2)
                .findFirst();
    }

    private static Stream<Member> chosen(Cluster cluster) {
        return cluster.state().members().values().stream()
                .filter(member -> member.state() != Member.State.GONE)
                .sorted(Comparator.comparing(Member::state).thenComparing(Member::id))
                .limit(MAX_ASKED);
    }

    private static List<Long> read(Peers peers, List<Member> members) {
        List<CompletableFuture<Optional<Long>>> asked = members.stream()
                .map(member -> peers.call(member.id(), READ, Empty.VALUE, TIMEOUT_MILLIS)
                        .handle((reading, _) -> Optional.ofNullable(reading).map(Reading::millis)))
                .toList();
        return asked.stream().flatMap(answer -> answer.join().stream()).toList();
    }
}
