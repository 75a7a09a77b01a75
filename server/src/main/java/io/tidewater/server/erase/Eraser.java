package io.tidewater.server.erase;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one table's ERASEs through their steps, during one term as its committer. The definition has how far they have got, so a
 * successor repeats only the step that was under way. Later ERASEs have their files rewritten while earlier ones are scrubbed.
 */
final class Eraser implements AutoCloseable {
    private static final long POLL_MILLIS = 250;

    /** The scrubbing of the ERASEs up to one. */
    private static final class Pass {
        final int erasure;
        final Set<String> settled = new HashSet<>();
        final Set<String> scrubbed = new HashSet<>();
        final Set<String> uncached = new HashSet<>();
        final Map<String, Long> runs = new HashMap<>();

        @Nullable
        Supplier<String> store;

        @Nullable
        StrayCopies copies;

        boolean isStoreClean;

        Pass(int erasure) {
            this.erasure = erasure;
        }

        /** What a node has done holds only for that run, since the next may have an old disk. */
        void noteRun(Member member) {
            Long earlier = runs.put(member.id(), member.runId());
            if (earlier != null && earlier != member.runId()) {
                Stream.of(settled, scrubbed, uncached).forEach(done -> done.remove(member.id()));
            }
        }
    }

    private final NodeParts parts;
    private final long tableId;
    private final long term;
    private final Task rewriting;
    private final Task scrubbing;
    private final TableConverter converter;
    private volatile String rewriteWaitsFor = "";
    private volatile String scrubWaitsFor = "";

    /** The ERASE up to which the next rewrite will go. It is fixed, so that later ones do not put that off. */
    private int draining;

    private Pass pass = new Pass(0);

    Eraser(NodeParts parts, long tableId, long term, TableConverter converter, Threads threads) {
        this.parts = parts;
        this.tableId = tableId;
        this.term = term;
        this.converter = converter;
        this.rewriting = parts.node()
                .background()
                .task(
                        "Removing erased rows",
                        tableId,
                        threads,
                        () -> run(this::rewrite, text -> rewriteWaitsFor = text));
        this.scrubbing = parts.node()
                .background()
                .task("Scrubbing erased rows", tableId, threads, () -> run(this::scrub, text -> scrubWaitsFor = text));
    }

    long term() {
        return term;
    }

    void wake() {
        converter.wake();
        rewriting.wake();
        scrubbing.wake();
    }

