package io.tidewater.lake.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UploadTurnsTest {
    private final AtomicLong nowMillis = new AtomicLong();
    private final UploadTurns turns = new UploadTurns(nowMillis::get);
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

    /** Returns what ends the upload, once that runs or waits for its turn. */
    private CompletableFuture<Void> upload(String name) throws InterruptedException {
        CompletableFuture<Void> end = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform()
                .daemon()
                .start(() -> turns.run(20 << 20, () -> {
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
