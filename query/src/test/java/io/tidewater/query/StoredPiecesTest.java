package io.tidewater.query;

import static io.tidewater.query.StageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A view over a disk that damages its pieces, over a slow store, and over logs that lose rows. */
class StoredPiecesTest {
    private static final ViewDefinition VIEW =
            Readings.view(107, "SELECT note, sum(wh) AS wh FROM readings GROUP BY note");

    @TempDir
    Path directory;

    private StageCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aReadNoticesDamageToAPieceThatWasReadBefore() throws IOException {
        start(new MemoryObjectStore());
        save("transformer");
        assertViewIsRight();
        damageCopiesOf("transformer");
        assertViewIsRight();
    }

    @Test
    void aMergeNeverStoresDamageToAPieceThatWasReadBefore() throws IOException {
        start(new MemoryObjectStore());
        save("transformer");
        assertViewIsRight();
        List<String> first =
                pieces().stream().filter(key -> holds(key, "transformer")).toList();
        assertThat(first).hasSize(1);
        damageCopiesOf("transformer");
        for (int round = 0; round < 12; round++) {
            save("note " + round);
        }
        await("the first piece is merged away", () -> pieces().stream().noneMatch(first::contains));
        cluster.running().forEach(cluster::kill);
        StageCluster.NODES.forEach(cluster::start);
        assertViewIsRight();
    }

    @Test
    void aViewStartsOnAStoreThatTakesSecondsForARead() {
        start(new MemoryObjectStore() {
            @Override
            public synchronized Optional<Versioned> get(String key, Deadline deadline) {
                if (deadline.remainingMillis() < 3_000) {
                    Waiting.await("the request times out", Deadline.afterMillis(60_000), deadline::hasPassed);
                    throw new TidewaterException(ErrorCode.TIMEOUT, "The store is slow");
                }
                return super.get(key, deadline);
            }
        });
        write("oil");
        cluster.awaitCaughtUp(VIEW.id());
        assertViewIsRight();
    }

    @Test
    void aFormerLeadersPiecesNeverOutliveTheirRows() {
        start(new MemoryObjectStore());
        save("durable");
        write("lost");
        cluster.awaitCaughtUp(VIEW.id());
        cluster.table.move(0, "n2");
        cluster.awaitCaughtUp(VIEW.id());
        assertViewIsRight();

        cluster.table.loseReplicas(0, "n3");

        write("later");
        assertViewIsRight();
        save("saved");
        cluster.running().forEach(cluster::kill);
        StageCluster.NODES.forEach(cluster::start);
        assertViewIsRight();
    }

    private void start(MemoryObjectStore store) {
        cluster = new StageCluster(directory, Readings.table(1, 0, List.of(VIEW), List.of()), store);
    }

    private void write(String note) {
        cluster.table.write(
                0,
                new BatchBuilder(Readings.COLUMNS)
                        .addRow(Readings.NOW, 1, 5, note)
                        .build());
    }

    private void save(String note) {
        write(note);
        cluster.awaitSaved(ViewKind.storageId(VIEW));
    }

    private List<String> pieces() {
        return cluster.objects().stream().filter(key -> key.endsWith(".piece")).toList();
    }

    private boolean holds(String key, String text) {
        return cluster.store
                .get(key, Deadline.afterMillis(60_000))
                .filter(piece -> new String(piece.bytes(), StandardCharsets.ISO_8859_1).contains(text))
                .isPresent();
    }

    private void damageCopiesOf(String text) throws IOException {
        int damaged = 0;
        try (Stream<Path> files = Files.list(directory.resolve("n1/cache-1"))) {
            for (Path file : files.toList()) {
                int at = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(text);
                if (at >= 0) {
                    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
                        bytes.seek(at);
                        bytes.write(text.charAt(0) ^ 1);
                    }
                    damaged++;
                }
            }
        }
        assertThat(damaged).isPositive();
    }

    private void assertViewIsRight() {
        assertThat(Readings.read(cluster, "n1", VIEW, cluster.table.cut()))
                .isEqualTo(Readings.recompute(cluster, VIEW, cluster.table.cut(), "true"));
    }
}
