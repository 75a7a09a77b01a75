package io.tidewater.derived.search;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** The documents with a word that fits a pattern. It walks the sorted terms and leaps over those that cannot fit. */
final class PatternQuery extends MultiTermQuery {
    private final Clause.Pattern pattern;

    PatternQuery(String field, Clause.Pattern pattern) {
        super(field, CONSTANT_SCORE_BLENDED_REWRITE);
        this.pattern = pattern;
    }

    @Override
    protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
        return switch (pattern) {
            case Clause.Prefix(String start) -> new StartingWith(terms.iterator(), new BytesRef(start));
            case Clause.Fuzzy(EditDistance editDistance) -> new Near(terms.iterator(), editDistance);
        };
    }

    private static final class StartingWith extends FilteredTermsEnum {
        private final BytesRef start;

        StartingWith(TermsEnum terms, BytesRef start) {
            super(terms);
            this.start = start;
            setInitialSeekTerm(start);
        }

        @Override
        protected AcceptStatus accept(BytesRef term) {
            return StringHelper.startsWith(term, start) ? AcceptStatus.YES : AcceptStatus.END;
        }
    }

    private static final class Near extends FilteredTermsEnum {
        private final EditDistance editDistance;
        private BytesRef leapTo = new BytesRef();

        Near(TermsEnum terms, EditDistance editDistance) {
            super(terms, false);
            this.editDistance = editDistance;
        }

        @Override
        protected AcceptStatus accept(BytesRef term) {
            String word = term.utf8ToString();
            int verdict = editDistance.judge(word);
            if (verdict == EditDistance.NEAR || verdict == EditDistance.NOT_NEAR) {
                return verdict == EditDistance.NEAR ? AcceptStatus.YES : AcceptStatus.NO;
            }
            leapTo = new BytesRef(word.substring(0, verdict));
            // No byte of UTF-8 is the highest, so this follows every term with that start.
            leapTo.bytes[leapTo.length - 1]++;
            return AcceptStatus.NO_AND_SEEK;
        }

        @Override
        protected BytesRef nextSeekTerm(@Nullable BytesRef current) {
            return leapTo;
        }
    }

    @Override
    public String toString(String defaultField) {
        return pattern.toString();
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PatternQuery query && field.equals(query.field) && pattern.equals(query.pattern);
    }

    @Override
    public int hashCode() {
        return Objects.hash(field, pattern);
    }
}
