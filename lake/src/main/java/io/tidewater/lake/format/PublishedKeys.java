package io.tidewater.lake.format;

import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of a table's {@link Publication} and of its objects, which the collector of the table's versions leaves alone. */
public final class PublishedKeys {
    private static final Pattern NAME = Pattern.compile(
            "tables/\\p{XDigit}{16}/published/(?:current|\\p{XDigit}{12}-\\p{XDigit}{16}-(\\p{XDigit}{12})\\.[^/]+)");

    private PublishedKeys() {}

    public static String folder(long tableId) {
        return ObjectKeys.table(tableId) + "published/";
    }

    public static String current(long tableId) {
        return folder(tableId) + "current";
    }

    /** A name that has never been used, for an object of this version's publication with this number. */
    public static String fresh(Root root, long number, String suffix) {
        return String.format(
                Locale.ROOT,
                "%s%012x-%016x-%012x.%s",
                folder(root.table().id()),
                root.version(),
                ThreadLocalRandom.current().nextLong(),
                number,
                suffix);
    }

    /** The version for which an object with a {@link #fresh} name was written. */
    public static long versionOf(String key) {
        int name = key.lastIndexOf('/') + 1;
        return Long.parseLong(key, name, key.indexOf('-', name), 16);
    }

    public static boolean matches(String key) {
        return NAME.matcher(key).matches();
    }

    /** Whether the object was written for the publication with this number, or for an earlier one. */
    public static boolean isUpTo(String key, long number) {
        Matcher name = NAME.matcher(key);
        return name.matches() && name.group(1) != null && Long.parseLong(name.group(1), 16) <= number;
    }
}
