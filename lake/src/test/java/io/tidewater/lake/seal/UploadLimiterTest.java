package io.tidewater.lake.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UploadLimiterTest {
    private final AtomicLong nowMillis = new AtomicLong();
    private final UploadLimiter turns = new UploadLimiter(nowMillis::get, () -> Long.MAX_VALUE);
    private final List<String> started = new CopyOnWriteArrayList<>();

    @Test
    void uploadsGoOneAtATimeFromALateOneUntilOneIsQuick() throws InterruptedException {
        CompletableFuture<Void> first = upload("first");
        CompletableFuture<Void> second = upload("second");
        nowMillis.set(60_000);
        CompletableFuture<Void> third = upload("third");
        List<CompletableFuture<Void>> rest = List.of(upload("fourth"), upload("fifth"));
        assertThat(started).containsExactly("first", "second");

        first.complete(null);
        second.complete(null);
        awaitStarted(3);
        assertThat(started).containsExactly("first", "second", "third");

        third.complete(null);
        awaitStarted(5);
        rest.forEach(end -> end.complete(null));
    }

    @Test
    void smallUploadsWaitOnlyForLateOnesOfTheirOwnTable() throws InterruptedException {
        RunningUploads uploads = new RunningUploads(nowMillis::get, () -> Long.MAX_VALUE);
        List<CompletableFuture<Void>> ends = new ArrayList<>();
        ends.add(upload("large", work -> uploads.run(3, 20 << 20, work)));
        ends.add(upload("late", work -> uploads.run(1, 1 << 20, work)));
        nowMillis.set(60_000);
        ends.add(upload("next", work -> uploads.run(1, 1 << 20, work)));
        ends.add(upload("tiny", work -> uploads.run(1, 1 << 10, work)));
        ends.add(upload("another table's", work -> uploads.run(2, 1 << 20, work)));
        assertThat(started).containsExactly("large", "late", "tiny", "another table's");

        ends.get(1).complete(null);
        awaitStarted(5);
        ends.forEach(end -> end.complete(null));
    }

    @Test
    void onALinkThatIsKnownToBeNarrowEvenTinyUploadsTakeTurnsFromTheStart() throws InterruptedException {
        RunningUploads uploads = new RunningUploads(nowMillis::get, () -> 128 << 10);
        CompletableFuture<Void> first = upload("first", work -> uploads.run(1, 120 << 10, work));
        CompletableFuture<Void> second = upload("second", work -> uploads.run(1, 120 << 10, work));
        assertThat(started).containsExactly("first");
        assertThat(uploads.isNarrow()).isTrue();

        first.complete(null);
        awaitStarted(2);
        second.complete(null);
    }

    @Test
    void aNodesFirstLargeUploadGoesAlone() throws InterruptedException {
        RunningUploads uploads = new RunningUploads(nowMillis::get, () -> Long.MAX_VALUE);
        List<CompletableFuture<Void>> ends = new ArrayList<>();
        for (String name : List.of("first", "second", "third")) {
            ends.add(upload(name, work -> uploads.run(1, 20 << 20, work)));
        }
        assertThat(started).containsExactly("first");

        ends.getFirst().complete(null);
        awaitStarted(3);
        ends.forEach(end -> end.complete(null));
    }

    private CompletableFuture<Void> upload(String name) throws InterruptedException {
        return upload(name, work -> turns.run(20 << 20, work));
    }

    /** Returns what ends the upload, once that runs or waits for its turn. */
    private CompletableFuture<Void> upload(String name, Consumer<Supplier<Void>> runner) throws InterruptedException {
        CompletableFuture<Void> end = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform()
                .daemon()
                .start(() -> runner.accept(() -> {
                    started.add(name);
                    return end.join();
                }));
        while (thread.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        return end;
    }

    private void awaitStarted(int count) throws InterruptedException {
        while (started.size() < count) {
            Thread.sleep(1);
        }
    }
}
