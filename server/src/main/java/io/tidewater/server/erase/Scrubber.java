package io.tidewater.server.erase;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scrubs this node when a committer asks. It also does so unasked: for a purged table, and for ERASEs that were finished without it,
 * as when it comes back with an old disk. Its {@link ScrubMarks} tell it which those are.
 */
final class Scrubber implements AutoCloseable {
    private static final long POLL_MILLIS = 250;
    private static final int MAX_STORE_SCRUBS = 64;
    private static final int MAX_PURGES = 10_000;

    private final NodeParts parts;
    private final Task task;
    private final Map<Long, NodeScrub> asked = new ConcurrentHashMap<>();

    /** By the ID of a purged table, what its scrub waits for. */
    private final Map<Long, String> purging = new ConcurrentHashMap<>();

    /** The latest tables that this run has scrubbed away. Of any other it cannot tell, and scrubs again if asked. Guarded by this. */
    private final SequencedSet<Long> purged = new LinkedHashSet<>();

    /** Those that the ERASEs of other tables have asked for. */
    private final Cache<ScrubProtocol.Request, Supplier<String>> storeScrubs = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_STORE_SCRUBS)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    /** Null until the task has read them. */
    private volatile @Nullable ScrubMarks marks;

    /** Owned by the task. */
    private final Map<Long, NodeScrub> unasked = new HashMap<>();

    Scrubber(NodeParts parts, Threads threads) {
        this.parts = parts;
        Background background = parts.node().background();
        this.task = background.task("Scrubbing erased rows from this node", Background.NO_TABLE, threads, this::round);
        parts.node()
                .peers()
                .serve(
                        ScrubProtocol.TAKE_STEP,
                        (request, _) -> threads.supply(() -> new ScrubProtocol.Reply(take(request))));
        parts.cluster().subscribe(_ -> task.wake());
    }

    private String take(ScrubProtocol.Request request) {
        long tableId = request.tableId();
        int erasure = request.erasure();
        if (request.step() == ScrubProtocol.Step.DRAIN) {
            return NodeScrub.drain(parts, tableId, erasure, Erasures::latest);
        }
        if (request.step() == ScrubProtocol.Step.UNCACHE) {
            return NodeScrub.uncache(parts, tableId, erasure);
        }
        if (request.step() == ScrubProtocol.Step.STRAYS) {
            return scrubStore(request);
        }
        ScrubMarks known = marks;
        if (known == null) {
            return "start";
        }
        if (erasure == ScrubProtocol.PURGE) {
            return purge(tableId);
        }
        NodeScrub scrub = scrubIn(asked, tableId, erasure);
        try {
            return request.step() == ScrubProtocol.Step.SETTLE ? scrub.settle() : finish(tableId, scrub, known);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One that fails, as when its term has ended, starts again. */
    private String scrubStore(ScrubProtocol.Request request) {
        Supplier<String> scrub =
                storeScrubs.get(request, _ -> parts.lake().scrubbing().newStoreScrub(request.tableId()));
        synchronized (scrub) {
            try {
                String waiting = scrub.get();
                return waiting.isEmpty() ? "" : "wait for " + waiting;
            } catch (RuntimeException e) {
                storeScrubs.invalidate(request);
                throw e;
            }
        }
    }

    private synchronized String purge(long tableId) {
        if (parts.definitionOf(tableId).isPresent()) {
            return "hear of it";
        }
        if (purged.contains(tableId)) {
            return "";
        }
        String waiting = purging.computeIfAbsent(tableId, _ -> "scrub its files");
        task.wake();
        return waiting;
    }

    private synchronized void notePurged(long tableId) {
        purging.remove(tableId);
        if (purged.add(tableId) && purged.size() > MAX_PURGES) {
            purged.removeFirst();
        }
    }

    private NodeScrub scrubIn(Map<Long, NodeScrub> scrubs, long tableId, int erasure) {
        return scrubs.compute(
                tableId,
                (_, known) ->
                        known != null && known.erasure() == erasure ? known : new NodeScrub(parts, tableId, erasure));
    }

    private String finish(long tableId, NodeScrub scrub, ScrubMarks known) throws IOException {
        String waiting = scrub.scrub();
        if (!waiting.isEmpty()) {
            purging.replace(tableId, waiting);
        } else if (scrub.erasure() == ScrubProtocol.PURGE) {
            known.remove(tableId);
            notePurged(tableId);
        } else {
            known.raise(Map.of(tableId, scrub.erasure()));
        }
        return waiting;
    }

    private long round() throws IOException {
        ClusterState state = parts.cluster().state();
        if (state.incarnation() == 0) {
            return Task.SLEEP;
        }
        ScrubMarks known = marks;
        if (known == null) {
            known = new ScrubMarks(parts.node().directory());
        }
        Map<Long, Integer> marked = known.all();
        Map<Long, Integer> unmarked = new HashMap<>();
        Map<Long, Integer> due = new HashMap<>();
        state.tables().forEach((tableId, table) -> {
            int scrubbed = table.definition().erasures().scrubbed();
            Integer mark = marked.get(tableId);
            if (mark == null) {
                unmarked.put(tableId, scrubbed);
            } else if (mark < scrubbed) {
                due.put(tableId, scrubbed);
            }
        });
        synchronized (this) {
            // This node may have been asked before it had heard of the table at all.
            purged.removeIf(state.tables()::containsKey);
        }
        known.raise(unmarked);
        marks = known;
        Stream.concat(marked.keySet().stream(), purging.keySet().stream())
                .filter(tableId -> !state.tables().containsKey(tableId))
                .forEach(tableId -> due.put(tableId, ScrubProtocol.PURGE));
        asked.keySet().retainAll(state.tables().keySet());
        unasked.keySet().retainAll(due.keySet());
        for (Map.Entry<Long, Integer> next : due.entrySet()) {
            long tableId = next.getKey();
            if (finish(tableId, scrubIn(unasked, tableId, next.getValue()), known)
                    .isEmpty()) {
                unasked.remove(tableId);
            }
        }
        return unasked.isEmpty() ? Task.SLEEP : POLL_MILLIS;
    }

    @Override
    public void close() {
        task.close();
    }
}
