package io.tidewater.spi.objects;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one loop that lists a store. It asks for a page only when that is needed, and ends where the store says so. */
final class Listing extends Spliterators.AbstractSpliterator<List<ObjectStore.Entry>> {
    private final ObjectStore store;
    private final String prefix;
    private final String startAfter;
    private final Supplier<Deadline> deadlines;
    private @Nullable String token;
    private boolean hasEnded;

    Listing(ObjectStore store, String prefix, String startAfter, Supplier<Deadline> deadlines) {
        super(Long.MAX_VALUE, Spliterator.ORDERED);
        this.store = store;
        this.prefix = prefix;
        this.startAfter = startAfter;
        this.deadlines = deadlines;
    }

    @Override
    public boolean tryAdvance(Consumer<? super List<ObjectStore.Entry>> visitor) {
        // S3 may give an empty page that is not the last.
        while (!hasEnded) {
            ObjectStore.Page page = store.page(prefix, startAfter, token, deadlines.get());
            if (token != null && token.equals(page.next())) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "The object store gives one page of %s again and again".formatted(store.locationOf(prefix)));
            }
            token = page.next();
            hasEnded = token == null;
            if (!page.entries().isEmpty()) {
                visitor.accept(page.entries());
                return true;
            }
        }
        return false;
    }
}
