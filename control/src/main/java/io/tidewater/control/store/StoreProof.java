package io.tidewater.control.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this node's object store enforces conditional writes, and that it is the same store as the other nodes'.
 * The node writes a probe, a majority of the voters must read it, and the node must read the receipts that they then
 * write. A copy of a store carries objects only one way, so it cannot pass both steps. One thread uses it, and calls
 * block.
 *
 * <p>Any two majorities share a voter, so all nodes with a proof share a store. A voter can be given another store, so
 * a proof lasts only while most voters have the settings that it was made with. For the same reason any two nodes with
 * a valid proof know a common address of the store, and only such nodes talk to each other.
 */
final class StoreProof {
    record Question(long probe, boolean wantsReceipt) {}

    /**
     * Whether a voter sees a probe in the store at this address.
     *
     * @param receipt the nonce of what it has written there since, or {@link #NO_PROBE}
     * @param provedNames all the addresses that the voter knows for that store, or none while it has no proof of its own
     */
    record ProbeResult(boolean seen, long receipt, String storeAddress, Set<String> provedNames) {}

    private static final Method<Question, ProbeResult> READ_PROBE = Method.of(
                    120, "read a probe", Method.Lane.CONTROL, Question.class, ProbeResult.class)
            .openTo(Method.Reach.ALL);

    /** In place of a probe, it asks for the address alone, which needs no store. */
    private static final long NO_PROBE = 0;

    private static final long ADDRESS_MILLIS = 2_000;
    private static final long REQUEST_MILLIS = 10_000;
    /** A refusal looks like a lost request, so each forbidden write is tried more than once. */
    private static final int FORBIDDEN_ROUNDS = 2;

    private static final byte[] FIRST = "first".getBytes(US_ASCII);
    private static final byte[] SECOND = "second".getBytes(US_ASCII);
    private static final byte[] FORBIDDEN = "forbidden".getBytes(US_ASCII);

    private final ObjectStore store;
    private final Peers peers;
    private final List<String> voters;
    private final BooleanSupplier isProved;

    /** By voter, the address under which it has been seen to have this node's store. */
    private final Map<String, String> aliases = new ConcurrentHashMap<>();

    /** Kept while the node waits for voters, so that waiting costs no writes. */
    private @Nullable Long probe;

    StoreProof(
            ObjectStore store,
            Peers peers,
            List<String> voters,
            Map<String, String> knownAliases,
            BooleanSupplier isProved) {
        aliases.putAll(knownAliases);
        this.store = store;
        this.peers = peers;
        this.voters = voters;
        this.isProved = isProved;
        nameStore();
        peers.serve(
                READ_PROBE,
                (question, _) -> CompletableFuture.supplyAsync(() -> readProbe(question), Thread::startVirtualThread));
    }

    private ProbeResult readProbe(Question question) {
        boolean seen = sees(question.probe());
        long receipt = NO_PROBE;
        if (seen && question.wantsReceipt()) {
            receipt = newNonce();
            store.put(keyOf(receipt), FIRST, soon());
        }
        return new ProbeResult(seen, receipt, store.address(), isProved.getAsBoolean() ? names() : Set.of());
    }

    private boolean sees(long nonce) {
        return nonce != NO_PROBE && store.get(keyOf(nonce), soon()).isPresent();
    }

    /** Any thread may call. */
    Map<String, String> aliases() {
        return Map.copyOf(aliases);
    }

