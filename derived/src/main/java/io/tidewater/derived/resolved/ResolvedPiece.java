package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Floors;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.store.Manifest;
import io.tidewater.scan.RowList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that die between two boundaries. It never changes.
 *
 * @param partials by the storage ID of a view, its partial rows for the listed rows
 * @param contested see {@link DeadRowFinder#contested}. Only the newest pieces have them
 * @param uncontested the times for which those may be incomplete
 */
record ResolvedPiece(
        ResolvedBoundary from,
        Summary summary,
        Map<Long, Partials> partials,
        List<PackedRows> contested,
        TimeRange uncontested,
        boolean isSaved) {
    /**
     * The part of a piece that the manifest holds as it is.
     *
     * @param weight about how many rows were written in it, or 1 if that does not matter
     * @param unresolved the times of the dead rows that may not be listed yet
     * @param floorMicros it says nothing about rows before this retention floor
     */
    record Summary(ResolvedBoundary to, long weight, RowList dead, TimeRange unresolved, long floorMicros) {
        Summary with(RowList list) {
            return new Summary(to, weight, list, unresolved, floorMicros);
        }

        TimeRange deadTimes() {
            return new TimeRange(dead.firstTime(), dead.lastTime());
        }

        /** No row of another time dies in the piece. */
        TimeRange touched() {
            return deadTimes().span(unresolved);
        }
    }

    /** One of the two is null. */
    record Partials(@Nullable Piece unsaved, Manifest.@Nullable Entry saved) {}

    /** One that lists nothing yet. */
    static ResolvedPiece unresolved(ResolvedBoundary from, ResolvedBoundary to, long weight, TimeRange times) {
        Summary summary = new Summary(to, weight, TimeRange.NONE.list(PositionSet.EMPTY), times, Floors.NO_TIME);
        return new ResolvedPiece(from, summary, Map.of(), List.of(), times, false);
    }

    static ResolvedPiece of(
            ResolvedBoundary from, ResolvedBoundary to, StepResolver.Step step, Map<Long, Partials> partials) {
        DeadRowFinder deaths = step.deaths();
        Summary summary = new Summary(
                to,
                1 + to.rowsSince(from),
                deaths.times().list(deaths.positions()),
                step.unresolved(),
                to.cut().floors().highest());
        return new ResolvedPiece(
                from,
                summary,
                partials,
                deaths.contested.end == 0 ? List.of() : List.of(deaths.contested.trim()),
                step.unresolved(),
                false);
    }

    /**
     * An unsaved piece without partials, to replace some that follow one another.
     *
     * @param dead all that those list, and those that were found
     * @param settled the times for which all dead rows have now been found. They reach to the end of time, or are none
     */
    static ResolvedPiece merge(
            List<ResolvedPiece> run, PositionSet dead, TimeRange found, TimeRange settled, long floorMicros) {
        TimeRange unresolved = span(run, piece -> piece.summary.unresolved);
        Summary summary = new Summary(
                run.getLast().to(),
                run.stream().mapToLong(piece -> piece.summary.weight).sum(),
                (dead.isEmpty()
                                ? TimeRange.NONE
                                : span(run, piece -> piece.summary.deadTimes()).span(found))
                        .list(dead),
                settled.isEmpty() ? unresolved : unresolved.intersect(TimeRange.before(settled.first())),
                run.stream().mapToLong(piece -> piece.summary.floorMicros).reduce(floorMicros, Math::max));
        return new ResolvedPiece(
                run.getFirst().from,
                summary,
                Map.of(),
                run.stream().flatMap(piece -> piece.contested.stream()).toList(),
                span(run, ResolvedPiece::uncontested),
                false);
    }

    static ResolvedPiece saved(ResolvedBoundary from, Summary summary, Map<Long, Partials> partials) {
        return new ResolvedPiece(from, summary, partials, List.of(), summary.touched(), true);
    }

    static TimeRange span(List<ResolvedPiece> pieces, Function<ResolvedPiece, TimeRange> times) {
        return pieces.stream().map(times).reduce(TimeRange.NONE, TimeRange::span);
    }

    ResolvedBoundary to() {
        return summary.to;
    }

    boolean listsNothing() {
        return summary.deadTimes().isEmpty();
    }

    boolean hasPartialsOf(long viewId) {
        return listsNothing() || partials.containsKey(viewId);
    }

    ResolvedPiece withoutContested() {
        return new ResolvedPiece(
                from, summary, partials, List.of(), contested.isEmpty() ? uncontested : summary.touched(), isSaved);
    }

    ResolvedPiece with(Map<Long, Partials> others) {
        return new ResolvedPiece(from, summary, others, contested, uncontested, isSaved);
    }

    Stream<Manifest.Entry> savedPartials() {
        return partials.values().stream().flatMap(each -> Stream.ofNullable(each.saved));
    }

    /** Those whose references are counted. */
    Stream<Piece> unsavedPartials() {
        return partials.values().stream().flatMap(each -> Stream.ofNullable(each.unsaved));
    }
}
