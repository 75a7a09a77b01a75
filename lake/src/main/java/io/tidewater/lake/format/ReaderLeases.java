package io.tidewater.lake.format;

import io.tidewater.core.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions of one table that the Iceberg catalog has handed to outside readers, such as Spark, and whose objects
 * must not be deleted yet. A reader never says that it has finished, so its lease runs out by the wall clocks of
 * a majority of the nodes. The stored object is named {@code loans}.
 *
 * @param all oldest first, some of which may have run out
 */
public record ReaderLeases(List<Lease> all) {
    public static final ReaderLeases NONE = new ReaderLeases(List.of());

    /** Readers that come within this share of the retention time share a reader lease, so about five run at once. */
    private static final int WINDOWS_PER_RETENTION = 4;

    /**
     * The list is cut by length and not by time, so that a node whose clock is wrong cannot end others' reader leases.
     */
    private static final int MAX_LEASES = 64;

    /**
     * A backup may have a shorter retention time than the cluster, and its many windows must not push out a long reader
     * lease.
     */
    private static final int MAX_OF_ONE_RETENTION = 16;

    /**
     * The versions from {@code first} to {@code last}, inclusive, leased in the window that began at this time.
     *
     * @param retentionMillis that of the node that granted it, or 0 before release 0.4.0
     */
    public record Lease(long first, long last, long sinceMillis, long retentionMillis) {
        private boolean isWithin(long millis, long nowMillis) {
            return Math.abs(nowMillis - sinceMillis) < millis;
        }
    }

    public static ReaderLeases fromBytes(String key, byte[] bytes) {
        return Records.fromBytes(SideFile.LOANS.unwrap(key, bytes), ReaderLeases.class);
    }

    public byte[] toBytes() {
        return SideFile.LOANS.wrap(List.of(Records.toBytes(this)));
    }

    /** Leases under which this version stays for the retention time from now. They equal these if it does already. */
    public ReaderLeases with(long version, long nowMillis, long retentionMillis) {
        List<Lease> next = new ArrayList<>(all);
        for (int index = next.size() - 1; index >= 0; index--) {
            Lease lease = next.get(index);
            if (lease.retentionMillis() == retentionMillis
                    && lease.isWithin(windowMillis(retentionMillis), nowMillis)) {
                next.set(
                        index,
                        new Lease(
                                Math.min(lease.first(), version),
                                Math.max(lease.last(), version),
                                lease.sinceMillis(),
                                retentionMillis));
                return new ReaderLeases(next);
            }
        }
        List<Lease> alike = all.stream()
                .filter(lease -> lease.retentionMillis() == retentionMillis)
                .toList();
        if (alike.size() >= MAX_OF_ONE_RETENTION) {
            next.remove(alike.getFirst());
        }
        next.add(new Lease(version, version, nowMillis, retentionMillis));
        return new ReaderLeases(List.copyOf(next.subList(Math.max(0, next.size() - MAX_LEASES), next.size())));
    }

    /** Each lasts for the retention time of the node that granted it, or for the one given if that is longer. */
    public List<Lease> running(long nowMillis, long retentionMillis) {
        return all.stream()
                .filter(lease -> {
                    long millis = Math.max(lease.retentionMillis(), retentionMillis);
                    return lease.isWithin(windowMillis(millis) + millis, nowMillis);
                })
                .toList();
    }

    /** Those that have not run out by at least {@code majority} of these clocks. */
    public List<Lease> running(List<Long> clocks, int majority, long retentionMillis) {
        List<List<Lease>> byClock =
                clocks.stream().map(millis -> running(millis, retentionMillis)).toList();
        return all.stream()
                .filter(lease -> byClock.stream()
                                .filter(running -> !running.contains(lease))
                                .count()
                        < majority)
                .toList();
    }

    private static long windowMillis(long retentionMillis) {
        return Math.max(1, retentionMillis / WINDOWS_PER_RETENTION);
    }
}
