package io.tidewater.core.wire;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes a client's connection if a body or frame stalls on it. One timer serves all of them, so one that arrives in time costs
 * none. Only the connection's event loop uses it.
 */
public final class ReadStallTimer {
    private final Channel channel;
    private final long pauseMillis;
    private final ReadProgress progress = new ReadProgress();
    private boolean arriving;
    private @Nullable Future<?> timer;

    ReadStallTimer(Channel channel, long pauseMillis) {
        this.channel = channel;
        this.pauseMillis = pauseMillis;
        channel.closeFuture().addListener(_ -> {
            if (timer != null) {
                timer.cancel(false);
            }
        });
    }

    public void begin() {
        arriving = true;
        progress.begin();
        if (timer == null && channel.isOpen()) {
            timer = channel.eventLoop().schedule(this::check, pauseMillis, TimeUnit.MILLISECONDS);
        }
    }

    public void add(int bytes) {
        progress.add(bytes);
    }

    public void end() {
        arriving = false;
    }

    private void check() {
        timer = null;
        if (!channel.config().isAutoRead()) {
            progress.excuse();
        }
        long leftMillis = pauseMillis - progress.pausedMillis();
        if (arriving && leftMillis <= 0) {
            channel.close();
        } else if (arriving) {
            timer = channel.eventLoop().schedule(this::check, leftMillis, TimeUnit.MILLISECONDS);
        }
    }
}
