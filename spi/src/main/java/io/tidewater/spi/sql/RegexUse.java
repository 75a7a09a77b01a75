package io.tidewater.spi.sql;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What one of PostgreSQL's regular expressions is used for. That decides whether its empty matches, for which RE2 has other rules, can show. */
public enum RegexUse {
    FIRST_MATCH,
    REPLACE_ALL,
    SPLIT;

    private static final Pattern ONLY_GROUPS = Pattern.compile("(?:\\\\[&1-9])*+");

    /**
     * The same pattern, still in PostgreSQL's syntax, with its classes of spaces spelled out.
     *
     * @throws IllegalArgumentException if RE2 may give another result in this use
     */
    public String prepare(String pattern, String replacement, RegexSpaces spaces) {
        List<String> parts = RegexTree.partsOf(pattern);
        boolean differs = switch (this) {
            case FIRST_MATCH -> false;
            case REPLACE_ALL ->
                !ONLY_GROUPS.matcher(replacement).matches() && mayFollowItselfEmpty(RegexTree.of(parts));
            case SPLIT -> !pattern.isEmpty() && RegexTree.of(parts).mayBeEmpty();
        };
        if (differs) {
            throw new IllegalArgumentException(
                    "a pattern that can match nothing is not supported in a split or with the flag g; use + in place of *");
        }
        return parts.stream().map(spaces::spellOut).collect(Collectors.joining());
    }

    /** RE2 passes over an empty match that begins where another has ended. */
    private static boolean mayFollowItselfEmpty(RegexTree pattern) {
        return pattern.nodes().anyMatch(node -> node instanceof RegexTree.Single single && !single.isAnchor())
                && pattern.children().stream().anyMatch(branch -> branch.mayBeEmpty() && !isAtStart(branch));
    }

    private static boolean isAtStart(RegexTree branch) {
        return branch.children().stream()
                .anyMatch(item ->
                        item instanceof RegexTree.Single(String text) && (text.equals("^") || text.equals("\\A")));
    }
}
