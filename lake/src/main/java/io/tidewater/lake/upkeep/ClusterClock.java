package io.tidewater.lake.upkeep;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Reads the wall clocks of several nodes, so that no single one can make rows, a dropped table or an outside reader's files expire. */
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
        List<Long> answers = read(peers, asked, asked.size());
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
        return notPassed(read(peers, running(asked), asked.size()), asked.size());
    }

    /** The leases that a majority of the clocks have not ended. It blocks. */
    public static List<ReaderLeases.Lease> running(
            ReaderLeases leases, long retentionMillis, Peers peers, Cluster cluster) {
        if (leases.all().isEmpty()) {
            return List.of();
        }
        List<Member> asked = chosen(cluster).toList();
        return leases.running(read(peers, asked, asked.size()), asked.size() / 2 + 1, retentionMillis);
    }

    /** The first clocks to answer, which include a right one if they are a majority. A silent minority does not delay it. It blocks. */
    public static List<Long> firstMajority(Peers peers, Cluster cluster) {
        List<Member> asked = chosen(cluster).toList();
        return read(peers, running(asked), asked.size() / 2 + 1);
    }

    /** Empty unless a majority answers. It blocks. */
    static Optional<TableUpdate.RotateSnapshots> rotation(Peers peers, Cluster cluster) {
        List<Member> asked = chosen(cluster).toList();
        List<Long> answers = read(peers, running(asked), asked.size());
        return notPassed(answers, asked.size()).stream()
                .mapToObj(latest ->
                        new TableUpdate.RotateSnapshots(Retention.agreedMillis(answers, asked.size()), latest))
                .findFirst();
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

    private static List<Member> running(List<Member> members) {
        return members.stream().filter(member -> member.state().isRunning()).toList();
    }

    /** It ends once it has enough answers, or every call has ended. */
    private static List<Long> read(Peers peers, List<Member> members, int enough) {
        Queue<Long> answers = new ConcurrentLinkedQueue<>();
        CompletableFuture<Void> hasEnough = new CompletableFuture<>();
        CompletableFuture<?>[] calls = members.stream()
                .map(member -> peers.call(member.id(), READ, Empty.VALUE, TIMEOUT_MILLIS)
                        .thenAccept(reading -> {
                            answers.add(reading.millis());
                            if (answers.size() >= enough) {
                                hasEnough.complete(null);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(hasEnough, CompletableFuture.allOf(calls).exceptionally(_ -> null))
                .join();
        return List.copyOf(answers);
    }
}
