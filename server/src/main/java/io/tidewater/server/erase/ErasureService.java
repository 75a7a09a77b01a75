package io.tidewater.server.erase;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Empty;
import io.tidewater.cuts.Stages;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** A node's share of the work on ERASEs and purged tables, and the stage {@code erased}. Any thread may call, and no call blocks. */
public final class ErasureService implements AutoCloseable {
    public static final String STAGE = "erased";

    private static final long POLL_MILLIS = 200;
    private static final long PURGE_POLL_MILLIS = 1_000;
    private static final long EXPLAIN_MILLIS = 1_000;
    private static final int MAX_WAITS = 10_000;

    private final NodeParts parts;
    private final Threads threads = Threads.virtual("erase");
    private final Scrubber scrubber;
    private final Map<Long, Eraser> erasers = new ConcurrentHashMap<>();
    private final Semaphore waits = new Semaphore(MAX_WAITS);
    private final Semaphore conversions = new Semaphore(1, true);
    private boolean closed;

    public ErasureService(NodeParts parts) {
        this.parts = parts;
        this.scrubber = new Scrubber(parts, threads);
        parts.node().peers().serve(ScrubProtocol.EXPLAIN, (tableId, _) -> {
            Eraser eraser = erasers.get(tableId);
            return CompletableFuture.completedFuture(
                    new ScrubProtocol.Reply(eraser == null ? "" : eraser.waitingFor()));
        });
        parts.cluster().subscribe(this::update);
    }

    private synchronized void update(ClusterState state) {
        erasers.forEach((tableId, eraser) -> {
            TablePlacement table = state.tables().get(tableId);
            if (table == null || !isDueHere(table) || table.committerTerm() != eraser.term()) {
                erasers.remove(tableId);
                eraser.close();
            }
        });
        state.tables().forEach((tableId, table) -> {
            if (!closed && isDueHere(table)) {
                erasers.computeIfAbsent(
                                tableId,
                                _ -> new Eraser(
                                        parts,
                                        tableId,
                                        table.committerTerm(),
                                        new TableConverter(parts, tableId, conversions, threads),
                                        threads))
                        .wake();
            }
        });
    }

    private boolean isDueHere(TablePlacement table) {
        Erasures erasures = table.definition().erasures();
        return (erasures.scrubbed() < erasures.latest() || TableConverter.hasOldDeletions(parts, table.definition()))
                && table.committer().equals(parts.node().nodeId());
    }

    /**
     * Completes once no file has a row that was erased up to the tokens' cuts. A write's token stands for all ERASEs so far, and any
     * token of a purged table for all its rows.
     */
    public CompletableFuture<Void> await(List<Token> tokens, Cuts cuts, Access access, Deadline deadline) {
        if (!waits.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new TidewaterException(ErrorCode.OVERLOADED, "Too many callers wait for the stage " + STAGE));
        }
        return threads.supply(() -> {
                    // The ERASE may have been made through another node a moment ago.
                    Deadline patience = Deadline.afterMillis(Math.max(EXPLAIN_MILLIS, deadline.remainingMillis()));
                    ClusterState state = patience.await(parts.cluster().refresh(patience));
                    Map<Long, Integer> versions = versionsIn(tokens);
                    versions.keySet().forEach(tableId -> patience.await(cuts.admit(tokens, tableId, patience)));
                    tokens.forEach(token -> requireNothingUndone(token, state));
                    versions.forEach((tableId, version) -> await(tableId, version, access, deadline));
                    return Empty.VALUE;
                })
                .whenComplete((_, _) -> waits.release())
                .thenAccept(_ -> {});
    }

    /** By table ID, the schema version up to which ERASEs and DELETEs are meant. A write's token gives the greatest number. */
    public static Map<Long, Integer> versionsIn(List<Token> tokens) {
        Map<Long, Integer> versions = new HashMap<>();
        for (Token token : tokens) {
            token.marks().forEach(mark -> versions.put(mark.tableId(), Integer.MAX_VALUE));
            token.cuts().forEach(cut -> versions.merge(cut.tableId(), cut.schemaVersion(), Math::max));
        }
        return versions;
    }

    /** A token that names no ERASE asks about one that came after it, or about a PURGE. A restore since then may have undone those. */
    private static void requireNothingUndone(Token token, ClusterState state) {
        token.byHistory().values().stream()
                .filter(part -> !part.isOfHistory(state.history().id()))
                .forEach(part -> versionsIn(List.of(part)).keySet().forEach(tableId -> {
                    TablePlacement table = state.tables().get(tableId);
                    if (table != null && part.cuts().stream().noneMatch(cut -> namesErasure(cut, table.definition()))) {
                        throw new TidewaterException(
                                ErrorCode.POSITION_LOST,
                                "The token is from before a restore, which may have undone a later ERASE or PURGE. Run that again,"
                                        + " and wait for a new token");
                    }
                }));
    }

    private static boolean namesErasure(Cut cut, TableDefinition table) {
        return cut.tableId() == table.id() && table.erasures().anyThrough(cut.schemaVersion());
    }

    private void await(long tableId, int version, Access access, Deadline deadline) {
        Optional<TableDefinition> table = parts.definitionOf(tableId);
        table.ifPresentOrElse(
                found -> Stages.requireAnyRight(access, found), () -> access.require(Access.Right.ADMIN, ""));
        int erasure =
                table.map(found -> Math.min(version, found.erasures().latest())).orElse(0);
        // It stops early enough to say why, before the caller gives up.
        Deadline end = Deadline.afterMillis(
                deadline.remainingMillis() - Math.min(EXPLAIN_MILLIS, deadline.remainingMillis() / 4));
        for (; table.isPresent(); table = parts.definitionOf(tableId)) {
            if (table.get().erasures().isScrubbedThrough(erasure)) {
                parts.lake().requireRewritesOf(table.get());
                return;
            }
            if (end.hasPassed()) {
                throw timeout("table " + table.get().name(), explain(tableId));
            }
            Threads.backOff(POLL_MILLIS);
        }
        for (String waitingFor = PurgedTables.waitingFor(parts, tableId);
                !waitingFor.isEmpty();
                waitingFor = PurgedTables.waitingFor(parts, tableId)) {
            if (end.hasPassed()) {
                throw timeout("a purged table", waitingFor);
            }
            Threads.backOff(Math.clamp(end.remainingMillis(), 1, PURGE_POLL_MILLIS));
        }
    }

    private String explain(long tableId) {
        String committer = parts.cluster().state().table(tableId).committer();
        return Deadline.awaitWithoutLimit(parts.node()
                .peers()
                .call(committer, ScrubProtocol.EXPLAIN, tableId, EXPLAIN_MILLIS)
                .handle((reply, failure) ->
                        failure == null && !reply.waitingFor().isEmpty()
                                ? reply.waitingFor()
                                : "its committer, node " + committer));
    }

    private static TidewaterException timeout(String subject, String waitingFor) {
        return new TidewaterException(
                ErrorCode.TIMEOUT,
                "Stage %s of %s did not reach the token in time; still waiting for %s"
                        .formatted(STAGE, subject, waitingFor));
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            erasers.values().forEach(Eraser::close);
        }
        scrubber.close();
        threads.close();
    }
}
