package io.tidewater.spi.table;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a table's ERASEs have got. Each goes by the schema version that it made, and they pass each step in order. The record
 * does not grow with their number. See docs/internals/erasure.md.
 *
 * @param pending those whose rows may still be in files, oldest first. Reads must leave these rows out
 * @param rewriting files may lack the rows of those up to this one
 * @param removed no current file has a row of those up to this one
 * @param scrubbed no other file has one either, in the store or on a node
 * @param boundary that of the last removed one, or empty. The hot tier may still have their rows, so it is read only beyond this
 * @param generation the schema version in which rows were last removed, or a conversion changed what a DELETE takes. Nothing that was computed from rows before it may be used
 * @param footprints of the removed ones, oldest first. The first may stand for many
 * @param runs the schema versions that ERASEs and new generations have made. The table lists only the last of each run
 * @param holds null if there are none
 */
public record Erasures(
        List<Erasure> pending,
        int rewriting,
        int removed,
        int scrubbed,
        List<Long> boundary,
        int generation,
        List<Erasure.Footprint> footprints,
        List<Run> runs,
        Fence fence,
        @Since(6) @Nullable List<Hold> holds) {
    public static final Erasures NONE =
            new Erasures(List.of(), 0, 0, 0, List.of(), 0, List.of(), List.of(), new Fence(0, List.of()), null);

    private static final int MAX_FOOTPRINTS = 16;

    /** For all footprints together, unless there is just one. */
    private static final int MAX_RANGES = 4_096;

    /** The versions from {@code first} to {@code last}, inclusive, which have the columns of the one before them. */
    public record Run(int first, int last) {}

    /**
     * A row beyond these positions, by partition, was written after the ERASEs up to this version that took a row had come in force.
     *
     * @param earlier the first fence of each footprint that has another than this one, oldest first
     */
    public record Fence(
            int schemaVersion,
            List<Long> positions,
            @Since(6) @Nullable List<Fence> earlier) {
        public Fence(int schemaVersion, List<Long> positions) {
            this(schemaVersion, positions, null);
        }

        /** The earlier ones and then this one. */
        public Stream<Fence> all() {
            return Stream.concat(
                    Stream.ofNullable(earlier).flatMap(List::stream), Stream.of(new Fence(schemaVersion, positions)));
        }
    }

    /** While it stands, leaders refuse rows that could lose to those which a running ERASE has found. It names that node's run. */
    public record Hold(long runId, long number) {}

    public Stream<Hold> allHolds() {
        return Stream.ofNullable(holds).flatMap(List::stream);
    }

    public Erasures withHolds(List<Hold> next) {
        return new Erasures(
                pending,
                rewriting,
                removed,
                scrubbed,
                boundary,
                generation,
                footprints,
                runs,
                fence,
                next.isEmpty() ? null : next);
    }

    /** The latest ERASE, or 0. */
    public int latest() {
        return pending.isEmpty() ? removed : pending.getLast().schemaVersion();
    }

    /** Whether every ERASE up to this schema version is known to be scrubbed. */
    public boolean isScrubbedThrough(int version) {
        return version <= scrubbed || (removed <= scrubbed && !hasUnscrubbedThrough(version));
    }

    /**
     * Whether an ERASE up to this schema version is known not to be scrubbed. Not every removed one is remembered, so while those
     * are being scrubbed, neither this nor {@link #isScrubbedThrough} may hold.
     */
    public boolean hasUnscrubbedThrough(int version) {
        return Stream.concat(allFootprints().map(Erasure.Footprint::schemaVersion), Stream.of(removed))
                .anyMatch(erasure -> scrubbed < erasure && erasure <= version);
    }

    /** What the conditions of the pending ones take. */
    public long pendingBytes() {
        return pending.stream().mapToLong(Erasure::conditionBytes).sum();
    }

    /** Those whose rows every merge leaves out. */
    public List<Erasure> inRewrite() {
        return pending.stream()
                .filter(erasure -> erasure.schemaVersion() <= rewriting)
                .toList();
    }

    public Stream<Erasure.Footprint> allFootprints() {
        return Stream.concat(footprints.stream(), pending.stream().map(Erasure::footprint));
    }

    /** The part of these ranges that may be read from the hot tier. */
    public PositionRanges hotPartOf(PositionRanges ranges) {
        return boundary.isEmpty()
                ? ranges
                : ranges.minus(PositionRanges.upTo(
                        boundary.stream().mapToLong(Long::longValue).toArray()));
    }

    public Erasures rewritingThrough(int version) {
        return new Erasures(pending, version, removed, scrubbed, boundary, generation, footprints, runs, fence, holds);
    }

    public Erasures scrubbedThrough(int version) {
        return new Erasures(pending, rewriting, removed, version, boundary, generation, footprints, runs, fence, holds);
    }

    public Erasures with(Fence next) {
        return new Erasures(pending, rewriting, removed, scrubbed, boundary, generation, footprints, runs, next, holds);
    }

    /**
     * Whether these call rows removed that a stored version with those must still have. The catalog has the start of a rewrite before
     * that can end, and its end before scrubbing can.
     */
    public boolean hasRewriteBeyond(Erasures stored) {
        return stored.generation < generation && (stored.rewriting < removed || stored.removed < scrubbed);
    }

    /** With a new fence, unless it has one as late. Below feature level 6, that replaces the last. */
    public Erasures fencedBy(Fence next, int featureLevel) {
        if (next.schemaVersion <= fence.schemaVersion) {
            return this;
        }
        List<Integer> withRows = allFootprints()
                .filter(footprint -> !footprint.rows().isEmpty())
                .map(Erasure.Footprint::schemaVersion)
                .toList();
        if (fence.schemaVersion > 0 && withRows.stream().allMatch(version -> version <= fence.schemaVersion)) {
            return with(new Fence(next.schemaVersion, fence.positions, fence.earlier));
        }
        List<Fence> earlier = withRows.stream()
                .flatMap(version ->
                        fence.all().filter(old -> old.schemaVersion >= version).limit(1))
                .distinct()
                .toList();
        return with(featureLevel < 6 ? next : new Fence(next.schemaVersion, next.positions, earlier));
    }

    /** Whether a cut of this version can have an ERASE. */
    public boolean anyThrough(int version) {
        return removed == 0
                ? pending.stream().anyMatch(erasure -> erasure.schemaVersion() <= version)
                : runs.stream().anyMatch(run -> run.first <= version);
    }

    public boolean made(int schemaVersion) {
        return runOf(schemaVersion).isPresent();
    }

    Optional<Run> runOf(int version) {
        return runs.stream()
                .filter(run -> run.first <= version && version <= run.last)
                .findFirst();
    }

    Erasures with(Erasure next) {
        return new Erasures(
                Stream.concat(pending.stream(), Stream.of(next)).toList(),
                rewriting,
                removed,
                scrubbed,
                boundary,
                generation,
                footprints,
                runsWith(next.schemaVersion()),
                fence,
                holds);
    }

    Erasures withConverted(Erasure converted) {
        if (pending.stream().noneMatch(erasure -> erasure.schemaVersion() == converted.schemaVersion())) {
            throw new IllegalArgumentException(
                    "No ERASE of version %s is pending".formatted(converted.schemaVersion()));
        }
        List<Erasure> next = pending.stream()
                .map(erasure -> erasure.schemaVersion() == converted.schemaVersion() ? converted : erasure)
                .toList();
        return new Erasures(next, rewriting, removed, scrubbed, boundary, generation, footprints, runs, fence, holds);
    }

    /** The earlier ones, in a table that has had the versions of these. */
    Erasures backTo(Erasures earlier) {
        return new Erasures(
                earlier.pending,
                earlier.rewriting,
                earlier.removed,
                earlier.scrubbed,
                earlier.boundary,
                generation,
                earlier.footprints,
                runs,
                earlier.fence,
                holds);
    }

    Erasures inGeneration(int version) {
        return new Erasures(
                pending, rewriting, removed, scrubbed, boundary, version, footprints, runsWith(version), fence, holds);
    }

    /** @param nextGeneration a new schema version, or the present generation if no row can have gone */
    Erasures afterRewrite(List<Long> nextBoundary, int nextGeneration) {
        List<Erasure> done = inRewrite();
        List<Erasure.Footprint> kept = new ArrayList<>(footprints);
        done.stream()
                .map(Erasure::footprint)
                .filter(footprint -> !footprint.rows().isEmpty())
                .forEach(kept::add);
        while (kept.size() > Math.clamp(MAX_RANGES / nextBoundary.size(), 1, MAX_FOOTPRINTS)) {
            kept.addFirst(kept.removeFirst().plus(kept.removeFirst()));
        }
        return new Erasures(
                List.copyOf(pending.subList(done.size(), pending.size())),
                rewriting,
                rewriting,
                scrubbed,
                nextBoundary,
                nextGeneration,
                kept,
                nextGeneration == generation ? runs : runsWith(nextGeneration),
                fence,
                holds);
    }

    private List<Run> runsWith(int version) {
        List<Run> next = new ArrayList<>(runs);
        boolean goesOn = !runs.isEmpty() && runs.getLast().last == version - 1;
        next.add(new Run(goesOn ? next.removeLast().first : version, version));
        return next;
    }
}
