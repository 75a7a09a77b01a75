package io.tidewater.query;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.Manifest;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import io.tidewater.spi.testing.Waiting;
import io.tidewater.sql.plan.ViewCompiler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Views and indexes on several nodes with real sockets and DuckDB, over one table whose log and lake are a model. */
final class StageCluster implements AutoCloseable {
    static final List<String> NODES = List.of("n1", "n2", "n3");

    private static final Map<String, String> SETTINGS = Map.of(
            "view.step", "2ms", "view.save_interval", "20ms", "view.delete_after", "200ms", "query.threads", "1");

    record Node(
            LoopbackNode loopback, DuckEngine engine, ViewCompiler compiler, DerivedPart derived, FolderCache cache) {}

    final MemoryObjectStore store;
    final TableModel table;

    private final Path directory;
    private final Map<String, Node> nodes = new TreeMap<>();
    private final Map<String, String> settings = new HashMap<>(SETTINGS);
    private int runs;

    StageCluster(Path directory, TableDefinition definition, MemoryObjectStore store) {
        this(directory, definition, store, Map.of());
    }

    StageCluster(
            Path directory, TableDefinition definition, MemoryObjectStore store, Map<String, String> moreSettings) {
        settings.putAll(moreSettings);
        this.directory = directory;
        this.store = store;
        this.table = new TableModel(definition, NODES);
        NODES.forEach(this::start);
    }

    Node node(String id) {
        return nodes.get(id);
    }

    List<String> running() {
        return List.copyOf(nodes.keySet());
    }

    /** With an empty disk. */
    void start(String id) {
        Path home = directory.resolve(id);
        LoopbackNode loopback = new LoopbackNode(id, home, settings);
        DuckEngine engine = new DuckEngine(loopback.context());
        ViewCompiler compiler = new ViewCompiler(engine);
        FolderCache cache = new FolderCache(home.resolve("cache-" + ++runs), store);
        StageDependencies parts = new StageDependencies(
                loopback.context(),
                table.cluster(),
                table.logs(),
                table.hotTier(id),
                table.catalog(),
                store,
                cache,
                engine,
                table.scans(engine));
        List<LoopbackNode> all = new ArrayList<>(List.of(loopback));
        nodes.values().forEach(node -> all.add(node.loopback));
        LoopbackNode.introduce(all);
        nodes.put(id, new Node(loopback, engine, compiler, DerivedPart.start(parts, compiler, () -> null), cache));
        table.setMember(id, Member.State.UP);
    }

    /** Nothing is saved on the way out, so this is a crash. The controller has not noticed it yet. */
    void kill(String id) {
        Node node = nodes.remove(id);
        node.loopback.close();
        node.derived.close();
        node.engine.close();
    }

    /** Kills a node, and has the controller give each of its partitions to a successor. */
    void crash(String id, Supplier<String> successor) {
        kill(id);
        table.setMember(id, Member.State.DOWN);
        for (int partition = 0; partition < table.definition().partitionCount(); partition++) {
            if (table.leader(partition).equals(id)) {
                table.move(partition, successor.get());
            }
        }
    }

    /** As the store has it. */
    Manifest manifest(long storageId) {
        return store.get("derived/7/%x/manifest".formatted(storageId), Deadline.afterMillis(60_000))
                .map(object -> Records.fromBytes(object.bytes(), Manifest.class))
                .orElse(Manifest.empty(table.definition().partitionCount()));
    }

    /** By partition, its leader's figure, or -1 if that is not running. */
    long[] watermarks(long stageId) {
        long[] positions = new long[table.definition().partitionCount()];
        for (int partition = 0; partition < positions.length; partition++) {
            DerivedStages.Progress progress = progress(partition, stageId);
            positions[partition] = progress == null ? -1 : progress.positions()[partition];
        }
        return positions;
    }

    DerivedStages.Progress progress(int partition, long stageId) {
        Node leader = nodes.get(table.leader(partition));
        return leader == null
                ? null
                : leader.derived.stages().progress(table.definition().id(), stageId);
    }

    void awaitCaughtUp(long stageId) {
        await(
                "stage " + stageId + " catches up",
                () -> table.cut().equals(table.cut().withPositions(watermarks(stageId))));
    }

    /** The part of a stored manifest that a test looks at. */
    record Saved(long[] boundary) {}

    void awaitSaved(long... storageIds) {
        table.seal();
        awaitSavedUnprompted(storageIds);
    }

    /** Without the new version of the table, which would wake every node. */
    void awaitSavedUnprompted(long... storageIds) {
        for (long storageId : storageIds) {
            String key = "derived/7/%x/manifest".formatted(storageId);
            await(
                    key + " reaches the cut",
                    () -> store.get(key, Deadline.afterMillis(60_000))
                            .map(object -> Records.fromBytes(object.bytes(), Saved.class).boundary)
                            .filter(boundary ->
                                    Arrays.equals(boundary, table.cut().positions()))
                            .isPresent());
            await(key + " has its layers made, and all nodes have heard so", () -> isMade(storageId));
        }
    }

    private boolean isMade(long storageId) {
        return manifest(storageId).awaited().isEmpty()
                && nodes.values().stream()
                        .map(node -> node.derived
                                .stages()
                                .progress(table.definition().id(), storageId & 0xFFFF))
                        .allMatch(progress ->
                                progress == null || !progress.reason().contains("Backfilling"));
    }

    List<String> objects() {
        return store.list("derived/", "", Deadline.afterMillis(1_000)).stream()
                .map(ObjectStore.Entry::key)
                .toList();
    }

    static void await(String what, BooleanSupplier condition) {
        Waiting.await(what, Deadline.afterMillis(60_000), condition);
    }

    @Override
    public void close() {
        running().forEach(this::kill);
    }
}
