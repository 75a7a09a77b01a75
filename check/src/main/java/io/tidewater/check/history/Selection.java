package io.tidewater.check.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a short read asks for.
 *
 * @param meters none for {@link Shape#SECONDS}
 * @param fromSecond only rows, or minutes, from this time on, counted from {@link Batch#ORIGIN}
 */
public record Selection(
        Shape shape, List<Long> meters, @Nullable Long fromSecond) {
    public enum Shape {
        /** The rows themselves. */
        ROWS,
        /** Their count, sum and maximum. */
        TOTAL,
        /** One of those with the latest time. */
        NEWEST,
        /** The meters' groups in a view. */
        GROUP,
        /** Their groups in a view by minute, from a recent time on. */
        MINUTES,
        /** Their rows from a recent time on, with other columns, so that a mirror need not hold the whole table. */
        WINDOW,
        /** The count, sum and maximum of those of their rows that a search finds. No mirror answers it. */
        MATCHES,
        /** The totals of all meters by second, from a recent time on, which a node may build on its last answer. */
        SECONDS;

        public boolean isRecent() {
            return this == MINUTES || this == WINDOW || this == SECONDS;
        }
    }

    /** The amounts of some rows, in brief. */
    public record Amounts(long rows, long sum, long most) {
        public static final Amounts NONE = new Amounts(0, 0, 0);

        public static Amounts of(long amount) {
            return new Amounts(1, amount, amount);
        }

        public Amounts plus(Amounts other) {
            return new Amounts(rows + other.rows, sum + other.sum, Math.max(most, other.most));
        }
    }
}
