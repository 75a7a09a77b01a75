package io.tidewater.lake.format;

import io.tidewater.core.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions of one table that the catalog has handed to outside readers, whose objects must stay. A reader never says
 * that it has finished, so a loan runs out by the wall clock. A wrong clock can only fail a reader or keep garbage longer.
 *
 * @param all oldest first, some of which may have run out
 */
public record Loans(List<Loan> all) {
    public static final Loans NONE = new Loans(List.of());

    /** Readers that come within this share of the retention time share a loan, so about five run at once. */
    private static final int WINDOWS_PER_RETENTION = 4;

    /** The list is cut by length and not by time, so that a node whose clock is wrong cannot end others' loans. */
    private static final int MAX_LOANS = 64;

    /** A backup may have a shorter retention time than the cluster, and its many windows must not push out a long loan. */
    private static final int MAX_OF_ONE_RETENTION = 16;

    /**
     * The versions from {@code first} to {@code last}, inclusive, lent in the window that began at this time.
     *
     * @param retentionMillis its lender's, or 0 before release 0.4.0
     */
    public record Loan(long first, long last, long sinceMillis, long retentionMillis) {
        private boolean isWithin(long millis, long nowMillis) {
            return Math.abs(nowMillis - sinceMillis) < millis;
        }
    }

    public static Loans fromBytes(String key, byte[] bytes) {
        return Records.fromBytes(SideFile.LOANS.unwrap(key, bytes), Loans.class);
    }

    public byte[] toBytes() {
        return SideFile.LOANS.wrap(List.of(Records.toBytes(this)));
    }

    /** Loans under which this version stays for the retention time from now. They equal these if it does already. */
    public Loans with(long version, long nowMillis, long retentionMillis) {
        List<Loan> next = new ArrayList<>(all);
        for (int index = next.size() - 1; index >= 0; index--) {
            Loan loan = next.get(index);
            if (loan.retentionMillis() == retentionMillis && loan.isWithin(windowMillis(retentionMillis), nowMillis)) {
                next.set(
                        index,
                        new Loan(
                                Math.min(loan.first(), version),
                                Math.max(loan.last(), version),
                                loan.sinceMillis(),
                                retentionMillis));
                return new Loans(next);
            }
        }
        List<Loan> alike = all.stream()
                .filter(loan -> loan.retentionMillis() == retentionMillis)
                .toList();
        if (alike.size() >= MAX_OF_ONE_RETENTION) {
            next.remove(alike.getFirst());
        }
        next.add(new Loan(version, version, nowMillis, retentionMillis));
        return new Loans(List.copyOf(next.subList(Math.max(0, next.size() - MAX_LOANS), next.size())));
    }

    /** Each runs for its lender's retention time, or for the one given if that is longer. */
    public List<Loan> running(long nowMillis, long retentionMillis) {
        return all.stream()
                .filter(loan -> {
                    long millis = Math.max(loan.retentionMillis(), retentionMillis);
                    return loan.isWithin(windowMillis(millis) + millis, nowMillis);
                })
                .toList();
    }

    private static long windowMillis(long retentionMillis) {
        return Math.max(1, retentionMillis / WINDOWS_PER_RETENTION);
    }
}
