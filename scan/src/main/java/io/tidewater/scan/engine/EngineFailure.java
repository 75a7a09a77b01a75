package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;

/**
 * A statement that the engine could not finish, and whether it is to blame. Nothing says whose memory filled the process or
 * whose code crashed it, so a statement is blamed only if no other can have done it.
 *
 * @param isHeavy whether the engine had worked on it for long enough to fill much memory
 */
record EngineFailure(Cause cause, boolean isHeavy, Company company) {
    enum Cause {
        MEMORY,
        /** DuckDB had no more memory to give, and the process lives on. */
        REFUSED,
        CRASH,
        /** The process was ended from outside, or because of a statement that has been cancelled. */
        STOPPED
    }

    /** The other statements in the engine at the time. */
    enum Company {
        NONE,
        LIGHT,
        HEAVY,
        /** No heavy one, but earlier ones had left much memory behind, which the next process will have free. */
        LEFTOVERS,
        /** One of them has been in a process that was lost before. */
        SUSPECT
    }

    boolean isToBlame() {
        return switch (cause) {
            case MEMORY, REFUSED -> company == Company.NONE || (isHeavy && company == Company.LIGHT);
            case CRASH -> company == Company.NONE;
            case STOPPED -> false;
        };
    }

    /** Heavy statements that did not fit together would only meet again. */
    boolean deservesRerun() {
        return !isToBlame()
                && (company == Company.SUSPECT || company == Company.LEFTOVERS || !(isForMemory() && isHeavy));
    }

    boolean isForMemory() {
        return cause == Cause.MEMORY || cause == Cause.REFUSED;
    }

    TidewaterException toException() {
        if (isForMemory()) {
            return isToBlame()
                    ? QueryErrors.noMemory()
                    : QueryErrors.of(ErrorCode.OVERLOADED, "The query needs more memory than others have left free");
        }
        return isToBlame()
                ? QueryErrors.of(ErrorCode.INTERNAL, "The query crashed the SQL engine, which has been started again")
                : QueryErrors.of(ErrorCode.UNAVAILABLE, "The SQL engine was restarted while it ran the query");
    }
}
