package io.tidewater.bench.peak;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import java.io.IOException;
import java.sql.SQLException;

/** One reader's way to the cluster. */
interface Asker extends AutoCloseable {
    Answer ask(PeakRead read) throws IOException, SQLException;

    default boolean isOpen() {
        return true;
    }

    @Override
    default void close() throws IOException, SQLException {}

    static Asker of(TidewaterClient client, Runnable onClose) {
        return new Asker() {
            @Override
            public Answer ask(PeakRead read) {
                QueryResult result = client.query(
                        Query.of(read.sql(), read.params().toArray()).after(read.after()));
                boolean counts = result.columns().size() > 2;
                Answer answer = Answer.EMPTY;
                for (Row row : result) {
                    answer = answer.plusRow(row.getLong(1), counts ? row.getLong(2) : 0);
                }
                return answer;
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }
}
