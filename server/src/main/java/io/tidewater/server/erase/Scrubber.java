package io.tidewater.server.erase;

import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Scrubs this node when a committer asks. It also does so unasked: for a purged table, and for ERASEs that were finished without it,
 * as when it comes back with an old disk. For that, its folder {@code scrubbed} has an empty file for each table that it has known,
 * named by the table's ID and the last ERASE that it has scrubbed.
 */
final class Scrubber implements AutoCloseable {
    private static final long POLL_MILLIS = 250;
    private static final long FETCH_MILLIS = 5_000;
    private static final Pattern MARK = Pattern.compile("(\\d{1,19})-(\\d{1,10})");

    private final NodeParts parts;
    private final Path folder;
    private final Task task;
    private final Task fetching;
    private final Map<Long, NodeScrub> asked = new ConcurrentHashMap<>();

    /** By table ID, as in the folder. It changes under this object's lock. */
    private final Map<Long, Integer> marks = new ConcurrentHashMap<>();

    private volatile boolean hasReadMarks;

    /** Owned by the task. */
    private final Map<Long, NodeScrub> unasked = new HashMap<>();

    Scrubber(NodeParts parts, Threads threads) {
        this.parts = parts;
        this.folder = parts.node().directory().resolve("scrubbed");
        Background background = parts.node().background();
        this.task = background.task("Scrubbing erased rows from this node", Background.NO_TABLE, threads, this::round);
        this.fetching = background.task(
                "Fetching the conditions of ERASEs", Background.NO_TABLE, threads, this::fetchConditions);
        parts.node()
                .peers()
                .serve(
                        ScrubProtocol.TAKE_STEP,
                        (request, _) -> threads.supply(() -> new ScrubProtocol.Reply(take(request))));
        parts.cluster().subscribe(_ -> {
            task.wake();
            fetching.wake();
        });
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
        if (!hasReadMarks) {
            return "start";
        }
        if (erasure == ScrubProtocol.PURGE) {
            return marks.containsKey(tableId) || parts.definitionOf(tableId).isPresent() ? "scrub its files" : "";
        }
        NodeScrub scrub = asked.compute(
                tableId,
                (_, known) ->
                        known != null && known.erasure() == erasure ? known : new NodeScrub(parts, tableId, erasure));
        try {
            return request.step() == ScrubProtocol.Step.SETTLE ? scrub.settle() : finish(tableId, scrub);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String finish(long tableId, NodeScrub scrub) throws IOException {
        String waiting = scrub.scrub();
        if (waiting.isEmpty()) {
            syncFolders();
            mark(tableId, scrub.erasure());
        }
        return waiting;
    }

    private long round() throws IOException {
        ClusterState state = parts.cluster().state();
        if (state.incarnation() == 0) {
            return Task.SLEEP;
        }
        if (!hasReadMarks) {
            readMarks();
        }
        for (TablePlacement table : state.tables().values()) {
            if (!marks.containsKey(table.definition().id())) {
                mark(table.definition().id(), table.definition().erasures().scrubbed());
            }
        }
        hasReadMarks = true;
        asked.keySet().retainAll(state.tables().keySet());
        for (Map.Entry<Long, Integer> mark : marks.entrySet()) {
            long tableId = mark.getKey();
            TablePlacement table = state.tables().get(tableId);
            int due = table == null
                    ? ScrubProtocol.PURGE
                    : table.definition().erasures().scrubbed();
            if (mark.getValue() >= due
                    || finish(
                                    tableId,
                                    unasked.compute(
                                            tableId,
                                            (_, known) -> known != null && known.erasure() == due
                                                    ? known
                                                    : new NodeScrub(parts, tableId, due)))
                            .isEmpty()) {
                unasked.remove(tableId);
            }
        }
        return unasked.isEmpty() ? Task.SLEEP : POLL_MILLIS;
    }

    /** With a copy of each in its cache, this node can read the tables while the store is down. */
    private long fetchConditions() {
        for (TablePlacement table : parts.cluster().state().tables().values()) {
            for (Erasure erasure : table.definition().erasures().pending()) {
                parts.lake().catalog().conditionOf(erasure, Deadline.afterMillis(FETCH_MILLIS));
            }
        }
        return Task.SLEEP;
    }

    private synchronized void readMarks() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            files.map(file -> MARK.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .forEach(name -> marks.put(Long.valueOf(name.group(1)), Integer.valueOf(name.group(2))));
        }
    }

    private synchronized void mark(long tableId, int erasure) throws IOException {
        Integer old = marks.get(tableId);
        if (old != null && old >= erasure) {
            return;
        }
        if (erasure != ScrubProtocol.PURGE) {
            Files.write(folder.resolve(tableId + "-" + erasure), new byte[0]);
        }
        if (old != null) {
            Files.deleteIfExists(folder.resolve(tableId + "-" + old));
        }
        marks.compute(tableId, (_, _) -> erasure == ScrubProtocol.PURGE ? null : erasure);
    }

    /** Otherwise a loss of power could bring the deleted files back. */
    private void syncFolders() throws IOException {
        for (String name : List.of("log", "backlog-copies", "cache/v1", "catalog", "history", "manifests")) {
            Path path = parts.node().directory().resolve(name);
            if (Files.isDirectory(path)) {
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(true);
                }
            }
        }
    }

    @Override
    public void close() {
        task.close();
        fetching.close();
    }
}
