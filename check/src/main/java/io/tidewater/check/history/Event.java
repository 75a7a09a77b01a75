package io.tidewater.check.history;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One thing that happened in a run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
    /** A request with its answer. */
    sealed interface Exchange extends Event {
        Call call();
    }

    /** A query of the main table, which may carry a token or a cut. */
    interface Bounded {
        Call call();

        @Nullable
        Receipt after();

        @Nullable
        Cut at();
    }

    /** Why a batch was sent, which decides what answers are proper. */
    enum Purpose {
        /** Every earlier batch of the producer is known to be replicated. */
        IN_ORDER,
        /** The batch before is only accepted, and may be lost by now. */
        PIPELINED,
        /** An attempt that a status call has fenced, arriving late. */
        FENCED,
        /** Other rows under a sequence that is used. */
        IMPOSTOR
    }

    /** The way by which a read gets its rows. */
    enum Source {
        TABLE,
        VIEW,
        /** The marked rows, through the search index. */
        SEARCH,
        /** The marked rows, by their time. */
        TIME,
        /** The rows of the batch in {@link Read#after}, by its ID. */
        KEY;

        public boolean isMarkedOnly() {
            return this == SEARCH || this == TIME;
        }
    }

    /**
     * @param reached the level that the answer named, also if it was an error with the outcome {@code written}
     * @param heard false if the producer went on as though the answer had been lost
     */
    record Write(
            Call call,
            Batch batch,
            Purpose purpose,
            AckLevel asked,
            long generation,
            long timeoutMillis,
            @Nullable AckLevel reached,
            @Nullable Receipt receipt,
            boolean duplicate,
            boolean heard)
            implements Exchange {
        public boolean reaches(AckLevel level) {
            return reached != null && reached.atLeast(level);
        }
    }

    /** @param written the level of a {@code written} answer, and null for {@code not_written} */
    record Status(
            Call call,
            Batch batch,
            long generation,
            @Nullable AckLevel written,
            long nextSequence,
            long nextGeneration) implements Exchange {}

    record Wait(Call call, Receipt receipt, String stage) implements Exchange {}

    /** A token for every partition, and the positions that a watermark or an earlier read gave for it. */
    record Cut(int era, String token, long[] positions) {}

    /**
     * @param behind the partitions that the answer admitted to be stale
     * @param digests by partition, for those that had rows
     */
    record Read(
            Call call,
            Source source,
            @Nullable Receipt after,
            @Nullable Cut at,
            boolean staleOk,
            Set<Integer> behind,
            Map<Integer, Digest> digests)
            implements Exchange, Bounded {}

    /**
     * A short read, by key or of a view's group.
     *
     * @param cut the positions of the cut that came with the answer
     * @param lines how many rows the answer had, which a history of format 3 does not say
     */
    record Lookup(
            Call call,
            Selection selection,
            @Nullable Receipt after,
            @Nullable Cut at,
            long @Nullable [] cut,
            Selection.Amounts found,
            @Nullable Integer lines)
            implements Exchange, Bounded {}

    /**
     * A read of the rows after a cut.
     *
     * @param follow the stage that it waits for and reads up to. Its {@code since} is then the cut of the one before
     * @param since null for a follower's first
     * @param cut the positions of the cut that came with the answer
     */
    record Increment(
            Call call,
            Source source,
            @Nullable AckLevel follow,
            @Nullable Cut since,
            @Nullable Cut at,
            long @Nullable [] cut,
            Map<Integer, Digest> digests)
            implements Exchange {}

    /** By how much some of a node's counters have risen since they were last read. */
    record Counted(String node, Map<String, Long> rises) implements Event {
        public static final String MIRRORED = "short_reads_total";
        public static final String BY_TRIP = "trip_reads_total";
    }

    /** @param stages each one's positions by partition, with {@link #UNPROVED} for null */
    record Watermarks(Call call, Map<String, long[]> stages) implements Exchange {
        public static final long UNPROVED = -1;
    }

    /**
     * The batches that follow those of the era's earlier listings, in order.
     *
     * @param complete false if more were left for the next listing
     */
    record Listing(Call call, List<Placed> batches, boolean complete) implements Exchange {}

    /**
     * A statement about one of the side tables, passing views or spare columns. Its name is in
     * {@code table}.
     */
    record Definition(Call call, Verb verb, String table) implements Exchange {
        public static final String COLUMN_PREFIX = "spare_";

        public enum Verb {
            CREATE,
            ALTER,
            DROP,
            SELECT
        }

        public boolean foundNothing() {
            return call.failedWith(Call.NOT_FOUND)
                    || (table.startsWith(COLUMN_PREFIX) && call.failedWith("INVALID_SQL"));
        }
    }

    /** A durable write to the table that has a retention. */
    record RecentWrite(Call call) implements Exchange {}

    /**
     * One query of that table and its view.
     *
     * @param replay whether it was at an earlier result's cut
     * @param owed that result, or else the acknowledged rows that were still too young to go when the answer came
     */
    record RecentRead(Call call, boolean replay, Span owed, Span table, Span view) implements Exchange {}

    /**
     * The same query with {@code since}.
     *
     * @param owed the acknowledged rows after that cut
     * @param firstNumber that of the first row after it, acknowledged or not
     * @param mayHaveExpired whether that row was old enough to go when the answer came
     */
    record RecentIncrement(Call call, Span owed, long firstNumber, boolean mayHaveExpired, Span table, Span view)
            implements Exchange {}

    /**
     * A statement that gives a name or takes one away. After one that fails, its tables are used no more.
     *
     * @param column null if it is about the table
     * @param newName for a rename
     */
    record Naming(
            Call call,
            Change change,
            String table,
            @Nullable String column,
            @Nullable String newName) implements Exchange {
        public enum Change {
            CREATE,
            RENAME,
            DROP,
            /** Of the table that was last dropped under the name. */
            UNDROP
        }
    }

    /** A replicated write of a value that no other write has, by names that may mean nothing. */
    record NamedWrite(Call call, String table, String column, long value, long position) implements Exchange {}

    /** The same request again, after its table or columns have changed. */
    record Resend(Call call, long value, boolean duplicate, long position) implements Exchange {}

    /** All the values in a column. */
    record NamedRead(Call call, String table, String column, List<Long> values) implements Exchange {}

    /** @param key its ID, or empty if it could not be made */
    record KeyUse(Call call, Action action, String key) implements Exchange {
        public enum Action {
            CREATE,
            REVOKE,
            /** A read that the key has the right to. */
            READ,
            /** A read of another table. */
            TRESPASS
        }
    }

    /** A statement that gives a table its retention. After one that fails, the table is used no more. */
    record Retention(Call call, String table, int days) implements Exchange {
        public static final int FOR_EVER = Integer.MAX_VALUE;
    }

    /** A durable write of one numbered row to such a table. */
    record AgedWrite(Call call, String table, long number, int ageDays) implements Exchange {}

    /** @param only the one number that was looked up, if so */
    record AgedRead(
            Call call,
            String table,
            boolean ofView,
            @Nullable Long only,
            List<Long> numbers) implements Exchange {}

    /** @param level the one asked for, which is at least replicated */
    record GaugeWrite(Call call, String table, Gauge gauge, AckLevel level) implements Exchange {}

    /**
     * @param owed a row that the answer must have
     * @param acrossRestore whether its token or cut is from an earlier era
     */
    record GaugeRead(
            Call call, String table, Path path, @Nullable Gauge owed, boolean acrossRestore, List<Found> rows)
            implements Exchange {
        public enum Path {
            /** By key, with the row's token. */
            LOOKUP,
            /** The same in a shape that no short path takes. */
            TOKEN,
            SCAN,
            /** A scan with {@code stale_ok}. */
            STALE,
            VIEW,
            SEARCH,
            FOLLOW,
            /** At a watermark's token. */
            WATERMARK,
            /** At a cut that had the row. */
            CUT,
            /** At an earlier cut and the row's token. */
            CUT_AND_TOKEN;

            /** Whether it owes an acknowledged row only if the answer's cut covers it. */
            public boolean mayLag() {
                return this == STALE || this == FOLLOW || this == WATERMARK;
            }
        }

        /** @param values those that are not null, as they came */
        public record Found(Gauge gauge, List<String> values) {}
    }

    /** A write of {@link ObservedRead#ofBatch}, which is repeated until it is replicated. {@code position} is its last row's. */
    record KeyedWrite(Call call, String table, int batch, int partition, long position) implements Exchange {}

    /** A DELETE of one feeder's rows. No write is in doubt meanwhile, and if it is left in doubt itself, the table is used no more. */
    record KeyedDelete(Call call, String table, int feeder, long rows, boolean isRepeat) implements Exchange {}

    /** An ERASE of one meter's rows, on the same terms. */
    record KeyedErase(Call call, String table, int meter, long rows) implements Exchange {}

    /**
     * A read of that table. Every write that its cut can have was acknowledged before it.
     *
     * @param subject the meter or feeder, if its form names one
     * @param since given if it reads changes
     * @param cut the positions of the cut that came with the answer
     * @param erasesAfterCut how many ERASEs have come since {@code at} was given, unless the read asked to do without their rows
     * @param erasesAfterSince the same for {@code since}
     * @param acrossRestore whether {@code at} is from an earlier era
     * @param hash see {@link ObservedRead#hashOf}
     */
    record KeyedRead(
            Call call,
            String table,
            Form form,
            int subject,
            long @Nullable [] since,
            long @Nullable [] at,
            long @Nullable [] cut,
            int deletesBeforeSince,
            int deletesBeforeCut,
            int erasesAfterCut,
            int erasesAfterSince,
            boolean acrossRestore,
            int lines,
            long hash)
            implements Exchange {
        public enum Form {
            TABLE,
            METER,
            FEEDER,
            VIEW,
            SEARCH
        }
    }

    /** The status call by which a holder got a producer ID. */
    record Opened(Call call, String producer, long generation) implements Exchange {}

    /** A holder's replicated write of a row that no other has. */
    record HeldWrite(Call call, String producer, long number) implements Exchange {}

    /**
     * A holder's status call, about the sequence and generation of its own row.
     *
     * @param lasting whether a {@code not_written} must outlast a restore
     */
    record HeldStatus(
            Call call,
            String producer,
            long number,
            boolean written,
            @JsonAlias("namesIncarnation") boolean lasting) implements Exchange {}

    /** The rows of all who have held the ID. */
    record HeldRead(Call call, String producer, List<Long> numbers) implements Exchange {}

    /** A call that prepares a trial, of which only the error is judged. */
    record Step(Call call, String what) implements Exchange {}

    /**
     * A write of new rows to a trial's table. No read of that table overlaps a change, or follows one that is in doubt.
     *
     * @param rows as the table's reads must give them
     * @param outdated whether it was built for columns that have changed since
     */
    record TrialWrite(Call call, String table, List<String> rows, boolean outdated) implements Exchange {}

    /**
     * A DELETE or ERASE on that table.
     *
     * @param selected what a SELECT with its condition gave just before
     */
    record Removal(Call call, String table, boolean erases, String condition, List<String> selected, long count)
            implements Exchange {}

    /**
     * An UPDATE or REPLACE WHERE on that table.
     *
     * @param old what a SELECT with its condition gave just before, and likewise its new {@code rows}
     */
    record Rewrite(Call call, String table, String sql, List<String> old, List<String> rows, long count)
            implements Exchange {}

    /** @param behind whether the answer admitted that some partitions are stale */
    record TrialRead(Call call, String table, boolean behind, List<String> rows) implements Exchange {}

    /** A read of a table that takes no more writes. These never overlap. */
    record FadingRead(Call call, String table, List<String> rows) implements Exchange {}

    /** A read of a view's changes, beside the rows that the view had at the two cuts. */
    record ViewChanges(
            Call call, String select, List<String> before, List<String> after, List<String> taken, List<String> added)
            implements Exchange {}

    /**
     * A use of a token in a cluster that was restored from a backup.
     *
     * @param undone whether the token comes after a statement that the backup lacks
     */
    record RestoredUse(Call call, String statement, String use, boolean undone) implements Exchange {}

    /** A second cluster, started empty on the bucket of the running one, began to serve. */
    record Usurped(String node) implements Event {}

    /** The first event. */
    record Began(int format, int partitions, String command) implements Event {
        public static final int FORMAT = 7;
    }

    /** @param abrupt whether it may make a leader fail or cut one off, which excuses the loss of accepted rows */
    record Fault(String name, String detail, boolean abrupt) implements Event {
        /** Whether it is an operator's routine change to the node that {@code detail} names. */
        public boolean planned() {
            return name.startsWith("restart") || name.equals("drain") || name.equals("replace");
        }
    }

    /** The faults have been undone, at {@code healedMicros}, and the cluster has since shown progress. */
    record Recovered(long healedMicros) implements Event {}

    /** Every voter's disk is gone, and no other counts any more. This ends an era, and no exchange spans it. */
    record AllDisksLost() implements Event {}

    /** Something that had to happen did not happen in time. */
    record Stalled(String waitingFor) implements Event {}

    /** A process ended by itself. */
    record Exited(String process, String logTail) implements Event {}

    /** The last event: the producers have had their time to settle every write. */
    record Finished() implements Event {}
}
