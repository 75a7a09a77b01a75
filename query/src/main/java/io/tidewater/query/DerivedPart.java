package io.tidewater.query;

import io.tidewater.derived.StageService;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.read.PieceRoute;
import io.tidewater.derived.read.RawRows;
import io.tidewater.derived.resolved.ListedDeletes;
import io.tidewater.derived.resolved.ListedReads;
import io.tidewater.derived.resolved.ResolverService;
import io.tidewater.derived.search.IndexKind;
import io.tidewater.derived.search.IndexReads;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.derived.view.ViewLayouts;
import io.tidewater.derived.view.ViewReads;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.resolve.DeadLists;
import io.tidewater.sql.resolve.UnerasedReaders;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Materialized views, search indexes and lists of dead rows on one node. */
final class DerivedPart implements AutoCloseable {
    static final List<Setting<?>> SETTINGS = StageSettings.ALL;

    private final Engine engine;
    private final StageService stages;
    private final RawRows raw;
    private final ResolverService resolvers;
    private final ViewReads views;
    private final ListedReads deadLists;
    private final PositionDeletes positionDeletes;

    private DerivedPart(StageDependencies parts, ViewCompiler compiler, Supplier<Cuts> cuts) {
        this.engine = parts.engine();
        this.raw = new RawRows(parts);
        MemoryPool memory = parts.node().memory();
        ViewLayouts layouts = new ViewLayouts(parts.engine(), compiler);
        this.stages = new StageService(
                parts,
                table -> Stream.concat(
                                table.views().stream()
                                        .map(view -> ViewKind.bind(table, view, parts.engine(), layouts, memory)),
                                table.indexes().stream().map(index -> IndexKind.bind(index, parts.engine(), memory)))
                        .toList(),
                ResolverService::foldersOf);
        this.resolvers = new ResolverService(parts, cuts, stages);
        this.views = new ViewReads(stages.reader(), stages.route(), raw);
        this.deadLists = new ListedReads(parts, views);
        this.positionDeletes = new ListedDeletes(
                parts,
                deadLists,
                table ->
                        new UnerasedReaders(parts.scans(), views, searches(), parts.catalog(), engine, List.of(table)));
    }

    /** It does not wait for other nodes. */
    static DerivedPart start(StageDependencies parts, ViewCompiler compiler, Supplier<Cuts> cuts) {
        IndexKind.loadLucene();
        DerivedPart part = new DerivedPart(parts, compiler, cuts);
        part.stages.start();
        part.resolvers.start();
        return part;
    }

    Views views() {
        return views;
    }

    DeadLists deadLists() {
        return deadLists;
    }

    PositionDeletes positionDeletes() {
        return positionDeletes;
    }

    Searches searches() {
        return new IndexReads(engine, stages.reader(), stages.route(), raw);
    }

    PieceRoute route() {
        return stages.route();
    }

    DerivedStages stages() {
        return resolvers;
    }

    @Override
    public void close() {
        resolvers.close();
        stages.close();
    }
}
