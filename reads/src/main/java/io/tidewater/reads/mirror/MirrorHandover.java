package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Copies to a node the mirrors that it is about to own, while their present owners still answer the reads. So no read
 * finds them missing when it takes over. The mirrors' thread owns it.
 */
final class MirrorHandover {
    private static final long ASK_MILLIS = 2_000;
    /** Other nodes wait for their turn. A mirror that is not copied by then is made when its reads come. */
    private static final long LIMIT_MILLIS = 30_000;

    private final MirrorDependencies sources;
    private final Peers peers;
    private final EventExecutor loop;
    private final Mirrors mirrors;
    private final String self;

    MirrorHandover(MirrorDependencies sources, EventExecutor loop, Mirrors mirrors) {
        this.sources = sources;
        this.peers = sources.node().peers();
        this.loop = loop;
        this.mirrors = mirrors;
        this.self = sources.node().nodeId();
        peers.serve(MirrorProtocol.OWNED, (_, _) -> CompletableFuture.completedFuture(owned()));
    }

    /** Any thread may call. */
    CompletableFuture<Void> copyAll() {
        ClusterState state = sources.cluster().state();
        if (!state.reads().readers().isEmpty()) {
            // Going on duty does not make it one of the chosen readers.
            return CompletableFuture.completedFuture(null);
        }
        Member member = Objects.requireNonNull(state.members().get(self));
        CompletableFuture<Void> copied = CompletableFuture.completedFuture(null);
        for (Member owner : state.readers().stream()
                .filter(other -> !other.id().equals(self))
                .toList()) {
            CompletableFuture<List<EncodedSubject>> owned = peers.call(
                            owner.id(), MirrorProtocol.OWNED, Empty.VALUE, ASK_MILLIS)
                    .exceptionally(_ -> List.of());
            copied = copied.thenCompose(_ -> owned)
                    .thenCompose(encodedSubjects -> copyInTurn(encodedSubjects.stream()
                            .filter(encodedSubject -> MirrorOwners.willOwn(member, state, encodedSubject.subject))
                            .toList()));
        }
        return copied.completeOnTimeout(null, LIMIT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Void> copyInTurn(List<EncodedSubject> encodedSubjects) {
        CompletableFuture<Void> copied = CompletableFuture.completedFuture(null);
        for (EncodedSubject encodedSubject : encodedSubjects) {
            copied = copied.thenComposeAsync(
                    _ -> mirrors.copyAhead(encodedSubject).handle((_, _) -> null), loop);
        }
        return copied;
    }

    private List<EncodedSubject> owned() {
        ClusterState state = sources.cluster().state();
        return mirrors.servedEncodedSubjects()
                .filter(encodedSubject ->
                        MirrorOwners.of(state, encodedSubject.subject).contains(self))
                .toList();
    }
}
