package io.tidewater.spi.cluster;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Asks the running voters whether their store has what this node has just written to its own. Nothing else tells the cluster's
 * store from an up-to-date copy. This node counts for its own store, and one that is silent or cannot tell does not count,
 * so a poll needs no quorum. One thread uses it.
 */
public final class StorePoll {
    public enum Sight {
        SEEN,
        UNSEEN,
        UNKNOWN
    }

    record Upload(String key) {}

    private static final Method<Upload, Reply> UPLOAD =
            Method.of(125, "look for an upload", Method.Lane.CONTROL, Upload.class, Reply.class);

    public record Reply(Sight sight) {}

    /** With fewer voters running, other members make up this number. */
    private static final int MIN_ASKED = 3;

    private static final long LOOK_MILLIS = 5_000;
    private static final long SILENT_MILLIS = 2_000;
    private static final long PROBE_MILLIS = 100;

    private final NodeContext node;
    private final Map<String, CompletableFuture<Reply>> calls = new HashMap<>();

    private StorePoll(NodeContext node) {
        this.node = node;
    }

    public static void serveUploads(Peers peers, ObjectStore store, Cluster cluster) {
        peers.serve(
                UPLOAD,
                (upload, _) -> reply(store, () -> {
                    Deadline deadline = lookDeadline();
                    if (store.absent(List.of(upload.key()), deadline.remainingMillis())
                            .isEmpty()) {
                        return Sight.SEEN;
                    }
                    deadline.await(cluster.confirmStore(deadline));
                    return Sight.UNSEEN;
                }));
    }

    /** Runs a look that blocks, unless the store is down. One that fails counts as {@link Sight#UNKNOWN}. */
    public static CompletableFuture<Reply> reply(ObjectStore store, Supplier<Sight> look) {
        return CompletableFuture.supplyAsync(
                () -> new Reply(store.isKnownDown() ? Sight.UNKNOWN : look.get()), Thread::startVirtualThread);
    }

    public static Deadline lookDeadline() {
        return Deadline.afterMillis(LOOK_MILLIS);
    }

    public static StorePoll ofUpload(NodeContext node, Cluster cluster, String key) {
        return start(node, cluster, UPLOAD, new Upload(key));
    }

    /** It does not block. */
    public static <Q> StorePoll start(NodeContext node, Cluster cluster, Method<Q, Reply> method, Q question) {
        List<Member> running = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning())
                .toList();
        StorePoll poll = new StorePoll(node);
        running.stream()
                .sorted(Comparator.comparing((Member member) -> !isVoter(member))
                        .thenComparing(Member::id))
                .limit(Math.max(
                        MIN_ASKED, running.stream().filter(StorePoll::isVoter).count()))
                .map(Member::id)
                .filter(id -> !id.equals(node.nodeId()))
                .forEach(id -> poll.calls.put(id, node.peers().call(id, method, question, LOOK_MILLIS)));
        return poll;
    }

    private static boolean isVoter(Member member) {
        return member.roles().contains(Member.Role.CONTROLLER);
    }

    /** Blocks, and fails with UNAVAILABLE unless more nodes see it than do not. */
    public void require() {
        if (margin() <= 0) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Nodes %s do not see what this node writes to the store. Does one of them, or this one, reach a copy of it?"
                            .formatted(String.join(", ", saying(Sight.UNSEEN))));
        }
    }

    /** Blocks until the outcome is settled. It is positive if more nodes see it than do not, and 0 for a tie. */
    public int margin() {
        for (boolean hasWaited = false; ; hasWaited = true) {
            boolean probes = hasWaited;
            // Taken before the count, so that an answer in between is not missed.
            CompletableFuture<?>[] awaited = calls.entrySet().stream()
                    .filter(call -> !call.getValue().isDone()
                            && !(probes && node.peers().silentMillis(call.getKey()) > SILENT_MILLIS))
                    .map(Map.Entry::getValue)
                    .toArray(CompletableFuture[]::new);
            int margin = 1 + saying(Sight.SEEN).size() - saying(Sight.UNSEEN).size();
            if (awaited.length == 0 || margin > awaited.length) {
                return margin;
            }
            try {
                Deadline.afterMillis(PROBE_MILLIS).await(CompletableFuture.anyOf(awaited));
            } catch (TidewaterException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    /** Whether any other node has seen it so far. */
    public boolean isSeconded() {
        return !saying(Sight.SEEN).isEmpty();
    }

    private List<String> saying(Sight sight) {
        return calls.entrySet().stream()
                .filter(call -> call.getValue().state() == Future.State.SUCCESS
                        && call.getValue().resultNow().sight() == sight)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
