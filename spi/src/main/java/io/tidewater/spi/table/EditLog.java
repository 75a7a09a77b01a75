package io.tidewater.spi.table;

import io.tidewater.core.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All edits of one table. The latest lie here, and earlier ones in <em>runs</em>, which fold as the digits of a counter carry. A run has the
 * rows that its edits removed, merged into a few sets, and names a page with its parts. So the size of this record, and the number of sets
 * between any two edits, grow only with the logarithm of their count. Pages and sets never change, and stay as long as the table does.
 *
 * @param runs oldest first
 * @param recent oldest first. It has the last edit, if there is one
 */
@Since(Edit.LEVEL)
public record EditLog(List<Run> runs, List<Edit> recent) {
    public static final EditLog EMPTY = new EditLog(List.of(), List.of());

    /** This many edits make a run, and this many runs one of the next level. */
    private static final int FAN_IN = 8;

    /** A search or a sweep asks for so many pages at once. */
    private static final int PAGES_AT_ONCE = 64;

    /** Edits of a table with thousands of partitions are folded sooner, since every version of the catalog repeats the recent ones. */
    private static final int MAX_RECENT_BYTES = 16 << 10;

    /**
     * The edits after the run before it, up to and including {@code last}.
     *
     * @param hasImports whether one of them has {@linkplain Edit#imported imported} files
     * @param ranks the {@link AddedSteps} of their rows in the last log, if the table has a primary key. They are kept as positions are
     * @param otherRanks likewise in the other logs, if any of the rows {@linkplain AddedRanks floats}
     */
    public record Run(
            int last,
            int level,
            List<Deletion> removed,
            StoredObject page,
            boolean hasImports,
            @Nullable DeletedPositions ranks,
            @Since(AddedRanks.LEVEL) @Nullable DeletedPositions otherRanks) {}

    /** Reads the page of a run: its parts, as a log of their own. It may block. */
    public interface Pages {
        EditLog read(StoredObject page);

        /** In their order. */
        default List<EditLog> readAll(List<StoredObject> pages) {
            return pages.stream().map(this::read).toList();
        }
    }

    /** Makes the objects of a new run. Calls may block. */
    public interface Folder {
        StoredObject write(EditLog page);

        /** The same rows in as few sets as is worth it. */
        List<Deletion> merge(List<Deletion> removed);

        /** See {@link Run#ranks}. */
        default @Nullable DeletedPositions ranksOf(EditLog page) {
            return null;
        }

        /** See {@link Run#otherRanks}. */
        default @Nullable DeletedPositions otherRanksOf(EditLog page) {
            return null;
        }
    }

    public int count() {
        return !recent.isEmpty() ? recent.getLast().number() : runs.isEmpty() ? 0 : runs.getLast().last;
    }

    public boolean hasAddedRows() {
        return added().through() > 0;
    }

    public AddedRows added() {
        return recent.isEmpty() ? AddedRows.NONE : recent.getLast().added();
    }

    /** The log with one more edit, whose number must be the next. */
    public EditLog with(Edit edit, Folder folder) {
        if (edit.number() != count() + 1) {
            throw new IllegalArgumentException("Edit %s does not follow edit %s".formatted(edit.number(), count()));
        }
        if (recent.size() < FAN_IN
                && recent.stream().mapToInt(Edit::inlineBytes).sum() < MAX_RECENT_BYTES) {
            return new EditLog(
                    runs, Stream.concat(recent.stream(), Stream.of(edit)).toList());
        }
        List<Run> folded = new ArrayList<>(runs);
        folded.add(new EditLog(List.of(), recent).asRun(1, folder));
        while (folded.size() >= FAN_IN && folded.get(folded.size() - FAN_IN).level == folded.getLast().level) {
            List<Run> last = folded.subList(folded.size() - FAN_IN, folded.size());
            Run run = new EditLog(List.copyOf(last), List.of()).asRun(last.getFirst().level + 1, folder);
            last.clear();
            folded.add(run);
        }
        return new EditLog(List.copyOf(folded), List.of(edit));
    }

    private Run asRun(int level, Folder folder) {
        boolean hasImports =
                runs.stream().anyMatch(Run::hasImports) || recent.stream().anyMatch(edit -> edit.imported() != null);
        return new Run(
                count(),
                level,
                folder.merge(removed().toList()),
                folder.write(this),
                hasImports,
                folder.ranksOf(this),
                folder.otherRanksOf(this));
    }

