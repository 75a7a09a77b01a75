package io.tidewater.log;

import io.tidewater.core.wire.Codec;
import io.tidewater.log.protocol.Envelope;
import io.tidewater.log.protocol.EnvelopeCodec;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.node.Codecs;
import java.util.function.Supplier;

/**
 * The newest version of the cluster's state that any peer's log has reported. A follower can hold rows of a schema that
 * it has not heard of yet, and would give a cut under the old schema. So it answers in place of its leader only while
 * its own state is at least this new.
 */
final class PeerStateVersion {
    /** A message, with a version no older than that under which any of its rows were written. */
    record Stamped(long version, Envelope envelope) {
        private static final EnvelopeCodec ENVELOPE = new EnvelopeCodec();

        static final Codec<Stamped> CODEC = Codecs.of(
                (stamped, out) -> ENVELOPE.encode(stamped.envelope(), out.writeLong(stamped.version())),
                in -> new Stamped(in.readLong(), ENVELOPE.decode(in)),
                stamped -> ENVELOPE.expectedBytes(stamped.envelope()));
    }

    private final Supplier<ClusterState> state;

    /** Only the log's thread writes it. */
    private volatile long heard;

    PeerStateVersion(Supplier<ClusterState> state) {
        this.state = state;
    }

    /** Followers pass rows to one another, so what has been heard is passed on too. */
    Stamped stamp(Envelope envelope) {
        return new Stamped(Math.max(heard, state.get().version()), envelope);
    }

    Envelope open(Stamped stamped) {
        if (stamped.version() > heard
                && stamped.envelope().incarnation() == state.get().incarnation()) {
            heard = stamped.version();
        }
        return stamped.envelope();
    }

    boolean isKnownHere() {
        return state.get().version() >= heard;
    }
}
