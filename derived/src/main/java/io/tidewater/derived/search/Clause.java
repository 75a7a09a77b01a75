package io.tidewater.derived.search;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;

/** A part of a search. Each kind says in two ways which texts it matches, and the two must agree exactly. */
sealed interface Clause {
    /** @param isPresent whether the text has a leaf's words */
    boolean matches(Predicate<Leaf> isPresent);

    Query toQuery(String field);

    /** The terms whose presence, or else whose absence, counts toward a match. */
    Stream<Leaf> leaves(boolean present);

    /** A clause that matches a run of words. */
    sealed interface Leaf extends Clause {
        /** Whether these words end with it. */
        boolean ends(List<String> words);

        /** Letters that stand in a row in some word of every match. */
        default String requiredText() {
            return "";
        }

        default int wordCount() {
            return 1;
        }

        @Override
        default boolean matches(Predicate<Leaf> isPresent) {
            return isPresent.test(this);
        }

        @Override
        default Stream<Leaf> leaves(boolean present) {
            return present ? Stream.of(this) : Stream.empty();
        }
    }

    /** One word, or several in a row. */
    record Phrase(List<String> wanted) implements Leaf {
        @Override
        public boolean ends(List<String> words) {
            return words.getLast().equals(wanted.getLast())
                    && wanted.size() <= words.size()
                    && words.subList(words.size() - wanted.size(), words.size()).equals(wanted);
        }

        @Override
        public String requiredText() {
            return wanted.getLast();
        }

        @Override
        public int wordCount() {
            return wanted.size();
        }

        @Override
        public Query toQuery(String field) {
            return new PhraseQuery(field, wanted.toArray(String[]::new));
        }
    }

    /** Any one word of some kind. */
    sealed interface Pattern extends Leaf {
        @Override
        default PatternQuery toQuery(String field) {
            return new PatternQuery(field, this);
        }
    }

    record Prefix(String start) implements Pattern {
        @Override
        public boolean ends(List<String> words) {
            return words.getLast().startsWith(start);
        }

        @Override
        public String requiredText() {
            return start;
        }
    }

    /** Lucene's own fuzzy query keeps only the 50 nearest terms, so its answer would depend on how rows fall into pieces. */
    record Fuzzy(EditDistance editDistance) implements Pattern {
        @Override
        public boolean ends(List<String> words) {
            return editDistance.includes(words.getLast());
        }
    }

    record Not(Clause excluded) implements Clause {
        @Override
        public boolean matches(Predicate<Leaf> isPresent) {
            return !excluded.matches(isPresent);
        }

        @Override
        public Query toQuery(String field) {
            return new All(List.of(this)).toQuery(field);
        }

        @Override
        public Stream<Leaf> leaves(boolean present) {
            return excluded.leaves(!present);
        }
    }

    record All(List<Clause> clauses) implements Clause {
        @Override
        public boolean matches(Predicate<Leaf> isPresent) {
            return clauses.stream().allMatch(clause -> clause.matches(isPresent));
        }

        @Override
        public Query toQuery(String field) {
            BooleanQuery.Builder query = new BooleanQuery.Builder();
            if (clauses.stream().allMatch(Not.class::isInstance)) {
                query.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
            }
            for (Clause clause : clauses) {
                if (clause instanceof Not(Clause excluded)) {
                    query.add(excluded.toQuery(field), Occur.MUST_NOT);
                } else {
                    query.add(clause.toQuery(field), Occur.FILTER);
                }
            }
            return query.build();
        }

        @Override
        public Stream<Leaf> leaves(boolean present) {
            return clauses.stream().flatMap(clause -> clause.leaves(present));
        }
    }

    record Any(List<Clause> clauses) implements Clause {
        @Override
        public boolean matches(Predicate<Leaf> isPresent) {
            return clauses.stream().anyMatch(clause -> clause.matches(isPresent));
        }

        @Override
        public Query toQuery(String field) {
            BooleanQuery.Builder query = new BooleanQuery.Builder();
            clauses.forEach(clause -> query.add(clause.toQuery(field), Occur.SHOULD));
            return query.build();
        }

        @Override
        public Stream<Leaf> leaves(boolean present) {
            return clauses.stream().flatMap(clause -> clause.leaves(present));
        }
    }
}
