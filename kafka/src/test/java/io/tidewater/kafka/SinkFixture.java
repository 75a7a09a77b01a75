package io.tidewater.kafka;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The task between a fake worker, topic and cluster, on one thread and a fake clock. */
abstract class SinkFixture {
    FakeTopic topic = new FakeTopic();
    FakeCluster cluster = new FakeCluster();

    FakeWorker worker(Map<String, String> settings) {
        return new FakeWorker(topic, cluster, settings);
    }

    FakeWorker running() {
        FakeWorker worker = worker(Map.of());
        settle(worker);
        return worker;
    }

    /** Half a minute without faults. */
    void settle(FakeWorker... workers) {
        for (int round = 0; round < 60; round++) {
            for (FakeWorker worker : workers) {
                worker.poll(100);
                worker.commit();
                cluster.deliverAll();
            }
        }
    }

    static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }
}