    /** Whether an earlier proof still holds. It needs no store, and fails with UNAVAILABLE while too few voters answer. */
    boolean stillHolds() {
        Poll poll = askAddresses();
        if (poll.carried()) {
            nameStore();
        } else if (!isMost(poll.sightings().size()) && !hasStranger(poll)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "most voters must be up" + poll.trouble());
        }
        return poll.carried();
    }

    /** Whether the proof does not hold, and some voter will not talk to this node. */
    boolean isChallenged() {
        Poll poll = askAddresses();
        return !poll.carried() && hasStranger(poll);
    }

    private Poll askAddresses() {
        return poll(new Question(NO_PROBE, false), ADDRESS_MILLIS, this::hasKnownAddress);
    }

    /**
     * Whether a voter has proved a store for which it shares no address with this node. One with a typo has no proof, and
     * one with a gateway of its own knows other voters' addresses too.
     */
    private boolean hasStranger(Poll poll) {
        return poll.sightings().values().stream()
                .map(ProbeResult::provedNames)
                .anyMatch(theirs -> !theirs.isEmpty() && Collections.disjoint(theirs, names()));
    }

    private boolean isMost(int count) {
        return count > voters.size() / 2;
    }

    private boolean hasKnownAddress(String voter, ProbeResult probeResult) {
        return probeResult.storeAddress().equals(store.address())
                || probeResult.storeAddress().equals(aliases.get(voter));
    }

    private Set<String> names() {
        Set<String> addresses = new HashSet<>(aliases.values());
        addresses.add(store.address());
        return addresses;
    }

    private synchronized void nameStore() {
        peers.nameStore(names());
    }

    /** Fails with UNAVAILABLE if it cannot tell yet, and with INVALID_REQUEST if the store is wrong. Repeat it after either. */
    void require() {
        long nonce = probe == null ? writeProbe() : probe;
        probe = nonce;
        Poll poll = poll(new Question(nonce, false), REQUEST_MILLIS, (_, probeResult) -> probeResult.seen());
        boolean isSettled = poll.carried() || isRefusal(poll);
        try {
            if (poll.carried()) {
                poll = poll(new Question(nonce, true), 2 * REQUEST_MILLIS, this::takeReceipt);
            }
            requireCarried(poll);
            nameStore();
        } finally {
            if (isSettled) {
                probe = null;
                poll.ended().thenRun(() -> discard(nonce));
            }
        }
    }

    private long writeProbe() {
        long nonce = newNonce();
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

    /** Whether this node's store has the voter's receipt. */
    private boolean takeReceipt(String voter, ProbeResult probeResult) {
        if (!sees(probeResult.receipt())) {
            return false;
        }
        discard(probeResult.receipt());
        if (!probeResult.storeAddress().equals(store.address())) {
            aliases.put(voter, probeResult.storeAddress());
            nameStore();
        }
        return true;
    }

    private boolean isRefusal(Poll poll) {
        return poll.against().size() > (voters.size() - 1) / 2;
    }

    private void requireCarried(Poll poll) {
        if (poll.carried()) {
            return;
        }
        if (poll.against().isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "most voters must be up, and read what this node wrote to the store" + poll.trouble());
        }
        throw new TidewaterException(
                isRefusal(poll) ? ErrorCode.INVALID_REQUEST : ErrorCode.UNAVAILABLE,
                "voters %s do not see what this node wrote to %s, or it does not see what they write; compare store.url, store.bucket and store.prefix"
                        .formatted(String.join(", ", poll.against()), store.address()));
    }

    /** @param ended completes once every voter has answered or failed, with the words for a failure */
    private record Poll(
            boolean carried,
            List<String> against,
            Map<String, ProbeResult> sightings,
            CompletableFuture<String> ended) {
        String trouble() {
            return ended.join();
        }
    }

    /** Returns as soon as most voters agree, and otherwise when all have had their time. {@code agrees} may block. */
    private Poll poll(Question question, long timeoutMillis, BiPredicate<String, ProbeResult> agrees) {
        Map<String, Boolean> answers = new TreeMap<>();
        Map<String, ProbeResult> sightings = new ConcurrentHashMap<>();
        CompletableFuture<Void> majority = new CompletableFuture<>();
        CompletableFuture<?>[] calls = voters.stream()
                .map(voter -> peers.call(voter, READ_PROBE, question, timeoutMillis)
                        .thenApplyAsync(
                                probeResult -> {
                                    sightings.put(voter, probeResult);
                                    return agrees.test(voter, probeResult);
                                },
                                Thread::startVirtualThread)
                        .thenAccept(agreed -> {
                            synchronized (answers) {
                                answers.put(voter, agreed);
                                if (isMost(answering(true, answers).size())) {
                                    majority.complete(null);
                                }
                            }
                        }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture<String> ended = CompletableFuture.allOf(calls)
                .handle((_, failure) -> failure == null
                        ? ""
                        : ": " + TidewaterException.from(failure).getMessage());
        Deadline.afterMillis(2 * timeoutMillis).await(CompletableFuture.anyOf(majority, ended));
        synchronized (answers) {
            return new Poll(majority.isDone(), answering(false, answers), Map.copyOf(sightings), ended);
        }
    }

    private static List<String> answering(boolean agreeing, Map<String, Boolean> answers) {
        return answers.keySet().stream()
                .filter(voter -> Objects.equals(answers.get(voter), agreeing))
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

    private static long newNonce() {
        return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    }

    private static String keyOf(long nonce) {
        return String.format(Locale.ROOT, "cluster/probes/%016x", nonce);
    }

    private static Deadline soon() {
        return Deadline.afterMillis(REQUEST_MILLIS);
    }
}
