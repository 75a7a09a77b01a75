package io.tidewater.server.erase;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.sql.Conversions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Replaces one table's old conditions by positions, during one term as its committer: first those of the ERASEs that wait for a
 * rewrite, then those of the DELETEs, oldest first. Each is one change of the definition, so a successor goes on with the next.
 */
final class TableConverter implements AutoCloseable {
    private final NodeParts parts;
    private final long tableId;
    private final Semaphore turns;
    private final Task task;

    /** The schema versions of those that cannot be converted, and go on as conditions. */
    private final Set<Integer> passedOver = ConcurrentHashMap.newKeySet();

    /** @param turns shared by the node's tables */
    TableConverter(NodeParts parts, long tableId, Semaphore turns, Threads threads) {
        this.parts = parts;
        this.tableId = tableId;
        this.turns = turns;
        this.task = parts.node().background().task("Converting conditions to positions", tableId, threads, this::run);
    }

    static boolean hasOldDeletions(NodeParts parts, TableDefinition table) {
        return converts(parts, table) && table.deletions().stream().anyMatch(Deletion::needsConversion);
    }

    private static boolean converts(NodeParts parts, TableDefinition table) {
        return parts.cluster().featureLevel() >= Conversions.LEVEL && table.isLive();
    }

    void wake() {
        task.wake();
    }

    /** Whether a statement's condition has yet to be converted. It may block on the store. */
    boolean hasWork(TableDefinition table) {
        return nextDeletion(table).isPresent() || nextErasure(table).isPresent();
    }

    private Optional<Erasure> nextErasure(TableDefinition table) {
        return table.erasures().pending().stream()
                .filter(erasure -> converts(parts, table)
                        && awaitsRewrite(erasure, table)
                        && !passedOver.contains(erasure.schemaVersion())
                        && parts.lake()
                                .catalog()
                                .conditionOf(erasure, NodeParts.soon())
                                .needsConversion())
                .findFirst();
    }

    private Optional<Deletion> nextDeletion(TableDefinition table) {
        return table.deletions().stream()
                .filter(deletion -> converts(parts, table)
                        && deletion.needsConversion()
                        && !passedOver.contains(deletion.schemaVersion()))
                .findFirst();
    }

    private long run() {
        Optional<TableDefinition> table = parts.definitionOf(tableId);
        Optional<Erasure> erasure = table.flatMap(this::nextErasure);
        Optional<Deletion> deletion = table.flatMap(this::nextDeletion);
        if (erasure.isPresent()) {
            inTurn(erasure.get().schemaVersion(), latest -> convert(latest, erasure.get()));
        } else if (deletion.isPresent()) {
            inTurn(deletion.get().schemaVersion(), latest -> convert(latest, deletion.get()));
        } else {
            return Task.SLEEP;
        }
        return 0;
    }

    private void inTurn(int version, Consumer<TableDefinition> conversion) {
        turns.acquireUninterruptibly();
        try {
            parts.definitionOf(tableId).ifPresent(conversion);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.TOO_LARGE && e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            passedOver.add(version);
            // The error can quote rows or the condition.
            throw new TidewaterException(
                    e.code(), "The statement of version %s keeps its condition".formatted(version));
        } finally {
            turns.release();
        }
    }

    private void convert(TableDefinition table, Erasure old) {
        Erasure converted = parts.query().conversions().convert(table, old, NodeParts.afterLongScan());
        replace(latest -> awaitsRewrite(old, latest), latest -> latest.withConverted(converted));
    }

    private void convert(TableDefinition table, Deletion old) {
        Conversions.Converted converted = parts.query().conversions().convert(table, old, NodeParts.afterLongScan());
        replace(latest -> latest.deletions().contains(old), latest -> switch (converted.difference()) {
            case NONE -> latest.withConverted(converted.deletion());
            case POSSIBLE -> latest.withConvertedInNewGeneration(converted.deletion());
            case CERTAIN -> latest.withMended(converted.deletion());
        });
    }

    private void replace(Predicate<TableDefinition> isDue, UnaryOperator<TableDefinition> change) {
        Deadline deadline = NodeParts.soon();
        parts.definitionOf(tableId)
                .filter(isDue)
                .ifPresent(table -> deadline.await(parts.cluster().alterTable(change.apply(table), deadline)));
        deadline.await(parts.cluster().refresh(deadline));
    }

    private static boolean awaitsRewrite(Erasure erasure, TableDefinition table) {
        return erasure.schemaVersion() > table.erasures().rewriting()
                && table.erasures().pending().contains(erasure);
    }

    @Override
    public void close() {
        task.close();
    }
}
