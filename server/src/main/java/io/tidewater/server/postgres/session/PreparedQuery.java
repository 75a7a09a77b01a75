package io.tidewater.server.postgres.session;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.types.BindParameters;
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

    private @Nullable Boolean hasFixedColumns;

    public PreparedQuery(Statement statement, List<Integer> declaredOids) {
        this.statement = statement;
        this.declaredOids = switch (statement) {
            case Statement.Read(Statement.Sql sql) -> Dialect.withTypesOfCasts(sql.text(), declaredOids);
            case Statement.Change change ->
                Dialect.withTypesOfCasts(change.sql().text(), declaredOids);
            default -> declaredOids;
        };
    }

    /** Whether no parameter can decide a column's type or scale, as the places of {@code round} do. One after the outermost WHERE cannot. */
    boolean hasFixedColumns() {
        if (hasFixedColumns == null) {
            hasFixedColumns = !(statement instanceof Statement.Read(Statement.Sql sql)) || !mayBeShaped(sql.text());
        }
        return hasFixedColumns;
    }

    private static boolean mayBeShaped(String sql) {
        int depth = 0;
        boolean onlyChoosesRows = false;
        boolean isLabel = false;
        for (Lexeme lexeme : sql.contains("$") ? Lexer.all(sql) : List.<Lexeme>of()) {
            depth += lexeme.is("(") ? 1 : lexeme.is(")") ? -1 : 0;
            if (depth == 0 && !isLabel && (lexeme.is("where") || lexeme.is("limit"))) {
                onlyChoosesRows = true;
            } else if (depth == 0 && (lexeme.is("union") || lexeme.is("intersect") || lexeme.is("except"))) {
                onlyChoosesRows = false;
            } else if (lexeme.kind() == Lexeme.Kind.PARAMETER && !onlyChoosesRows) {
                return true;
            }
            isLabel = lexeme.is("as") || lexeme.is(".");
        }
        return false;
    }

    RowEncoder encoder(List<ResultColumn> columns, List<Boolean> formats) {
        boolean hasScales = columns.stream().anyMatch(column -> column.carrier().kind() == ColumnType.Kind.DECIMAL);
        return new RowEncoder(columns, formats, hasScales && hasFixedColumns());
    }

    public int declaredOid(int index) {
        return index < declaredOids.size() ? declaredOids.get(index) : BindParameters.UNSPECIFIED;
    }
}
