package io.tidewater.control.leader;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits a cluster's definitions and partitions to what fits in memory. Every node knows every definition, and failures
 * can leave it with a replica of every partition, so the smallest node decides. journal/cluster-capacity.md has the
 * measurements behind the weights.
 */
public final class ClusterCapacity {
    /** A third of the heap. */
    private static final int MEMORY_SHARE = 8;

    private static final long PARTITION_BYTES = 1_536;
    private static final long TABLE_BYTES = 128 << 10;
    private static final long STAGE_BYTES = 64 << 10;
    private static final long STAGE_PARTITION_BYTES = 64;
    private static final long COLUMN_BYTES = 384;

    /** However large the nodes are, the whole state has to fit in one message, and the definitions in one quick PUT. */
    private static final long MAX_PARTITIONS = 1_000_000;

    private static final long MAX_DEFINITION_CHARS = 8 << 20;

    private ClusterCapacity() {}

    /** A change that adds nothing always passes, so a cluster that holds too much can shrink. */
    static @Nullable Problem refusal(List<TableDefinition> before, List<TableDefinition> after, long memoryBytes) {
        long allowedBytes = memoryBytes / MEMORY_SHARE;
        if (growsBeyond(allowedBytes, ClusterCapacity::heapBytes, before, after)) {
            return full(String.format(
                    Locale.ROOT,
                    ("its tables, partitions, columns, views and indexes would take %,d MiB on a node, and the smallest "
                            + "allows %,d MiB, an eighth of its node.memory. Use fewer partitions, drop or purge something (see system.dropped_tables), or "
                            + "give the nodes more memory"),
                    Math.ceilDiv(sum(after, ClusterCapacity::heapBytes), 1 << 20),
                    allowedBytes >> 20));
        }
        if (growsBeyond(MAX_PARTITIONS, TableDefinition::partitionCount, before, after)) {
            return full(String.format(Locale.ROOT, "all tables together may have %,d partitions", MAX_PARTITIONS));
        }
        if (growsBeyond(MAX_DEFINITION_CHARS, ClusterCapacity::definitionChars, before, after)) {
            return full(String.format(
                    Locale.ROOT, "all definitions together may take %,d characters", MAX_DEFINITION_CHARS));
        }
        return null;
    }

    static boolean grows(TableDefinition before, TableDefinition after) {
        return heapBytes(after) > heapBytes(before);
    }

    private static boolean growsBeyond(
            long limit,
            ToLongFunction<TableDefinition> size,
            List<TableDefinition> before,
            List<TableDefinition> after) {
        return sum(after, size) > Math.max(limit, sum(before, size));
    }

    private static long sum(List<TableDefinition> tables, ToLongFunction<TableDefinition> size) {
        return tables.stream().mapToLong(size).sum();
    }

    /** About what the table takes on a node that has a replica of all its partitions. */
    public static long heapBytes(TableDefinition table) {
        long stages = (long) table.views().size() + table.indexes().size();
        long columns = table.storedColumns().count();
        return TABLE_BYTES
                + table.partitionCount() * (PARTITION_BYTES + stages * STAGE_PARTITION_BYTES)
                + stages * STAGE_BYTES
                + columns * COLUMN_BYTES
                + 2 * definitionChars(table);
    }

    /** About what it takes when stored. Earlier versions of the schema count, since old cuts are read under theirs. */
    private static long definitionChars(TableDefinition table) {
        return 256
                + Stream.ofNullable(table.formerNames())
                        .flatMap(List::stream)
                        .mapToLong(String::length)
                        .sum()
                + table.storedColumns()
                        .mapToLong(column -> 24 + column.name().length())
                        .sum()
                + table.deletions().stream()
                        .mapToLong(ClusterCapacity::deletionChars)
                        .sum()
                + table.views().stream().mapToLong(view -> view.sql().length()).sum()
                + table.plainViews().stream()
                        .mapToLong(view -> 256 + view.sql().length())
                        .sum();
    }

    /** Packed bytes count twice, since the state's message cannot compress them. */
    private static long deletionChars(Deletion deletion) {
        return 128
                + deletion.predicate().length()
                + (deletion.packedBytes() > 0
                        ? 2L * deletion.packedBytes()
                        : 16L * deletion.boundary().size())
                + Optional.ofNullable(deletion.positions())
                        .map(DeletedPositions::bytes)
                        .map(bytes -> 2 * bytes.length)
                        .orElse(0);
    }

    private static Problem full(String why) {
        return Problem.of(ErrorCode.TOO_LARGE, "The cluster has no room for this: " + why);
    }
}
