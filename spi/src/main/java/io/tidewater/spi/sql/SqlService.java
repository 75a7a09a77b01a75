package io.tidewater.spi.sql;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs statements with this node as coordinator. Calls block, so make them from a virtual thread. */
public interface SqlService {
    /** Ends the error in {@code system.queries} of a statement that may have taken effect all the same. */
    String OUTCOME_UNKNOWN = " (outcome unknown)";

    /** The names of the histograms: for reads that a mirror or a batch has answered, and for all other statements. */
    String SHORT_READ_SECONDS = "query_seconds{path=\"short\"}";

    String QUERY_SECONDS = "query_seconds{path=\"general\"}";

    /** The types of a statement's parameters and result. */
    record Description(List<ResultColumn> parameters, List<ResultColumn> columns) {}

    /** What an INSERT would write, and the cut at which it has read. */
    record Insertion(TableDefinition table, ColumnBatch rows, Token cut, Copied copied) {}

    /**
     * What inserted rows rest on.
     *
     * @param sources the tables that were read, as they were before
     * @param own the cut at which the rows' own table was read, if that has a primary key
     */
    record Copied(List<TableDefinition> sources, @Nullable Cut own) {
        public static final Copied NOTHING = new Copied(List.of(), null);

        /** For a caller that has asked for earlier rows, and so means to write them back. */
        public Copied onPurpose() {
            return new Copied(sources, null);
        }

        /** It keeps the earlier reading of each table. */
        public Copied andThen(Copied later) {
            Stream<TableDefinition> others = later.sources.stream()
                    .filter(table -> sources.stream().noneMatch(known -> known.id() == table.id()));
            return new Copied(Stream.concat(sources.stream(), others).toList(), own == null ? later.own : own);
        }
    }

    /** The DELETEs of one transaction, which commit as one edit. One thread uses it, and closes it. */
    interface HeldEdits extends AutoCloseable {
        /** Finds a statement's rows, at the request's {@code at} cut if it has one, and gives its count. Empty if the table had other columns then. */
        OptionalLong add(QueryRequest statement, Access access, CompletableFuture<?> cancel);

        /** Null until one has found a row. */
        @Nullable
        TableDefinition table();

        /** How many of them have found a row. */
        int count();

        void keepFirst(int count);

        /** Empty, and without effect, if another statement has meanwhile changed rows that these have read, or the table's name or columns. */
        Optional<Token> commit(Access access, Deadline deadline, CompletableFuture<?> cancel);

        @Override
        void close();
    }

    /** It needs feature level 7. */
    HeldEdits holdEdits();

    default SqlResult execute(QueryRequest request, Access access) {
        return execute(request, access, new CompletableFuture<>());
    }

    /** The statement is cancelled when {@code cancel} completes, even while this call still blocks. */
    SqlResult execute(QueryRequest request, Access access, CompletableFuture<?> cancel);

    /**
     * Runs the statement on one of these threads, and there gives its result to {@code reader}, which must close it. It keeps no
     * thread during a long wait for new rows, for a cut or for its write.
     *
     * @param memory covers the request, and the caller closes it
     * @param abandoned ends a read. Any other statement is carried out, since it may be half done
     */
    <T> CompletableFuture<T> submit(
            QueryRequest request,
            Access access,
            RequestMemory memory,
            CompletableFuture<?> abandoned,
            Executor threads,
            Function<SqlResult, T> reader);

    /** Computes an INSERT's rows, and leaves it to the caller to write them. */
    Insertion evaluate(QueryRequest insert, Access access, CompletableFuture<?> cancel);

    /** Writes such rows, unless that could bring back what an ERASE or an edit has taken since they were read. It is then empty. */
    Optional<WriteAck> writeCopies(
            TableDefinition table,
            ColumnBatch rows,
            Copied copied,
            QueryRequest commit,
            Access access,
            CompletableFuture<?> cancel);

    /** Finds a statement's types without running it. The tables that it reads have the columns of its {@code at} cut, if it has one. */
    Description describe(QueryRequest request, Access access);

    /**
     * The types that the statement's {@linkplain Untyped#MARK marked} strings meet, in the order in which PostgreSQL comes to them.
     * Empty if the statement does not bind, or its plan is too large.
     *
     * @param request its tables have the columns of its {@code at} cut, if it has one. Any parameters that it lacks are NULL
     */
    Optional<List<MetType>> findTypes(QueryRequest request, List<Untyped> untyped, Access access);
}
