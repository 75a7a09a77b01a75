package io.tidewater.spi.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each edit's rows are a number in place of positions, and merging concatenates them. */
class EditLogTest implements EditLog.Folder, EditLog.Pages {
    private static final int COUNT = 10_000;

    private final Map<StoredObject, EditLog> pages = new HashMap<>();
    private final EditLog log = grown();
    private int pagesRead;

    private EditLog grown() {
        EditLog grown = EditLog.EMPTY;
        for (int number = 1; number <= COUNT; number++) {
            Deletion rows = new Deletion(0, List.of(), "", List.of(number), number);
            grown = grown.with(
                    new Edit(number, number, 1, List.of((long) number), 1, List.of(rows), AddedRows.NONE, null, null),
                    this);
            assertThat(grown.removed().count()).isLessThanOrEqualTo(32);
        }
        return grown;
    }

    @Override
    public StoredObject write(EditLog page) {
        StoredObject stored = new StoredObject("page" + pages.size(), 0, 0);
        pages.put(stored, page);
        return stored;
    }

    @Override
    public List<Deletion> merge(List<Deletion> removed) {
        return List.of(new Deletion(
                0, List.of(), "", numbersIn(removed), removed.getLast().lastTime()));
    }

    @Override
    public EditLog read(StoredObject page) {
        pagesRead++;
        return pages.get(page);
    }

    private static List<Integer> numbersIn(List<Deletion> removed) {
        return removed.stream().flatMap(part -> part.fieldIds().stream()).toList();
    }

    @Test
    void anyRangeOfEditsTakesFewSetsAndPages() {
        assertThat(numbersIn(log.removedBetween(0, COUNT, this))).hasSize(COUNT);
        assertThat(pagesRead).as("for a fresh cut").isZero();
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            int after = random.nextInt(COUNT);
            int through = after + random.nextInt(COUNT - after + 1);
            pagesRead = 0;
            List<Deletion> removed = log.removedBetween(after, through, this);

            assertThat(numbersIn(removed))
                    .isEqualTo(IntStream.rangeClosed(after + 1, through).boxed().toList());
            assertThat(removed).hasSizeLessThan(64);
            assertThat(pagesRead).isLessThanOrEqualTo(8);
        }
    }

    @Test
    void everyEditAndObjectIsFound() {
        for (int position = 0; position <= COUNT; position += position < 20 || position > COUNT - 120 ? 1 : 97) {
            long[] reached = {position};
            assertThat(log.countWhile(edit -> edit.liesWithin(reached, 1), COUNT, this))
                    .isEqualTo(position);
            assertThat(log.find(edit -> edit.id() == reached[0], this)
                            .map(Edit::number)
                            .orElse(0))
                    .isEqualTo(position);
        }
        Set<StoredObject> found = new HashSet<>();
        log.forEachObject(this, found::add);
        assertThat(found).isEqualTo(pages.keySet());
    }
}
