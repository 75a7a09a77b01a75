package io.tidewater.sql.run;

import java.util.concurrent.CompletableFuture;

/** Unwinds a statement that would keep its thread only to wait. It is run again from its start when {@link #until} completes. */
final class Paused extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<?> until;

    Paused(CompletableFuture<?> until) {
        super(null, null, false, false);
        this.until = until;
    }
}
