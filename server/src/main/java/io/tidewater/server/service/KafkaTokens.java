package io.tidewater.server.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.KafkaOffset;
import io.tidewater.cuts.Stages;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a Kafka record's offset into a token, by looking at the sink's bookmark until it has passed the record. */
public final class KafkaTokens {
    private static final long MAX_PAUSE_MILLIS = 50;

    private final Services services;
    private final KafkaOffset record;
    private final Access access;
    private final Deadline deadline;
    private final CompletableFuture<?> abandoned;
    private final CompletableFuture<Token> token = new CompletableFuture<>();
    /** How far the sink was at the last look. */
    private volatile @Nullable TidewaterException behind;

    private KafkaTokens(Services services, KafkaOffset.Request request, Access access, CompletableFuture<?> abandoned) {
        this.services = services;
        this.record = request.record();
        this.access = access;
        this.deadline = Deadline.afterMillis(request.timeoutMillis());
        this.abandoned = abandoned;
    }

    /** The token covers the record's row, and may cover later ones. Any right on the table is enough. */
    public static CompletableFuture<Token> await(
            Services services, KafkaOffset.Request request, Access access, CompletableFuture<?> abandoned) {
        KafkaTokens wait = new KafkaTokens(services, request, access, abandoned);
        return services.tables().byName(request.table(), wait.deadline).thenCompose(table -> {
            wait.look(table.definition(), 0);
            return wait.token;
        });
    }

    private void look(TableDefinition table, long pauseMillis) {
        String who = requireNonNullElse(record.principal(), access.who());
        String producer = KafkaBookmark.producerId(record.prefix(), record.topic(), record.partition());
        int leftMillis = deadline.remainingMillis();
        CompletableFuture.completedFuture(table)
                .thenComposeAsync(
                        _ -> {
                            access.requireValid();
                            Stages.requireAnyRight(access, table);
                            return services.writes().latest(table, who.equals("admin") ? "" : who, producer, deadline);
                        },
                        CompletableFuture.delayedExecutor(pauseMillis, MILLISECONDS))
                .thenAccept(latest -> {
                    Optional<Long> next = KafkaBookmark.parse(latest.bookmark()).map(KafkaBookmark::nextOffset);
                    if (next.orElse(0L) > record.offset()) {
                        token.complete(requireNonNull(latest.token()).asCovering());
                        return;
                    }
                    String written = next.map(offset -> "those below " + offset).orElse("nothing");
                    behind = new TidewaterException(
                            ErrorCode.TIMEOUT,
                            "Offset %d has not reached %s: the producer %s of the principal %s has written %s"
                                    .formatted(record.offset(), table.name(), producer, who, written));
                    if (abandoned.isDone() || deadline.hasPassed()) {
                        throw behind;
                    }
                    look(table, Math.min(pauseMillis + 2, Math.min(MAX_PAUSE_MILLIS, deadline.remainingMillis())));
                })
                .exceptionally(failure -> {
                    // The last look has no time for its answer, which says nothing about the partition.
                    boolean ranOut = TidewaterException.from(failure).code().isTransient()
                            && pauseMillis + MAX_PAUSE_MILLIS >= leftMillis;
                    token.completeExceptionally(ranOut ? requireNonNullElse(behind, failure) : failure);
                    return null;
                });
    }
}
