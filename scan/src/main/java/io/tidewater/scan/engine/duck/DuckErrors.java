package io.tidewater.scan.engine.duck;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Gives DuckDB's messages their error codes, and carries Java's failures through DuckDB with theirs. */
final class DuckErrors {
    /** Random, so that no text in a user's query can pass for a carried failure. */
    private static final String MARK =
            Long.toHexString(ThreadLocalRandom.current().nextLong());

    private static final Pattern CARRIED = Pattern.compile(MARK + "([A-Z_]+):(.*?)" + MARK, Pattern.DOTALL);

    private DuckErrors() {}

    /** Gives any failure a code, and logs one that is a bug. */
    static TidewaterException known(Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        if (known.code() == ErrorCode.INTERNAL) {
            LoggerFactory.getLogger(DuckErrors.class).error("A statement failed", failure);
        }
        return known;
    }

    /** The message under which a callback's failure comes back to {@link #of}. */
    static String carry(Throwable failure) {
        TidewaterException known = known(failure);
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
                    ? QueryErrors.noSpillSpace(true)
                    : QueryErrors.of(ErrorCode.OVERLOADED, firstLine);
        }
        if (message.startsWith("IO Error")) {
            return QueryErrors.of(ErrorCode.UNAVAILABLE, firstLine);
        }
        return message.startsWith("INTERNAL")
                ? QueryErrors.engineBug(firstLine)
                : QueryErrors.of(ErrorCode.INVALID_SQL, message);
    }
}
