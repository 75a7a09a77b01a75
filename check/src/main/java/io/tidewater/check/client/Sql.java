package io.tidewater.check.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.core.Token;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An interface that runs queries. */
public interface Sql {
    long TIMEOUT_MILLIS = 3_000;

    /**
     * @param parameters the values of $1, $2 and so on, each of which comes once and in order
     * @param at one token, or several with {@link #TOKEN_SEPARATOR} between them
     * @param staleOk has no effect on an interface that lacks it
     * @param follow not for PostgreSQL
     */
    record Question(
            String sql,
            List<Object> parameters,
            @Nullable String after,
            @Nullable String at,
            boolean staleOk,
            @Nullable String since,
            @Nullable AckLevel follow,
            boolean changes,
            boolean withoutErased) {
        public static final String TOKEN_SEPARATOR = ",";

        public Question(
                String sql, List<Object> parameters, @Nullable String after, @Nullable String at, boolean staleOk) {
            this(sql, parameters, after, at, staleOk, null, null);
        }

        public Question(
                String sql,
                List<Object> parameters,
                @Nullable String after,
                @Nullable String at,
                boolean staleOk,
                @Nullable String since,
                @Nullable AckLevel follow) {
            this(sql, parameters, after, at, staleOk, since, follow, false, false);
        }

        public Question(String sql, @Nullable String after, @Nullable String at, boolean staleOk) {
            this(sql, List.of(), after, at, staleOk);
        }

        List<String> atTokens() {
            return at == null ? List.of() : List.of(at.split(TOKEN_SEPARATOR, -1));
        }

        public static Question of(String sql) {
            return new Question(sql, null, null, false);
        }
    }

    /**
     * @param rows an array of arrays
     * @param behind the partitions that the answer admitted to be stale
     */
    record Answer(Call call, JsonNode rows, String cut, Set<Integer> behind) {
        static Answer failed(Call call) {
            return new Answer(call, JsonNodeFactory.instance.arrayNode(), "", Set.of());
        }

        /** Those of its cut, if it came with one. */
        public long @Nullable [] positions() {
            return cut.isEmpty() ? null : Token.parse(cut).cuts().getFirst().positions();
        }
    }

    Answer ask(String node, Question question);
}
