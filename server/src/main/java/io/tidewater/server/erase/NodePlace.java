package io.tidewater.server.erase;

import io.tidewater.core.wire.PeerBuffers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Every place in a node's folder. {@link NodeScrub} has a case for each, and test clusters fail on a file that is in none. */
public enum NodePlace {
    LOG("log/"),
    VERSIONS("catalog/", "history/"),
    /** Spill, backlog copies, sorted copies, unsaved pieces and files on their way to the store. None says whose rows it has. */
    TEMPORARY("backlog-copies/", "cache/scratch/", "engine/spill/", "engine/spools/"),
    MANIFESTS("manifests/"),
    /** The positions of DELETEs, and the conditions of pending ERASEs. */
    REMOVALS("removals/"),
    /** The hashes of the keys that ERASEs hold back, in files named after their tables. */
    HOLDS("holds/"),
    /** It shows parts of the engine's memory. */
    CRASH_LOG("engine/crash.log"),
    /** It is scrubbed after the temporary files, which can move here. */
    CACHE("cache/v1/"),
    /** Earlier definitions, with the conditions of DELETEs from before feature level 6. */
    CONTROL("control/"),
    /** A voter's earlier logs, which may have those too. They come after its log, which can be set aside meanwhile. */
    SET_ASIDE("control-unused-"),
    /** Numbers, definitions, code, and a warm-up's made-up rows. */
    WITHOUT_ROWS(
            "node.id",
            "membership",
            "placement",
            "control-probe",
            "seen/",
            "seen-records/",
            "scrubbed/",
            PeerBuffers.FILE_PREFIX,
            "engine/libduckdb",
            "warm-up/");

    /** DuckDB marks its spill folder with an empty file that ends so, for as long as its process lives. */
    private static final String SPILL_OWNER = "_owner";

    @SuppressWarnings("ImmutableEnumChecker")
    private final String[] prefixes;

    NodePlace(String... prefixes) {
        this.prefixes = prefixes;
    }

    /** The path starts in the node's folder. */
    public static boolean isKnown(String file) {
        return Stream.of(values()).flatMap(place -> Stream.of(place.prefixes)).anyMatch(file::startsWith);
    }

    /** For a node that has stopped, and holds no replica. */
    public static void deleteRowsIn(Path nodeFolder) throws IOException {
        for (Path path : pathsWithRowsIn(nodeFolder)) {
            if (Files.isDirectory(path)) {
                // The folder itself may be a mount, or a link to another disk.
                try (Stream<Path> entries = Files.list(path)) {
                    for (Path entry : entries.toList()) {
                        PathUtils.delete(entry);
                    }
                }
                ScrubMarks.syncFolder(path);
            } else {
                Files.deleteIfExists(path);
            }
        }
    }

    static List<Path> pathsWithRowsIn(Path nodeFolder) {
        return Stream.of(values())
                .filter(place -> place != CONTROL && place != SET_ASIDE && place != WITHOUT_ROWS)
                .flatMap(place -> place.pathsIn(nodeFolder).stream())
                .toList();
    }

    /** For a place whose names end in a random part. */
    void deleteFrom(Path nodeFolder) throws IOException {
        try (Stream<Path> entries = Files.list(nodeFolder)) {
            for (Path entry : entries.toList()) {
                if (Stream.of(prefixes).anyMatch(entry.getFileName().toString()::startsWith)) {
                    PathUtils.delete(entry);
                }
            }
        }
        ScrubMarks.syncFolder(nodeFolder);
    }

    List<Path> pathsIn(Path nodeFolder) {
        return Stream.of(prefixes).map(nodeFolder::resolve).toList();
    }

    /** What its folders hold now. One that cannot be read does not pass for empty. */
    List<Path> entriesIn(Path nodeFolder) throws IOException {
        List<Path> entries = new ArrayList<>();
        for (Path folder : pathsIn(nodeFolder)) {
            try (Stream<Path> listing = Files.list(folder)) {
                listing.filter(entry -> !entry.toString().endsWith(SPILL_OWNER)).forEach(entries::add);
            } catch (NoSuchFileException _) {
                // It is made when it is first needed.
            }
        }
        return entries;
    }
}
