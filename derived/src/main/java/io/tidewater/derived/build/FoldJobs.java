package io.tidewater.derived.build;

import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.spi.node.Halving;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs of one fold. A job that does not fit is followed by one for each half of its pieces.
 *
 * @param start may block until a node is free
 * @param leastPieces a job with fewer has nothing to do
 * @param onMisfit hears why each job has failed
 */
record FoldJobs(
        Function<List<Manifest.Entry>, CompletableFuture<SliceFolder.Folded>> start,
        int leastPieces,
        Executor waiting,
        Consumer<Throwable> onMisfit) {
    /**
     * @param slices null if the pieces cannot be folded
     * @param isHalved whether they are part of a job that did not fit
     */
    record Outcome(List<Manifest.Entry> inputs, @Nullable List<Slice> slices, boolean isHalved) {}

    /** Each piece is in one of the outcomes. */
    CompletableFuture<List<Outcome>> run(List<List<Manifest.Entry>> groups) {
        return run(groups, false);
    }

    private CompletableFuture<List<Outcome>> run(List<List<Manifest.Entry>> groups, boolean isHalved) {
        List<CompletableFuture<List<Outcome>>> jobs =
                groups.stream().map(group -> runOne(group, isHalved)).toList();
        return CompletableFuture.allOf(jobs.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> jobs.stream().flatMap(job -> job.join().stream()).toList());
    }

    private CompletableFuture<List<Outcome>> runOne(List<Manifest.Entry> group, boolean isHalved) {
        CompletableFuture<List<Outcome>> unfolded =
                CompletableFuture.completedFuture(List.of(new Outcome(group, null, true)));
        if (group.size() < leastPieces) {
            return unfolded;
        }
        return start.apply(group)
                .thenApply(folded -> List.of(new Outcome(group, folded.slices(), isHalved)))
                .exceptionallyComposeAsync(
                        failure -> {
                            if (!PortionHalving.doesNotFit(failure)) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            onMisfit.accept(failure);
                            Halving pieces = new Halving(1, group.size());
                            return pieces.halve(group.size())
                                    ? run(
                                            group.stream()
                                                    .gather(Gatherers.windowFixed((int) pieces.size()))
                                                    .toList(),
                                            true)
                                    : unfolded;
                        },
                        waiting);
    }
}
