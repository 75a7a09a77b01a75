package io.tidewater.query;

import static io.tidewater.query.Readings.TOTAL;
import static io.tidewater.query.StageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.derived.StageService;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.resolved.ResolverService;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.derived.view.ViewLayouts;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import io.tidewater.sql.plan.ViewCompiler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new retention replaces a view's stage, and the old one takes another step before the new one is in its place. */
class RebuiltStageTest {
    private static final ViewDefinition NEXT = Readings.NOTHING;

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final TableModel table = new TableModel(Readings.table(1, 0, List.of(TOTAL), List.of()), List.of("n1"));
    private final AtomicReference<Runnable> beforeSecondView = new AtomicReference<>(() -> {});

    @Test
    void itsWatermarkDoesNotFall(@TempDir Path directory) {
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of("view.step", "2ms", "query.threads", "1"));
                DuckEngine engine = new DuckEngine(node.context());
                StageService stages = start(node, engine, directory)) {
            write();
            await("it catches up", () -> watermark(stages) == Position.of(1, 10));
            // So the new stage cannot start, and hide a fall by catching up.
            store.setDown(true);
            AtomicLong told = new AtomicLong();
            beforeSecondView.set(() -> {
                AtomicBoolean hasStepped = new AtomicBoolean();
                stages.onProgress(_ -> hasStepped.set(true));
                write();
                await("the old stage takes a step", hasStepped::get);
                told.set(watermark(stages));
            });

            long retention = Duration.ofDays(20).toMillis();
            table.define(Readings.table(2, retention, List.of(TOTAL.afterRetention(0, retention), NEXT), List.of()));

            assertThat(told.get()).isBetween(Position.of(1, 10), watermark(stages));
            store.setDown(false);
            await("the new stage goes on", () -> watermark(stages) == Position.of(1, 20));
        }
    }

    private StageService start(LoopbackNode node, DuckEngine engine, Path directory) {
        StageDependencies parts = new StageDependencies(
                node.context(),
                table.cluster(),
                table.logs(),
                table.hotTier("n1"),
                table.catalog(),
                store,
                new FolderCache(directory.resolve("cache"), store),
                engine,
                table.scans(engine));
        ViewCompiler compiler = new ViewCompiler(engine);
        StageService stages = new StageService(
                parts, definition -> bindings(definition, parts, compiler), ResolverService::foldersOf);
        LoopbackNode.introduce(List.of(node));
        stages.start();
        table.setMember("n1", Member.State.UP);
        return stages;
    }

    private List<PieceKind.Binding> bindings(
            TableDefinition definition, StageDependencies parts, ViewCompiler compiler) {
        return new AbstractList<>() {
            @Override
            public PieceKind.Binding get(int index) {
                if (index == 1) {
                    beforeSecondView.getAndSet(() -> {}).run();
                }
                ViewDefinition view = definition.views().get(index);
                return ViewKind.bind(
                        definition,
                        view,
                        parts.engine(),
                        new ViewLayouts(parts.engine(), compiler),
                        parts.node().memory());
            }

            @Override
            public int size() {
                return definition.views().size();
            }
        };
    }

    private void write() {
        table.write(0, Readings.randomBatch(new Random(1), 10));
    }

    private long watermark(StageService stages) {
        return stages.progress(table.definition().id(), TOTAL.id()).positions()[0];
    }
}
