package io.tidewater.log.protocol;

import io.tidewater.log.wal.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * This node's dealings with one replica peer: pings, the lease that they earn, and one stream for all the partitions that
 * it leads and the peer follows. Only feeds with something to send are ever looked at.
 */
final class ReplicaLink {
    /** The most that may be on its way or unsynced. Beyond it a slow follower falls behind, and delays nobody. */
    private static final long WINDOW_MESSAGES = 64;

    /** A reconnect also breaks the other parts' calls to the peer, so it is not repeated sooner than this. */
    private static final long RECONNECT_MILLIS = 10_000;

    /** A stream that was only slow is given twice as long the next time, up to what a full window takes at 1 Mbit/s. */
    private static final long MAX_STUCK_MILLIS = 400_000;

    /** A burst that the window takes longer than this to pass means that the follower is behind. */
    private static final long BEHIND_MILLIS = 500;

    final LiveBlocks live;

    private final Local local;
    private final String nodeId;
    private final Set<Feed> feeds = new LinkedHashSet<>();
    private final Deque<Feed> ready = new ArrayDeque<>();
    private final Deque<Feed> catchingUp = new ArrayDeque<>();
    private final CatchUpWindow catchUp;
    private final Set<Feed> parked = new LinkedHashSet<>();

    private boolean inUse;
    private boolean disconnected;
    private long heardMillis;
    private long pingedMillis;
    private long answeredPingMillis = Long.MIN_VALUE;
    private long reconnectedMillis;
    private long stuckMillis = RECONNECT_MILLIS;
    /** For how long a fence between the two nodes had gone unanswered, if one was sent since the last ping. */
    private long fenceMillis;

    private long leaseUntilMillis = Long.MIN_VALUE;
    private float fill;

    private long session;
    private boolean opened;

    /** Offsets never start again, so that nothing from an earlier session can be taken for part of this one. */
    private long sent;

    private long acknowledged;
    private long progressMillis;
    private long allSentMillis;

    ReplicaLink(Local local, String nodeId) {
        this.local = local;
        this.nodeId = nodeId;
        long messageBytes = local.limits().messageBytes();
        this.catchUp = new CatchUpWindow(2 * messageBytes, WINDOW_MESSAGES * messageBytes);
        this.live = new LiveBlocks(local.limits().messageBytes());
    }

    String nodeId() {
        return nodeId;
    }

    /** A link is in use while the two nodes share a partition. A new peer gets the benefit of the doubt. */
    void setInUse(boolean value) {
        if (value && !inUse) {
            heardMillis = local.now();
            reconnectedMillis = heardMillis;
            disconnected = false;
            ping();
        }
        inUse = value;
    }

    boolean isAlive(long nowMillis) {
        return !disconnected && nowMillis - heardMillis < Timing.SILENCE_MILLIS;
    }

    /** Whether it has answered after this time, and has not been silent for longer than a full link explains. */
    boolean mayBeAliveSince(long sinceMillis, long nowMillis) {
        return !disconnected && heardMillis > sinceMillis && nowMillis - heardMillis < Timing.CONGESTION_MILLIS;
    }

    long leaseUntilMillis() {
        return leaseUntilMillis;
    }

    float fill() {
        return fill;
    }

    /** Whether the window has room for a record to be sent in this turn. */
    boolean hasRoom() {
        return sent + live.unsentBytes() - acknowledged
                < WINDOW_MESSAGES * local.limits().messageBytes();
    }

    void add(Feed feed) {
        feeds.add(feed);
        wake(feed);
    }

    void remove(Feed feed) {
        feeds.remove(feed);
        parked.remove(feed);
    }

    void wake(Feed feed) {
        if (!feed.queued) {
            feed.queued = true;
            ready.addLast(feed);
        }
    }

    /** Wakes the feed when the peer next answers a ping. */
    void park(Feed feed) {
        parked.add(feed);
    }

    void onDisconnect() {
        if (inUse && !disconnected) {
            disconnected = true;
            local.world().suspect(nodeId);
        }
    }

    /** Either end's line may be the dead one, which nothing else would show while no rows are on it. */
    void noteAsked(List<Item> items) {
        for (Item item : items) {
            if (item.body() instanceof Item.Fence(long unansweredMillis)) {
                fenceMillis = Math.max(fenceMillis, unansweredMillis);
            }
        }
    }

    /** Time in which this node did not run says nothing about the peer. */
    void forgive(long millis) {
        heardMillis = Math.min(local.now(), heardMillis + millis);
    }

    boolean isIdle() {
        return !inUse
                || (sent == acknowledged
                        && answeredPingMillis == pingedMillis
                        && pingedMillis - progressMillis > Timing.SILENCE_MILLIS);
    }

