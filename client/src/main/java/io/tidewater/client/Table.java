package io.tidewater.client;

import io.tidewater.core.PartitionId;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Schema;
import java.util.concurrent.CompletableFuture;

/**
 * A table as it was when it was looked up. Its producers go on working after the table is altered, and never write to a
 * later table of the same name. Any thread may call.
 */
public final class Table {
    private final TableRoute route;
    private final Session session;
    private final Router router;

    Table(TableRoute route, Session session) {
        this.route = route;
        this.session = session;
        this.router = session.routerFor(route);
    }

    public long id() {
        return route.tableId();
    }

    public String name() {
        return route.name();
    }

    public Schema schema() {
        return route.schema();
    }

    public int partitionCount() {
        return route.leaders().length;
    }

    public int partitionOf(String producerId) {
        return PartitionId.ofProducer(producerId, partitionCount());
    }

    /** A builder of batches for {@link Producer#send}. */
    public BatchBuilder newBatch() {
        return new BatchBuilder(schema().columns());
    }

    public Producer producer(String id) {
        return producer(ProducerOptions.named(id));
    }

    /**
     * Takes over a producer ID, new or used. Whatever an earlier holder still has in flight is fenced, so {@link
     * Producer#nextSequence} says for good how many of its batches were written.
     */
    public Producer producer(ProducerOptions options) {
        // Both calls name a generation. One that did not could arrive late, after a retry, and fence this producer.
        int held = Blocking.await(status(options.id(), StatusRequest.UNUSED_SEQUENCE, 0))
                .generation();
        WriteStatus taken = Blocking.await(status(options.id(), StatusRequest.UNUSED_SEQUENCE, held));
        Sender sender = new Sender(this, options, taken.generation(), session, router);
        Producer producer = new Producer(this, options, taken.nextSequence(), session, sender);
        session.producers().add(producer);
        sender.start();
        return producer;
    }

    /** Settles a write for good. If it is not written, attempts up to this generation are fenced. */
    public CompletableFuture<WriteStatus> status(String producerId, long sequence, int generation) {
        return session.nodes()
                .call(
                        ClientProtocol.STATUS,
                        millis -> new StatusRequest(id(), producerId, sequence, generation, millis),
                        Nodes.Retry.ALWAYS);
    }

    public Watermarks watermarks() {
        return Blocking.await(session.nodes()
                .call(ClientProtocol.WATERMARKS, millis -> new Watermarks.Request(name(), millis), Nodes.Retry.ALWAYS));
    }
}
