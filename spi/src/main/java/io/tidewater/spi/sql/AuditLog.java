package io.tidewater.spi.sql;

import com.fasterxml.jackson.databind.node.TextNode;
import io.tidewater.core.TidewaterException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who changes definitions and keys. */
public final class AuditLog {
    /** Of what was done, in one line. */
    public static final int MAX_CHARS = 4_000;

    private static final Logger LOG = LoggerFactory.getLogger("audit");

    private AuditLog() {}

    /** A change is logged before it is made, since it can take effect although its caller fails or this node dies. */
    public static void run(Access by, String what, Runnable change) {
        if (!by.isAudited()) {
            change.run();
            return;
        }
        // Quoted as in JSON, so that no text can pass for a line of its own.
        TextNode quoted = TextNode.valueOf(what.substring(0, Math.min(what.length(), MAX_CHARS)));
        LOG.info("{} asks: {}", by.who(), quoted);
        try {
            change.run();
        } catch (RuntimeException e) {
            LOG.info("{} got {}: {}", by.who(), TidewaterException.from(e).code(), quoted);
            throw e;
        }
        LOG.info("{} did: {}", by.who(), quoted);
    }
}
