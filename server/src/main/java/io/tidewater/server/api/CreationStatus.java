package io.tidewater.server.api;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.server.service.Services;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Creation;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One status call for a name that no table has, which may be about a CREATE TABLE AS. See {@link Creation}. Calls block.
 *
 * @param requestFor gives the call for a table's ID
 */
record CreationStatus(
        Services services, String name, LongFunction<StatusRequest> requestFor, Access access, Deadline deadline) {
    /** Empty if the call cannot be about such a statement, or may be about a table that has lost the name. */
    Optional<WriteStatus> settle() {
        StatusRequest request = requestFor.apply(0);
        if (request.sequence() != 0
                || request.producer().isEmpty()
                || request.holder() != 0
                || services.cluster().featureLevel() < Creation.LEVEL
                || !access.allows(Access.Right.ADMIN, name)) {
            return Optional.empty();
        }
        ProducerNames.verify(request.producer(), 0, Objects.requireNonNullElse(request.generation(), 0));
        if (mayMeanFormerHolder(request.producer())) {
            return Optional.empty();
        }
        int fenced = request.generation() != null
                ? request.generation()
                : change(request, UnaryOperator.identity()).generation();
        Creation creation = change(request, stored -> stored.fencing(fenced));
        List<Creation.Attempt> attempts = creation.attempts().stream()
                .filter(attempt -> attempt.generation() <= fenced)
                .toList();
        ClusterState before = refresh();
        List<Creation.Attempt> open =
                attempts.stream().filter(attempt -> isOpen(attempt, before)).toList();
        open.forEach(this::erase);
        ClusterState after = refresh();
        Optional<TableDefinition> made = after.findTable(name)
                .or(() -> open.stream()
                        .flatMap(attempt -> Optional.ofNullable(after.tables().get(attempt.tableId())).stream())
                        .findAny())
                .map(TablePlacement::definition);
        if (made.isPresent()) {
            return Optional.of(deadline.await(services.writes()
                    .status(made.get(), requestFor.apply(made.get().id()), access)));
        }
        // One may have been named and renamed since the first look.
        return mayMeanFormerHolder(request.producer())
                ? Optional.empty()
                : Optional.of(new WriteStatus(false, Level.DURABLE, null, 0, creation.generation(), 0, false, null));
    }

    /** Whether a table that had the name has a sequence of this producer. The caller may be asking about that one. */
    private boolean mayMeanFormerHolder(String producerId) {
        List<TableDefinition> tables = services.cluster().state().tables().values().stream()
                .map(TablePlacement::definition)
                .toList();
        return tables.stream()
                .filter(table -> Stream.ofNullable(table.formerNames())
                                .flatMap(List::stream)
                                .anyMatch(name::equalsIgnoreCase)
                        || (!table.isLive() && table.name().equalsIgnoreCase(name)))
                .anyMatch(table -> deadline.await(
                                services.writes().latest(table, access.principal(), producerId, deadline))
                        .written());
    }

    private Creation change(StatusRequest request, UnaryOperator<Creation> change) {
        return services.lake()
                .catalog()
                .edits()
                .changeCreation(name, ProducerNames.of(access.principal(), request.producer()), change, deadline);
    }

    private static boolean isOpen(Creation.Attempt attempt, ClusterState state) {
        TablePlacement table = state.tables().get(attempt.tableId());
        return table != null && StagingTables.isStaging(table.definition());
    }

    /** Naming and erasing ask for the same revision, so afterwards one of them has happened. */
    private void erase(Creation.Attempt attempt) {
        try {
            deadline.await(services.cluster().dropTable(attempt.tableId(), attempt.revision(), deadline));
        } catch (TidewaterException e) {
            if (isOpen(attempt, refresh())) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "The statement's unfinished table could not be erased yet", e);
            }
        }
    }

    private ClusterState refresh() {
        return deadline.await(services.cluster().refresh(deadline));
    }
}
