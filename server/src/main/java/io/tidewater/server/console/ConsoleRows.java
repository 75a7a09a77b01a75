package io.tidewater.server.console;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.server.http.Json;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A system table's rows as JSON objects. The console reads them without a query, so its polls take no query's place or record. */
final class ConsoleRows {
    private ConsoleRows() {}

    static Stream<ObjectNode> of(SystemTable table, Access access, Deadline deadline) {
        return of(table, table.rows(access, deadline));
    }

    static Stream<ObjectNode> of(SystemTable table, Stream<List<@Nullable Object>> rows) {
        return rows.map(row -> {
            ObjectNode object = Json.object();
            for (int index = 0; index < row.size(); index++) {
                String name = table.fields().get(index).name();
                switch (row.get(index)) {
                    case null -> object.putNull(name);
                    case String text -> object.put(name, text);
                    case Boolean truth -> object.put(name, truth);
                    case Double number -> object.put(name, number);
                    case Instant time -> object.put(name, time.toString());
                    case Object other -> object.putPOJO(name, other);
                }
            }
            return object;
        });
    }
}