    /** An error can quote rows or the condition, and a caller that may only write can ask for this. */
    String waitingFor() {
        boolean fails = !scrubbing.error().isEmpty() || !rewriting.error().isEmpty();
        return Stream.of(scrubWaitsFor, rewriteWaitsFor, fails ? "a step whose error is in system.failures" : "")
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private long run(Function<TableDefinition, String> step, Consumer<String> status) {
        String waitingFor = parts.definitionOf(tableId).map(step).orElse("");
        status.accept(waitingFor);
        return waitingFor.isEmpty() ? Task.SLEEP : POLL_MILLIS;
    }

    private String rewrite(TableDefinition table) {
        Erasures erasures = table.erasures();
        if (erasures.pending().isEmpty()) {
            return "";
        }
        if (erasures.inRewrite().isEmpty()) {
            // A DELETE's may name the erased values, and only what has left the definition by now is scrubbed.
            if (converter.hasWork(table)) {
                return "old conditions to be converted";
            }
            draining = draining > erasures.removed() ? draining : erasures.latest();
            Map<String, String> waiting = ask(
                    ScrubProtocol.Step.DRAIN, draining, member -> member.state().isRunning());
            if (!waiting.isEmpty()) {
                return ScrubProtocol.describe(waiting);
            }
            if (erasures.fence().schemaVersion() < draining) {
                noteFence();
            }
            rewriteWaitsFor = "its views and indexes to be patched";
            parts.query().derivedStages().patchPieces(tableId, draining);
            alter(latest -> latest.withErasures(latest.erasures()
                    .rewritingThrough(Math.max(draining, latest.erasures().rewriting()))));
        } else if (parts.lake().scrubbing().rewrittenErasure(tableId) == erasures.rewriting()) {
            erasures.inRewrite().forEach(erasure -> requireNoRowLeft(table, erasure));
            List<Long> boundary = parts.lake()
                    .catalog()
                    .conditionOf(erasures.inRewrite().getLast(), NodeParts.soon())
                    .boundary();
            // Later ERASEs and other changes may have come during the scan.
            alter(latest -> (latest.erasures().inRewrite().equals(erasures.inRewrite()) ? latest : table)
                    .afterRewrite(boundary));
        }
        return "the table's files to be rewritten";
    }

    /** Reads are about to stop testing for the rows, so any that the rewrite has missed would come back. */
    private void requireNoRowLeft(TableDefinition table, Erasure erasure) {
        long left = parts.query().countRowsLeft(table, erasure, NodeParts.afterLongScan());
        if (left > 0) {
            parts.query()
                    .derivedStages()
                    .discardPatches(tableId, table.erasures().rewriting());
            parts.lake().scrubbing().repeatRewrite(tableId);
            throw new TidewaterException(
                    ErrorCode.INTERNAL,
                    "The rewrite left %s rows of the ERASE of version %s, so all files are tested again"
                            .formatted(left, erasure.schemaVersion()));
        }
    }

    /** The statement does so itself, unless it is cut short. */
    private void noteFence() {
        Deadline deadline = NodeParts.soon();
        deadline.await(parts.cluster().whenSettled(parts.cluster().state().version(), deadline));
        Erasures.Fence fence = deadline.await(parts.query().fenceAfter(tableId, draining, deadline));
        alter(latest -> latest.withErasures(
                latest.erasures().fencedBy(fence, parts.cluster().featureLevel())));
    }

    private String scrub(TableDefinition table) {
        Erasures erasures = table.erasures();
        if (erasures.scrubbed() == erasures.removed()) {
            return "";
        }
        pass = pass.erasure > erasures.scrubbed() ? pass : new Pass(erasures.removed());
        ScrubProtocol.holders(parts.cluster().state()).forEach(pass::noteRun);
        int settledBefore = pass.settled.size();
        Map<String, String> waiting = askTheRest(ScrubProtocol.Step.SETTLE, pass.settled, _ -> true);
        if (pass.store == null || pass.settled.size() > settledBefore) {
            // Until now, that node could have uploaded rows or lent a copy of them.
            pass.store = parts.lake().scrubbing().newStoreScrub(tableId);
            pass.copies = null;
            pass.isStoreClean = false;
            pass.scrubbed.clear();
            pass.uncached.clear();
        }
        // The others go on without a node that is down.
        if (ScrubProtocol.holders(parts.cluster().state())
                .anyMatch(member -> member.state().isRunning() && waiting.containsKey(member.id()))) {
            return ScrubProtocol.describe(waiting);
        }
        if (!pass.isStoreClean) {
            String inStore = pass.store.get();
            if (!inStore.isEmpty()) {
                return waiting.isEmpty() ? inStore : ScrubProtocol.describe(waiting) + "; " + inStore;
            }
            parts.query().derivedStages().deleteFormerPieces(tableId);
            parts.lake().scrubbing().deleteConditions(tableId, pass.erasure);
            pass.isStoreClean = true;
        }
        StrayCopies copies = pass.copies != null ? pass.copies : new StrayCopies(parts, tableId, pass.erasure);
        pass.copies = copies;
        String inCopies = copies.get();
        waiting.putAll(askTheRest(ScrubProtocol.Step.SCRUB, pass.scrubbed, pass.settled::contains));
        if (pass.settled.stream().noneMatch(waiting::containsKey)) {
            waiting.putAll(askTheRest(ScrubProtocol.Step.UNCACHE, pass.uncached, pass.settled::contains));
        }
        if (!waiting.isEmpty() || !inCopies.isEmpty()) {
            return waiting.isEmpty() ? inCopies : ScrubProtocol.describe(waiting);
        }
        copies.forget();
        alter(latest -> latest.withErasures(latest.erasures()
                .scrubbedThrough(Math.max(pass.erasure, latest.erasures().scrubbed()))));
        return "every node to hear that it is done";
    }

    /** Asks those that are due and have not taken the step, and notes who has now. */
    private Map<String, String> askTheRest(ScrubProtocol.Step step, Set<String> done, Predicate<String> isDue) {
        Set<String> rest = ScrubProtocol.holders(parts.cluster().state())
                .map(Member::id)
                .filter(id -> isDue.test(id) && !done.contains(id))
                .collect(Collectors.toSet());
        Map<String, String> waiting = ask(step, pass.erasure, member -> rest.contains(member.id()));
        rest.stream().filter(id -> !waiting.containsKey(id)).forEach(done::add);
        return waiting;
    }

    private Map<String, String> ask(ScrubProtocol.Step step, int erasure, Predicate<Member> whom) {
        return ScrubProtocol.ask(
                parts.node().peers(),
                ScrubProtocol.holders(parts.cluster().state()).filter(whom),
                new ScrubProtocol.Request(step, tableId, erasure));
    }

    private void alter(UnaryOperator<TableDefinition> change) {
        Deadline deadline = NodeParts.soon();
        parts.definitionOf(tableId)
                .ifPresent(table -> deadline.await(parts.cluster().alterTable(change.apply(table), deadline)));
    }

    @Override
    public void close() {
        converter.close();
        rewriting.close();
        scrubbing.close();
    }
}
