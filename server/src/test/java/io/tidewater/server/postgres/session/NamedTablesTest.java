package io.tidewater.server.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamedTablesTest {
    /** Rows that are only accepted are in no cut, so a read would miss them, and an edit would rank before them. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            COPY t TO 's3://bucket/out/'           | true
            COPY t FROM 's3://bucket/in/'          | true
            INSERT INTO t SELECT * FROM others     | true
            UPDATE t SET n = 1                     | true
            INSERT INTO t VALUES (1)               | false
            SELECT t FROM others                   | false
            """)
    void aStatementWaitsForTheConnectionsRowsInTheTablesThatItReadsOrEdits(String sql, boolean waits) {
        assertThat(NamedTables.namesToAwait(sql).contains("t")).isEqualTo(waits);
    }
}
