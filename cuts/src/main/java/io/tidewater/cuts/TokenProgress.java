package io.tidewater.cuts;

import io.tidewater.core.Token;
import io.tidewater.core.protocol.Watermarks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far some tokens have got in one table, by stage. */
public record TokenProgress(String table, Map<String, OfStage> stages) {
    /**
     * @param waiting the partitions in which the stage is not known to have passed the tokens
     * @param unproven those of them for which it has no figure now
     */
    public record OfStage(List<Integer> waiting, List<Integer> unproven) {}

    /**
     * @param unchecked the partitions whose marks have not been checked against their epochs' ends, so that no figure passes them
     * @param committed the boundary of any committed version. What it holds is durable, so it stands in for a watermark that has no figure
     */
    static TokenProgress of(
            TableProgress progress, long @Nullable [] committed, List<Token.Mark> marks, Set<Integer> unchecked) {
        Map<String, OfStage> stages = new LinkedHashMap<>();
        for (TableProgress.OfStage stage : progress.stages()) {
            long[] positions = stage.positions();
            boolean upToDurable = stage.stage().isInLog() || stage.stage().isInCatalog();
            long[] passed = committed != null && upToDurable ? committed : positions;
            List<Integer> waiting = marks.stream()
                    .filter(mark -> unchecked.contains(mark.partition())
                            || (positions[mark.partition()] == Watermarks.UNPROVEN ? passed : positions)
                                            [mark.partition()]
                                    < mark.position())
                    .map(Token.Mark::partition)
                    .distinct()
                    .sorted()
                    .toList();
            List<Integer> unproven = waiting.stream()
                    .filter(partition -> unchecked.contains(partition) || positions[partition] == Watermarks.UNPROVEN)
                    .toList();
            stages.put(stage.stage().name(), new OfStage(waiting, unproven));
        }
        return new TokenProgress(progress.table().definition().name(), stages);
    }

    /** What the resolver's word on the tokens' DELETEs changes. Without its word, {@code resolved} is unproven and not behind. */
    static CompletableFuture<UnaryOperator<TokenProgress>> byDeletes(
            CompletableFuture<Boolean> areListed, List<Integer> partitions) {
        return areListed.handle((listed, failure) -> progress -> failure == null && listed
                ? progress
                : progress.alsoWaiting(Stage.RESOLVED, partitions, failure == null));
    }

    TokenProgress alsoWaiting(Stage stage, List<Integer> partitions, boolean isProven) {
        Map<String, OfStage> changed = new LinkedHashMap<>(stages);
        changed.computeIfPresent(
                stage.name(),
                (_, known) -> new OfStage(
                        union(known.waiting(), partitions),
                        isProven ? known.unproven() : union(known.unproven(), partitions)));
        return new TokenProgress(table, changed);
    }

    private static List<Integer> union(List<Integer> some, List<Integer> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
    }
}
