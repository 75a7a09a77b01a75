package io.tidewater.spi.table;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Since;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change of a table's rows that has not passed through a log. See docs/internals/edits.md.
 *
 * @param number a table's edits count from 1, without gaps
 * @param id drawn at random for its statement
 * @param schemaVersion under which it read. No cut with an earlier one has it
 * @param basis by partition, the last row that it or an earlier edit could read. All are durable, and every cut with the edit has them
 * @param rows the count that its statement reported
 * @param removed the rows that it marks
 * @param added the rows that it and the earlier edits have added
 * @param origin null if it came without a producer
 * @param imported the files that a COPY has read, as the bytes of {@code ImportedFiles}. They are kept as positions are
 * @param source kept only with an origin, for the answer to a retry
 */
@Since(Edit.LEVEL)
public record Edit(
        int number,
        long id,
        int schemaVersion,

        @JsonDeserialize(using = PackedBoundary.Reader.class)
        List<Long> basis,

        long rows,
        List<Deletion> removed,
        AddedRows added,
        @Nullable Origin origin,
        @Nullable DeletedPositions imported,
        @Since(Source.LEVEL) @Nullable Source source) {
    /** The feature level that has edits. */
    public static final int LEVEL = 7;

    /**
     * The sequence that an edit takes in its producer's log.
     *
     * @param producer as {@link io.tidewater.core.ProducerNames} has it
     * @param checksum of the statement and its parameters, by which a retry is recognized. It is never 0
     */
    public record Origin(String producer, long sequence, int generation, int checksum) {}

    /** The cut that a statement's new rows come from, and the partitions that it read at an older position. */
    @Since(Source.LEVEL)
    public record Source(Token cut, List<Laggard> behind) {
        /** The feature level from which an edit keeps it, and from which its checksum covers the cuts that it was given. */
        public static final int LEVEL = 8;

        public static final Source NONE = new Source(Token.of(List.of()), List.of());

        private int sizeBytes() {
            return cut.toString().length() + behind.toString().length();
        }
    }

    public Edit {
        basis = PackedBoundary.of(basis);
    }

    public Edit(
            int number,
            long id,
            int schemaVersion,
            List<Long> basis,
            long rows,
            List<Deletion> removed,
            AddedRows added,
            @Nullable Origin origin,
            @Nullable DeletedPositions imported) {
        this(number, id, schemaVersion, basis, rows, removed, added, origin, imported, null);
    }

    /** The least cut that has it. */
    public Cut cutIn(long tableId) {
        return new Cut(
                tableId,
                extend(basis.stream().mapToLong(Long::longValue).toArray()),
                schemaVersion,
                Floors.NONE,
                number);
    }

    /** The logs' positions, and then that of the rows which edits up to this one have added, if there are any. */
    public long[] extend(long[] ofLogs) {
        long[] all = Arrays.copyOf(ofLogs, basis.size() + (added.through() > 0 ? 1 : 0));
        if (added.through() > 0) {
            all[basis.size()] = added.through();
        }
        return all;
    }

    /** Whether it could count at a cut with these positions and this version. */
    public boolean liesWithin(long[] positions, int version) {
        return schemaVersion <= version
                && IntStream.range(0, basis.size()).allMatch(partition -> basis.get(partition) <= positions[partition]);
    }

    public boolean isOf(String producer, long sequence) {
        return origin != null && origin.sequence == sequence && origin.producer.equals(producer);
    }

    /** About what it adds to each version of the catalog while it is recent. */
    int inlineBytes() {
        return PackedBoundary.of(basis).bytes().length
                + (imported == null || imported.object() != null ? 0 : imported.sizeBytes())
                + (source == null ? 0 : source.sizeBytes())
                + removed.stream()
                        .mapToInt(part -> part.packedBytes() + part.predicate().length())
                        .sum();
    }
}
