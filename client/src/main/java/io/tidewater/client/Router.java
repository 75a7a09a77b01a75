package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.TableRoute;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Knows the leaders of one table for all its producers, and asks for them once however many are in doubt. */
final class Router {
    private static final long REFRESH_GAP_MILLIS = 40;

    /** It goes on asking this long after a producer's doubt, so that producers need not retry to hear of a new leader. */
    private static final long DOUBT_NANOS = MILLISECONDS.toNanos(320);

    /** If all answers are older than its route for this long, the cluster has gone back, as to another copy of its store. */
    private static final long OLDER_NANOS = MILLISECONDS.toNanos(2_000);

    private static final long REFUSER_MILLIS = 300;
    private static final long LEVEL_GAP_MILLIS = 2_000;
    private static final Duration REFRESH_LIMIT = Duration.ofSeconds(2);

    /** Hears that its partition's leader has changed. It must not block. */
    interface Follower {
        int partition();

        void leaderChanged();
    }

    private final Nodes nodes;
    private final NodeHealth health;
    private final Set<Follower> followers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private final AtomicBoolean askingRefuser = new AtomicBoolean();
    private final AtomicBoolean watchingLevel = new AtomicBoolean();
    private volatile TableRoute route;
    private volatile long doubtedNanos;
    /** The route's, or 0 once any other will do. */
    private volatile long versionToBeat;
    /** Guarded by this. */
    private @Nullable Long olderSinceNanos;

    Router(TableRoute route, Nodes nodes, NodeHealth health) {
        this.route = route;
        this.versionToBeat = route.version();
        this.nodes = nodes;
        this.health = health;
        nodes.learn(route.addresses());
    }

    @Nullable
    String leader(int partition) {
        return leader(route, partition);
    }

    boolean takesNames() {
        return Boolean.TRUE.equals(route.takesNames());
    }

    /** That came with the same feature level. */
    boolean takesPacked() {
        return takesNames();
    }

    void follow(Follower follower) {
        followers.add(follower);
        watchLevel();
    }

    /** A healthy cluster gives no cause to ask again, so a producer would never hear that the feature level was raised. */
    private void watchLevel() {
        if (!takesNames() && !followers.isEmpty() && watchingLevel.compareAndSet(false, true)) {
            nodes.loop().schedule(this::askForLevel, LEVEL_GAP_MILLIS, MILLISECONDS);
        }
    }

    private void askForLevel() {
        askOnce();
        watchingLevel.set(false);
        watchLevel();
    }

    void unfollow(Follower follower) {
        followers.remove(follower);
    }

    /** A leader has gone quiet, so some other node is asked whether it has been replaced. */
    void refreshAvoiding(String silentLeader) {
        health.silent(silentLeader);
        refresh();
    }

    /** A node that has just refused a write knows its successor, which another may not have heard of yet. */
    void askRefuser(String address) {
        if (askingRefuser.compareAndSet(false, true)) {
            nodes.callOnce(address, ClientProtocol.ROUTE, request(), REFUSER_MILLIS)
                    .thenAccept(this::update)
                    .whenComplete((_, _) -> askingRefuser.set(false));
        }
    }

    void refresh() {
        doubtedNanos = System.nanoTime();
        if (refreshing.compareAndSet(false, true)) {
            ask();
        }
    }

    private void askOn() {
        refreshing.set(false);
        if (System.nanoTime() - doubtedNanos < DOUBT_NANOS && refreshing.compareAndSet(false, true)) {
            ask();
        }
    }

    private TableRoute.Request request() {
        return new TableRoute.Request(route.name(), route.tableId(), versionToBeat);
    }

    private void ask() {
        // The node that is asked may be the frozen one, so the next question does not wait for its answer.
        askOnce();
        nodes.loop().schedule(this::askOn, REFRESH_GAP_MILLIS, MILLISECONDS);
    }

    private void askOnce() {
        TableRoute.Request request = request();
        nodes.call(ClientProtocol.ROUTE, _ -> request, Nodes.Retry.IMPATIENTLY, REFRESH_LIMIT)
                .thenAccept(answer -> update(answer.value()));
    }

    synchronized void update(TableRoute latest) {
        TableRoute earlier = route;
        if (latest.version() >= versionToBeat) {
            olderSinceNanos = null;
        } else if (olderSinceNanos == null) {
            olderSinceNanos = System.nanoTime();
        } else if (System.nanoTime() - olderSinceNanos > OLDER_NANOS) {
            versionToBeat = 0;
            olderSinceNanos = null;
        }
        // A node that has not heard of a failover yet would send every producer back to the old leader.
        if (latest.leaders().length == 0 || (latest.version() != 0 && latest.version() <= versionToBeat)) {
            return;
        }
        route = latest;
        versionToBeat = latest.version();
        nodes.learn(latest.addresses());
        for (Follower follower : followers) {
            if (!Objects.equals(leader(earlier, follower.partition()), leader(latest, follower.partition()))) {
                follower.leaderChanged();
            }
        }
    }

    private static @Nullable String leader(TableRoute route, int partition) {
        int index = route.leaders()[partition];
        return index < 0 ? null : route.addresses().get(index);
    }
}
