package io.tidewater.lake.seal;

import io.tidewater.core.Position;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.settings.LakeSettings;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Shares one node's partitions of a table between two chains of seals. The <em>hurried</em> one has those that someone has lately
 * waited for or that have just come from another leader, and makes small files at once. The <em>bulk</em> has the rest, and makes full-sized ones. It does no
 * I/O and reads no clock. One thread owns it.
 *
 * <p>Neither chain takes from a partition of which the other has a seal in flight, so they can be committed in any order.
 */
public final class SealChains {
    /** A partition stays hurried this long after a second wait in that time, so that the next does not find its rows in a slow seal. */
    static final long HURRIED_MILLIS = 90_000;

    /** A first wait may well be the only one, as at the end of a load. */
    static final long FIRST_HURRIED_MILLIS = 2_000;

    private static final long ONE_WAIT_MILLIS = 100;

    private final LakeSettings settings;
    private final SealQueue hurried;
    private final SealQueue bulk;

    /** By partition. Entries go only after a hurried seal has taken their rows, which must not start a second wait in the bulk. */
    private final Map<Integer, Long> hurriedUntilMillis = new HashMap<>();

    /** By partition, for as long as it matters. */
    private final Map<Integer, Long> lastWaitMillis = new HashMap<>();

    /** Those whose rows are wanted now, and that no hurried seal has taken yet. */
    private final BitSet owed = new BitSet();

    /** Those of them that wait for a bulk seal to end. */
    private final BitSet blocked = new BitSet();

    /**
     * By partition that has come from another leader, the epoch in which it came. Until the catalog has reached that, the other's
     * seals can beat this node's. A seal is lost whole, with all that follow it, so these stay out of the bulk.
     */
    private final Map<Integer, Integer> contested = new HashMap<>();

    /** Those that have gone to another leader. The log leads them until it is fenced, but a seal that had one would lose to that leader's. */
    private final BitSet departed = new BitSet();

    private boolean hasNewDepartures;

    /** Set while waits keep coming for new partitions, where any bulk seal would be in their way. */
    private boolean hurriesAll;

    private long lastNewMillis;

    public SealChains(LakeSettings settings, long nowMillis) {
        this.settings = settings;
        this.hurried = new SealQueue(settings, nowMillis);
        this.bulk = new SealQueue(settings, nowMillis);
        this.lastNewMillis = nowMillis - settings.sealIntervalMillis();
    }

    /** The hurried one comes first. */
    public List<SealQueue> queues() {
        return List.of(hurried, bulk);
    }

    public boolean isEmpty() {
        return hurried.isEmpty() && bulk.isEmpty();
    }

    /** Someone waits for a partition's rows that are replicated now. */
    public void hurry(int partition, long nowMillis) {
        Long lastMillis = lastWaitMillis.put(partition, nowMillis);
        boolean isHabit = lastMillis != null && nowMillis - lastMillis < HURRIED_MILLIS;
        boolean isNew = hurriedUntilMillis.put(partition, nowMillis + (isHabit ? HURRIED_MILLIS : FIRST_HURRIED_MILLIS))
                == null;
        if (isNew) {
            // The partitions of one wait come together, and one wait says nothing about the next.
            long gapMillis = nowMillis - lastNewMillis;
            boolean keepsComing = gapMillis >= ONE_WAIT_MILLIS && gapMillis < settings.sealIntervalMillis();
            hurriesAll |= keepsComing
                    && bulk.partitionsInFlight(settings.trickleBytes()).get(partition);
            lastNewMillis = nowMillis;
        }
        owed.set(partition);
        hurried.hurry();
    }

    /** Hurries every partition, this once. */
    public void hurryAll(int partitionCount) {
        owed.set(0, partitionCount);
        hurried.hurry();
    }

    /** This node has become the partition's leader. */
    void gained(int partition, int epoch) {
        contested.put(partition, epoch);
        departed.clear(partition);
    }

    /** Another node has become its leader. */
    void lost(int partition) {
        departed.set(partition);
        hasNewDepartures = true;
    }

    /**
     * Makes the gained partitions' rows due, which have waited under another leader. After a loss all rows are, since the pieces of views
     * that this node holds for the new leader are saved only once every row of theirs is durable.
     */
    void hurryAfterMove() {
        if (hasNewDepartures) {
            hasNewDepartures = false;
            bulk.hurry();
        }
        contested.keySet().forEach(owed::set);
        if (hasPartitions(hurried)) {
            hurried.hurry();
        }
    }

    /** @param boundary the catalog's positions, by partition */
    void endContests(long[] boundary, IntPredicate isLed) {
        contested
                .entrySet()
                .removeIf(contest -> !isLed.test(contest.getKey())
                        || Position.epoch(boundary[contest.getKey()]) >= contest.getValue());
    }

    boolean hasContested() {
        return !contested.isEmpty();
    }

    /** Call it after seals have ended or failed, and before any is taken. */
    public void review() {
        owed.or(hurried.takeLostPartitions());
        BitSet inBulk = owed.isEmpty() ? new BitSet() : bulk.partitionsInFlight(0);
        blocked.andNot(inBulk);
        if (!blocked.isEmpty()) {
            hurried.hurry();
        }
        blocked.or(owed);
        blocked.and(inBulk);
    }

    boolean hasPartitions(SealQueue queue) {
        return queue.equals(bulk) || hurriesAll || !owed.isEmpty() || !hurriedUntilMillis.isEmpty() || hasContested();
    }

    /** Those that a queue's next seal may take. It does not change afterward. */
    public IntPredicate partitionsOf(SealQueue queue) {
        boolean isHurried = queue.equals(hurried);
        BitSet barred = (isHurried ? bulk : hurried).partitionsInFlight(0);
        barred.or(departed);
        BitSet wanted = (BitSet) owed.clone();
        hurriedUntilMillis.keySet().forEach(wanted::set);
        contested.keySet().forEach(wanted::set);
        boolean wantsAll = hurriesAll;
        return partition -> (wantsAll || wanted.get(partition)) == isHurried && !barred.get(partition);
    }

    /** Those whose backlog a queue is to go by: the same, and those that it has in flight. */
    public IntPredicate backlogOf(SealQueue queue) {
        return partitionsOf(queue).or(queue.partitionsInFlight(0)::get);
    }

    /** Records what a queue took from the log, which may be nothing, and returns the seal's ID. */
    public long taken(SealQueue queue, List<TableUpdate.Span> spans, long bytes, boolean isCutShort, long nowMillis) {
        long sealId = queue.taken(spans, bytes, isCutShort, nowMillis);
        if (queue.equals(hurried) && !isCutShort) {
            owed.and(blocked);
            hurriedUntilMillis.values().removeIf(untilMillis -> nowMillis >= untilMillis);
            lastWaitMillis.values().removeIf(millis -> nowMillis - millis >= HURRIED_MILLIS);
            hurriesAll &= nowMillis - lastNewMillis < settings.sealIntervalMillis();
        }
        return sealId;
    }
}