    /** What the edits after the given one have imported. It reads only the pages that have some. */
    public Stream<DeletedPositions> importedAfter(int after, Pages pages) {
        return Stream.concat(
                runs.stream()
                        .filter(run -> run.hasImports && run.last > after)
                        .flatMap(run -> pages.read(run.page).importedAfter(after, pages)),
                recent.stream()
                        .filter(edit -> edit.number() > after)
                        .flatMap(edit -> Stream.ofNullable(edit.imported())));
    }

    /** The rows that all its edits removed. It needs no page. */
    public Stream<Deletion> removed() {
        return Stream.concat(runs.stream().map(Run::removed), recent.stream().map(Edit::removed))
                .flatMap(List::stream);
    }

    private Stream<DeletedPositions> ranks() {
        return runs.stream()
                .flatMap(run -> Stream.concat(Stream.ofNullable(run.ranks), Stream.ofNullable(run.otherRanks)));
    }

    /** The objects that a read with all its edits may need. */
    public Stream<StoredObject> objectsOfFreshReads() {
        return Stream.concat(
                removed().flatMap(part -> part.object().stream()),
                ranks().flatMap(ranks -> Stream.ofNullable(ranks.object())));
    }

    /** The rows that the edits in {@code (after, through]} removed. Those that are conditions come in the order of their edits. */
    public List<Deletion> removedBetween(int after, int through, Pages pages) {
        List<Deletion> found = new ArrayList<>();
        collect(0, after, through, pages, found);
        return found;
    }

    private void collect(int start, int after, int through, Pages pages, List<Deletion> found) {
        int before = start;
        for (Run run : runs) {
            if (after <= before && run.last <= through) {
                found.addAll(run.removed);
            } else if (Math.max(after, before) < Math.min(through, run.last)) {
                pages.read(run.page).collect(before, after, through, pages, found);
            }
            before = run.last;
        }
        recent.stream()
                .filter(edit -> after < edit.number() && edit.number() <= through)
                .forEach(edit -> found.addAll(edit.removed()));
    }

    /** The number must be from 1 to the count. */
    public Edit get(int number, Pages pages) {
        for (Run run : runs) {
            if (number <= run.last) {
                return pages.read(run.page).get(number, pages);
            }
        }
        return recent.get(number - recent.getFirst().number());
    }

    /** Whether {@link #get} needs no page for it. */
    public boolean isRecent(int number) {
        return !recent.isEmpty() && recent.getFirst().number() <= number && number <= count();
    }

    /** How many edits from the first on pass a test, up to a limit. No edit may pass that follows one which fails. It looks at the latest first. */
    public int countWhile(Predicate<Edit> test, int limit, Pages pages) {
        int passed = 0;
        int failed = limit + 1;
        for (int step = 1; failed - passed > 1; step = (int) Math.min(2L * step, limit)) {
            int number = passed == 0 ? Math.max(1, failed - step) : (passed + failed) >>> 1;
            if (test.test(get(number, pages))) {
                passed = number;
            } else {
                failed = number;
            }
        }
        return passed;
    }

    /** An edit that passes a test. It may read all pages, and begins with the latest. */
    public Optional<Edit> find(Predicate<Edit> test, Pages pages) {
        return withPages(pages)
                .flatMap(part -> part.recent.stream())
                .filter(test)
                .findFirst();
    }

    /** Gives every object that it needs, some more than once. It reads all pages. */
    public void forEachObject(Pages pages, Consumer<StoredObject> action) {
        withPages(pages).forEach(part -> {
            part.objectsOfFreshReads().forEach(action);
            part.recent.forEach(edit -> Optional.ofNullable(edit.imported())
                    .map(DeletedPositions::object)
                    .ifPresent(action));
            part.runs.forEach(run -> action.accept(run.page));
        });
    }

    /** This and all its pages, which are read several at a time as the stream gets to them. */
    private Stream<EditLog> withPages(Pages pages) {
        List<StoredObject> unread = new ArrayList<>();
        return Stream.iterate(List.of(this), parts -> !parts.isEmpty(), parts -> {
                    parts.forEach(part -> part.runs.forEach(run -> unread.add(run.page)));
                    List<StoredObject> latest =
                            unread.subList(Math.max(0, unread.size() - PAGES_AT_ONCE), unread.size());
                    List<StoredObject> next = List.copyOf(latest);
                    latest.clear();
                    return pages.readAll(next);
                })
                .flatMap(List::stream);
    }

    /** No row that it has removed or added has a later value in the time column. Empty if there is no such row. */
    public OptionalLong lastTime() {
        return LongStream.concat(
                        removed().mapToLong(Deletion::lastTime),
                        LongStream.of(added().lastTime()).filter(_ -> hasAddedRows()))
                .max();
    }
}
