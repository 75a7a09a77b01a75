package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives DuckDB's messages their error codes, and carries Java's failures through DuckDB with theirs. */
final class DuckErrors {
    private static final Logger LOG = LoggerFactory.getLogger(DuckErrors.class);

    /** Random, so that no text in a user's query can pass for a carried failure. */
    private static final String MARK =
            Long.toHexString(ThreadLocalRandom.current().nextLong());

    private static final Pattern CARRIED = Pattern.compile(MARK + "([A-Z_]+):(.*?)" + MARK, Pattern.DOTALL);

    private DuckErrors() {}

    /** The message under which a callback's failure comes back to {@link #of}. */
    static String carry(Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        if (known.code() == ErrorCode.INTERNAL) {
            LOG.error("A call from DuckDB failed", failure);
        }
        return MARK + known.code() + ":" + String.valueOf(known.getMessage()).replace('\0', ' ') + MARK;
    }

    static TidewaterException of(String message) {
        Matcher carried = CARRIED.matcher(message);
        if (carried.find()) {
            return QueryErrors.of(ErrorCode.valueOf(carried.group(1)), carried.group(2));
        }
        String firstLine = message.lines().findFirst().orElse("");
        if (message.startsWith("Out of Memory Error")) {
            return message.contains("max_temp_directory_size")
                    ? QueryErrors.of(
                            ErrorCode.TOO_LARGE, "The query needs more spill space than this node has. " + firstLine)
                    : QueryErrors.of(ErrorCode.OVERLOADED, "The query needs more memory than is free. " + firstLine);
        }
        if (message.startsWith("IO Error")) {
            return QueryErrors.of(ErrorCode.UNAVAILABLE, firstLine);
        }
        return QueryErrors.of(ErrorCode.INVALID_SQL, message.startsWith("INTERNAL") ? firstLine : message);
    }
}
