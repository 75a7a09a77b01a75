package io.tidewater.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Schema;
import io.tidewater.cuts.Stages;
import io.tidewater.server.format.RowFormat;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.service.Services;
import io.tidewater.server.write.FormerHolders;
import io.tidewater.server.write.NamedRows;
import io.tidewater.server.write.RowLosses;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.LateWrites;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Writes, status calls, and what a writer needs to know of a table. */
public final class WriteEndpoints {
    /** Decoding a body larger than this would hold a virtual thread's carrier for too long. */
    private static final int SMALL_BODY_BYTES = 64 << 10;

    private final Services services;

    public WriteEndpoints(Services services, HttpRoutes routes) {
        this.services = services;
        routes.add("GET", "/v1/tables/*", this::describe);
        routes.addPaced("POST", "/v1/tables/*/rows", this::write);
        routes.add("POST", "/v1/tables/*/check", this::check);
        routes.addPaced("POST", "/v1/tables/*/status", this::status);
        routes.add("POST", "/v1/tables/*/recall", this::recall);
    }

    private void describe(Exchange exchange, List<String> names) {
        RequestArguments arguments = RequestArguments.ofQuery(exchange, "producer");
        Deadline deadline = arguments.deadline();
        TableDefinition table =
                services.tables().byName(names.getFirst(), deadline).join().definition();
        Stages.requireAnyRight(exchange.access(), table);
        Floors floors = table.floorCount() == 0
                ? Floors.NONE
                : services.lake().catalog().knownFloors(table.withFloors(table.floorCount(), false));
        RowLosses losses = RowLosses.of(table, floors, System.currentTimeMillis());
        int edits = table.isEdited()
                ? services.stages().countEdits(table.id(), deadline).join()
                : 0;
        // The ID is a string because JavaScript would round it as a number.
        ObjectNode body = Json.object()
                .put("name", table.name())
                .put("table_id", Long.toString(table.id()))
                .put("partitions", table.partitionCount())
                .put("has_primary_key", table.primaryKey() != null)
                .put("last_removal", losses.lastRemoval() + edits)
                .put("edits", edits)
                .put("last_expiry", losses.lastExpiry());
        ClusterState state = services.cluster().state();
        if (!FormerNames.holdersBefore(table, state).isEmpty()) {
            body.put("has_former_holder", true);
        }
        if (arguments.has("producer")) {
            List<FormerHolders.Known> known = FormerHolders.knowing(
                            arguments.text("producer"),
                            exchange.access().principal(),
                            table,
                            state,
                            services.writes(),
                            deadline)
                    .join();
            body.put("former_holder_knows_producer", !known.isEmpty());
        }
        losses.replacedColumns().forEach(body.putObject("replaced_columns")::put);
        ArrayNode columns = body.putArray("columns");
        table.schema()
                .columns()
                .forEach(column -> columns.addObject()
                        .put("name", column.name())
                        .put("type", column.sqlType())
                        .put("nullable", column.nullable()));
        Json.send(exchange, 200, body);
    }

    private void write(Exchange exchange, List<String> names) {
        NamedWrite write;
        try {
            RequestArguments arguments = RequestArguments.ofQuery(
                    exchange,
                    "producer",
                    "sequence",
                    "level",
                    "generation",
                    "incarnation",
                    "bookmark",
                    "blobs",
                    "schema_version",
                    "table_id");
            requireTime(exchange, arguments.deadline());
            write = parse(exchange, arguments, names.getFirst());
        } catch (RuntimeException e) {
            throw NamedWrite.notWritten(e);
        }
        ObjectNode ack = Json.ack(write.run());
        write.versionForResending().ifPresent(version -> ack.put("schema_version", version));
        Json.send(exchange, 200, ack);
    }

    private void check(Exchange exchange, List<String> names) {
        NamedWrite write = parse(exchange, RequestArguments.ofQuery(exchange, "blobs", "table_id"), names.getFirst());
        Json.send(exchange, 200, Json.object().put("rows", write.check()));
    }

    private NamedWrite parse(Exchange exchange, RequestArguments arguments, String tableName) {
        Deadline deadline = arguments.deadline();
        String producer = arguments.has("producer") ? arguments.text("producer") : "";
        if (producer.isEmpty()
                && (arguments.has("producer")
                        || arguments.has("sequence")
                        || arguments.has("generation")
                        || arguments.has("incarnation")
                        || arguments.has("bookmark"))) {
            throw RequestArguments.invalid(
                    "A sequence, generation, incarnation or bookmark needs a producer ID that is not empty");
        }
        long sequence = producer.isEmpty() ? 0 : arguments.number("sequence", Long.MAX_VALUE - 1);
        int generation = arguments.has("generation") ? (int) arguments.number("generation", Integer.MAX_VALUE) : 0;
        Level level = arguments.level();
        BlobColumns blobs = arguments.has("blobs") ? BlobColumns.parse(arguments.text("blobs")) : null;
        int readUnder =
                arguments.has("schema_version") ? (int) arguments.number("schema_version", Integer.MAX_VALUE) : 0;
        TablePlacement placement = services.tables()
                .byNameOrId(tableName, arguments.tableId(), deadline)
                .join();
        exchange.access().require(Access.Right.WRITE, placement.definition());
        return new NamedWrite(
                services,
                tableName,
                placement,
                new NamedWrite.Terms(
                        arguments.tableId() != null,
                        producer,
                        sequence,
                        generation,
                        incarnationOf(arguments),
                        arguments.has("bookmark") ? arguments.text("bookmark") : "",
                        level,
                        exchange.access(),
                        deadline),
                new NamedRows(schema -> {
                    ColumnBatch batch = decode(exchange, schema, deadline);
                    if (blobs != null) {
                        blobs.verify(batch, schema);
                    }
                    if (readUnder > 0) {
                        // The schema may be later than any that this node had when the request came.
                        RowLosses.requireSameColumns(
                                batch,
                                schema,
                                services.tables()
                                        .withSchema(
                                                placement.definition().id(),
                                                Math.max(readUnder, schema.version()),
                                                deadline)
                                        .join()
                                        .definition()
                                        .schemas(),
                                readUnder);
                    }
                    return batch;
                }));
    }

