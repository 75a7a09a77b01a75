package io.tidewater.check.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tidewater.check.history.Call;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An interface that runs queries. */
public interface Sql {
    long TIMEOUT_MILLIS = 3_000;

    /** @param staleOk has no effect on an interface that lacks it */
    record Question(
            String sql, @Nullable String after, @Nullable String at, boolean staleOk) {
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
    }

    Answer ask(String node, Question question);
}
