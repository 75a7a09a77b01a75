package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ExpiringRowsTest {
    private static final int DAY = Column.FIRST_USER_FIELD_ID;
    private static final int FLOOR_DAY = 100;
    private static final List<Column> COLUMNS = List.of(new Column(DAY, "day", ColumnType.DATE, false));
    private static final TableDefinition TABLE = new TableDefinition(
            1,
            "t",
            1,
            1,
            List.of(new Schema(1, COLUMNS, DAY)),
            DAY,
            0,
            1_000,
            List.of(),
            List.of(),
            List.of(),
            0,
            false,
            null,
            new PrimaryKey(List.of(DAY), TableDefinition.NO_FIELD),
            List.of(),
            Erasures.NONE,
            0,
            null,
            null);
    private static final TableDefinition DUE = TABLE.withFloors(0, true);

    private final Map<String, Object> cluster = new ConcurrentHashMap<>();
    private final Map<String, Object> catalog =
            new ConcurrentHashMap<>(Map.of("dueFloorMicros", OptionalLong.of(TimeUnit.DAYS.toMicros(FLOOR_DAY))));
    private final List<WriteRequest> logged = new ArrayList<>();
    private final CompletableFuture<WriteAck> acknowledged = new CompletableFuture<>();
    private final ExpiringRows rows = new ExpiringRows(
            CutChooserTest.answering(Cluster.class, cluster),
            CutChooserTest.answering(Catalog.class, catalog),
            Runnable::run);

    @Test
    void onlyRowsUnderADueFloorAreHeldBack() {
        write(TABLE, FLOOR_DAY - 1);
        write(DUE, FLOOR_DAY - 1);
        write(DUE, FLOOR_DAY);

        assertThat(logged).map(request -> request.refusalIfNew() != null).containsExactly(false, true, false);
    }

    @Test
    void theEndOfTheLogIsNotToldWhileAnEarlierWriteIsOnItsWayThere() {
        write(TABLE, FLOOR_DAY - 1);
        write(DUE, FLOOR_DAY);

        CompletableFuture<Void> allInLog = rows.whenAllInLog(DUE, Deadline.afterMillis(60_000));

        assertThat(allInLog).isNotDone();
        acknowledged.complete(null);
        assertThat(allInLog).succeedsWithin(60, TimeUnit.SECONDS);
    }

    @Test
    void aLeaderThatHasNotHeardOfTheDueFloorsTimeDoesNotGoByItsClock() {
        int tomorrow = Math.toIntExact(TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis()) + 1);
        catalog.put("dueFloorMicros", OptionalLong.empty());
        catalog.put("lacksVersionOf", true);

        write(TABLE, tomorrow);
        write(DUE, tomorrow);
        catalog.put("dueFloorMicros", OptionalLong.of(TimeUnit.DAYS.toMicros(FLOOR_DAY)));
        write(DUE, tomorrow);

        assertThat(logged).map(request -> request.refusalIfNew() != null).containsExactly(false, true, false);
    }

    private void write(TableDefinition table, int... days) {
        cluster.put(
                "state", new ClusterState(1, 1, Map.of(), Map.of(1L, new TablePlacement(table, List.of(), "n1", 1))));
        var builder = new BatchBuilder(COLUMNS);
        for (int day : days) {
            builder.addRow(LocalDate.ofEpochDay(day));
        }
        var batch = builder.build();
        var _ = rows.append(new WriteRequest(1, 0, "", 0, 0, Level.REPLICATED, 60_000, batch), request -> {
            logged.add(request);
            return acknowledged;
        });
    }
}
