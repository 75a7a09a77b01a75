package io.tidewater.scan.coordinator;

import io.tidewater.core.Rendezvous;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The files that a scan has yet to read, in a queue for each node, and the size of each task. It does no I/O and reads no clock.
 * Any thread may call.
 *
 * <p>A large scan ends when its slowest node does. So its queues are levelled at the start, tasks shrink as a queue runs out, and
 * a node that has finished helps the others. Each part has only one helper, always the same, whose cache then serves the next scan.
 */
final class FileQueue {
    private static final int MAX_TASK_PARTS = 256;
    private static final int PARTS_PER_SHARE = 32;
    private static final int TASKS_PER_QUEUE = 4;

    /** The coordinator merges every node's results, and a byte of those costs it about this many bytes of files. */
    private static final int RESULT_WEIGHT = 4;

    /** Half of what is held back in memory. */
    private static final long STREAMED_RESULT_BYTES = 8 << 20;

    private static final int MAX_GROWTH = 4;

    /** DuckDB runs a shorter task on one thread, however many the node has. */
    private static final double BRIEF_TASK_MICROS = 80_000;

    /** What a scan does with its files. */
    enum Use {
        /** Reads a few pages of each. */
        LOOKUP,
        /** Passes rows on as it finds them. The reader may want the first ones soon, and no others. */
        STREAM,
        /** Gives a result for each task once it has read all its rows. */
        SUMMARY,
        /** The same, and nodes keep the result of each part, so parts are never cut or joined. */
        ROLLUP
    }

    /** Bounds on the bytes of files in one task, other than a lookup, and how many tasks a node runs at once. */
    record Sizes(long leastBytes, long mostBytes, int atOnce) {}

    private record Queued(FilePart part, @Nullable String helper) {}

    private static final class Backlog {
        final Deque<Queued> parts = new ArrayDeque<>();
        final String node;
        long bytes;

        /** What the node reads in a brief task, going by its last one. */
        long briefBytes;

        Backlog(String node) {
            this.node = node;
        }

        void add(Queued queued) {
            parts.add(queued);
            bytes += queued.part().bytes();
        }
    }

    private final Use use;
    private final Sizes sizes;
    private final Map<String, Backlog> backlogs = new HashMap<>();
    private final Set<String> failedNodes = new HashSet<>();
    private final List<FilePart> failed = new ArrayList<>();
    private boolean shared;

    /** What the last result says about the next task. For a stream it is the size, and otherwise a least size. */
    private long advisedBytes;

    FileQueue(Map<String, List<FilePart>> homes, Use use, Sizes sizes) {
        this.use = use;
        this.sizes = sizes;
        this.advisedBytes = sizes.leastBytes();
        homes.forEach((node, parts) -> parts.forEach(part -> backlogOf(node).add(new Queued(part, null))));
    }

    /** Levels the queues among these nodes, and lets them help one another. Large files are cut into parts. */
    synchronized void shareAmong(Collection<String> readers) {
        if (readers.isEmpty()) {
            return;
        }
        long shareBytes =
                backlogs.values().stream().mapToLong(backlog -> backlog.bytes).sum() / readers.size();
        // A power of two, so that a table which has grown a little is cut at the same places.
        long partBytes = Long.highestOneBit(Math.max(2 * sizes.leastBytes(), shareBytes / PARTS_PER_SHARE));
        Map<String, Backlog> homes = Map.copyOf(backlogs);
        backlogs.clear();
        readers.forEach(this::backlogOf);
        List<FilePart> excess = new ArrayList<>();
        homes.forEach((home, backlog) -> {
            for (FilePart part : cut(backlog, partBytes)) {
                if (backlogOf(home).bytes + part.bytes() / 2 <= shareBytes) {
                    add(part, home, readers);
                } else {
                    excess.add(part);
                }
            }
        });
        excess.sort(Comparator.comparing(FileQueue::nameOf));
        for (FilePart part : excess) {
            List<String> roomy = readers.stream()
                    .filter(node -> backlogOf(node).bytes <= shareBytes)
                    .toList();
            add(part, Rendezvous.first(roomy, nameOf(part)).orElseThrow(), readers);
        }
        shared = true;
    }

    private static List<FilePart> cut(Backlog backlog, long partBytes) {
        List<FilePart> parts = new ArrayList<>();
        for (Queued queued : backlog.parts) {
            FilePart rest = queued.part();
            for (; rest.bytes() > partBytes * 3 / 2; rest = rest.after(partBytes)) {
                parts.add(rest.first(partBytes));
            }
            parts.add(rest);
        }
        return parts;
    }

    private void add(FilePart part, String node, Collection<String> readers) {
        List<String> others =
                readers.stream().filter(other -> !other.equals(node)).toList();
        backlogOf(node)
                .add(new Queued(part, Rendezvous.first(others, nameOf(part)).orElse(null)));
    }

