package io.tidewater.spi.sql;

import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The quick way to answer a frequent lookup, which an interface tries before {@link SqlService#execute}. */
public interface ShortReads {
    /**
     * The whole result, with every guarantee of the general path, or empty if the statement must go there. It never
     * blocks, and what follows must be short. The caller has checked {@link Access#requireValid}.
     */
    CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access);

    /** Tries another way for what this one declines, in the time that is left. */
    default ShortReads orElse(ShortReads other) {
        return (request, access) -> {
            long beganNanos = System.nanoTime();
            return answer(request, access)
                    .thenCompose(page -> page.isPresent()
                            ? CompletableFuture.completedFuture(page)
                            : other.answer(request.begunAt(beganNanos), access));
        };
    }
}
