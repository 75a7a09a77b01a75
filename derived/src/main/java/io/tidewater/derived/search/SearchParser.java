package io.tidewater.derived.search;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.table.Stemming;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a search.
 *
 * <pre>
 * any   = all { "OR" all }
 * all   = unary { ["AND"] unary }
 * unary = ("NOT" | "-" | "+") unary | "(" any ")" | '"' text '"' | term ["*" | "~" [edits]]
 * </pre>
 *
 * Punctuation that stands by itself, such as the dash in {@code fuse - blown}, counts as a space, as it does in a text.
 */
final class SearchParser {
    private static final int MAX_WORDS = 256;
    private static final int MAX_DEPTH = 32;
    private static final int MAX_PATTERN_LENGTH = 64;
    private static final int MAX_EDITS = 2;
    private static final Pattern TERM = Pattern.compile("[^\\s()\"]+", Pattern.UNICODE_CHARACTER_CLASS);
    private static final Pattern SPACE = Pattern.compile("\\s*", Pattern.UNICODE_CHARACTER_CLASS);
    private static final Pattern SIGNS_OF_GROUP = Pattern.compile("[-+]+[(\"]");
    private static final Pattern MODIFIER = Pattern.compile("[*~]");

    private final String text;
    private final Stemming stemming;
    private int at;
    private int wordCount;

    private SearchParser(String text, Stemming stemming) {
        this.text = text;
        this.stemming = stemming;
    }

    /** Fails with INVALID_SQL, naming the position. */
    static Clause parse(String text, Stemming stemming) {
        SearchParser parser = new SearchParser(text, stemming);
        Clause clause = parser.any(0);
        if (!parser.atEnd()) {
            throw parser.malformed(parser.at, "this ) closes nothing");
        }
        return clause;
    }

    private Clause any(int depth) {
        List<Clause> clauses = new ArrayList<>();
        do {
            clauses.add(all(depth));
        } while (takeOperator("OR"));
        return clauses.size() == 1 ? clauses.getFirst() : new Clause.Any(clauses);
    }

    private Clause all(int depth) {
        List<Clause> clauses = new ArrayList<>();
        do {
            clauses.add(unary(depth));
        } while (takeOperator("AND")
                || !(atEnd() || text.charAt(at) == ')' || nextTerm().equals("OR")));
        return clauses.size() == 1 ? clauses.getFirst() : new Clause.All(clauses);
    }

    private Clause unary(int depth) {
        if (atEnd()
                || text.charAt(at) == ')'
                || nextTerm().equals("AND")
                || nextTerm().equals("OR")) {
            throw malformed(at, "expected a word, a phrase or (");
        }
        if (depth > MAX_DEPTH) {
            throw malformed(at, "it is nested more than %s deep".formatted(MAX_DEPTH));
        }
        int start = at;
        if (takeOperator("NOT") || takeSign('-')) {
            return new Clause.Not(unary(depth + 1));
        }
        if (takeSign('+')) {
            return unary(depth + 1);
        }
        if (text.charAt(at) == '(') {
            at++;
            Clause inner = any(depth + 1);
            if (atEnd()) {
                throw malformed(start, "this ( is not closed");
            }
            at++;
            return inner;
        }
        return text.charAt(at) == '"' ? phrase() : term();
    }

    private Clause phrase() {
        int start = at;
        int close = text.indexOf('"', start + 1);
        if (close < 0) {
            throw malformed(start, "this \" is not closed");
        }
        at = close + 1;
        if (text.startsWith("*", at) || text.startsWith("~", at)) {
            throw malformed(at, "* and ~ apply to a word, not to a phrase");
        }
        return new Clause.Phrase(words(start, close));
    }

    private Clause term() {
        int start = at;
        String term = nextTerm();
        at += term.length();
        Matcher modifier = MODIFIER.matcher(term);
        if (!modifier.find()) {
            return new Clause.Phrase(words(start, at));
        }
        int modifierAt = start + modifier.start();
        List<String> words = words(start, modifierAt);
        if (words.size() > 1 || words.getFirst().length() > MAX_PATTERN_LENGTH) {
            throw malformed(start, "* and ~ apply to one word of at most %s characters".formatted(MAX_PATTERN_LENGTH));
        }
        String word = words.getFirst();
        return switch (term.substring(modifier.start())) {
            case "*" -> new Clause.Prefix(word);
            case "~0" -> new Clause.Phrase(words);
            case "~1" -> new Clause.Fuzzy(new EditDistance(word, 1));
            case "~", "~2" -> new Clause.Fuzzy(new EditDistance(word, MAX_EDITS));
            default -> throw malformed(modifierAt, "a word can only end in *, ~, ~0, ~1 or ~2");
        };
    }

    private List<String> words(int from, int to) {
        List<String> words = WordTokenizer.of(text.substring(from, to), stemming, MAX_WORDS + 1);
        wordCount += words.size();
        if (words.isEmpty()) {
            throw malformed(from, "expected a letter or a digit");
        }
        if (wordCount > MAX_WORDS) {
            throw malformed(from, "it has more than %s words".formatted(MAX_WORDS));
        }
        return words;
    }

    /** A sign counts only if it touches what it applies to, so a dash between spaces excludes nothing by accident. */
    private boolean takeSign(char sign) {
        boolean found =
                text.charAt(at) == sign && at + 1 < text.length() && !Character.isWhitespace(text.charAt(at + 1));
        at += found ? 1 : 0;
        return found;
    }

    private boolean takeOperator(String operator) {
        boolean found = !atEnd() && nextTerm().equals(operator);
        at += found ? operator.length() : 0;
        return found;
    }

    private String nextTerm() {
        Matcher term = TERM.matcher(text).region(at, text.length());
        return term.lookingAt() ? term.group() : "";
    }

    /** Skips any spaces and loose punctuation first. */
    private boolean atEnd() {
        while (true) {
            Matcher space = SPACE.matcher(text).region(at, text.length());
            at = space.lookingAt() ? space.end() : at;
            String term = nextTerm();
            if (!isLoosePunctuation(term)) {
                return at == text.length();
            }
            at += term.length();
        }
    }

    /** A stray * or ~ was meant to do something, so it is left to be refused. */
    private boolean isLoosePunctuation(String term) {
        return !term.isEmpty()
                && !new WordTokenizer(Stemming.NONE).reset(term).next()
                && !MODIFIER.matcher(term).find()
                && !SIGNS_OF_GROUP.matcher(text).region(at, text.length()).lookingAt();
    }

    private TidewaterException malformed(int index, String problem) {
        return new TidewaterException(
                ErrorCode.INVALID_SQL,
                "The search is malformed at position %s: %s".formatted(text.codePointCount(0, index) + 1, problem));
    }
}
