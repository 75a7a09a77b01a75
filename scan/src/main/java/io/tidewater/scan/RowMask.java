package io.tidewater.scan;

import io.tidewater.columns.parquet.Footer;
import io.tidewater.columns.vector.ValueRange;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a table's rows a scan reads, by their positions: a deletion vector, or its opposite.
 *
 * @param timeFieldId that of the table
 * @param spared rows that count as not listed
 * @param keepsListed whether the listed rows are the only ones that are read, or the only ones that are not
 */
public record RowMask(int timeFieldId, List<RowList> listed, List<RowList> spared, boolean keepsListed) {
    private static final long FREE_BYTES = 4 << 10;

    public static RowMask only(int timeFieldId, List<RowList> listed) {
        return new RowMask(timeFieldId, listed, List.of(), true);
    }

    public RowMask inverted() {
        return new RowMask(timeFieldId, listed, spared, !keepsListed);
    }

    /**
     * All that decides which rows of one file a mask keeps.
     *
     * @param cut if given, the digest of a cut, beyond which no row is kept either
     */
    public record Effect(
            List<Long> listedIds,
            List<Long> sparedIds,
            boolean keepsListed,
            @Nullable UUID cut) {
        public static final Effect NONE = new Effect(List.of(), List.of(), false, null);

        public boolean keepsAll() {
            return listedIds.isEmpty() && !keepsListed && cut == null;
        }

        public Effect within(@Nullable UUID digest) {
            return new Effect(listedIds, sparedIds, keepsListed, digest);
        }
    }

    public Effect effectOn(Footer file) {
        ValueRange times = file.extentOf(timeFieldId);
        return new Effect(idsFor(listed, times), idsFor(spared, times), keepsListed, null);
    }

    private static List<Long> idsFor(List<RowList> lists, ValueRange times) {
        return lists.stream()
                .filter(list -> list.mayList(times))
                .map(RowList::id)
                .toList();
    }

    public boolean keepsAll() {
        return listed.isEmpty() && !keepsListed;
    }

    /** Of the lists that travel with it. */
    public long sentBytes() {
        return Stream.concat(listed.stream(), spared.stream())
                .filter(list -> list.bytes() != null)
                .mapToLong(RowList::sizeBytes)
                .sum();
    }

    /** What its holder must claim. Short lists are free, so that a full budget stops no ordinary read. */
    public long countedBytes() {
        return Math.max(0, sentBytes() - FREE_BYTES);
    }

    public boolean needsStore() {
        return listed.stream().anyMatch(list -> list.bytes() == null);
    }
}
