package io.tidewater.server.postgres.types;

import java.util.Locale;
import java.util.regex.Pattern;

/** Parameters that travel as text. In PostgreSQL's own spelling they need no cast on their way into a column, which keeps an INSERT quick. */
public final class UsualSpellings {
    private static final String DAY = "\\d{4}-\\d\\d-\\d\\d";
    private static final String CLOCK = "(?:[01]\\d|2[0-3]):\\d\\d:[0-5]\\d";
    private static final String FRACTION = "\\.\\d{0,5}[1-9]";
    private static final Pattern DATE = Pattern.compile(DAY);
    private static final Pattern TIMESTAMP = Pattern.compile(DAY + " " + CLOCK + "(?:" + FRACTION + ")?");
    private static final Pattern TIMESTAMPTZ = Pattern.compile(TIMESTAMP.pattern() + "\\+00");
    private static final Pattern SENT_TIME =
            Pattern.compile("^(" + DAY + ")[T ](" + CLOCK + ")(?:(" + FRACTION + ")0*|\\.0+)?(?:\\+00(?::00)?|Z)?\\z");
    private static final Pattern SENT_UUID =
            Pattern.compile("^(\\p{XDigit}{8})" + "-?(\\p{XDigit}{4})".repeat(3) + "-?(\\p{XDigit}{12})\\z");

    private UsualSpellings() {}

    /** Respells the forms in which drivers send times in UTC and UUIDs, and leaves any other text. */
    static String of(PostgresType type, String text) {
        return switch (type) {
            case TIMESTAMP -> SENT_TIME.matcher(text).replaceFirst("$1 $2$3");
            case TIMESTAMPTZ -> SENT_TIME.matcher(text).replaceFirst("$1 $2$3+00");
            case UUID -> SENT_UUID.matcher(text.toLowerCase(Locale.ROOT)).replaceFirst("$1-$2-$3-$4-$5");
            default -> text;
        };
    }

    /** Whether a parameter of this type that {@link BindParameters} has read is sure to be spelled as PostgreSQL would. */
    public static boolean isUsual(PostgresType type, String text) {
        return switch (type) {
            case DATE -> DATE.matcher(text).matches();
            case TIMESTAMP -> TIMESTAMP.matcher(text).matches();
            case TIMESTAMPTZ -> TIMESTAMPTZ.matcher(text).matches();
            case UUID -> SENT_UUID.matcher(text).matches();
            case TIME, INTERVAL -> false;
            default -> true;
        };
    }
}
