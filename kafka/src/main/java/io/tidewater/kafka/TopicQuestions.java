package io.tidewater.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.core.KafkaMarkers;
import io.tidewater.kafka.Destination.Writer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Answers the nodes' {@linkplain KafkaMarkers#questions questions} whether the topic still has its name. A failed look is repeated. */
final class TopicQuestions {
    private static final long INTERVAL_MILLIS = 200;

    private final TopicPartition partition;
    private final String topicId;
    private final Writer writer;
    private final Brokers brokers;
    private CompletableFuture<?> looking = completedFuture(null);
    private long lookMillis = Long.MIN_VALUE;

    TopicQuestions(TopicPartition partition, String topicId, Writer writer, Brokers brokers) {
        this.partition = partition;
        this.topicId = topicId;
        this.writer = writer;
        this.brokers = brokers;
    }

    void advance(long nowMillis) {
        if (looking.isDone() && nowMillis >= lookMillis) {
            lookMillis = nowMillis + INTERVAL_MILLIS;
            looking = writer.generationOf(KafkaMarkers.questions(topicId))
                    .thenCompose(generation ->
                            KafkaMarkers.isQuestion(generation) ? answer(generation) : completedFuture(null));
        }
    }

    private CompletableFuture<?> answer(int question) {
        return brokers.describe(partition)
                .thenCompose(log -> log.topicId().equals(topicId)
                        ? writer.fence(KafkaMarkers.questions(topicId), question)
                        : completedFuture(null));
    }
}
