package io.tidewater.sql.bulk;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.StoreAddress;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The files that an address names: one file, all in a folder, or those that match wildcards. {@code *} and {@code ?} stay within a name,
 * and {@code **} passes folders.
 */
final class FilePattern {
    private static final Pattern WILDCARD = Pattern.compile("\\*\\*/|\\*\\*|\\*|\\?");
    /** Writers keep their marks and unfinished files under such names. */
    private static final Pattern HIDDEN = Pattern.compile("(^|/)(\\.|_(?![^/]*=[^/]*/))|/$|^$|\\$folder\\$$");

    private final StoreAddress address;
    private final StoreAddress folder;
    private final String start;
    private final Pattern keys;

    FilePattern(StoreAddress address) {
        this.address = address;
        String path = address.isFolder() ? address.path() + "**" : address.path();
        Matcher wildcard = WILDCARD.matcher(path);
        int fixed = wildcard.find() ? wildcard.start() : path.length();
        int split = path.lastIndexOf('/', fixed - 1) + 1;
        folder = new StoreAddress(address.bucket(), path.substring(0, split));
        start = path.substring(split, fixed);
        keys = Pattern.compile(
                Arrays.stream(WILDCARD.splitWithDelimiters(path.substring(split), -1))
                        .map(part -> switch (part) {
                            case "**/" -> "(?:.*/)?";
                            case "**" -> ".*";
                            case "*" -> "[^/]*";
                            case "?" -> "[^/]";
                            default -> Pattern.quote(part);
                        })
                        .collect(Collectors.joining()),
                Pattern.DOTALL);
    }

    StoreAddress folder() {
        return folder;
    }

    /** What the keys of all its files begin with. */
    String start() {
        return start;
    }

    boolean isWholeFolder() {
        return address.isFolder();
    }

    boolean matches(String key) {
        if (key.equals(start)) {
            return keys.matcher(key).matches() && !key.isEmpty();
        }
        return keys.matcher(key).matches() && !HIDDEN.matcher(key).find();
    }

    TidewaterException matchesNothing() {
        boolean isPlain =
                !address.isFolder() && !WILDCARD.matcher(address.path()).find();
        return new TidewaterException(
                ErrorCode.NOT_FOUND,
                "There is no file at %s%s".formatted(address, isPlain ? ". End a folder's address with a slash" : ""));
    }
}
