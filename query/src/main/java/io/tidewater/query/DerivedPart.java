package io.tidewater.query;

import io.tidewater.query.engine.Engine;
import io.tidewater.query.search.IndexKind;
import io.tidewater.query.search.IndexReads;
import io.tidewater.query.search.SearchFunctions;
import io.tidewater.query.sql.extension.Searches;
import io.tidewater.query.sql.extension.Views;
import io.tidewater.query.sql.plan.ViewCompiler;
import io.tidewater.query.stage.StageService;
import io.tidewater.query.stage.node.Neighbours;
import io.tidewater.query.stage.node.StageSettings;
import io.tidewater.query.stage.read.RawRows;
import io.tidewater.query.view.ViewKind;
import io.tidewater.query.view.ViewReads;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.stage.DerivedStages;
import java.util.List;
import java.util.stream.Stream;

/** Materialized views and search indexes on one node. */
final class DerivedPart implements AutoCloseable {
    static final List<Setting<?>> SETTINGS = StageSettings.ALL;

    private final Engine engine;
    private final StageService stages;
    private final RawRows raw;

    private DerivedPart(Neighbours parts, ViewCompiler compiler) {
        this.engine = parts.engine();
        this.raw = new RawRows(parts);
        this.stages = new StageService(
                parts,
                table -> Stream.concat(
                                table.views().stream()
                                        .map(view -> ViewKind.bind(table, view, parts.engine(), compiler)),
                                table.indexes().stream().map(index -> IndexKind.bind(index, parts.engine())))
                        .toList());
    }

    /** It registers the search functions with the engine, and does not wait for other nodes. */
    static DerivedPart start(Neighbours parts, ViewCompiler compiler) {
        SearchFunctions.ALL.forEach(parts.engine()::register);
        DerivedPart part = new DerivedPart(parts, compiler);
        part.stages.start();
        return part;
    }

    Views views() {
        return new ViewReads(stages.reader(), raw);
    }

    Searches searches() {
        return new IndexReads(engine, stages.reader(), raw);
    }

    DerivedStages stages() {
        return stages;
    }

    @Override
    public void close() {
        stages.close();
    }
}
