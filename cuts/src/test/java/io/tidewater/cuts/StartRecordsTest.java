package io.tidewater.cuts;

import static io.tidewater.cuts.CutChooserTest.answering;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StartRecordsTest {
    private static final Token START = Token.of(1, 0, Position.of(2, 0));

    private final CompletableFuture<List<Long>> current = new CompletableFuture<>();

    @Test
    void theFirstTokenWaitsForAReplicaThatKnowsItsLastRow() {
        CompletableFuture<Token> token = startsWith(Map.of()).complete(START);
        current.complete(List.of(Position.of(1, 7)));

        assertThat(token.join().lastRows().values()).containsExactly(Position.of(1, 7));
    }

    @Test
    void theCatalogIsAskedIfNoReplicaAnswers() {
        Map<Token.Mark, Long> durable = Map.of(START.marks().getFirst(), Position.of(1, 7));
        CompletableFuture<Token> token = startsWith(durable).complete(START);
        current.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "No answer"));

        assertThat(token.join().lastRows()).isEqualTo(durable);
    }

    private StartRecords startsWith(Map<Token.Mark, Long> inCatalog) {
        List<String> nodes = List.of("silent", "behind", "current");
        TablePlacement table = new TablePlacement(
                new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of()),
                List.of(new Assignment(2, "current", 1, nodes, nodes)),
                "current",
                1);
        Map<String, CompletableFuture<List<Long>>> answers = Map.of(
                "silent", CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "No answer")),
                "behind", CompletableFuture.completedFuture(List.of(Token.UNKNOWN)),
                "current", current);
        return new StartRecords(
                answering(Fanout.class, Map.of("ask", answers)),
                answering(Cluster.class, Map.of("state", new ClusterState(1, 1, Map.of(), Map.of(1L, table)))),
                null,
                answering(Catalog.class, Map.of("isStoreDown", false, "lastRowsBefore", inCatalog)));
    }
}
