package io.tidewater.log.protocol;

import io.tidewater.log.wal.WalBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The leader's end of replication to one peer: pings, the lease that their answers grant, and one stream for all the
 * partitions that this node leads and the peer follows. Only a {@link PartitionStream} with something to send is ever
 * looked at.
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

    private final LogContext context;
    private final String nodeId;
    private final Set<PartitionStream> streams = new LinkedHashSet<>();
    private final Deque<PartitionStream> ready = new ArrayDeque<>();
    private final Deque<PartitionStream> catchingUp = new ArrayDeque<>();
    private final CatchUpWindow catchUp;
    private final Set<PartitionStream> parked = new LinkedHashSet<>();

    private boolean inUse;
    private boolean disconnected;
    private long heardMillis;
    private long pingedMillis;
    private long roundTripMillis;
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

    ReplicaLink(LogContext context, String nodeId) {
        this.context = context;
        this.nodeId = nodeId;
        long messageBytes = context.limits().messageBytes();
        this.catchUp = new CatchUpWindow(2 * messageBytes, WINDOW_MESSAGES * messageBytes);
        this.live = new LiveBlocks(context.limits().messageBytes());
    }

    String nodeId() {
        return nodeId;
    }

    /** A link is in use while the two nodes share a partition. A new peer gets the benefit of the doubt. */
    void setInUse(boolean value) {
        if (value && !inUse) {
            heardMillis = context.now();
            reconnectedMillis = heardMillis;
            disconnected = false;
            ping();
        }
        inUse = value;
    }

    boolean isAlive(long nowMillis) {
        return !disconnected && nowMillis - heardMillis < LogTiming.SILENCE_MILLIS;
    }

    /** Whether its answers keep coming, however late. One that was prompt and has stopped is given up with its lease. */
    boolean isAnswering(long nowMillis) {
        return !disconnected && nowMillis - heardMillis < LogTiming.LEASE_USED_MILLIS + roundTripMillis;
    }

    /** Whether it has answered after this time, and has not been silent for longer than a full link explains. */
    boolean mayBeAliveSince(long sinceMillis, long nowMillis) {
        return !disconnected && heardMillis > sinceMillis && nowMillis - heardMillis < LogTiming.CONGESTION_MILLIS;
    }

    /** Whether its stream keeps bringing bytes, and it still answers pings, however full its link is. */
    boolean isSending(long nowMillis) {
        return mayBeAliveSince(Long.MIN_VALUE, nowMillis)
                && context.world().streamQuietMillis(nodeId) < LogTiming.STREAM_GAP_MILLIS + 2 * roundTripMillis;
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
                < WINDOW_MESSAGES * context.limits().messageBytes();
    }

    void add(PartitionStream stream) {
        streams.add(stream);
        wake(stream);
    }

    void remove(PartitionStream stream) {
        streams.remove(stream);
        parked.remove(stream);
    }

    void wake(PartitionStream stream) {
        if (!stream.queued) {
            stream.queued = true;
            ready.addLast(stream);
        }
    }

    /** Wakes the partition's stream when the peer next answers a ping. */
    void park(PartitionStream stream) {
        parked.add(stream);
    }

    void onDisconnect() {
        if (inUse && !disconnected) {
            disconnected = true;
            context.world().suspect(nodeId);
        }
    }

    /** Either end's connection may be the dead one, which nothing else would show while no rows are on it. */
    void noteAsked(List<PartitionMessage> items) {
        for (PartitionMessage item : items) {
            if (item.body() instanceof PartitionMessage.Fence(long unansweredMillis)) {
                fenceMillis = Math.max(fenceMillis, unansweredMillis);
            }
        }
    }

    /** Time in which this node did not run says nothing about the peer. */
    void forgive(long millis) {
        heardMillis = Math.min(context.now(), heardMillis + millis);
    }

    boolean isIdle() {
        return !inUse
                || (sent == acknowledged
                        && answeredPingMillis == pingedMillis
                        && pingedMillis - progressMillis > LogTiming.SILENCE_MILLIS);
    }

    void tick(long nowMillis) {
        boolean waiting = sent > acknowledged;
        if (!inUse || nowMillis - pingedMillis < (isIdle() ? LogTiming.IDLE_PING_MILLIS : LogTiming.PING_MILLIS)) {
            return;
        }
        boolean silent = nowMillis - heardMillis > LogTiming.SILENCE_MILLIS;
        if (nowMillis - reconnectedMillis > 2 * MAX_STUCK_MILLIS && !waiting) {
            stuckMillis = RECONNECT_MILLIS;
        }
        boolean stuck = (waiting || fenceMillis > stuckMillis)
                && nowMillis - Math.max(progressMillis, reconnectedMillis) > stuckMillis;
        fenceMillis = 0;
        if (silent ? reconnectedMillis <= heardMillis || nowMillis - reconnectedMillis > RECONNECT_MILLIS : stuck) {
            stuckMillis = silent ? stuckMillis : Math.min(2 * stuckMillis, MAX_STUCK_MILLIS);
            reconnectedMillis = nowMillis;
            context.world().reconnect(nodeId);
        }
        ping();
        if (!isAlive(nowMillis)) {
            context.world().suspect(nodeId);
        } else if (waiting && nowMillis - progressMillis > LogTiming.PING_MILLIS) {
            // If the last push or its acknowledgment was lost, this shows the gap.
            push(List.of(), List.of(), 1);
        }
    }

    void ping() {
        pingedMillis = context.now();
        boolean behind = session != 0 && !hasSentAll() && pingedMillis - allSentMillis > BEHIND_MILLIS;
        context.send(
                nodeId,
                new Message.Ping(pingedMillis, session, behind, context.shares().own()));
    }

    void onPong(Message.Pong pong) {
        if (pong.askerRunId() != context.runId() || pong.sentMillis() < answeredPingMillis) {
            return;
        }
        answeredPingMillis = pong.sentMillis();
        heardMillis = context.now();
        roundTripMillis = heardMillis - answeredPingMillis;
        disconnected = false;
        fill = pong.fill();
        context.shares().heardInPong(nodeId, pong.demand(), heardMillis);
        if (pong.session() != session) {
            switchSession(pong.session());
        }
        leaseUntilMillis = pong.sentMillis() + LogTiming.LEASE_USED_MILLIS;
        streams.forEach(PartitionStream::onLease);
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
        progressMillis = context.now();
        catchUp.acknowledged(acknowledged, progressMillis);
        fill = ack.fill();
        return true;
    }

    /**
     * Sends the turn's blocks, and then what the windows allow. Partitions take turns, and those that are catching up
     * come last.
     */
    void pump() {
        int messageBytes = context.limits().messageBytes();
        while (live.unsentBytes() > 0 || (session != 0 && hasRoom() && hasSendable())) {
            List<WalBlock> blocks = new ArrayList<>(1);
            List<PartitionMessage> items = new ArrayList<>();
            int bytes = live.fill(blocks, sent, context.wal());
            while (!ready.isEmpty() && bytes < messageBytes) {
                PartitionStream stream = ready.removeFirst();
                if (stream.isCatchingUp()) {
                    catchingUp.addLast(stream);
                } else {
                    bytes += fill(stream, items, messageBytes - bytes);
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
                catchUp.sent(sent, bytes - urgentBytes, context.now());
            }
        }
        if (hasSentAll()) {
            allSentMillis = context.now();
        }
    }

    private boolean hasSendable() {
        return !ready.isEmpty() || (!catchingUp.isEmpty() && catchUp.hasRoom());
    }

    private boolean hasSentAll() {
        return ready.isEmpty() && catchingUp.isEmpty();
    }

    private static int fill(PartitionStream stream, List<PartitionMessage> items, int roomBytes) {
        stream.queued = false;
        return stream.fill(items, roomBytes);
    }

    private void push(List<WalBlock> blocks, List<PartitionMessage> items, int bytes) {
        if (sent == acknowledged) {
            progressMillis = context.now();
        }
        context.send(nodeId, new Message.Push(session, sent, sent + bytes, !opened, blocks, items));
        opened = true;
        sent += bytes;
    }

    private void switchSession(long next) {
        streams.forEach(PartitionStream::restart);
        ready.addAll(catchingUp);
        catchingUp.clear();
        catchUp.restart();
        live.clear();
        session = next;
        opened = false;
        acknowledged = ++sent;
    }
}
