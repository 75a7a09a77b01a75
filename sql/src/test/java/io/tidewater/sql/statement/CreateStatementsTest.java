package io.tidewater.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.sql.SqlDialect;
import org.junit.jupiter.api.Test;

class CreateStatementsTest {
    /** Release 0.4.0 stored such texts, when the comment named nothing. */
    @Test
    void aViewKeepsItsDialectThoughItsLastCommentWouldNameAnother() {
        assertThat(dialectOfCopy("SELECT n / 2 FROM t /* dialect: postgres */")).isEqualTo(SqlDialect.DUCKDB);
        assertThat(dialectOfCopy("SELECT n / 2 FROM t -- /* dialect: postgres */"))
                .isEqualTo(SqlDialect.DUCKDB);
        assertThat(dialectOfCopy(SqlDialect.POSTGRES.mark("SELECT n / 2 FROM t")))
                .isEqualTo(SqlDialect.POSTGRES);
    }

    private static SqlDialect dialectOfCopy(String select) {
        String statement = CreateStatements.view(ParsedCommand.ObjectKind.PLAIN_VIEW, "v", select);
        assertThat(statement).startsWith("CREATE VIEW v AS " + select);
        return SqlDialect.of(SqlDialect.trimmed(statement));
    }
}
