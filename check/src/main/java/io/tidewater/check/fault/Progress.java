package io.tidewater.check.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.load.CheckSchema;
import io.tidewater.check.load.CheckWorkload;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Waits for what a cluster owes once faults stop, and records a stall if it does not come. */
public final class Progress {
    /** These are far beyond what a healthy cluster needs: they tell stuck from slow, even on two busy cores. */
    private static final long RECOVERY_MILLIS = 90_000;

    private static final long FAILOVER_MILLIS = 30_000;
    private static final long CONSENT_MILLIS = 60_000;
    private static final long CALL_MILLIS = 5_000;
    private static final long POLL_MILLIS = 100;

    private final Testbed testbed;
    private final HttpCalls http;
    private final RecordedHistory history;
    private final CheckWorkload workload;
    private final Consumer<Event> events;

    public Progress(
            Testbed testbed, HttpCalls http, RecordedHistory history, CheckWorkload workload, Consumer<Event> events) {
        this.testbed = testbed;
        this.http = http;
        this.history = history;
        this.workload = workload;
        this.events = events;
    }

    public boolean awaitStore() {
        return await(RECOVERY_MILLIS, () -> failureOf(http.get(Testbed.STORE, "/_faults", CALL_MILLIS)));
    }

    public boolean awaitServing() {
        return await(RECOVERY_MILLIS, () -> {
            testbed.nodes().forEach(this::reviveIfEnded);
            return onEveryNode(this::healthOf);
        });
    }

    /** If the restore does not come by itself, this gives the operator's word that the missing logs may go. */
    void awaitRestore(List<String> nodes) {
        long consentMicros = history.nowMicros() + CONSENT_MILLIS * 1_000;
        while (history.nowMicros() < consentMicros
                && firstOf(nodes, this::healthOf).isPresent()) {
            Pause.millis(POLL_MILLIS);
        }
        firstOf(nodes, this::healthOf).ifPresent(lack -> {
            events.accept(new Event.Fault("discard-logs", lack, true));
            nodes.forEach(node -> http.post(node, "/v1/cluster/discard-logs", Map.of("confirm", true), CALL_MILLIS));
        });
        await(RECOVERY_MILLIS, () -> firstOf(nodes, this::healthOf));
    }

    /** Whether a node serves, and another counts it as a member. */
    boolean hasJoined(String node, String witness) {
        Sql.Question question = Sql.Question.of("FROM system.nodes WHERE state = 'up' AND node_id = '" + node + "'");
        Sql.Answer members = http.ask(witness, question);
        return healthOf(node).isEmpty()
                && !(members.call().succeeded() && members.rows().isEmpty());
    }

    /** Repeats an operator's call about a node until it is taken. */
    void awaitOperation(String action, String node) {
        await(
                RECOVERY_MILLIS,
                () -> failureOf(http.post(
                        testbed.nodes().getFirst(), "/v1/cluster/" + action, Map.of("node", node), CALL_MILLIS)));
    }

    void awaitNoReplicas(String node) {
        Sql.Question question = Sql.Question.of("FROM system.nodes WHERE replicas = 0 AND node_id = '" + node + "'");
        await(RECOVERY_MILLIS, () -> unless(!http.ask(node, question).rows().isEmpty(), node + " to be drained"));
    }

    /** While one node is out, another must come to read every partition. */
    boolean awaitFailover(String survivor) {
        return await(FAILOVER_MILLIS, () -> readOn(survivor, Source.VIEW).map(what -> "failover: " + what));
    }

    /** Every node has caught up and reads, writes go through, and every stage passes what is replicated. */
    public boolean awaitRecovery() {
        long healedMicros = history.nowMicros();
        boolean recovered = awaitServing()
                && await(RECOVERY_MILLIS, () -> onEveryNode(this::catchingUpSeenBy))
                && await(RECOVERY_MILLIS, () -> unless(workload.hasWrittenSince(healedMicros), "a write"))
                && awaitReads(Source.VIEW);
        if (recovered) {
            events.accept(new Event.Recovered(healedMicros));
        }
        return recovered;
    }

    /** Lets the load go on without faults until the history has all of these. */
    public void awaitSeen(List<String> labels) {
        labels.forEach(label -> await(RECOVERY_MILLIS, () -> {
            if (label.equals(Event.Counted.MIRRORED) && !history.has(label)) {
                workload.repeatALookup();
            }
            return unless(history.has(label), label);
        }));
    }

