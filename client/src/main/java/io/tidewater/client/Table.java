package io.tidewater.client;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.schema.Schema;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A table as it was when it was looked up. Its producers go on after any change that harms none of their values, and after a rename.
 * They stop once another table has the name by which this one was looked up. Any thread may call.
 */
public final class Table {
    /** Not seeded by the clock, since standbys may start at the same moment. */
    private static final SecureRandom HOLDERS = new SecureRandom();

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
        return new BatchBuilder(schema());
    }

    /** For a source that is too heavy for one leader. It takes over an ID for each lane, as {@link #producer} does. */
    public SpreadProducer spreadProducer(ProducerOptions options, int lanes) {
        return new SpreadProducer(this, options, lanes);
    }

    public Producer producer(String id) {
        return producer(ProducerOptions.named(id));
    }

    /**
     * Takes over a producer ID, new or used. Whatever an earlier holder still has in flight is fenced, so {@link
     * Producer#nextSequence} says for good how many of its batches were written.
     */
    public Producer producer(ProducerOptions options) {
        // Each call names a generation. One that did not could arrive late, after a retry, and fence a later holder.
        ProducerClaim hold = ProducerClaim.draw(HOLDERS);
        StoppedProducers.Memory earlier = session.stoppedProducers().take(id(), options.id());
        hold = earlier == null ? hold : hold.after(earlier.hold());
        WriteStatus taken;
        do {
            taken = Blocking.await(status(options.id(), StatusRequest.UNUSED_SEQUENCE, hold, Level.REPLICATED));
            if (taken.incarnation() == 0) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST, "This client's producers need nodes of release 0.4.0 or later");
            }
            hold = hold.after(taken);
        } while (!taken.held());
        WriteStatus known = taken.nextSequence() == 0 ? taken : earlier == null ? null : earlier.latestAt(taken);
        CompletableFuture<WriteStatus> inherited = known != null
                ? CompletableFuture.completedFuture(known)
                : status(options.id(), StatusRequest.LATEST_SEQUENCE);
        // Nodes of 0.4.0 refuse that call, and only an idle producer's flush needs its answer.
        Blocking.await(inherited.handle((_, _) -> true));
        Sender sender = new Sender(this, options, hold, session, router);
        Producer producer = new Producer(this, options, taken, inherited, session, sender);
        session.producers().add(producer);
        sender.start();
        return producer;
    }

    /**
     * Settles for good the attempts up to this generation. If none is written they are fenced, and a later generation may
     * have used the sequence since.
     *
     * <p>No {@link Producer} has generation 0, or tells its own. If one of this client has left the batch with an unknown
     * outcome, 0 stands for that producer's. If several have and only one batch is written, the call fails, and {@link
     * Producer#status} tells them apart. If none has, it asks about whichever batch has the sequence, and fences no producer.
     */
    public CompletableFuture<WriteStatus> status(String producerId, long sequence, int generation) {
        return status(producerId, sequence, generation, null);
    }

    /** The same, but answers only once the batch, or else its fence, has reached a level. */
    public CompletableFuture<WriteStatus> status(
            String producerId, long sequence, int generation, @Nullable Level level) {
        return session.unknownOutcomes().holdsOf(id(), producerId, sequence).stream()
                .filter(hold -> generation == 0 || generation == hold.generation())
                .map(hold -> status(producerId, sequence, hold, level))
                .reduce((earlier, later) -> earlier.thenCombine(later, Table::requireAlike))
                .orElseGet(() -> session.onceCalls()
                        .settle(
                                this,
                                producerId,
                                sequence,
                                generation,
                                tableId -> askStatus(millis -> new ProducerClaim(0, generation, 0)
                                        .ask(tableId, producerId, sequence, millis)
                                        .at(level))));
    }

    /**
     * Asks about whichever batch has the sequence. If none has, it fences the ID's present holder, and answers once that fence is
     * durable.
     */
    public CompletableFuture<WriteStatus> status(String producerId, long sequence) {
        return status(producerId, sequence, null);
    }

    /** The same, but answers only once the batch, or else its fence, has reached a level. */
    public CompletableFuture<WriteStatus> status(String producerId, long sequence, @Nullable Level level) {
        return session.onceCalls()
                .settle(
                        this,
                        producerId,
                        sequence,
                        Integer.MAX_VALUE,
                        tableId -> askStatus(
                                millis -> new StatusRequest(tableId, producerId, sequence, null, millis).at(level)));
    }

    /** Opens an ID unless anyone has before, and fences nobody. Of all who call it for one ID, at most one gets true. */
    public CompletableFuture<Boolean> openFirst(String producerId) {
        return status(producerId, StatusRequest.UNUSED_SEQUENCE, ProducerClaim.draw(HOLDERS), Level.REPLICATED)
                .thenApply(WriteStatus::held);
    }

    /** One of a producer's last 32 batches, to compare with one that is about to be skipped. */
    public CompletableFuture<WrittenBatch> recall(String producerId, long sequence) {
        return session.nodes()
                .call(
                        ClientProtocol.RECALL,
                        millis -> new StatusRequest(id(), producerId, sequence, null, millis),
                        Nodes.Retry.ALWAYS);
    }

    CompletableFuture<WriteStatus> status(String producerId, long sequence, ProducerClaim hold, @Nullable Level level) {
        return askStatus(millis -> hold.ask(id(), producerId, sequence, millis).at(level));
    }

    private CompletableFuture<WriteStatus> askStatus(IntFunction<StatusRequest> request) {
        return session.nodes()
                .call(ClientProtocol.STATUS, request, Nodes.Retry.ALWAYS)
                .exceptionally(failure -> {
                    throw WriteStatus.failure(TidewaterException.from(failure).problem())
                            .toException();
                });
    }

    public Watermarks watermarks() {
        return Blocking.await(session.nodes()
                .call(
                        ClientProtocol.WATERMARKS,
                        millis -> new Watermarks.Request(name(), id(), millis),
                        Nodes.Retry.ALWAYS));
    }

    private static WriteStatus requireAlike(WriteStatus earlier, WriteStatus later) {
        if (earlier.written() != later.written()) {
            throw Problem.of(
                            ErrorCode.INVALID_REQUEST,
                            "Several producers of this client left that sequence unknown, and the batch of one is written. Ask each with Producer.status")
                    .withOutcome(Outcome.UNKNOWN)
                    .toException();
        }
        return later;
    }
}
