package io.tidewater.server.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.KafkaMarkers;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.KafkaOffset;
import io.tidewater.core.protocol.KafkaToken;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.cuts.Stages;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

    /** By topic ID, the generation that answers a question from after this call began. */
    private final Map<String, Integer> answers = new ConcurrentHashMap<>();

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
                .thenCompose(latest -> judge(table, latest))
                .thenAccept(obstacle -> {
                    if (obstacle.isEmpty()) {
                        return;
                    }
                    behind = new TidewaterException(ErrorCode.TIMEOUT, obstacle.get());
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

    /** Completes the token, or says what it waits for. */
    private CompletableFuture<Optional<String>> judge(TableDefinition table, WriteStatus latest) {
        String lacking = "Offset " + record.offset() + " has not reached " + table.name() + ": the producer " + producer
                + " of the principal " + who + " has written ";
        KafkaBookmark bookmark = KafkaBookmark.parse(latest.bookmark()).orElse(null);
        if (bookmark == null) {
            return CompletableFuture.completedFuture(Optional.of(lacking + "nothing"));
        }
        return isSameTopic(table, bookmark.topicId())
                .thenCombine(requireWhole(table, bookmark.topicId()), (isSame, _) -> {
                    if (bookmark.nextOffset() <= record.offset()) {
                        return Optional.of(lacking + "those below " + bookmark.nextOffset());
                    }
                    if (!isSame) {
                        return Optional.of(
                                "No running sink has confirmed that " + record.topic()
                                        + " is still the topic with the ID " + bookmark.topicId()
                                        + ". Give the topic ID of your record, or upgrade the sink if it is older than the nodes");
                    }
                    token.complete(new KafkaToken(requireNonNull(latest.token()).asCovering(), bookmark.topicId()));
                    return Optional.empty();
                });
    }

    private CompletableFuture<?> requireWhole(TableDefinition table, String topicId) {
        return latest(table, KafkaMarkers.truncated(record.prefix(), topicId, record.partition()))
                .thenAccept(marker -> {
                    if (marker.generation() > 0) {
                        throw new TidewaterException(
                                ErrorCode.INVALID_REQUEST,
                                "Kafka has lost records that the producer " + producer
                                        + " had read, so its offsets may now be those of others. Give the prefix of the sink that has written the topic again");
                    }
                });
    }

    /**
     * Offsets begin anew in a topic that is made again, so the bookmark of another topic says nothing about the record. False
     * while that is not known.
     */
    private CompletableFuture<Boolean> isSameTopic(TableDefinition table, String written) {
        if (written.equals(record.topicId())) {
            return CompletableFuture.completedFuture(true);
        }
        if (record.topicId() != null) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "The producer %s wrote the topic with the ID %s, not %s. Give the prefix of the sink that writes yours"
                            .formatted(producer, written, record.topicId()));
        }
        return latest(table, KafkaMarkers.replaced(written)).thenCompose(marker -> {
            if (marker.generation() > 0) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        "Topic %s was made again after the producer %s wrote it. Give the prefix of the sink that writes the new topic, or the topic ID %s for the earlier one"
                                .formatted(record.topic(), producer, written));
            }
            return askSink(table, written);
        });
    }

    /** The brokers may have answered a question that is open already, so this call then waits for the next. */
    private CompletableFuture<Boolean> askSink(TableDefinition table, String topicId) {
        String markerId = KafkaMarkers.questions(topicId);
        return latest(table, markerId).thenCompose(marker -> {
            int generation = marker.generation();
            boolean isOpen = KafkaMarkers.isQuestion(generation);
            boolean isAnswered = generation >= answers.computeIfAbsent(topicId, _ -> generation + (isOpen ? 3 : 2));
            return isAnswered || isOpen
                    ? CompletableFuture.completedFuture(isAnswered)
                    : services.writes()
                            .fence(table, principal(), markerId, generation, 0, deadline)
                            .thenApply(_ -> false);
        });
    }

    private String principal() {
        return who.equals("admin") ? "" : who;
    }

    private CompletableFuture<WriteStatus> latest(TableDefinition table, String producerId) {
        return services.writes().latest(table, principal(), producerId, deadline);
    }
}
