package io.tidewater.server.binary;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.spi.sql.SqlResult;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Results that native clients read a page at a time. One is cancelled if it is not asked for again, or if the connection that
 * asked for its latest page closes.
 */
final class Cursors {
    private static final int PAGE_BYTES = 1 << 20;
    private static final long IDLE_SECONDS = 60;
    private static final int MAX_OPEN = 1_024;

    /** By then a page has been sent, or counts among the answers that wait for slow clients. */
    private static final long SENDING_MILLIS = 1_000;

    private record Waiting(SqlResult result, CompletableFuture<Void> taken) {}

    private final SecureRandom random = new SecureRandom();
    private final Map<Long, Waiting> open = new ConcurrentHashMap<>();

    /** Blocks for the first page. The result is closed when its last page is made. */
    QueryPage first(SqlResult result, CompletableFuture<?> abandoned) {
        return page(result, result.head(), abandoned);
    }

    QueryPage next(QueryPage.Next request, CompletableFuture<?> abandoned) {
        SqlResult result = take(request.cursor());
        if (result == null) {
            throw new TidewaterException(
                    ErrorCode.TIMEOUT,
                    "The rest of this result was dropped, since its connection closed or it was not read for %s s"
                            .formatted(IDLE_SECONDS));
        }
        if (request.cancel()) {
            result.close();
            return new QueryPage(null, List.of(), 0);
        }
        abandoned.thenRun(result::close);
        return page(result, null, abandoned);
    }

    /** Completes once the rest of the result no longer waits behind this page. Null if none does. */
    @Nullable
    CompletableFuture<?> whenTaken(QueryPage page) {
        Waiting waiting = page.cursor() == 0 ? null : open.get(page.cursor());
        return waiting == null ? null : waiting.taken();
    }

    private @Nullable SqlResult take(long cursor) {
        Waiting waiting = open.remove(cursor);
        if (waiting == null) {
            return null;
        }
        waiting.taken().complete(null);
        return waiting.result();
    }

    /** It may block. */
    void drop(long cursor) {
        SqlResult result = take(cursor);
        if (result != null) {
            result.close();
        }
    }

    /** A request for the next page waits for this, and then the name is no longer there. */
    private void letGo(long cursor) {
        open.computeIfPresent(cursor, (_, waiting) -> {
            waiting.result().letGo();
            return waiting;
        });
    }

    private QueryPage page(SqlResult result, QueryPage.@Nullable Head head, CompletableFuture<?> abandoned) {
        boolean kept = false;
        try {
            List<ColumnBatch> batches = new ArrayList<>();
            for (long bytes = 0; bytes < PAGE_BYTES; ) {
                ColumnBatch batch = result.next();
                if (batch == null) {
                    return new QueryPage(head, batches, 0);
                }
                batches.add(batch);
                bytes += batch.sizeBytes();
            }
            if (open.size() >= MAX_OPEN) {
                throw new TidewaterException(ErrorCode.OVERLOADED, "This node has too many results waiting to be read");
            }
            // Each page has a name of its own that nobody else can guess.
            long cursor = random.nextLong(1, Long.MAX_VALUE);
            open.put(cursor, new Waiting(result, new CompletableFuture<>()));
            kept = true;
            abandoned.thenRun(() -> drop(cursor));
            CompletableFuture.delayedExecutor(IDLE_SECONDS, TimeUnit.SECONDS, Thread::startVirtualThread)
                    .execute(() -> drop(cursor));
            if (batches.getLast().sizeBytes() > PAGE_BYTES / 2) {
                CompletableFuture.delayedExecutor(SENDING_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                        .execute(() -> letGo(cursor));
            }
            return new QueryPage(head, batches, cursor);
        } finally {
            if (!kept) {
                result.close();
            }
        }
    }
}