    private static String nameOf(FilePart part) {
        return part.fromByte() == 0 ? part.file().key() : part.file().key() + "@" + part.fromByte();
    }

    int tasksAtOnce() {
        return sizes.atOnce();
    }

    synchronized Set<String> nodes() {
        return Set.copyOf(backlogs.keySet());
    }

    synchronized boolean mayHaveMoreFor(String node) {
        return shared || isBusy(node);
    }

    /** Whether the node has parts of its own waiting. */
    synchronized boolean isBusy(String node) {
        return backlogs.containsKey(node) && !backlogOf(node).parts.isEmpty() && !failedNodes.contains(node);
    }

    /** The parts of the node's next task. None means that it has no further one. */
    synchronized List<FilePart> take(String node) {
        Backlog own = backlogs.get(node);
        if (own == null || failedNodes.contains(node)) {
            return List.of();
        }
        if (own.parts.isEmpty() && shared) {
            takeOver(node, own);
        }
        long roomBytes = taskBytes(own);
        boolean cuts = use == Use.STREAM || (use == Use.SUMMARY && shared);
        List<FilePart> task = new ArrayList<>();
        while (!own.parts.isEmpty() && task.size() < MAX_TASK_PARTS && roomBytes > 0) {
            Queued next = own.parts.removeFirst();
            FilePart part = next.part();
            if (cuts && part.bytes() > roomBytes + sizes.leastBytes()) {
                own.parts.addFirst(new Queued(part.after(roomBytes), next.helper()));
                part = part.first(roomBytes);
            } else if (!task.isEmpty() && part.bytes() > roomBytes) {
                own.parts.addFirst(next);
                break;
            }
            own.bytes -= part.bytes();
            roomBytes -= use == Use.LOOKUP ? 0 : part.bytes();
            if (use != Use.ROLLUP && !task.isEmpty() && task.getLast().isFollowedBy(part)) {
                part = new FilePart(part.file(), task.removeLast().fromByte(), part.toByte());
            }
            task.add(part);
        }
        return task;
    }

    private long taskBytes(Backlog own) {
        long evenBytes = shared ? Math.max(own.briefBytes, own.bytes / (2L * sizes.atOnce())) : sizes.mostBytes();
        return switch (use) {
            case LOOKUP -> Long.MAX_VALUE / 2;
            case STREAM -> bounded(Math.min(advisedBytes, evenBytes));
            case SUMMARY, ROLLUP -> bounded(Math.max(advisedBytes, evenBytes));
        };
    }

    private long bounded(long bytes) {
        return Math.min(sizes.mostBytes(), Math.max(sizes.leastBytes(), bytes));
    }

    /** Moves parts from the ends of the longest queues that have any for this helper. Their node may take them back. */
    private void takeOver(String helper, Backlog own) {
        List<Backlog> longestFirst = backlogs.values().stream()
                .filter(backlog -> backlog.bytes > 0)
                .sorted(Comparator.comparingLong(backlog -> -backlog.bytes))
                .toList();
        for (Backlog other : longestFirst) {
            long wantedBytes = Math.max(advisedBytes, other.bytes / TASKS_PER_QUEUE);
            Iterator<Queued> fromEnd = other.parts.descendingIterator();
            while (fromEnd.hasNext() && own.bytes < Math.min(wantedBytes, other.bytes)) {
                Queued queued = fromEnd.next();
                if (helper.equals(queued.helper())) {
                    fromEnd.remove();
                    other.bytes -= queued.part().bytes();
                    own.add(new Queued(queued.part(), other.node));
                }
            }
        }
    }

    /** @param micros how long the node took to read the files */
    synchronized void finished(String node, List<FilePart> task, long resultBytes, long micros) {
        long readBytes = task.stream().mapToLong(FilePart::bytes).sum();
        if (readBytes > 0) {
            backlogOf(node).briefBytes = (long) (readBytes * BRIEF_TASK_MICROS / (micros + 1));
        }
        if (use == Use.STREAM && readBytes > 0) {
            double growth = Math.min(MAX_GROWTH, (double) STREAMED_RESULT_BYTES / (resultBytes + 1));
            advisedBytes = bounded(
                    growth < 1 ? (long) (readBytes * growth) : Math.max(advisedBytes, (long) (readBytes * growth)));
        } else if (readBytes > 0) {
            advisedBytes = bounded(resultBytes * RESULT_WEIGHT * backlogs.size());
        }
    }

    /** The node gets no further task. */
    synchronized void failed(String node, List<FilePart> task) {
        failedNodes.add(node);
        failed.addAll(task);
    }

    /** The parts of failed tasks, and those that no task has taken. */
    synchronized List<FilePart> unread() {
        List<FilePart> unread = new ArrayList<>(failed);
        backlogs.values().forEach(backlog -> backlog.parts.forEach(queued -> unread.add(queued.part())));
        return unread;
    }

    private Backlog backlogOf(String node) {
        return backlogs.computeIfAbsent(node, Backlog::new);
    }
}
