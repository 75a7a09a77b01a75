package io.tidewater.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralsTest {
    @Test
    void onlyWhatWhereComparesWithBecomesAParameter() {
        assertThat(Literals.extract(
                        "SELECT 1, \"a = 2\" FROM t2 WHERE k IN (-7,'it''s') AND ts BETWEEN DATE '2026-01-01' AND $1 AND x > 1.5 ORDER BY 1, 2 LIMIT 3",
                        List.of("given")))
                .isEqualTo(new Literals(
                        "SELECT 1, \"a = 2\" FROM t2 WHERE k IN ($2,$3) AND ts BETWEEN $4::DATE AND $1 AND x > 1.5 ORDER BY 1, 2 LIMIT 3",
                        List.of("given", -7L, "it's", "2026-01-01")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k = 1 -- = 2",
                "k = /* = 2 */ 1",
                "k = E'\\' = 2'",
                "k = $$ = 2 $$",
                "k = 1 AND j = $1",
                "k = 1 AND j = ?",
                "k = 'open",
                "k = -1::BOOLEAN",
                "atan2(-0 ::DOUBLE, x) < y",
                "k !=-5",
                "k = 1e3",
                "k = 1_000",
                "k = 12345678901234567890"
            })
    void anythingUnusualStaysAsItIs(String condition) {
        String sql = "SELECT * FROM t WHERE " + condition;
        assertThat(Literals.extract(sql, List.of())).isEqualTo(new Literals(sql, List.of()));
    }
}
