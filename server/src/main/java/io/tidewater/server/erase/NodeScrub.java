package io.tidewater.server.erase;

import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes from one node's files the rows of a table's ERASEs up to one, or all its rows if it is purged. Each call does what it can,
 * and says what the node has yet to do, which is empty once it is done. Calls block.
 */
final class NodeScrub {
    /** Spill, backlog copies, unsaved pieces and files on their way to the store. None says whose rows it has. */
    private static final List<String> TEMPORARY_FOLDERS =
            List.of("backlog-copies", "cache/scratch", "engine/spill", "engine/spools");

    /** It shows parts of the engine's memory. */
    private static final String CRASH_LOG = "engine/crash.log";

    private final NodeParts parts;
    private final long tableId;
    private final int erasure;
    private @Nullable CompletableFuture<?> merges;
    private int lastSegment = -1;
    private long settledMillis;
    private @Nullable List<File> temporary;

    NodeScrub(NodeParts parts, long tableId, int erasure) {
        this.parts = parts;
        this.tableId = tableId;
        this.erasure = erasure;
    }

    int erasure() {
        return erasure;
    }

    /** Waits until this node's definition, and that of each of its statements, has a figure of at least the ERASE. */
    static String drain(NodeParts parts, long tableId, int erasure, ToIntFunction<Erasures> figure) {
        Predicate<TableDefinition> isEarlier =
                table -> table.id() == tableId && figure.applyAsInt(table.erasures()) < erasure;
        if (parts.cluster().state().incarnation() == 0
                || parts.definitionOf(tableId).map(isEarlier::test).orElse(erasure != ScrubProtocol.PURGE)) {
            return "hear of it";
        }
        return parts.query().statementsOn(isEarlier).stream()
                .findFirst()
                .map(id -> "finish query " + id)
                .orElse("");
    }

    synchronized String settle() {
        if (merges == null) {
            String waiting = drain(parts, tableId, erasure, Erasures::removed);
            if (!waiting.isEmpty()) {
                return waiting;
            }
            merges = parts.lake().scrubbing().whenMergesEnd();
        }
        if (!merges.isDone()) {
            return "finish its merges";
        }
        if (lastSegment < 0) {
            lastSegment = parts.log()
                    .retireFiles(
                            tableId,
                            parts.definitionOf(tableId)
                                    .map(table -> table.erasures().boundary())
                                    .orElse(List.of()));
            settledMillis = Threads.nowMillis();
        }
        return lastSegment < 0 ? "catch up in its log, or find room for a new log file" : "";
    }

    /** For an ERASE, the store must have been scrubbed, since that tells which copies of its objects to drop. */
    synchronized String scrub() throws IOException {
        String waiting = settle();
        if (!waiting.isEmpty()) {
            return waiting;
        }
        if (temporary == null) {
            temporary = TEMPORARY_FOLDERS.stream()
                    .flatMap(folder -> Stream.ofNullable(
                            parts.node().directory().resolve(folder).toFile().listFiles()))
                    .flatMap(Arrays::stream)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        // By then the other rows of those files are sealed and in pieces, and need not be copied. In an outage, reads
        // need them.
        if (Threads.nowMillis() - settledMillis < parts.lake().graceMillis()
                || parts.objects().store().isKnownDown()
                || !parts.log().deleteFilesThrough(lastSegment)) {
            return "delete its earlier log files";
        }
        if (erasure == ScrubProtocol.PURGE) {
            parts.lake().scrubbing().deleteVersions(tableId);
        } else if (!parts.lake().scrubbing().scrubVersions(tableId, erasure)) {
            return "hear of the rewritten files";
        }
        temporary.removeIf(file -> !file.exists());
        if (!temporary.isEmpty()) {
            return "finish with "
                    + parts.node().directory().relativize(temporary.getFirst().toPath());
        }
        parts.query().derivedStages().deleteFormerManifests();
        parts.query().forgetStatements(tableId);
        Files.deleteIfExists(parts.node().directory().resolve(CRASH_LOG));
        return uncache(parts, tableId, erasure);
    }

    static String uncache(NodeParts parts, long tableId, int erasure) {
        return parts.objects().dropDeletedCopies(tableId, erasure == ScrubProtocol.PURGE)
                ? ""
                : "drop cached files that are in use";
    }
}
