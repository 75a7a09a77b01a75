package io.tidewater.log.sim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.log.protocol.Envelope;
import io.tidewater.log.protocol.EnvelopeCodec;
import io.tidewater.log.protocol.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Carries encoded messages. Left alone it keeps their order, as TCP does; with faults it loses, delays and repeats them. */
public final class SimNetwork {
    private static final EnvelopeCodec CODEC = new EnvelopeCodec();
    private static final int PACKET_BYTES = 1_500;

    /** The share of messages that are lost, and also of those that come late, and of those that come twice. */
    public double faultRate;

    /** What each line carries. */
    long bytesPerMilli = Long.MAX_VALUE;

    /** Added to the time of each message that keeps its order. */
    long delayMillis;

    /** Whether pings have a line of their own, which rows do not hold up. */
    boolean pingsApart;

    private final Scheduler scheduler;
    private final Set<List<SimNode>> cuts = new HashSet<>();
    private final Set<List<SimNode>> deadStreams = new HashSet<>();
    private final Map<List<SimNode>, Long> lastArrival = new HashMap<>();
    private final Map<SimNode, Long> delaysTo = new HashMap<>();
    private final Map<List<SimNode>, Long> lineDelays = new HashMap<>();
    private final Set<SimNode> droppingLarge = new HashSet<>();

    /** When each stream last brought bytes, or when it will have brought all that are on their way. */
    private final Map<List<SimNode>, Long> streamBusyUntil = new HashMap<>();

    private long sentMessages;
    private long sentBytes;
    private long endedSessions;

    SimNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void cut(SimNode from, SimNode to) {
        cuts.add(List.of(from, to));
    }

    /** Loses all but pings, until the sender dials again. */
    void killStream(SimNode from, SimNode to) {
        deadStreams.add(List.of(from, to));
    }

    /** From now on, a large message from this node never arrives, and nor does what follows it on its stream. */
    void dropLargePackets(SimNode from) {
        droppingLarge.add(from);
    }

    long streamQuietMillis(SimNode from, SimNode to) {
        Long until = streamBusyUntil.get(List.of(from, to));
        return until == null ? Long.MAX_VALUE : Math.max(0, scheduler.now() - until);
    }

    void delayTo(SimNode to, long millis) {
        delaysTo.put(to, millis);
    }

    void delayLine(SimNode from, SimNode to, long millis) {
        lineDelays.put(List.of(from, to), millis);
    }

    long endedSessions() {
        return endedSessions;
    }

    void redial(SimNode from, SimNode to) {
        deadStreams.remove(List.of(from, to));
    }

    public void heal() {
        cuts.clear();
    }

    public boolean isCut(SimNode from, SimNode to) {
        return cuts.contains(List.of(from, to));
    }

    public long sentMessages() {
        return sentMessages;
    }

    public long sentBytes() {
        return sentBytes;
    }

    void send(SimNode from, SimNode to, Envelope envelope) {
        List<SimNode> line = List.of(from, to);
        ByteBuf frame = Unpooled.buffer();
        CODEC.encode(envelope, frame);
        sentMessages++;
        endedSessions += envelope.message() instanceof Message.SessionEnded ? 1 : 0;
        sentBytes += frame.readableBytes();
        boolean isPing = envelope.message() instanceof Message.Ping || envelope.message() instanceof Message.Pong;
        if (droppingLarge.contains(from) && frame.readableBytes() > PACKET_BYTES) {
            deadStreams.add(line);
        }
        if (cuts.contains(line) || (!isPing && deadStreams.contains(line)) || scheduler.chance(faultRate)) {
            return;
        }
        Runnable deliver = () -> {
            scheduler.trace(from.id(), to.id(), envelope.message());
            to.step(log -> log.onMessage(from.id(), CODEC.decode(frame)));
        };
        boolean late = scheduler.chance(faultRate);
        if (late || scheduler.chance(faultRate)) {
            scheduler.after(scheduler.between(1, scheduler.oneOf(List.of(10, 200, 3_000))), deliver);
        }
        if (!late && pingsApart && isPing) {
            scheduler.after(1, deliver);
        } else if (!late) {
            if (frame.readableBytes() >= bytesPerMilli) {
                long sendingMillis = frame.readableBytes() / bytesPerMilli;
                lastArrival.compute(
                        line, (_, last) -> Math.max(scheduler.now(), last == null ? 0 : last) + sendingMillis);
            }
            long arrival = lastArrival.merge(
                    line,
                    scheduler.now()
                            + delayMillis
                            + delaysTo.getOrDefault(to, 0L)
                            + lineDelays.getOrDefault(line, 0L)
                            + scheduler.between(0, 2),
                    Math::max);
            if (!isPing) {
                streamBusyUntil.put(line, arrival);
            }
            scheduler.after(arrival - scheduler.now(), deliver);
        }
    }
}
