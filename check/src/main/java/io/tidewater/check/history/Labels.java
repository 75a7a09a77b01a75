package io.tidewater.check.history;

import java.util.Locale;

/** The names under which exchanges are counted. */
public final class Labels {
    private Labels() {}

    public static String kindOf(Event.Exchange exchange) {
        String kind = exchange.getClass().getSimpleName()
                + switch (exchange) {
                    case Event.Read read -> " " + read.source();
                    case Event.Lookup lookup -> " " + lookup.selection().shape();
                    case Event.Increment read -> " " + (read.follow() == null ? read.source() : read.follow());
                    case Event.KeyedRead read ->
                        " " + (read.acrossRestore() ? "restored" : read.since() == null ? read.form() : "changes");
                    case Event.KeyUse use -> " " + use.action();
                    case Event.GaugeRead read -> " " + (read.acrossRestore() ? "restored" : read.path());
                    default -> "";
                };
        return (exchange.call().via() + " " + kind).toLowerCase(Locale.ROOT);
    }

    public static String outcomeOf(Event.Exchange exchange) {
        Call.Failure failure = exchange.call().failure();
        if (failure != null) {
            return failure.code();
        }
        return switch (exchange) {
            case Event.Write write when write.duplicate() -> "duplicate";
            case Event.Write write
            when write.reached() != null -> write.reached().text();
            case Event.Status status -> status.written() == null ? "not_written" : "written";
            case Event.HeldStatus status -> status.written() ? "written" : "not_written";
            case Event.Read read when !read.behind().isEmpty() -> "stale";
            case Event.TrialRead read when read.behind() -> "stale";
            case Event.Increment read when read.digests().isEmpty() -> "empty";
            default -> "ok";
        };
    }
}
