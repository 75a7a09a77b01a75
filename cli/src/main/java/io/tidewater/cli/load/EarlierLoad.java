package io.tidewater.cli.load;

import static io.tidewater.spi.log.ProducerState.REMEMBERED_BATCHES;
import static java.util.Objects.requireNonNull;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WrittenBatch;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What earlier runs wrote of a file, compared with how this run reads it.
 *
 * @param rows how many of the file's rows their batches stand for
 * @param isSame whether they hold just those
 * @param digest that of the batches which this run makes of those rows
 * @param columns how they were written, if that is known
 */
record EarlierLoad(long rows, boolean isSame, PrefixDigest digest, Optional<WrittenColumns> columns) {
    static final EarlierLoad NONE = new EarlierLoad(0, true, PrefixDigest.EMPTY, Optional.empty());

    /** A chunk with the batch that each conversion makes of it, unless that fails. */
    private record Remade(Chunk chunk, Map<Conversion, ColumnBatch> batches) {
        static Remade of(Chunk chunk, Set<Conversion> conversions) {
            Map<Conversion, ColumnBatch> batches = new HashMap<>();
            conversions.forEach(one -> one.tryBatch(chunk).ifPresent(batch -> batches.put(one, batch)));
            return new Remade(chunk, batches);
        }
    }

    /**
     * Reads past as many chunks as earlier runs wrote batches. Those that the stored trail covers must all come out as it
     * says, under one of the table's schemas. Any others are of an earlier release, and the cluster remembers the last.
     */
    static EarlierLoad compare(
            RecordReader records, Conversion conversion, long rowCount, Table table, Producer producer) {
        long written = producer.nextSequence();
        PrefixDigest stored = PrefixDigest.parse(producer.bookmark());
        Conversion own = conversion.under(conversion.schema());
        Map<Conversion, PrefixDigest> digests = new HashMap<>(Map.of(own, PrefixDigest.EMPTY));
        if (stored.batches() > 0) {
            conversion
                    .underEach(recall(table, producer, written - 1).schemas())
                    .forEach(one -> digests.put(one, PrefixDigest.EMPTY));
        }
        Set<Conversion> conversions = Set.copyOf(digests.keySet());
        Iterator<Remade> chunks = Chunks.of(records)
                .limit(written)
                .gather(Chunks.mapping(chunk -> Remade.of(chunk, conversions)))
                .iterator();
        long rows = 0;
        long sequence = 0;
        boolean isSame = true;
        boolean lacksColumns = false;
        Optional<WrittenColumns> columns = Optional.empty();
        for (; chunks.hasNext(); sequence++) {
            Remade remade = chunks.next();
            rows += remade.chunk().size();
            digests.keySet().retainAll(remade.batches().keySet());
            digests.replaceAll((one, digest) ->
                    digest.followedBy(requireNonNull(remade.batches().get(one))));
            List<Conversion> makers;
            if (sequence + 1 == stored.batches()) {
                makers = conversions.stream()
                        .filter(one -> stored.equals(digests.get(one)))
                        .toList();
                if (sequence + 1 == written && !makers.isEmpty()) {
                    WrittenBatch last = recall(table, producer, sequence);
                    Conversion maker = makers.getFirst();
                    columns = WrittenColumns.find(
                            last, maker, requireNonNull(remade.batches().get(maker)));
                }
            } else if (isSame && sequence >= Math.max(stored.batches(), written - REMEMBERED_BATCHES)) {
                makers = conversion.makersOf(recall(table, producer, sequence), remade.chunk());
            } else {
                continue;
            }
            isSame = !makers.isEmpty();
            lacksColumns |= makers.stream()
                    .allMatch(one -> one.readings().size() < own.readings().size());
        }
        // A finished file stays loaded when the table gains one of its columns.
        isSame &= sequence == written && (!lacksColumns || rows == rowCount);
        return new EarlierLoad(rows, isSame, digests.getOrDefault(own, PrefixDigest.EMPTY), columns);
    }

    EarlierLoad writtenAs(Optional<WrittenColumns> known) {
        return new EarlierLoad(rows, isSame, digest, known);
    }

    /** Whether all that earlier runs wrote can be compared. If not, even the number of their rows is unknown. */
    static boolean isComparable(Producer producer) {
        return producer.nextSequence() - PrefixDigest.parse(producer.bookmark()).batches() <= REMEMBERED_BATCHES;
    }

    static WrittenBatch recall(Table table, Producer producer, long sequence) {
        return Deadline.awaitWithoutLimit(table.recall(producer.id(), sequence));
    }
}
