package io.tidewater.spi.sql;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryRequest;
import java.util.List;

/** Runs statements with this node as coordinator. Calls block, so make them from a virtual thread. */
public interface SqlService {
    /** The types of a statement's parameters and result. */
    record Description(List<ResultColumn> parameters, List<ResultColumn> columns) {}

    QueryResult execute(QueryRequest request, Access access);

    /** Finds a statement's types without running it. */
    Description describe(String sql, Access access);
}
