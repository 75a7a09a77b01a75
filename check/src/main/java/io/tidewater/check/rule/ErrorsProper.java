package io.tidewater.check.rule;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Bounded;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.Exchange;
import io.tidewater.check.history.Event.GaugeRead;
import io.tidewater.check.history.Event.HeldWrite;
import io.tidewater.check.history.Event.Increment;
import io.tidewater.check.history.Event.KeyUse;
import io.tidewater.check.history.Event.KeyedRead;
import io.tidewater.check.history.Event.NamedRead;
import io.tidewater.check.history.Event.NamedWrite;
import io.tidewater.check.history.Event.RecentIncrement;
import io.tidewater.check.history.Event.RecentRead;
import io.tidewater.check.history.Event.Removal;
import io.tidewater.check.history.Event.Resend;
import io.tidewater.check.history.Event.RestoredUse;
import io.tidewater.check.history.Event.TrialWrite;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Via;
import java.util.Map;
import java.util.Set;

/** An error is one that the request could earn. A refusal has a retry hint, and a failed write has an outcome. */
final class ErrorsProper implements Rule {
    private static final Map<String, Integer> PASSING = Map.of("OVERLOADED", 429, "UNAVAILABLE", 503, "TIMEOUT", 504);
    private static final Set<String> OUTCOMES = Set.of("not_written", "unknown", "written");

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Exchange exchange)) {
            return;
        }
        Failure failure = exchange.call().failure();
        if (failure == null || failure.code().equals(Call.NO_ANSWER)) {
            return;
        }
        if (failure.status() != PASSING.getOrDefault(failure.code(), -1)
                && !earnedBy(exchange).contains(failure.code())) {
            violations.add("The request did not earn " + failure.code());
        } else if ((failure.status() == 429 || failure.status() == 503)
                && !failure.hinted()
                && mustHint(exchange.call())) {
            violations.add("A refusal has no retry hint");
        } else if (exchange instanceof Write && !OUTCOMES.contains(failure.outcome())) {
            violations.add("A failed write has no outcome");
        }
    }

    /** The Java client has followed the hints by itself, and Iceberg's errors have no place for one. */
    private static boolean mustHint(Call call) {
        return call.via() == Via.HTTP || call.via() == Via.POSTGRES;
    }

    private static Set<String> earnedBy(Exchange exchange) {
        return switch (exchange) {
            case Write write ->
                switch (write.purpose()) {
                    case IN_ORDER -> Set.of();
                    case PIPELINED -> Set.of("SEQUENCE_GAP");
                    case FENCED -> Set.of(Call.FENCED);
                    case IMPOSTOR -> Set.of("SEQUENCE_REUSED");
                };
            case Definition definition
            when definition.verb() != Definition.Verb.CREATE ->
                definition.foundNothing() ? Set.of(Call.NOT_FOUND, "INVALID_SQL") : Set.of();
            case RecentRead read when read.replay() -> Set.of(Call.POSITION_LOST, Call.CUT_EXPIRED);
            case RecentIncrement read ->
                read.mayHaveExpired() ? Set.of(Call.POSITION_LOST, Call.CUT_EXPIRED) : Set.of(Call.POSITION_LOST);
            case NamedWrite _, Resend _ -> NamesFollowed.DENIALS;
            case NamedRead _ -> Set.of(Call.NOT_FOUND, "INVALID_SQL", Call.POSITION_LOST);
            case KeyUse use when use.action() == KeyUse.Action.READ -> Set.of(Call.UNAUTHENTICATED);
            case KeyUse use when use.action() == KeyUse.Action.TRESPASS -> Set.of(Call.UNAUTHENTICATED, Call.FORBIDDEN);
            case Increment read when read.since() != null -> Set.of(Call.POSITION_LOST);
            case HeldWrite _ -> Set.of(Call.FENCED);
            case GaugeRead read when read.acrossRestore() -> Set.of(Call.POSITION_LOST);
            case KeyedRead read
            when read.erasesAfterCut() > 0 || read.erasesAfterSince() > 0 ->
                read.acrossRestore() ? Set.of(Call.POSITION_LOST, Call.CUT_EXPIRED) : Set.of(Call.CUT_EXPIRED);
            case KeyedRead read when read.acrossRestore() -> Set.of(Call.POSITION_LOST);
            case TrialWrite write when write.outdated() -> Set.of("INVALID_ROW");
            case Removal _ -> Set.of("INVALID_SQL");
            case RestoredUse use when use.undone() -> Set.of(Call.POSITION_LOST);
            case Wait _ -> Set.of(Call.POSITION_LOST);
            case Bounded read when read.after() != null || read.at() != null -> Set.of(Call.POSITION_LOST);
            default -> Set.of();
        };
    }
}
