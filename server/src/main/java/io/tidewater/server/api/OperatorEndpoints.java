package io.tidewater.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.control.ControlPart;
import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.observe.PrometheusText;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.sql.Access;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Health, metrics, and an operator's commands to the controller. */
public final class OperatorEndpoints {
    /** A command that cannot be undone runs only once its caller has confirmed the risk. */
    private record Action(
            String risk,
            boolean needsConfirming,
            BiFunction<RequestArguments, Deadline, CompletableFuture<Void>> run) {}

    /** How long a node that has been replaced goes on for the sake of its operator's call, which may be the cause. */
    private static final long FAREWELL_MILLIS = 3_000;

    private final Map<Exchange, CompletableFuture<Void>> unanswered = new ConcurrentHashMap<>();
    private final Member self;
    private final ControlPart control;
    private final Map<String, Action> actions;

    public OperatorEndpoints(Member self, ControlPart control, Metrics metrics, HttpRoutes routes) {
        this.self = self;
        this.control = control;
        this.actions = new TreeMap<>(Map.of(
                "drain",
                new Action(
                        ControlPart.DRAIN_RISK,
                        false,
                        (given, deadline) -> control.drain(given.text("node"), deadline)),
                "undrain",
                new Action(
                        ControlPart.DRAIN_RISK,
                        false,
                        (given, deadline) -> control.undrain(given.text("node"), deadline)),
                "remove",
                new Action(
                        ControlPart.REMOVE_RISK,
                        false,
                        (given, deadline) -> control.remove(given.text("node"), deadline)),
                "declare-gone",
                new Action(
                        ControlPart.DECLARE_GONE_RISK,
                        true,
                        (given, deadline) -> control.declareGone(given.text("node"), deadline)),
                "trust-disks",
                new Action(ControlPart.TRUST_DISKS_RISK, true, (_, deadline) -> control.trustDisks(deadline)),
                "raise-level",
                new Action(
                        ControlPart.RAISE_LEVEL_RISK,
                        true,
                        (_, deadline) -> control.raiseLevel(newestLevel(), deadline)),
                "discard-logs",
                new Action(ControlPart.DISCARD_LOGS_RISK, true, (_, deadline) -> control.discardLogs(deadline))));
        routes.addOpen("/health", (exchange, _) -> health(exchange));
        routes.addOpen("/ready", (exchange, _) -> ready(exchange));
        routes.addForOperators(
                "GET",
                "/metrics",
                (exchange, _) -> exchange.send(
                        200,
                        PrometheusText.CONTENT_TYPE,
                        PrometheusText.of(metrics, table -> exchange.access().allows(Access.Right.READ, table))));
        routes.addForOperators("POST", "/v1/cluster/*", this::act);
    }

    /** Completes once the commands that are under way have been answered, or have had their time. */
    public CompletableFuture<Void> whenAnswered() {
        return CompletableFuture.allOf(unanswered.values().toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, FAREWELL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A node serves while it holds its lease, which the store renews if the controller has no quorum. One that is cut off
     * does too, but most of its requests fail. */
    private void health(Exchange exchange) {
        ControlPart.Description description = control.describe();
        boolean leased = description.leaseTrouble() == null;
        boolean serving = leased && !description.cutOff();
        boolean starting = description.incarnation() == 0;
        String waitingFor = description.waitingFor();
        if (!leased && !starting) {
            waitingFor = description.leaseTrouble() + (waitingFor == null ? "" : ", and for " + waitingFor);
        }
        ObjectNode body = Json.object()
                .put("status", serving ? "serving" : leased ? "cut_off" : starting ? "starting" : "waiting")
                .put("node", self.id())
                .put("native", self.nativeAddress())
                .put("controller", description.leader())
                .put("waiting_for", waitingFor)
                .put("voting_waits_for", description.votingTrouble());
        Json.send(exchange, serving ? 200 : 503, body);
    }

    /** What a rolling restart waits for. A node that is ready can take its share of the next one's work. */
    private void ready(Exchange exchange) {
        ControlPart.Description description = control.describe();
        Member member = control.cluster().state().members().getOrDefault(self.id(), self);
        boolean serving = description.leaseTrouble() == null && !description.cutOff();
        boolean caughtUp = member.caughtUp() && description.votingTrouble() == null;
        boolean ready = serving && caughtUp && !member.cold() && member.isOnDuty();
        ObjectNode body = Json.object()
                .put("ready", ready)
                .put("node", self.id())
                .put("serving", serving)
                .put("caught_up", caughtUp)
                .put("warm", !member.cold())
                .put("state", member.state().name().toLowerCase(Locale.ROOT))
                .put("duty", member.duty().name().toLowerCase(Locale.ROOT));
        Json.send(exchange, ready ? 200 : 503, body);
    }

    /** Of any member, so that the command names those that are behind, whichever node takes it. */
    private int newestLevel() {
        return control.cluster().state().members().values().stream()
                .filter(member -> member.state() != Member.State.GONE)
                .mapToInt(member -> member.build().newestLevel())
                .reduce(Build.THIS.newestLevel(), Math::max);
    }

    private void act(Exchange exchange, List<String> names) throws IOException {
        exchange.access().require(Access.Right.ADMIN, "");
        Action action = actions.get(names.getFirst());
        if (action == null) {
            throw new TidewaterException(
                    ErrorCode.NOT_FOUND, "The cluster's commands are " + String.join(", ", actions.keySet()));
        }
        RequestArguments arguments = RequestArguments.ofBody(exchange, "node", "confirm");
        if (action.needsConfirming() && !arguments.flag("confirm")) {
            throw RequestArguments.invalid(action.risk() + " Confirm to go ahead.");
        }
        CompletableFuture<Void> answered = new CompletableFuture<>();
        unanswered.put(exchange, answered);
        try {
            action.run().apply(arguments, arguments.deadline()).join();
            Json.send(exchange, 200, Json.object().put("done", true).put("risk", action.risk()));
        } finally {
            unanswered.remove(exchange);
            answered.complete(null);
        }
    }
}
