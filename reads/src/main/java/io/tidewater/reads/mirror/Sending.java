package io.tidewater.reads.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some questions on their way through hubs. Those of a hub that fails, or is silent while most others have answered, go
 * through another as well, and each gets one outcome. It does no I/O and reads no clock, and one thread owns it.
 */
final class Sending {
    private static final int MAX_COPIES = 3;

    /** One copy of a question, and the hub that is to pass it on. */
    record Leg(Rounds.Ask ask, String hub) {}

    private static final class Copies {
        int sent;
        int failed;
    }

    private final Routes routes;
    private final int row;
    private final IdentityHashMap<Rounds.Ask, Copies> open = new IdentityHashMap<>();

    /** The hubs that have answered nothing yet. */
    private final Map<String, List<Rounds.Ask>> silent = new HashMap<>();

    private final Set<String> heard = new HashSet<>();

    Sending(Routes routes, int row) {
        this.routes = routes;
        this.row = row;
    }

    List<Leg> begin(List<Rounds.Ask> asks, long nowNanos) {
        asks.forEach(ask -> open.put(ask, new Copies()));
        return copy(asks, nowNanos);
    }

    boolean awaitsHubs() {
        return !silent.isEmpty() && !open.isEmpty();
    }

    /** Returns whether this is its question's outcome. */
    boolean answered(Leg leg) {
        silent.remove(leg.hub());
        heard.add(leg.hub());
        return open.remove(leg.ask()) != null;
    }

    /** Returns what to send in its place, or null if the failure is its question's outcome. */
    @Nullable
    List<Leg> failed(Leg leg, long nowNanos) {
        routes.avoid(leg.hub(), nowNanos);
        silent.remove(leg.hub());
        Copies copies = open.get(leg.ask());
        if (copies == null || ++copies.failed < copies.sent) {
            return List.of();
        }
        if (copies.sent < MAX_COPIES) {
            return copy(List.of(leg.ask()), nowNanos);
        }
        open.remove(leg.ask());
        return null;
    }

    /** Call it when answers are late. If most hubs are silent the cluster is busy, and more questions would make it busier. */
    List<Leg> passSilentHubs(long nowNanos) {
        if (silent.size() > heard.size()) {
            return List.of();
        }
        silent.keySet().forEach(hub -> routes.avoid(hub, nowNanos));
        List<Rounds.Ask> waiting =
                silent.values().stream().flatMap(List::stream).toList();
        silent.clear();
        return copy(waiting, nowNanos);
    }

    private List<Leg> copy(List<Rounds.Ask> asks, long nowNanos) {
        List<Leg> legs = new ArrayList<>(asks.size());
        for (Rounds.Ask ask : asks) {
            Copies copies = open.get(ask);
            if (copies != null && copies.sent < MAX_COPIES) {
                copies.sent++;
                String hub = routes.hubFor(ask.source().node(), row, nowNanos);
                if (!heard.contains(hub)) {
                    silent.computeIfAbsent(hub, _ -> new ArrayList<>()).add(ask);
                }
                legs.add(new Leg(ask, hub));
            }
        }
        return legs;
    }
}
