package io.tidewater.sql.postgres;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Refuses to take apart a time that is infinite or before Christ, where DuckDB gives a null or counts a year 0. */
record FarTimes(Terms terms) {
    private static final Pattern YEARS = Pattern.compile("(?i)y|yrs?|years?|isoyear|dec.*");
    private static final Pattern GROWING = Pattern.compile("(?i)epoch|j|jd|julian|c|cent.*|mils?|millenni.*");

    /** The operands of any other call stay as they are. */
    List<Term> guarded(String function, List<Term> operands) {
        if (!terms.mayRefuse() && !terms.checksValues()) {
            return operands;
        }
        boolean takesField = (function.equals("extract") || function.equals("date_part")) && operands.size() == 2;
        String field = takesField ? Objects.toString(operands.getFirst().string(), "") : "";
        if (YEARS.matcher(field).matches()) {
            return guarded(
                    operands, "isinf($1) OR $1 < DATE '0001-01-01'", "The year of a time that is infinite or BC");
        }
        return GROWING.matcher(field).matches() || function.equals("age")
                ? guarded(operands, "isinf($1)", function + " of an infinite time")
                : operands;
    }

    private List<Term> guarded(List<Term> operands, String test, String what) {
        return operands.stream()
                .map(time -> time.kind() == TypeKind.DATE
                                || time.kind() == TypeKind.TIMESTAMP
                                || time.kind() == TypeKind.TIMESTAMPTZ
                        ? terms.failingIf(time, test, what + " is not supported")
                        : time)
                .toList();
    }
}
