package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.node.HeapBudget;
import java.util.List;

/**
 * Runs SQL on this node. Any thread may call, virtual ones too, and calls block. The time zone is UTC.
 *
 * <p>Every failure is a {@code TidewaterException}: INVALID_SQL with DuckDB's message, TOO_LARGE for a statement that
 * cannot fit in memory or spill space, OVERLOADED for one that did not fit beside others, UNAVAILABLE for one that was
 * lost with the engine and could not be run again, TIMEOUT at the deadline, or whatever an input or a function threw.
 */
public interface Engine {
    /**
     * The types of a statement.
     *
     * @param parameters {@code $1} first; one whose type nothing decides is TEXT
     */
    record Description(List<ResultColumn> parameters, List<ResultColumn> columns) {}

    /** Rows in memory or on disk, which statements can read any number of times until this is closed. */
    interface Spool extends AutoCloseable {
        /** Returns false, having added nothing, if there is no room. Nothing may be added once it has been read. */
        boolean add(ColumnBatch batch);

        BatchStream read();

        Input input();

        long rowCount();

        @Override
        void close();
    }

    /**
     * Binds one statement and returns its result, which is computed as it is read. Lists and files among the inputs must stay
     * valid until the result is closed. Streams that it has begun to read are closed with it.
     */
    BatchStream run(EngineStatement statement, Deadline deadline);

    /** Like {@link #run}, for a reader that may stop for as long as it likes. The rows wait as {@link OutputBuffer} says. */
    BatchStream runForClient(EngineStatement statement, Deadline deadline);

    /** Like {@link #runForClient}, but a result that could be one write comes only once it is whole, and its inputs hold no memory. */
    BatchStream runForWrite(EngineStatement statement, Deadline deadline);

    /** Binds a statement without running it. Its inputs are not read, and its parameters may be left out. */
    Description describe(EngineStatement statement, Deadline deadline);

    /** Reads a stream to its end and closes it. Small results stay in memory, and large ones spill to disk. */
    Spool materialize(BatchStream stream);

    /** An empty spool that takes no heap, for one thread to fill. */
    Spool newSpool(List<ResultColumn> columns);

    /** A stream's rows in the order of the bytes in their last column, as far as they are wanted. See {@link DiskSort}. */
    BatchStream sort(BatchStream unsorted, long wanted);

    /** Works toward deleting the spill files that there are now, even if statements spill without a pause. Call it until they are gone. */
    void retireSpillFiles();

    /** An empty one, which shares its room with all others on this node. */
    OutputBuffer newOutputBuffer(Deadline deadline);

    /** For what scans on this node hold in order to tell dead rows from live ones. */
    HeapBudget deadRowsBudget();
}
