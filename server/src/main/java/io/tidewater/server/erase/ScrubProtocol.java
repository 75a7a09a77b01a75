package io.tidewater.server.erase;

import io.tidewater.core.Deadline;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.table.Edit;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a table's committer asks of every node, and what any node asks of it. Each call can be repeated. */
final class ScrubProtocol {
    /** In place of an ERASE, for all of a purged table. */
    static final int PURGE = Integer.MAX_VALUE;

    private static final long TIMEOUT_MILLIS = 5_000;
    private static final int MAX_NAMED = 5;

    enum Step {
        /** No statement runs that has not heard of the ERASE. */
        DRAIN,
        /** Nothing runs that could write its rows to a file again. */
        SETTLE,
        /** No file has them. */
        SCRUB,
        /** Nor has a second copy that it took of another node's cached file, before that one was scrubbed. */
        UNCACHE,
        /** Only an edit leaves a reason for it. The table's committer has deleted the objects that no version needs. The request's number only tells passes apart. */
        @Since(Edit.LEVEL)
        STRAYS
    }

    /** @param erasure the schema version that the latest of the ERASEs made */
    record Request(Step step, long tableId, int erasure) {}

    /** @param waitingFor empty if the step is done */
    record Reply(String waitingFor) {}

    static final Method<Request, Reply> TAKE_STEP = Method.of(
                    860, "erase.step", Method.Lane.BULK, Request.class, Reply.class)
            .withDetours();

    /** For a table's ID, what its ERASEs wait for. */
    static final Method<Long, Reply> EXPLAIN = Method.of(
                    861, "erase.explain", Method.Lane.BULK, Long.class, Reply.class)
            .withDetours();

    private ScrubProtocol() {}

    /** Those whose disks may still be read. */
    static Stream<Member> holders(ClusterState state) {
        return state.members().values().stream().filter(member -> member.state() != Member.State.GONE);
    }

    /** Blocks. By node, what those that have not taken the step wait for. */
    static SortedMap<String, String> ask(Peers peers, Stream<Member> members, Request request) {
        Map<String, CompletableFuture<String>> calls = members.collect(Collectors.toMap(
                Member::id,
                member -> member.state().isRunning()
                        ? peers.call(member.id(), TAKE_STEP, request, TIMEOUT_MILLIS)
                                .handle((reply, failure) -> failure == null
                                        ? reply.waitingFor()
                                        : "answer (%s)"
                                                .formatted(TidewaterException.from(failure)
                                                        .getMessage()))
                        : CompletableFuture.completedFuture("come back, or be declared gone")));
        SortedMap<String, String> waiting = new TreeMap<>();
        calls.forEach((node, call) -> waiting.put(node, Deadline.awaitWithoutLimit(call)));
        waiting.values().removeIf(String::isEmpty);
        return waiting;
    }

    /** It follows "waiting for", and is empty if no node waits. */
    static String describe(Map<String, String> waiting) {
        return waiting.entrySet().stream()
                .limit(MAX_NAMED)
                .map(node -> "node %s to %s".formatted(node.getKey(), node.getValue()))
                .collect(Collectors.joining("; ", "", waiting.size() > MAX_NAMED ? "; and more nodes" : ""));
    }
}
