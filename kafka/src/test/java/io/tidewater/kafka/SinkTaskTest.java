package io.tidewater.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.KafkaMarkers;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class SinkTaskTest extends SinkFixture {
    private static final Map<String, Object> BAD = Map.of("id", "many");

    private static final Map<String, String> LATEST = Map.of("consumer.override.auto.offset.reset", "latest");

    @Test
    void aTaskThatRunsOnAfterARebalanceWritesNothingTwice() {
        FakeWorker stale = running();
        topic.appendRows(10);
        stale.poll(5);
        var held = cluster.links.removeFirst();

        FakeWorker successor = running();
        cluster.links.add(held);
        cluster.deliverAll();
        topic.appendRows(10);
        settle(stale, successor);

        assertThat(cluster.ids()).isEqualTo(range(0, 20));
    }

    @Test
    void aTaskThatALateOpeningHasFencedTakesItsPartitionBack() {
        FakeWorker stale = worker(Map.of());
        stale.poll(5);
        var held = cluster.links.removeFirst();
        topic.appendRows(10);
        FakeWorker owner = running();

        held.remove().run();
        topic.appendRows(10);
        settle(owner);

        assertThat(cluster.ids()).isEqualTo(range(0, 20));
    }

    /** A rewind to the failed batch, racing with one to the bookmark, would lose the rows between them. */
    @Test
    void aFailureRewindsOnceAndToTheBookmark() {
        topic.appendRows(70);
        FakeWorker worker = running();
        cluster.makeDurable();
        topic.appendRows(10);
        settle(worker);

        cluster.restore();
        topic.appendRows(10);
        for (int poll = 0; poll < 40; poll++) {
            worker.poll(3);
            worker.commit();
            cluster.deliverAll();
        }

        assertThat(cluster.ids()).isEqualTo(range(0, 90));
    }

    @Test
    void anIdlePartitionRefillsWhatARestoreLostEvenIfThatIsAll() {
        topic.appendRows(10);
        topic.committed = new OffsetAndMetadata(4);
        FakeWorker worker = running();
        assertThat(topic.committed.offset()).isEqualTo(10);

        cluster.restore();
        settle(worker);
        assertThat(cluster.ids()).isEqualTo(range(4, 10));

        cluster.restore();
        running();
        assertThat(cluster.ids()).isEqualTo(range(4, 10));
    }

    @Test
    void aCopyThatHasTakenTheTablesNameGetsNoRecordUntilAnOffsetIsChosen() {
        topic.appendRows(10);
        FakeWorker worker = running();
        cluster.copyAndSwap();
        topic.appendRows(5);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("below offset 10");
        assertThatThrownBy(this::running).hasMessageContaining("below offset 10");
        topic.committed = new OffsetAndMetadata(10);
        running();

        assertThat(cluster.ids()).isEqualTo(range(0, 15));
    }

    @Test
    void aTaskWaitsAMinuteForItsTablesNameToComeBack() {
        for (String creates : List.of("true", "false")) {
            topic = new FakeTopic();
            cluster = new FakeCluster();
            FakeWorker worker = worker(Map.of(SinkConfig.CREATE, creates));
            settle(worker);
            cluster.isNameless = true;
            topic.appendRows(5);
            settle(worker);
            cluster.isNameless = false;
            settle(worker);
            assertThat(cluster.definitions).isEmpty();
            assertThat(cluster.ids()).isEqualTo(range(0, 5));

            cluster.isNameless = true;
            topic.appendRows(5);
            assertThatThrownBy(() -> range(0, 3).forEach(_ -> settle(worker)))
                    .hasMessageContaining(creates.equals("true") ? "CREATE TABLE" : "There is no table");
        }
    }

    @Test
    void theBookmarkCountsAndNotKafkasOffset() {
        topic.appendRows(10);
        running().revoke();
        topic.appendRows(10);
        for (long offset : new long[] {15, 2}) {
            topic.committed = new OffsetAndMetadata(offset);
            running().revoke();
            assertThat(cluster.ids()).isEqualTo(range(0, 20));
        }
    }

    @Test
    void anOffsetIsCommittedOnlyWhenItsRowsHaveReachedTheLevel() {
        FakeWorker worker = worker(Map.of(SinkConfig.LEVEL, "durable"));
        settle(worker);
        topic.appendRows(10);
        settle(worker);
        assertThat(cluster.ids()).hasSize(10);
        assertThat(topic.committed.offset()).isZero();

        cluster.makeDurable();
        settle(worker);
        assertThat(topic.committed.offset()).isEqualTo(10);
        worker.revoke();

        worker = running();
        topic.appendRows(10);
        worker.poll(10);
        worker.commit();
        assertThat(topic.committed.offset()).isEqualTo(10);
    }

    @Test
    void gapsInOffsetsAreNoLoss() {
        topic.appendRows(10);
        topic.records.keySet().removeAll(List.of(0L, 1L, 5L, 9L));
        topic.append(FakeTopic.FILTERED);
        running();

        assertThat(cluster.ids()).containsExactly(2L, 3L, 4L, 6L, 7L, 8L);
        assertThat(topic.committed.offset()).isEqualTo(11);
    }

    @Test
    void retentionMayTakeMarkersAndFilteredRecordsBehindTheLastRow() {
        topic.appendRows(3);
        topic.append(FakeTopic.FILTERED);
        topic.end++;
        running().revoke();

        topic.removeBelow(topic.end);
        topic.appendRows(1);
        running();

        assertThat(cluster.ids()).containsExactly(0L, 1L, 2L, 5L);
    }

    @Test
    void aLostOffsetStopsTheTaskUntilAnOperatorSetsAnother() {
        topic.appendRows(5);
        FakeWorker worker = running();
        topic.appendRows(5);
        topic.removeBelow(8);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("readings-0 has lost offset 5");
        worker.revoke();
        assertThatThrownBy(this::running).hasMessageContaining("it now starts at 8");
        assertThat(cluster.ids()).isEqualTo(range(0, 5));

        topic.committed = new OffsetAndMetadata(8);
        running();
        assertThat(cluster.ids()).containsExactly(0L, 1L, 2L, 3L, 4L, 8L, 9L);
    }

    @Test
    void anAnswerExplainsOnlyTheGapsFromBeforeItsQuestion() {
        FakeWorker worker = running();
        topic.end = 1;
        topic.appendRows(5);
        worker.poll(1);
        topic.removeBelow(4);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("has lost offset 2");
    }

    @Test
    void aLossIsFoundWithoutALaterRecord() {
        FakeWorker worker = running();
        topic.appendRows(5);
        topic.removeBelow(5);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("has lost offset 0");
    }

    @Test
    void nothingPassesAGapWhileTheBrokersDoNotAnswer() {
        FakeWorker worker = running();
        topic.end = 5;
        topic.appendRows(1);
        topic.answers = false;
        settle(worker);
        assertThat(cluster.ids()).isEmpty();

        topic.answers = true;
        settle(worker);
        assertThat(cluster.ids()).containsExactly(5L);
    }

    @Test
    void aTopicThatWasMadeAgainNeedsANewPrefix() {
        topic.appendRows(5);
        FakeWorker worker = running();
        topic.makeAgain();
        topic.appendRows(2);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("was deleted and made again");
        assertThatThrownBy(this::running).hasMessageContaining("was deleted and made again");

        settle(worker(Map.of(SinkConfig.PREFIX, "again")));
        assertThat(cluster.ids()).containsExactly(0L, 1L, 2L, 3L, 4L, 0L, 1L);
    }

    /** The consumer reads on at its old offset, so nothing in the records shows that they are another topic's. */
    @Test
    void noRecordOfATopicThatWasMadeAgainIsTakenForTheOldOnes() {
        topic.appendRows(5);
        FakeWorker worker = running();
        topic.makeAgain();
        topic.appendRows(7);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("was deleted and made again");
        worker.revoke();
        cluster.deliverAll();

        settle(worker(Map.of(SinkConfig.PREFIX, "again")));
        assertThat(cluster.ids()).containsExactly(0L, 1L, 2L, 3L, 4L, 0L, 1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void aRecordBehindAGapIsReportedOnceWhenTheNextOneChangesTheTable() {
        FakeWorker worker = worker(Map.of(SinkConfig.UNKNOWN_FIELDS, "add"));
        worker.deadLetter = completedFuture(null);
        settle(worker);
        topic.end++;
        topic.append(BAD);
        topic.append(Map.of("id", 2L, "_position", 7L));
        settle(worker);

        assertThat(worker.reported).containsExactly(1L, 2L);
    }

    @Test
    void aQuestionAboutTheTopicIsAnsweredOnlyWhileThatHasItsName() {
        topic.appendRows(1);
        FakeWorker worker = running();
        String questions = KafkaMarkers.questions(topic.id);
        cluster.markers.put(questions, 1);
        worker.poll(1);
        assertThat(cluster.markers).containsEntry(questions, 2);

        topic.makeAgain();
        cluster.markers.put(questions, 3);
        worker.poll(1);
        assertThat(cluster.markers).containsEntry(questions, 3);
    }

    @Test
    void aBadRecordStopsATaskWithoutADeadLetterQueue() {
        FakeWorker worker = running();
        topic.appendRows(2);
        topic.append(BAD);
        topic.appendRows(2);

        assertThatThrownBy(() -> settle(worker)).hasMessageContainingAll("offset 2 of readings-0", "'many'");
        worker.revoke();
        cluster.deliverAll();
        assertThat(cluster.ids()).containsExactly(0L, 1L);
    }

    @Test
    void noBookmarkPassesABadRecordBeforeItIsInTheDeadLetterQueue() {
        FakeWorker worker = running();
        worker.deadLetter = new CompletableFuture<>();
        topic.append(BAD);
        topic.appendRows(1);
        topic.append(BAD);
        settle(worker);
        assertThat(cluster.ids()).isEmpty();
        assertThat(topic.committed.offset()).isZero();

        worker.deadLetter.completeExceptionally(new IllegalStateException());
        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("did not take the record at offset 0");
        worker.revoke();

        FakeWorker next = worker(Map.of());
        next.deadLetter = completedFuture(null);
        settle(next);
        assertThat(next.reported).containsExactly(0L, 2L);
        assertThat(cluster.ids()).containsExactly(1L);
    }

    @Test
    void aRecordMayUseAColumnThatWasAddedJustBefore() {
        FakeWorker worker = running();
        List<Column> columns = new ArrayList<>(cluster.schema.columns());
        columns.add(new Column(4, "note", ColumnType.TEXT, true));
        cluster.schema = new Schema(2, columns, 4);
        topic.append(Map.of("id", 0L, "note", "new"));
        settle(worker);

        assertThat(cluster.ids()).containsExactly(0L);
    }

    @Test
    void aRecordThatComesJustAfterAnAlterGoesByTheNewColumns() {
        FakeWorker worker = running();
        worker.deadLetter = completedFuture(null);
        cluster.schema = new Schema(2, List.of(new Column(3, "meter", ColumnType.BIGINT, false)), 3);
        topic.appendRows(1);
        settle(worker);

        assertThat(worker.reported).containsExactly(0L);
        assertThat(cluster.ids()).isEmpty();
    }

    @Test
    void latestActsOnlyWhereTheGroupHasNoOffset() {
        topic.appendRows(2);
        FakeWorker first = worker(LATEST);
        settle(first);
        first.revoke();
        assertThat(cluster.ids()).isEmpty();

        cluster.tableId++;
        topic.appendRows(2);
        settle(worker(LATEST));

        assertThat(cluster.ids()).isEqualTo(range(0, 4));
    }

    @Test
    void latestSkipsNoRecordThatComesWhileTheClusterDoesNotAnswer() {
        topic.appendRows(2);
        cluster.losesAnswers = true;
        FakeWorker worker = worker(LATEST);
        settle(worker);
        topic.appendRows(2);
        cluster.losesAnswers = false;
        settle(worker);

        assertThat(cluster.ids()).isEqualTo(range(2, 4));
    }

    @Test
    void aColumnThatTheTableRefusesMakesItsRecordBad() {
        FakeWorker worker = worker(Map.of(SinkConfig.UNKNOWN_FIELDS, "add"));
        worker.deadLetter = completedFuture(null);
        topic.append(BAD);
        topic.append(Map.of("id", 1L, "_position", 7L));
        topic.append(Map.of("id", 2L, "_sign", 7L));
        topic.appendRows(1);
        settle(worker);

        assertThat(worker.reported).containsExactly(0L, 1L, 2L);
        assertThat(cluster.ids()).containsExactly(3L);
    }

    @Test
    void aRefusalPausesThePartitionForItsHint() {
        FakeWorker worker = running();
        cluster.retryAfter = Duration.ofSeconds(1);
        worker.poll(1);
        assertThat(worker.paused).isTrue();

        cluster.retryAfter = Duration.ZERO;
        worker.poll(1);
        assertThat(worker.paused).isFalse();
    }

    @Test
    void aPartitionStopsReadingWhenItHoldsItsShare() {
        FakeWorker worker = worker(Map.of(SinkConfig.BUFFER_BYTES, "1000"));
        settle(worker);
        topic.appendRows(1_000);
        for (int poll = 0; poll < 100; poll++) {
            worker.poll(10);
        }
        assertThat(worker.position).isBetween(100L, 135L);

        settle(worker);
        assertThat(cluster.ids()).isEqualTo(range(0, 1_000));
    }

    @Test
    void twoConnectorsCannotShareAProducer() {
        FakeWorker first = running();
        FakeWorker second = worker(Map.of("name", "other"));
        settle(second);
        topic.appendRows(5);

        assertThatThrownBy(() -> settle(first, second)).hasMessageContaining("Another connector");
    }

    @Test
    void aKeyOfAnotherPrincipalDoesNotWriteTheTopicAgain() {
        topic.appendRows(5);
        running().revoke();
        FakeCluster ofFirstPrincipal = cluster;
        cluster = new FakeCluster();
        assertThatThrownBy(() -> settle(worker(Map.of(SinkConfig.KEY, "other"))))
                .hasMessageContaining("earlier principal");

        cluster = ofFirstPrincipal;
        topic.appendRows(5);
        settle(worker(Map.of(SinkConfig.KEY, "rotated")));
        assertThat(cluster.ids()).isEqualTo(range(0, 10));
    }

    @Test
    void aRenamedTopicNeedsItsTableNamed() {
        topic.appendRows(1);
        FakeWorker unsure = worker(Map.of());
        unsure.renamedTo = "other";
        assertThatThrownBy(() -> settle(unsure)).hasMessageContaining(SinkConfig.TABLES);

        FakeWorker told = worker(Map.of(SinkConfig.TABLES, "read.*:other"));
        told.renamedTo = "other";
        settle(told);
        assertThat(cluster.ids()).containsExactly(0L);
    }

    /** Every task that was ever started may still run, and any request may arrive at any later time. */
    @Test
    void theTableIsAlwaysAPrefixOfTheTopicAndCatchesUp() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            topic = new FakeTopic();
            cluster = new FakeCluster();
            Map<String, String> settings = Map.of(SinkConfig.LEVEL, seed % 2 == 0 ? "durable" : "replicated");
            List<FakeWorker> workers = new ArrayList<>();
            List<Long> expected = new ArrayList<>();
            for (int step = 0; step < 600; step++) {
                if (workers.isEmpty() || random.nextInt(80) == 0) {
                    workers.add(worker(settings));
                    workers.getLast().deadLetter = completedFuture(null);
                }
                act(
                        random,
                        workers.get(random.nextBoolean() ? workers.size() - 1 : random.nextInt(workers.size())),
                        expected);
                List<Long> ids = cluster.ids();
                assertThat(ids).as("seed %d, step %d", seed, step).isEqualTo(expected.subList(0, ids.size()));
            }
            cluster.losesAnswers = false;
            settle(workers.getLast());
            assertThat(cluster.ids()).as("seed %d", seed).isEqualTo(expected);
        }
    }

    private void act(Random random, FakeWorker worker, List<Long> expected) {
        cluster.losesAnswers = random.nextInt(20) == 0;
        int draw = random.nextInt(100);
        if (draw < 35) {
            worker.poll(1 + random.nextInt(8));
        } else if (draw < 65) {
            var waiting = cluster.links.stream().filter(link -> !link.isEmpty()).toList();
            if (!waiting.isEmpty()) {
                waiting.get(random.nextInt(waiting.size())).remove().run();
            }
        } else if (draw < 77) {
            expected.add(topic.end);
            topic.appendRows(1);
        } else if (draw < 82) {
            topic.append(random.nextBoolean() ? BAD : FakeTopic.FILTERED);
        } else if (draw < 84) {
            topic.end++;
        } else if (draw < 97) {
            worker.commit();
        } else if (draw < 99) {
            cluster.makeDurable();
        } else {
            cluster.restore();
        }
    }
}
