package io.tidewater.scan.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.coordinator.FileQueue.Use;
import io.tidewater.spi.lake.DataFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FileQueueTest {
    private static final long MIB = 1 << 20;
    private static final FileQueue.Sizes SIZES = new FileQueue.Sizes(8 * MIB, 1_024 * MIB, 2);
    private static final List<String> NODES =
            IntStream.range(0, 24).mapToObj(number -> "n" + number).toList();

    private final Random random = new Random(7);

    /** Files of 128 to 512 MiB, which three of the nodes wrote. */
    private List<FilePart> files(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> new DataFile(
                        "file-" + number, random.nextLong(128 * MIB, 512 * MIB), 1, 1, "n" + number % 3, List.of()))
                .map(FilePart::whole)
                .toList();
    }

    private static FileQueue queueOf(List<FilePart> files, Use use) {
        return new FileQueue(
                files.stream().collect(Collectors.groupingBy(part -> part.file().writer())), use, SIZES);
    }

    private static long bytesOf(List<FilePart> parts) {
        return parts.stream().mapToLong(FilePart::bytes).sum();
    }

    /** The time that it would take if work could be split evenly, over the time that it takes. */
    private static double efficiency(List<FilePart> files, ToDoubleFunction<String> speed) {
        record Free(String node, double time) {}
        FileQueue queue = queueOf(files, Use.SUMMARY);
        queue.shareAmong(NODES);
        PriorityQueue<Free> free = new PriorityQueue<>(Comparator.comparingDouble(Free::time));
        NODES.forEach(node -> free.add(new Free(node, 0)));
        double end = 0;
        for (Free next = free.poll(); next != null; next = free.poll()) {
            end = next.time();
            long bytes = bytesOf(queue.take(next.node()));
            if (bytes > 0) {
                free.add(new Free(next.node(), end + bytes / speed.applyAsDouble(next.node())));
            }
        }
        assertThat(queue.unread()).isEmpty();
        return bytesOf(files) / NODES.stream().mapToDouble(speed).sum() / end;
    }

    @Test
    void nodesFinishTogetherEvenWithFewLargeFilesOrSomeAtHalfSpeed() {
        assertThat(efficiency(files(30), _ -> 1)).isGreaterThan(0.9);
        assertThat(efficiency(files(300), node -> NODES.indexOf(node) % 4 == 0 ? 0.5 : 1))
                .isGreaterThan(0.8);
    }

    @ParameterizedTest
    @EnumSource(Use.class)
    void everyByteIsReadOnceOrLeftForTheNextAttempt(Use use) {
        for (int run = 0; run < 50; run++) {
            List<FilePart> files = files(1 + random.nextInt(40));
            FileQueue queue = queueOf(files, use);
            if (random.nextBoolean()) {
                queue.shareAmong(NODES.subList(1, 2 + random.nextInt(20)));
            }
            List<FilePart> read = new ArrayList<>();
            for (int step = random.nextInt(2_000); step > 0; step--) {
                String node = NODES.get(random.nextInt(NODES.size()));
                List<FilePart> task = queue.take(node);
                if (random.nextInt(100) == 0) {
                    queue.failed(node, task);
                    assertThat(queue.take(node)).isEmpty();
                } else {
                    queue.finished(node, task, random.nextLong(40 * MIB), random.nextLong(1_000_000));
                    read.addAll(task);
                }
            }
            read.addAll(queue.unread());
            read.sort(Comparator.comparingLong(FilePart::fromByte));
            Map<DataFile, Long> ends = new HashMap<>();
            read.forEach(part ->
                    assertThat(ends.merge(part.file(), part.bytes(), Long::sum)).isEqualTo(part.toByte()));
            files.forEach(file -> assertThat(ends).containsEntry(file.file(), file.bytes()));
        }
    }

    @Test
    void aFastNodesTasksDoNotShrinkBelowWhatItReadsInAMoment() {
        FileQueue queue = queueOf(files(30), Use.SUMMARY);
        queue.shareAmong(NODES);
        for (String node : List.of("n1", "n2")) {
            List<FilePart> first = queue.take(node);
            queue.finished(node, first, 0, node.equals("n1") ? 40_000 : 1_000_000);
            assertThat(bytesOf(queue.take(node)) > bytesOf(first)).isEqualTo(node.equals("n1"));
        }
    }

    @Test
    void aStreamStartsSmallAndItsTasksGrowOnlyWhileTheyGiveFewRows() {
        FileQueue queue = queueOf(files(30), Use.STREAM);
        List<FilePart> first = queue.take("n0");
        assertThat(bytesOf(first)).isEqualTo(SIZES.leastBytes());
        queue.finished("n0", first, 0, 1_000);
        List<FilePart> second = queue.take("n0");
        assertThat(bytesOf(second)).isEqualTo(4 * SIZES.leastBytes());
        queue.finished("n0", second, 200 * MIB, 1_000);
        assertThat(bytesOf(queue.take("n0"))).isEqualTo(SIZES.leastBytes());
    }
}
