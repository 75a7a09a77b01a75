package io.tidewater.server.postgres.session;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.types.RowEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement, with the types that the client has given for it or been told. */
public final class PreparedQuery {
    final Statement statement;
    final List<Integer> declaredOids;

    @Nullable
    List<Integer> parameterOids;

    /** Of the cluster's state, before the parameters' types were last found. */
    long version;

    /** A client that has been told the columns once may read every later result by them. */
    @Nullable
    List<ResultColumn> promised;

    public PreparedQuery(Statement statement, List<Integer> declaredOids) {
        this.statement = statement;
        this.declaredOids = switch (statement) {
            case Statement.Read(Statement.Sql sql) -> Dialect.withTypesOfCasts(sql.text(), declaredOids);
            case Statement.Change change ->
                Dialect.withTypesOfCasts(change.sql().text(), declaredOids);
            default -> declaredOids;
        };
    }

    /** A decimal parameter brings its own scale, which a column may inherit. */
    RowEncoder encoder(List<ResultColumn> columns, List<Boolean> formats) {
        List<Integer> oids = parameterOids == null ? declaredOids : parameterOids;
        return new RowEncoder(columns, formats, !oids.contains(PostgresType.NUMERIC.oid()));
    }

    public int declaredOid(int index) {
        return index < declaredOids.size() ? declaredOids.get(index) : BindParameters.UNSPECIFIED;
    }
}
