package io.tidewater.sql.postgres;

import io.tidewater.spi.sql.RegexSpaces;
import io.tidewater.spi.sql.RegexUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Passes a call's regular expression through its {@link RegexUse}: at once if it is written out, and else as the statement runs. */
record PatternRules(Terms terms) {
    /** The operands of any other call stay as they are. */
    List<Term> prepared(String function, List<Term> operands) {
        boolean takesPattern = function.matches("regexp_(like|replace|split_to_(array|table))")
                ? operands.size() >= 2
                : function.equals("substring")
                        && operands.size() == 2
                        && operands.getFirst().kind() != TypeKind.BYTEA;
        if (!takesPattern
                || (operands.get(1).kind() != TypeKind.TEXT && operands.get(1).kind() != TypeKind.UNKNOWN)) {
            return operands;
        }
        RegexUse use = useOf(function, operands);
        List<Term> changed = new ArrayList<>(operands);
        changed.set(
                1, prepared(operands.get(1), use, use == RegexUse.REPLACE_ALL ? operands.get(2) : terms.string("")));
        return changed;
    }

    private Term prepared(Term pattern, RegexUse use, Term replacement) {
        String written = pattern.string();
        RegexSpaces spaces = terms.checksValues() ? RegexSpaces.BREAKING : RegexSpaces.UNICODE;
        if (written != null) {
            try {
                return terms.string(
                        use.prepare(written, Objects.requireNonNullElse(replacement.string(), "any"), spaces));
            } catch (IllegalArgumentException _) {
                if (replacement.string() != null) {
                    terms.refuse(
                            "A pattern that can match nothing, in a split or with the flag g,", "use + in place of *");
                }
            }
        }
        return terms.featureLevel() < 6 || replacement.traits().isVolatile()
                ? pattern
                : terms.fill(
                                spaces == RegexSpaces.UNICODE
                                        ? "pg_regexp_for($1, $2, $3)"
                                        : "pg_regexp_for($1, $2, $3, '%s')".formatted(spaces),
                                pattern,
                                terms.string(use.name()),
                                replacement)
                        .withKind(TypeKind.TEXT);
    }

    private RegexUse useOf(String function, List<Term> operands) {
        if (!terms.mayRefuse()) {
            return RegexUse.FIRST_MATCH;
        }
        if (function.startsWith("regexp_split")) {
            return RegexUse.SPLIT;
        }
        String flags = operands.size() == 4 ? operands.getLast().string() : null;
        return flags != null && flags.contains("g") ? RegexUse.REPLACE_ALL : RegexUse.FIRST_MATCH;
    }
}
