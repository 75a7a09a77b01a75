package io.tidewater.server.format;

import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The words after a time that DuckDB drops or misreads, with their meanings in PostgreSQL. */
public final class TimeWords {
    private static final Pattern WORDED = Pattern.compile(
            "(?i)\\s*+(?:(?<day>\\d{4,6}[-/ ]\\d\\d?[-/ ]\\d\\d?)(?:T|\\s++))?"
                    + "(?<hour>\\d\\d?)(?<minutes>:\\d\\d?)(?<seconds>:\\d\\d?(?:\\.\\d++)?)?"
                    + "(?:\\s*+(?<half>[AP])\\.?M\\b\\.?)?(?:\\s*+(?!BC\\b)(?<zone>[-+A-Z][\\w/+:-]*+))?(?<era>\\s++BC)?\\s*+");

    /** Its sign is that of POSIX, where east is negative. */
    private static final Pattern FROM_UTC = Pattern.compile("(?:UTC|GMT)([-+])(\\d\\d?)(:\\d\\d)?");

    private static final int MAX_CHARS = 100;

    private static final Pattern WORD = Pattern.compile("(?i)T(?=\\d)|[AP]\\.?M\\b|[A-Z][\\w/+:-]*+");
    private static final Pattern PLAIN_WORD = Pattern.compile("T|Z|[AP]\\.?M|AD|BC|INFINITY|INF|EPOCH");
    private static final Set<String> PLACES = ZoneId.getAvailableZoneIds().stream()
            .map(zone -> zone.toUpperCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());

    /** Those that DuckDB lacks, or takes for other places, as it does BST for Bangladesh. */
    private static final Map<String, String> ABBREVIATIONS = offsets(
            "BST+01 WEST+01 CEST+02 MEST+02 MESZ+02 MEZ+01 EEST+03 MSK+03 SAST+02 HKT+08 SGT+08 KST+09 AWST+08",
            "ACST+09:30 ACDT+10:30 AEST+10 AEDT+11 NZST+12 NZDT+13 NST-03:30 NDT-02:30 AST-04 ADT-03 EDT-04",
            "CDT-05 MDT-06 PDT-07 AKST-09 AKDT-08");

    /** Those that stay DuckDB's zones, most of them with summer time, except on the PostgreSQL port. */
    private static final Map<String, String> ZONES = offsets(
            "WET+00 CET+01 MET+01 EET+02 IST+02 ART-03 ACT-05 EST-05 CST-06 MST-07 PST-08 HST-10 JST+09 EAT+03");

    private TimeWords() {}

    /** The time as DuckDB reads it the way that PostgreSQL reads this text. Null if it has no such word, and at most six places. */
    public static @Nullable String asInPostgres(String text) {
        String unworded = withoutWords(text);
        String rounded = Microseconds.round(unworded == null ? text : unworded);
        return unworded == null && rounded.equals(text) ? null : rounded;
    }

    /** A word after a date or a time that is not known to be a zone. DuckDB would ignore it, unless the type has a zone. */
    public static Optional<String> findUnknown(String time) {
        return WORD.matcher(time)
                .results()
                .filter(word -> word.start() > 0)
                .map(MatchResult::group)
                .filter(word -> {
                    String name = word.toUpperCase(Locale.ROOT);
                    return !PLAIN_WORD.matcher(name).matches() && offsetInPostgres(name) == null && !isPlace(name);
                })
                .findFirst();
    }

    /** Whether a name in capitals is in the database of zones. */
    public static boolean isPlace(String name) {
        return PLACES.contains(name);
    }

    private static @Nullable String withoutWords(String text) {
        Matcher parts = partsOf(text);
        if (parts == null) {
            return null;
        }
        String zone = Objects.toString(parts.group("zone"), "");
        String offset = offsetInPostgres(zone.toUpperCase(Locale.ROOT));
        return offset == null && parts.group("half") == null && parts.group("era") == null
                ? null
                : spell(parts, Objects.requireNonNullElse(offset, zone));
    }

    /** The time without its AM, PM or BC. Null unless it has such a word, and for an instant, which has a day and a zone. */
    static @Nullable String ofLocalTime(String text) {
        Matcher parts = partsOf(text);
        return parts == null || (parts.group("zone") != null && parts.group("day") != null) ? null : withoutWords(text);
    }

    /** Null for a word that is left to DuckDB. */
    static @Nullable String offsetOf(String abbreviation) {
        return ABBREVIATIONS.get(abbreviation.toUpperCase(Locale.ROOT));
    }

    /** An abbreviation's offset in PostgreSQL, such as {@code +05:30}. It is in capitals. */
    public static @Nullable String offsetOfAny(String abbreviation) {
        return ABBREVIATIONS.getOrDefault(abbreviation, ZONES.get(abbreviation));
    }

    private static @Nullable Matcher partsOf(String text) {
        if (text.length() > MAX_CHARS || text.indexOf(':') < 0) {
            return null;
        }
        Matcher parts = WORDED.matcher(text);
        return parts.matches() && (parts.group("era") == null || parts.group("day") != null) ? parts : null;
    }

    private static @Nullable String offsetInPostgres(String zone) {
        Matcher parts = FROM_UTC.matcher(zone);
        if (!parts.matches()) {
            return offsetOfAny(zone);
        }
        return (parts.group(1).equals("+") ? "-" : "+")
                + twoDigits(Integer.parseInt(parts.group(2)))
                + Objects.toString(parts.group(3), "");
    }

    private static String spell(Matcher parts, String zone) {
        int hour = Integer.parseInt(parts.group("hour"));
        if (parts.group("half") != null && hour <= 12) {
            hour = hour % 12 + (parts.group("half").equalsIgnoreCase("P") ? 12 : 0);
        }
        return (parts.group("day") == null ? "" : parts.group("day") + (parts.group("era") == null ? " " : " (BC) "))
                + twoDigits(hour)
                + parts.group("minutes")
                + Objects.toString(parts.group("seconds"), ":00")
                + (zone.isEmpty() || !Character.isLetter(zone.charAt(0)) ? zone : " " + zone);
    }

    private static String twoDigits(int number) {
        return (number < 10 ? "0" : "") + number;
    }

    private static Map<String, String> offsets(String... lines) {
        return Stream.of(lines)
                .flatMap(line -> Stream.of(line.split(" ", -1)))
                .collect(Collectors.toUnmodifiableMap(
                        entry -> entry.replaceFirst("[-+].*", ""), entry -> entry.replaceFirst("[A-Z]+", "")));
    }
}