    private ColumnBatch decode(Exchange exchange, Schema schema, Deadline deadline) {
        RowFormat format = RowFormat.ofMediaType(
                        Objects.requireNonNullElse(exchange.header(HttpHeaderNames.CONTENT_TYPE), ""))
                .orElseThrow(
                        () -> RequestArguments.invalid(
                                "Content-Type must be application/x-ndjson, application/json, text/csv or application/vnd.apache.arrow.stream"));
        boolean small =
                exchange.bodyBytes() <= SMALL_BODY_BYTES && exchange.header(HttpHeaderNames.CONTENT_ENCODING) == null;
        RequestMemory memory = exchange.memory();
        ColumnBatch batch = memory.fit(
                deadline,
                () -> CompletableFuture.supplyAsync(
                                () -> {
                                    try {
                                        return format.read(exchange.body(), schema, memory::growTo);
                                    } catch (IOException e) {
                                        throw RequestArguments.invalid("The body cannot be read: " + e.getMessage());
                                    }
                                },
                                small ? Runnable::run : services.workers().decoders())
                        .join());
        memory.shrinkTo(batch.sizeBytes());
        // Network buffers will hold the body beside a copy of the rows for each other replica.
        memory.requirePossible(exchange.bodyBytes() + 2L * batch.sizeBytes());
        return batch;
    }

    private void status(Exchange exchange, List<String> names) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(
                exchange, "producer", "sequence", "generation", "holder", "incarnation", "level", "table_id");
        Deadline deadline = arguments.deadline();
        requireTime(exchange, deadline);
        TableDefinition table = services.tables()
                .byNameOrId(names.getFirst(), arguments.tableId(), deadline)
                .join()
                .definition();
        WriteStatus status = services.writes()
                .status(
                        table,
                        new StatusRequest(
                                table.id(),
                                arguments.text("producer"),
                                arguments.number("sequence", Long.MAX_VALUE),
                                arguments.has("generation")
                                        ? (int) arguments.number("generation", Integer.MAX_VALUE - 1)
                                        : null,
                                arguments.has("holder") ? (int) arguments.number("holder", Integer.MAX_VALUE) : 0,
                                incarnationOf(arguments),
                                arguments.has("level") ? arguments.level() : null,
                                deadline.remainingMillis()),
                        exchange.access())
                .join();
        ObjectNode body = Json.object().put("state", status.written() ? "written" : "not_written");
        if (status.level() != null && status.token() != null) {
            body.put("level", status.level().label())
                    .put("token", status.token().toString());
        } else if (status.level() != null) {
            body.put("fence", status.level().label());
        }
        body.put("next_sequence", status.nextSequence()).put("generation", status.generation());
        if (arguments.has("holder") || arguments.has("incarnation")) {
            body.put("incarnation", status.incarnation()).put("held", status.held());
        }
        if (status.bookmark() != null) {
            body.put("bookmark", status.bookmark());
        }
        Json.send(exchange, 200, body);
    }

    private void recall(Exchange exchange, List<String> names) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(exchange, "producer", "sequence", "table_id");
        Deadline deadline = arguments.deadline();
        TableDefinition table = services.tables()
                .byNameOrId(names.getFirst(), arguments.tableId(), deadline)
                .join()
                .definition();
        String producer = arguments.text("producer");
        StatusRequest request = new StatusRequest(
                table.id(), producer, arguments.number("sequence", Long.MAX_VALUE), null, deadline.remainingMillis());
        OriginalBatch batch =
                services.writes().recall(table, request, exchange.access()).join();
        if (batch.equals(OriginalBatch.NONE)) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, "The producer has no batch " + request.sequence());
        }
        Json.send(
                exchange,
                200,
                Json.object()
                        .put("partition", PartitionId.ofProducer(producer, table.partitionCount()))
                        .put("position", batch.position())
                        .put("rows", batch.rows()));
    }

    private static void requireTime(Exchange exchange, Deadline deadline) {
        boolean hasLeft = exchange.whenAbandoned().isDone();
        if (exchange.heldMillis() >= LateWrites.longestWaitMillis(hasLeft ? 0 : deadline.remainingMillis())) {
            throw LateWrites.refusal("This node").toException();
        }
    }

    private static long incarnationOf(RequestArguments arguments) {
        return arguments.has("incarnation") ? arguments.number("incarnation", Long.MAX_VALUE) : 0;
    }
}
