package io.tidewater.server.write;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the tables that had a table's name what they know of a producer. A right on the present table is enough for that. */
public final class FormerHolders {
    public record Known(TableDefinition table, WriteStatus latest) {}

    private FormerHolders() {}

    /** Those in which the ID was opened or has written. It fails if one does not answer, unless that has just been purged. */
    public static CompletableFuture<List<Known>> knowing(
            String producerId,
            String principal,
            TableDefinition table,
            ClusterState state,
            WriteGateway writes,
            Deadline deadline) {
        List<CompletableFuture<Optional<Known>>> asked = FormerNames.holdersBefore(table, state).stream()
                .map(former -> writes.latest(former, principal, producerId, deadline)
                        .thenApply(latest -> Optional.of(new Known(former, latest)))
                        .exceptionally(failure -> {
                            TidewaterException cause = TidewaterException.from(failure);
                            if (cause.code() != ErrorCode.NOT_FOUND) {
                                throw cause;
                            }
                            return Optional.empty();
                        }))
                .toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> asked.stream()
                        .flatMap(answer -> answer.join().stream())
                        .filter(known -> known.latest.written() || known.latest.generation() > 0)
                        .toList());
    }
}
