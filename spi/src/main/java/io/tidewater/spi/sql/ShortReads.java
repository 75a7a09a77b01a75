package io.tidewater.spi.sql;

import io.tidewater.core.Token;
import io.tidewater.core.protocol.KeyOwners;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The quick way to answer a frequent lookup, which an interface tries before {@link SqlService#execute}. */
public interface ShortReads {
    /**
     * The whole result, with every guarantee of the general path, or empty if the statement must go there. It never
     * blocks, and what follows must be short. The caller has checked {@link Access#requireValid}.
     */
    CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access);

    /** The nodes that answer such a statement best. */
    default KeyOwners ownersOf(QueryRequest request, Access access) {
        return KeyOwners.NONE;
    }

    /** The same owners, with other answers. */
    default ShortReads answeringBy(ShortReads answers) {
        ShortReads owners = this;
        return new ShortReads() {
            @Override
            public CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access) {
                return answers.answer(request, access);
            }

            @Override
            public KeyOwners ownersOf(QueryRequest request, Access access) {
                return owners.ownersOf(request, access);
            }
        };
    }

    /** The same answers with a change to their cuts. One that is left without a cut is declined. */
    default ShortReads mapCuts(Function<Token, CompletableFuture<Optional<Token>>> change) {
        return answeringBy((request, access) -> answer(request, access).thenCompose(answer -> {
            QueryPage page = answer.orElse(null);
            QueryPage.Head head = page == null ? null : page.head();
            return page == null || head == null
                    ? CompletableFuture.completedFuture(answer)
                    : change.apply(head.cut())
                            .thenApply(changed -> changed.map(cut -> new QueryPage(
                                    new QueryPage.Head(head.columns(), cut, head.behind(), head.write()),
                                    page.batches(),
                                    page.cursor())));
        }));
    }

    /** Tries another way for what this one declines, in the time that is left. The owners are the other's. */
    default ShortReads orElse(ShortReads other) {
        return other.answeringBy((request, access) -> {
            long beganNanos = System.nanoTime();
            return answer(request, access)
                    .thenCompose(page -> page.isPresent()
                            ? CompletableFuture.completedFuture(page)
                            : other.answer(request.begunAt(beganNanos), access));
        });
    }
}
