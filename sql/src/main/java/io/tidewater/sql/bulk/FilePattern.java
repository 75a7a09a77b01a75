package io.tidewater.sql.bulk;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files that an address names: one file, all in a folder, or those that match wildcards. {@code *} and {@code ?} stay within a name,
 * and {@code **} passes folders.
 */
final class FilePattern {
    private static final long LIST_MILLIS = 60_000;
    private static final Pattern WILDCARD = Pattern.compile("\\*\\*/|\\*\\*|\\*|\\?");
    /** Writers keep their marks and unfinished files under such names. */
    private static final Pattern HIDDEN = Pattern.compile("(^|/)(\\.|_(?![^/]*=[^/]*/))|/$|^$|\\$folder\\$$");

    private static final Pattern TABLE_LOG = Pattern.compile("(^|/)(_delta_log|\\.hoodie)/");

    private final StoreAddress address;
    private final StoreAddress folder;
    /** What all the keys in the folder begin with. */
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

    /** In the order of their keys, a page at a time. */
    Iterator<ObjectStore.Entry> list(ObjectStore store, String after) {
        return Stream.iterate(
                        store.list(start, after, Deadline.afterMillis(LIST_MILLIS)),
                        page -> !page.isEmpty(),
                        page -> store.list(start, page.getLast().key(), Deadline.afterMillis(LIST_MILLIS)))
                .flatMap(List::stream)
                .filter(entry -> !ExportFolder.isLateMark(store, entry.key()) && matches(entry.key()))
                .iterator();
    }

    boolean matches(String key) {
        if (key.equals(start)) {
            return keys.matcher(key).matches() && !key.isEmpty();
        }
        String inner = key.substring(0, key.lastIndexOf('/') + 1);
        if (key.equals(inner + ExportFolder.UNFINISHED)
                && (inner.isEmpty() || matches(inner + ExportFiles.nameOf("0", 0)))) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s holds an export that has not finished".formatted(folder.resolve(inner)));
        }
        if (address.isFolder() && TABLE_LOG.matcher(key).find()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s holds a Delta or Hudi table, whose files may have dead rows; export it as plain Parquet"
                            .formatted(folder));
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
