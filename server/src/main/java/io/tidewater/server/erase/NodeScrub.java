package io.tidewater.server.erase;

import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Removes from one node's files the rows of a table's ERASEs up to one, or all its rows if it is purged. Each call does what it can,
 * and says what the node has yet to do, which is empty once it is done. Calls block.
 */
final class NodeScrub {
    private final NodeParts parts;
    private final long tableId;
    private final int erasure;
    private @Nullable CompletableFuture<?> merges;
    private int lastSegment = -1;
    private long settledMillis;
    private @Nullable List<Path> temporary;
    private @Nullable Set<String> keptPredicates;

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
        Path folder = parts.node().directory();
        if (temporary == null) {
            temporary = NodePlace.TEMPORARY.entriesIn(folder);
        }
        for (NodePlace place : NodePlace.values()) {
            waiting = scrub(place, folder, temporary);
            if (!waiting.isEmpty()) {
                return waiting;
            }
        }
        parts.query().forgetStatements(tableId);
        syncFolders(folder);
        return "";
    }

    private String scrub(NodePlace place, Path folder, List<Path> earlierFiles) throws IOException {
        return switch (place) {
            // By then the other rows of those files are sealed and in pieces, and need not be copied.
            // In an outage, reads need them.
            case LOG ->
                Threads.nowMillis() - settledMillis >= parts.lake().graceMillis()
                                && !parts.objects().store().isKnownDown()
                                && parts.log().deleteFilesThrough(lastSegment)
                        ? ""
                        : "delete its earlier log files";
            case VERSIONS -> {
                if (erasure == ScrubProtocol.PURGE) {
                    parts.lake().scrubbing().deleteVersions(tableId);
                    yield "";
                }
                yield parts.lake().scrubbing().scrubVersions(tableId, erasure) ? "" : "hear of the rewritten files";
            }
            case TEMPORARY -> {
                if (!parts.query().dropSortedCopies()) {
                    yield "finish with its sorted copies of files";
                }
                earlierFiles.removeIf(Files::notExists);
                if (earlierFiles.stream().anyMatch(file -> file.startsWith(folder.resolve("engine/spill")))) {
                    parts.query().retireSpillFiles();
                }
                yield earlierFiles.isEmpty() ? "" : "finish with " + folder.relativize(earlierFiles.getFirst());
            }
            case MANIFESTS -> {
                parts.query().derivedStages().deleteFormerManifests();
                yield "";
            }
            case REMOVALS -> {
                parts.lake().pruneDefinitionCopies();
                yield "";
            }
            case HOLDS -> {
                for (Path file : place.entriesIn(folder)) {
                    if (file.getFileName().toString().startsWith(tableId + "-")) {
                        Files.deleteIfExists(file);
                    }
                }
                yield "";
            }
            case CRASH_LOG -> {
                Files.deleteIfExists(place.pathsIn(folder).getFirst());
                yield "";
            }
            case CACHE -> uncache(parts, tableId, erasure);
            case CONTROL -> {
                // Read once, so that conversions which go on meanwhile cause no further elections.
                if (keptPredicates == null) {
                    keptPredicates = parts.definitionOf(tableId).stream()
                            .flatMap(table -> table.deletions().stream())
                            .map(Deletion::predicate)
                            .collect(Collectors.toSet());
                }
                yield parts.control().scrubConditions(tableId, keptPredicates);
            }
            case SET_ASIDE -> {
                place.deleteFrom(folder);
                yield "";
            }
            case WITHOUT_ROWS -> "";
        };
    }

    /** Otherwise a loss of power could bring the deleted files back. */
    private static void syncFolders(Path folder) throws IOException {
        for (Path path : NodePlace.pathsWithRowsIn(folder)) {
            if (Files.isDirectory(path)) {
                ScrubMarks.syncFolder(path);
            }
        }
    }

    static String uncache(NodeParts parts, long tableId, int erasure) {
        return parts.objects().dropDeletedCopies(tableId, erasure == ScrubProtocol.PURGE)
                ? ""
                : "drop cached files that are in use";
    }
}
