package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The callers that wait for a watermark to pass their cut. Those of one table share each question to its leaders, so thousands cost the
 * leaders no more than one does. A caller is answered only from figures that were asked for after it came. Any thread may call.
 */
final class WatermarkFollowers {
    /** A change that no leader reports, such as a new leader, is noticed after this long. */
    private static final long LOOK_MILLIS = 2_000;

    private record Follower(
            String stage, @Nullable Cut start, Deadline patience, Deadline deadline, CompletableFuture<Cut> beyond) {}

    private static final class Followed {
        final Set<Follower> followers = new LinkedHashSet<>();

        /** Completes when one comes for whom nothing has been asked yet. */
        CompletableFuture<Void> joined = new CompletableFuture<>();
    }

    private final BiFunction<Long, Deadline, CompletableFuture<TableProgress>> progress;
    private final BiFunction<TableProgress, Deadline, CompletableFuture<Void>> awaitChange;
    private final Executor executor;

    /** Guarded by this. A table is here for as long as its looks go on. */
    private final Map<Long, Followed> tables = new HashMap<>();

    WatermarkFollowers(
            BiFunction<Long, Deadline, CompletableFuture<TableProgress>> progress,
            BiFunction<TableProgress, Deadline, CompletableFuture<Void>> awaitChange,
            Executor executor) {
        this.progress = progress;
        this.awaitChange = awaitChange;
        this.executor = executor;
    }

    /** See {@link Cuts#watermarkBeyond}. */
    CompletableFuture<Cut> follow(long tableId, String stage, @Nullable Cut start, Deadline wait, Deadline deadline) {
        CompletableFuture<Cut> beyond = new CompletableFuture<>();
        Follower follower = new Follower(stage, start, wait, deadline, beyond);
        Followed table;
        CompletableFuture<Void> joined;
        boolean isFirst;
        synchronized (this) {
            isFirst = !tables.containsKey(tableId);
            table = tables.computeIfAbsent(tableId, _ -> new Followed());
            table.followers.add(follower);
            joined = table.joined;
        }
        beyond.whenComplete((_, _) -> leave(table, follower));
        if (isFirst) {
            look(tableId, table);
        } else {
            joined.complete(null);
        }
        return beyond;
    }

    private synchronized void leave(Followed table, Follower follower) {
        table.followers.remove(follower);
    }

    private void look(long tableId, Followed table) {
        List<Follower> asking;
        CompletableFuture<Void> joined = new CompletableFuture<>();
        synchronized (this) {
            asking = List.copyOf(table.followers);
            table.joined = joined;
            if (asking.isEmpty()) {
                tables.remove(tableId);
                return;
            }
        }
        Deadline latest = Deadline.afterMillis(asking.stream()
                .mapToLong(one -> one.deadline().remainingMillis())
                .max()
                .orElseThrow());
        CompletableFuture.completedFuture(tableId)
                .thenCompose(id -> progress.apply(id, latest))
                .thenComposeAsync(seen -> answer(asking, seen, joined), executor)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                asking.forEach(one -> one.beyond().completeExceptionally(failure));
                            }
                            look(tableId, table);
                        },
                        executor);
    }

    /** Answers those whom it can, and completes when it is time to look again. */
    private CompletableFuture<Void> answer(List<Follower> asking, TableProgress seen, CompletableFuture<Void> joined) {
        Watermarks watermarks = seen.toWatermarks();
        long restMillis = Long.MAX_VALUE;
        for (Follower one : asking) {
            Token token =
                    Objects.requireNonNull(watermarks.stages().get(one.stage())).token();
            Cut cut = token == null ? null : token.cuts().getFirst();
            boolean isOver = one.patience().hasPassed();
            if (cut != null && (isOver || isBeyond(seen.table().definition(), cut, one.start()))) {
                one.beyond().complete(cut);
            } else if (isOver) {
                one.beyond()
                        .completeExceptionally(new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                "Some partitions cannot prove their position in %s now".formatted(one.stage())));
            } else {
                // A figure can become provable without any stage moving.
                long mostMillis = cut == null ? LeaderWatermarks.TICK_MILLIS : LOOK_MILLIS;
                restMillis =
                        Math.min(restMillis, Math.min(mostMillis, one.patience().remainingMillis()));
            }
        }
        return restMillis == Long.MAX_VALUE || joined.isDone()
                ? CompletableFuture.completedFuture(null)
                : awaitChange.apply(seen, Deadline.afterMillis(restMillis)).acceptEither(joined, _ -> {});
    }

    private static boolean isBeyond(TableDefinition table, Cut cut, @Nullable Cut start) {
        return hasRowsBeyond(cut, start == null ? null : start.positions())
                || (start != null && table.deleteCountAt(cut) > table.deleteCountAt(start));
    }

    private static boolean hasRowsBeyond(Cut cut, long @Nullable [] positions) {
        return IntStream.range(0, cut.partitionCount())
                .anyMatch(partition -> (positions == null || positions.length > cut.partitionCount() + 1)
                        ? Position.index(cut.position(partition)) > 0
                        : cut.position(partition) > Cut.at(positions, partition));
    }
}
