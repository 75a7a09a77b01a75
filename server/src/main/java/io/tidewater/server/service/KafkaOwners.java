package io.tidewater.server.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.KafkaMarkers;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.server.write.FormerHolders;
import io.tidewater.server.write.WriteGateway;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.table.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives each of the Kafka sink's producer IDs to one principal. Another would see no bookmark, and write the topic again. The owner
 * is the holder of the ID's first fence under a principal that no key can have, so it outlasts the owner's keys.
 */
public final class KafkaOwners {
    private static final String SHARED = ":kafka";

    /** Opened if the table had no rows when a sink came to it from a former holder of its name. */
    private static final String BEGAN_EMPTY = "began-empty";

    private final Services services;
    private final WriteGateway writes;
    private final Supplier<Set<String>> principals;

    /** @param principals those that have a key now */
    public KafkaOwners(Services services, Supplier<Set<String>> principals) {
        this.services = services;
        this.writes = services.writes();
        this.principals = principals;
    }

    public static boolean isClaim(StatusRequest request) {
        return request.sequence() == StatusRequest.UNUSED_SEQUENCE && KafkaMarkers.isClaim(request.producer());
    }

    /**
     * Answers as to the opening of a producer, or fails if the ID is another principal's. While the ID has no batch and the table may be a copy, the answer has
     * the furthest bookmark that it has in a former holder of the table's name.
     */
    public CompletableFuture<WriteStatus> claim(
            TableDefinition table, ClusterState state, StatusRequest request, Access access) {
        access.require(Access.Right.WRITE, table);
        String id = KafkaMarkers.claimedBy(request.producer());
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        int holder = Math.max(1, Checksums.crc32c(UTF_8.encode(access.who())) >>> 1);
        // Whoever has a bookmark doubles nothing by going on from it.
        return writes.latest(table, access.principal(), id, deadline)
                .thenCompose(own -> (own.written() ? completedFuture(null) : requireUnused(table, id, own, deadline))
                        .thenCompose(_ -> writes.fence(table, SHARED, id, 0, holder, deadline))
                        .thenCompose(owner -> {
                            if (!owner.held() && !own.written()) {
                                throw taken(id);
                            }
                            CompletableFuture<Optional<String>> before = own.written()
                                    ? completedFuture(Optional.empty())
                                    : FormerHolders.knowing(id, access.principal(), table, state, writes, deadline)
                                            .thenCompose(known -> ifMayBeCopy(furthestOf(known), table, deadline));
                            return before.thenApply(bookmark -> new WriteStatus(
                                    false,
                                    owner.level(),
                                    null,
                                    0,
                                    owner.generation(),
                                    owner.incarnation(),
                                    true,
                                    bookmark.orElse(null)));
                        }));
    }

    /** The marker is read last, since the task of another partition opens it before it writes the first rows. */
    private CompletableFuture<Optional<String>> ifMayBeCopy(
            Optional<String> bookmark, TableDefinition table, Deadline deadline) {
        if (bookmark.isEmpty()) {
            return completedFuture(bookmark);
        }
        return CompletableFuture.supplyAsync(() -> isEmpty(table, deadline), Thread::startVirtualThread)
                .thenCompose(isEmpty -> isEmpty
                        ? writes.fence(table, SHARED, BEGAN_EMPTY, 0, 0, deadline)
                        : writes.latest(table, SHARED, BEGAN_EMPTY, deadline))
                .thenApply(marker -> bookmark.filter(_ -> marker.generation() == 0));
    }

    private boolean isEmpty(TableDefinition table, Deadline deadline) {
        String sql = "SELECT 1 FROM %s LIMIT 1".formatted(Identifiers.quote(table.name()));
        QueryRequest any = new QueryRequest(
                sql, List.of(), List.of(), List.of(), false, Level.REPLICATED, deadline.remainingMillis());
        try (SqlResult result = services.execute(any, Access.ALL, new CompletableFuture<>())) {
            if (result.readAt().cuts().stream().noneMatch(cut -> cut.tableId() == table.id())) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "Another table has just taken the name " + table.name());
            }
            for (ColumnBatch batch = result.next(); batch != null; batch = result.next()) {
                if (batch.rowCount() > 0) {
                    return false;
                }
            }
            return true;
        }
    }

    private static Optional<String> furthestOf(List<FormerHolders.Known> holders) {
        return holders.stream()
                .flatMap(known -> Stream.ofNullable(known.latest().bookmark()))
                .max(Comparator.comparingLong(bookmark -> KafkaBookmark.parse(bookmark)
                        .map(KafkaBookmark::nextOffset)
                        .orElse(-1L)));
    }

    /** An ID can be in use and have no owner, if a sink of an earlier release opened it. Rows count for more than an opening. */
    private CompletableFuture<?> requireUnused(TableDefinition table, String id, WriteStatus own, Deadline deadline) {
        return writes.latest(table, SHARED, id, deadline).thenCompose(owner -> {
            CompletableFuture<Void> checked = completedFuture(null);
            for (String principal : owner.generation() == 0 ? principals.get() : Set.<String>of()) {
                checked = checked.thenCompose(_ -> writes.latest(table, principal, id, deadline))
                        .thenAccept(other -> {
                            if (other.written() || (other.generation() > 0 && own.generation() == 0)) {
                                throw taken(id);
                            }
                        });
            }
            return checked;
        });
    }

    private static TidewaterException taken(String id) {
        return new TidewaterException(
                ErrorCode.FORBIDDEN,
                "A connector with another principal's key has the producer " + id
                        + ", so this one would write its records again. Use a key of that principal, or another tidewater.producer.prefix if that is what you want");
    }
}
