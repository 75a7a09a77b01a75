package io.tidewater.derived.search;

import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;

/** A part of a search. Each kind says in two ways which texts it matches, and the two must agree exactly. */
sealed interface Clause {
    boolean matches(List<String> words);

    Query toQuery(String field);

    /** The terms whose presence, or else whose absence, counts toward a match. */
    Stream<Leaf> leaves(boolean present);

    /** A clause that matches a run of words. */
    sealed interface Leaf extends Clause {
        boolean startsAt(List<String> words, int index);

        default int wordCount() {
            return 1;
        }

        @Override
        default boolean matches(List<String> words) {
            for (int index = 0; index < words.size(); index++) {
                if (startsAt(words, index)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        default Stream<Leaf> leaves(boolean present) {
            return present ? Stream.of(this) : Stream.empty();
        }
    }

    /** One word, or several in a row. */
    record Phrase(List<String> wanted) implements Leaf {
        @Override
        public boolean startsAt(List<String> words, int index) {
            return words.get(index).equals(wanted.getFirst())
                    && index + wanted.size() <= words.size()
                    && words.subList(index, index + wanted.size()).equals(wanted);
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

    record Prefix(String start) implements Leaf {
        @Override
        public boolean startsAt(List<String> words, int index) {
            return words.get(index).startsWith(start);
        }

        @Override
        public Query toQuery(String field) {
            return new PrefixQuery(new Term(field, start));
        }
    }

    /** Lucene's own fuzzy query keeps only the 50 nearest terms, so its answer would depend on how rows fall into pieces. */
    record Fuzzy(String word, Automaton near, CharacterRunAutomaton tester) implements Leaf {
        static Fuzzy within(String word, int edits) {
            Automaton near = new LevenshteinAutomata(word, true).toAutomaton(edits);
            return new Fuzzy(word, near, new CharacterRunAutomaton(near));
        }

        @Override
        public boolean startsAt(List<String> words, int index) {
            return tester.run(words.get(index));
        }

        @Override
        public Query toQuery(String field) {
            return new AutomatonQuery(new Term(field, word), near);
        }
    }

    record Not(Clause excluded) implements Clause {
        @Override
        public boolean matches(List<String> words) {
            return !excluded.matches(words);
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
        public boolean matches(List<String> words) {
            return clauses.stream().allMatch(clause -> clause.matches(words));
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
        public boolean matches(List<String> words) {
            return clauses.stream().anyMatch(clause -> clause.matches(words));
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
