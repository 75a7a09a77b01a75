package io.tidewater.control.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this node's store enforces conditional writes, and that it is the others' store. The node writes a probe,
 * and a majority of the voters must read it. Any two majorities share a voter, so all nodes with a proof share a store.
 * One thread uses it, and calls block.
 */
final class StoreProof {
    private static final Method<Long, Boolean> WITNESS =
            Method.of(120, "read a probe", Method.Lane.CONTROL, Long.class, Boolean.class);

    private static final long REQUEST_MILLIS = 10_000;
    /** A refusal looks like a lost request, so each forbidden write is tried more than once. */
    private static final int FORBIDDEN_ROUNDS = 2;

    private static final byte[] FIRST = "first".getBytes(US_ASCII);
    private static final byte[] SECOND = "second".getBytes(US_ASCII);
    private static final byte[] FORBIDDEN = "forbidden".getBytes(US_ASCII);

    private final ObjectStore store;
    private final Peers peers;
    private final List<String> voters;

    private @Nullable Long probe;

    StoreProof(ObjectStore store, Peers peers, List<String> voters) {
        this.store = store;
        this.peers = peers;
        this.voters = voters;
        peers.serve(
                WITNESS,
                (nonce, _) -> CompletableFuture.supplyAsync(
                        () -> store.get(keyOf(nonce), soon()).isPresent(), Thread::startVirtualThread));
    }

    /** Fails with UNAVAILABLE if it cannot tell yet, and with INVALID_REQUEST if the store is wrong. Repeat it after either. */
    void require() {
        long nonce = probe == null ? writeProbe() : probe;
        probe = nonce;
        requireWitnesses(nonce);
        discard(nonce);
    }

    private long writeProbe() {
        long nonce = ThreadLocalRandom.current().nextLong();
        try {
            requireConditions(keyOf(nonce));
            return nonce;
        } catch (TidewaterException e) {
            discard(nonce);
            throw e;
        }
    }

    private void requireConditions(String key) {
        String outdated = taken(store.putIf(key, FIRST, null, soon()));
        taken(store.putIf(key, SECOND, outdated, soon()));
        for (int round = 0; round < FORBIDDEN_ROUNDS; round++) {
            store.putIf(key, FORBIDDEN, outdated, soon());
            store.putIf(key, FORBIDDEN, null, soon());
        }
        if (store.get(key, soon())
                .filter(found -> Arrays.equals(found.bytes(), SECOND))
                .isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s does not enforce If-Match and If-None-Match on PUT, so it would lose durable rows"
                            .formatted(store.address()));
        }
    }

    private String taken(Optional<String> etag) {
        return etag.orElseThrow(() -> new TidewaterException(
                ErrorCode.UNAVAILABLE, "%s did not take a conditional PUT".formatted(store.address())));
    }

    private void requireWitnesses(long nonce) {
        Map<String, Boolean> answers = new TreeMap<>();
        CompletableFuture<Void> majority = new CompletableFuture<>();
        CompletableFuture<?>[] calls = voters.stream()
                .map(voter -> peers.call(voter, WITNESS, nonce, REQUEST_MILLIS).thenAccept(seen -> {
                    synchronized (answers) {
                        answers.put(voter, seen);
                        if (answering(true, answers).size() > voters.size() / 2) {
                            majority.complete(null);
                        }
                    }
                }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture<String> trouble = CompletableFuture.allOf(calls)
                .handle((_, failure) -> failure == null
                        ? ""
                        : ": " + TidewaterException.from(failure).getMessage());
        Deadline.afterMillis(2 * REQUEST_MILLIS).await(CompletableFuture.anyOf(majority, trouble));
        if (majority.isDone()) {
            return;
        }
        List<String> blind = answering(false, answers);
        if (blind.isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "most voters must be up, and read what this node wrote to the store" + trouble.join());
        }
        throw new TidewaterException(
                ErrorCode.INVALID_REQUEST,
                "voters %s do not see what this node wrote to %s; compare store.url, store.bucket and store.prefix"
                        .formatted(String.join(", ", blind), store.address()));
    }

    private static List<String> answering(boolean seen, Map<String, Boolean> answers) {
        return answers.keySet().stream()
                .filter(voter -> Objects.equals(answers.get(voter), seen))
                .toList();
    }

    private void discard(long nonce) {
        Thread.startVirtualThread(() -> {
            try {
                store.delete(List.of(keyOf(nonce)), soon());
            } catch (TidewaterException _) {
                // Nothing reads a probe that is left behind.
            }
        });
    }

    private static String keyOf(long nonce) {
        return "cluster/probes/%016x".formatted(nonce);
    }

    private static Deadline soon() {
        return Deadline.afterMillis(REQUEST_MILLIS);
    }
}
