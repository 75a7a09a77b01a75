package io.tidewater.server.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.KafkaOffset;
import io.tidewater.core.protocol.KafkaToken;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.cuts.Stages;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a Kafka record's offset into a token, by looking at the sink's bookmark until it has passed the record. */
public final class KafkaTokens {
    private static final long MAX_PAUSE_MILLIS = 50;

    private final Services services;
    private final KafkaOffset record;
    private final Access access;
    private final String who;
    private final String producer;
    private final Deadline deadline;
    private final CompletableFuture<?> abandoned;
    private final CompletableFuture<KafkaToken> token = new CompletableFuture<>();
    /** How far the sink was at the last look. */
    private volatile @Nullable TidewaterException behind;

    private KafkaTokens(Services services, KafkaOffset.Request request, Access access, CompletableFuture<?> abandoned) {
        this.services = services;
        this.record = request.record();
        this.access = access;
        this.deadline = Deadline.afterMillis(request.timeoutMillis());
        this.abandoned = abandoned;
        this.who = requireNonNullElse(record.principal(), access.who());
        this.producer = KafkaBookmark.producerId(record.prefix(), record.topic(), record.partition());
    }

    /** The token covers the record's row, and may cover later ones. Any right on the table is enough. */
    public static CompletableFuture<KafkaToken> await(
            Services services, KafkaOffset.Request request, Access access, CompletableFuture<?> abandoned) {
        KafkaTokens wait = new KafkaTokens(services, request, access, abandoned);
        return services.tables().byName(request.table(), wait.deadline).thenCompose(table -> {
            wait.look(table.definition(), 0);
            return wait.token;
        });
    }

    private void look(TableDefinition table, long pauseMillis) {
        int leftMillis = deadline.remainingMillis();
        CompletableFuture.completedFuture(table)
                .thenComposeAsync(
                        _ -> {
                            access.requireValid();
                            Stages.requireAnyRight(access, table);
                            return latest(table, producer);
                        },
                        CompletableFuture.delayedExecutor(pauseMillis, MILLISECONDS))
                .thenCompose(latest -> requireSameTopic(table, latest))
                .thenAccept(latest -> {
                    KafkaBookmark bookmark =
                            KafkaBookmark.parse(latest.bookmark()).orElse(null);
                    if (bookmark != null && bookmark.nextOffset() > record.offset()) {
                        token.complete(
                                new KafkaToken(requireNonNull(latest.token()).asCovering(), bookmark.topicId()));
                        return;
                    }
                    String written = bookmark == null ? "nothing" : "those below " + bookmark.nextOffset();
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

    /** Offsets begin anew in a topic that is made again, so the bookmark of another topic says nothing about the record. */
    private CompletableFuture<WriteStatus> requireSameTopic(TableDefinition table, WriteStatus latest) {
        String written = KafkaBookmark.parse(latest.bookmark())
                .map(KafkaBookmark::topicId)
                .orElse(null);
        if (written == null || written.equals(record.topicId())) {
            return CompletableFuture.completedFuture(latest);
        }
        if (record.topicId() != null) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "The producer %s wrote the topic with the ID %s, not %s. Give the prefix of the sink that writes yours"
                            .formatted(producer, written, record.topicId()));
        }
        return latest(table, KafkaBookmark.replacedMarkerId(written)).thenApply(marker -> {
            if (marker.generation() > 0) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        "Topic %s was made again after the producer %s wrote it. Give the prefix of the sink that writes the new topic, or the topic ID %s for the earlier one"
                                .formatted(record.topic(), producer, written));
            }
            return latest;
        });
    }

    private CompletableFuture<WriteStatus> latest(TableDefinition table, String producerId) {
        return services.writes().latest(table, who.equals("admin") ? "" : who, producerId, deadline);
    }
}
