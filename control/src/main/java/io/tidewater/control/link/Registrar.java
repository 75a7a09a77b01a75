package io.tidewater.control.link;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.Member;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the voters to register this run, whenever it is not an informed member. */
final class Registrar {
    /** The run, as its link knows it. */
    interface Run {
        /** The latest state that has shown it. */
        ControlState published();

        boolean isInformed();

        /** The state whose placement an earlier run has saved, if any. */
        ControlProtocol.@Nullable Known saved();

        /** What earlier runs have left in the log, if the cluster's feature level lets it say. */
        ControlProtocol.@Nullable Logs logs();

        /** Only a new run can register. */
        void end();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);

    private static final long ANSWER_MILLIS = 3_000;

    private final Member self;
    private final VoterCalls voters;
    private final LongSupplier logIncarnation;
    private final ScheduledExecutorService thread;
    private final Run run;
    private final long everyMillis;

    private final WaitReason reason = new WaitReason();
    private volatile boolean wasTaken;

    Registrar(
            Member self,
            boolean isVoter,
            VoterCalls voters,
            LongSupplier logIncarnation,
            ScheduledExecutorService thread,
            Run run) {
        this.self = self;
        this.voters = voters;
        this.logIncarnation = logIncarnation;
        this.thread = thread;
        this.run = run;
        // Other nodes may be a thousand, all asking at once.
        everyMillis = isVoter ? 50 : ThreadLocalRandom.current().nextLong(200, 600);
    }

    void start(CompletableFuture<ClusterIdentity> mayRegister, ControlProtocol.Folder folder) {
        mayRegister.thenAcceptAsync(identity -> register(identity, folder, nowMillis()), thread);
    }

    /** What the last attempt was told to wait for. */
    String waitingFor() {
        return reason.text();
    }

    private void register(ClusterIdentity atStart, ControlProtocol.Folder folder, long sinceMillis) {
        ControlState known = run.published();
        CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
        try {
            if (!run.isInformed()) {
                ControlProtocol.Registration registration = new ControlProtocol.Registration(
                        self,
                        logIncarnation.getAsLong(),
                        atStart.memberOf(known),
                        known.version(),
                        new ControlProtocol.Claim(folder, nowMillis() - sinceMillis, wasTaken),
                        known.incarnation() == 0 ? run.saved() : null,
                        known.incarnation() == 0 ? run.logs() : null);
                attempt = voters.ask(ControlProtocol.REGISTER, registration, ANSWER_MILLIS)
                        .thenAccept(this::heed);
            } else {
                reason.forget();
            }
        } catch (RuntimeException e) {
            reason.note(VoterResponse.waiting("this node to be able to read its logs: " + e.getMessage()), nowMillis());
        }
        long pauseMillis = run.isInformed() ? Math.max(500, everyMillis) : everyMillis;
        attempt.thenRun(() ->
                thread.schedule(() -> register(atStart, folder, sinceMillis), pauseMillis, TimeUnit.MILLISECONDS));
    }

    private void heed(VoterResponse answer) {
        if (answer.verdict() == VoterResponse.Verdict.REPLACED) {
            run.end();
        } else if (answer.verdict() == VoterResponse.Verdict.TAKEN) {
            wasTaken = true;
        }
        reason.note(answer, nowMillis());
        if (reason.takeNews(nowMillis())) {
            LOG.warn("Node {} is waiting for {}", self.id(), reason.text());
        }
    }
}