    /** Ends the writing, and lets each producer learn what became of its last batches. */
    public void awaitSettling() {
        workload.stopWriting();
        await(RECOVERY_MILLIS, () -> {
            long busy = workload.busyProducers();
            return unless(busy == 0, busy + " producers to settle their writes");
        });
    }

    /** Reads everything in every way on every node. */
    public void awaitLastReads() {
        awaitReads(Source.TABLE, Source.VIEW, Source.SEARCH, Source.TIME);
    }

    private boolean awaitReads(Source... sources) {
        boolean read = await(RECOVERY_MILLIS, this::laggingStage);
        for (Source source : sources) {
            read = read && await(RECOVERY_MILLIS, () -> onEveryNode(node -> readOn(node, source)));
        }
        long readMicros = history.nowMicros();
        return read && await(RECOVERY_MILLIS, () -> unless(workload.hasListedSince(readMicros), "a listing"));
    }

    private Optional<String> readOn(String node, Source source) {
        return unless(workload.canRead(node, source), "a read of " + source + " on " + node);
    }

    private void reviveIfEnded(String node) {
        if (!testbed.isRunning(node)) {
            events.accept(new Event.Exited(node, testbed.tailOf(node)));
            // An operator's remedy for a node that will not run, so that the run can go on.
            if (!restarts(node)) {
                testbed.wipe(node);
                testbed.start(node);
            }
        }
    }

    private Optional<String> healthOf(String node) {
        Reply health = http.get(node, "/health", CALL_MILLIS);
        return failureOf(health)
                .or(() -> unless(
                        !health.body().hasNonNull("voting_waits_for"),
                        health.body().toString()));
    }

    private boolean restarts(String node) {
        testbed.start(node);
        long endMicros = history.nowMicros() + FAILOVER_MILLIS * 1_000;
        while (testbed.isRunning(node)
                && history.nowMicros() < endMicros
                && !http.get(node, "/health", CALL_MILLIS).call().succeeded()) {
            Pause.millis(POLL_MILLIS);
        }
        return testbed.isRunning(node);
    }

    private Optional<String> catchingUpSeenBy(String node) {
        String sql = "SELECT node_id FROM system.nodes WHERE state = 'up' AND caught_up";
        Reply reply = http.post(node, "/v1/sql", Map.of("sql", sql), CALL_MILLIS);
        JsonNode rows = reply.body().path("rows");
        return failureOf(reply)
                .or(() -> unless(rows.size() == testbed.nodes().size(), node + " sees only " + rows + " caught up"));
    }

    private Optional<String> laggingStage() {
        String node = testbed.nodes().getFirst();
        JsonNode replicated = http.get(node, CheckSchema.TABLE_PATH + "/watermarks", CALL_MILLIS)
                .body()
                .at("/stages/replicated");
        if (!replicated.hasNonNull("token")) {
            return Optional.of("a replicated watermark: " + replicated.path("behind"));
        }
        List<String> tokens = List.of(replicated.get("token").asText());
        return firstOf(
                CheckSchema.STAGES,
                stage -> failureOf(
                                http.post(node, "/v1/wait", Map.of("tokens", tokens, "stage", stage), FAILOVER_MILLIS))
                        .map(failure -> stage + " to pass what is replicated: " + failure));
    }

    private Optional<String> onEveryNode(Function<String, Optional<String>> lack) {
        return firstOf(testbed.nodes(), lack);
    }

    private static Optional<String> firstOf(List<String> names, Function<String, Optional<String>> lack) {
        return names.stream().map(lack).flatMap(Optional::stream).findFirst();
    }

    boolean await(Supplier<Optional<String>> lack) {
        return await(RECOVERY_MILLIS, lack);
    }

    /** The supplier says what is still lacking, if anything. */
    private boolean await(long timeoutMillis, Supplier<Optional<String>> lack) {
        long endMicros = history.nowMicros() + timeoutMillis * 1_000;
        for (Optional<String> lacking = lack.get(); lacking.isPresent(); lacking = lack.get()) {
            if (history.nowMicros() > endMicros) {
                events.accept(new Event.Stalled(lacking.get()));
                testbed.nodes().forEach(testbed::dumpThreads);
                Pause.millis(CALL_MILLIS);
                return false;
            }
            Pause.millis(POLL_MILLIS);
        }
        return true;
    }

    private static Optional<String> failureOf(Reply reply) {
        return Optional.ofNullable(reply.call().failure())
                .map(failure -> reply.call().node() + ": " + failure.message());
    }

    private static Optional<String> unless(boolean holds, String lacking) {
        return holds ? Optional.empty() : Optional.of(lacking);
    }
}
