package io.tidewater.server.service;

import io.tidewater.spi.node.Setting;

/** How long every interface waits for a client that has stopped sending or reading. */
public final class StallTimeouts {
    public static final Setting<Long> TIMEOUT = Setting.millis(
            "node.stall_timeout",
            "30s",
            "How long a client may pause in the middle of a request. It may pause twice as long in reading an answer");

    private StallTimeouts() {}
}