    void tick(long nowMillis) {
        boolean waiting = sent > acknowledged;
        if (!inUse || nowMillis - pingedMillis < (isIdle() ? Timing.IDLE_PING_MILLIS : Timing.PING_MILLIS)) {
            return;
        }
        boolean silent = nowMillis - heardMillis > Timing.SILENCE_MILLIS;
        if (nowMillis - reconnectedMillis > 2 * MAX_STUCK_MILLIS && !waiting) {
            stuckMillis = RECONNECT_MILLIS;
        }
        boolean stuck = (waiting || fenceMillis > stuckMillis)
                && nowMillis - Math.max(progressMillis, reconnectedMillis) > stuckMillis;
        fenceMillis = 0;
        if (silent ? reconnectedMillis <= heardMillis || nowMillis - reconnectedMillis > RECONNECT_MILLIS : stuck) {
            stuckMillis = silent ? stuckMillis : Math.min(2 * stuckMillis, MAX_STUCK_MILLIS);
            reconnectedMillis = nowMillis;
            local.world().reconnect(nodeId);
        }
        ping();
        if (!isAlive(nowMillis)) {
            local.world().suspect(nodeId);
        } else if (waiting && nowMillis - progressMillis > Timing.PING_MILLIS) {
            // If the last push or its acknowledgment was lost, this shows the gap.
            push(List.of(), List.of(), 1);
        }
    }

    void ping() {
        pingedMillis = local.now();
        boolean behind = session != 0 && !hasSentAll() && pingedMillis - allSentMillis > BEHIND_MILLIS;
        local.send(
                nodeId,
                new Message.Ping(pingedMillis, session, behind, local.shares().own()));
    }

    void onPong(Message.Pong pong) {
        if (pong.askerRunId() != local.runId() || pong.sentMillis() < answeredPingMillis) {
            return;
        }
        answeredPingMillis = pong.sentMillis();
        heardMillis = local.now();
        disconnected = false;
        fill = pong.fill();
        local.shares().heardInPong(nodeId, pong.demand(), heardMillis);
        if (pong.session() != session) {
            switchSession(pong.session());
        }
        leaseUntilMillis = pong.sentMillis() + Timing.LEASE_USED_MILLIS;
        feeds.forEach(Feed::onLease);
        parked.forEach(this::wake);
        parked.clear();
    }

    /** Whether the acknowledgment is the next of this session, so that its items may be believed. */
    boolean onAck(Message.Ack ack) {
        if (ack.session() != session || ack.from() < acknowledged) {
            return false;
        }
        if (ack.from() > acknowledged) {
            switchSession(0);
            ping();
            return false;
        }
        acknowledged = ack.through();
        live.onAcknowledged(acknowledged);
        progressMillis = local.now();
        catchUp.acknowledged(acknowledged, progressMillis);
        fill = ack.fill();
        return true;
    }

    /** Sends the turn's blocks, and then what the windows allow. Feeds take turns, and those that are catching up come last. */
    void pump() {
        int messageBytes = local.limits().messageBytes();
        while (live.unsentBytes() > 0 || (session != 0 && hasRoom() && hasSendable())) {
            List<Block> blocks = new ArrayList<>(1);
            List<Item> items = new ArrayList<>();
            int bytes = live.fill(blocks, sent, local.wal());
            while (!ready.isEmpty() && bytes < messageBytes) {
                Feed feed = ready.removeFirst();
                if (feed.isCatchingUp()) {
                    catchingUp.addLast(feed);
                } else {
                    bytes += fill(feed, items, messageBytes - bytes);
                }
            }
            int urgentBytes = bytes;
            while (!catchingUp.isEmpty() && bytes < messageBytes && catchUp.hasRoom()) {
                bytes += fill(catchingUp.removeFirst(), items, messageBytes - bytes);
            }
            if (bytes > 0) {
                push(blocks, items, bytes);
            }
            if (bytes > urgentBytes) {
                catchUp.sent(sent, bytes - urgentBytes, local.now());
            }
        }
        if (hasSentAll()) {
            allSentMillis = local.now();
        }
    }

    private boolean hasSendable() {
        return !ready.isEmpty() || (!catchingUp.isEmpty() && catchUp.hasRoom());
    }

    private boolean hasSentAll() {
        return ready.isEmpty() && catchingUp.isEmpty();
    }

    private static int fill(Feed feed, List<Item> items, int roomBytes) {
        feed.queued = false;
        return feed.fill(items, roomBytes);
    }

    private void push(List<Block> blocks, List<Item> items, int bytes) {
        if (sent == acknowledged) {
            progressMillis = local.now();
        }
        local.send(nodeId, new Message.Push(session, sent, sent + bytes, !opened, blocks, items));
        opened = true;
        sent += bytes;
    }

    private void switchSession(long next) {
        feeds.forEach(Feed::restart);
        ready.addAll(catchingUp);
        catchingUp.clear();
        catchUp.restart();
        live.clear();
        session = next;
        opened = false;
        acknowledged = ++sent;
    }
}
