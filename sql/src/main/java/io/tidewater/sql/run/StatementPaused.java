package io.tidewater.sql.run;

import java.util.concurrent.CompletableFuture;

/**
 * Thrown to free the thread of a statement that would only wait. The statement is run again from its start when
 * {@link #until} completes.
 */
final class StatementPaused extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient CompletableFuture<?> until;

    StatementPaused(CompletableFuture<?> until) {
        super(null, null, false, false);
        this.until = until;
    }
}
