package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SqlTypeTest {
    @Test
    void onlyLeavesAreRenamedWhateverTheNamesAndLabels() {
        String type = """
                STRUCT("INTERVAL" %1$s[2][], "a "", INTERVAL)" MAP(DECIMAL(9,2), TUPLE(%1$s, TIME WITH TIME ZONE)), \
                "e" ENUM('INTERVAL', 'it''s ("a", [b]')[], "u" UNION("k" %1$s))""";

        SqlType parsed = SqlType.parse(type.formatted("INTERVAL"));

        assertThat(parsed.names()).containsExactly("INTERVAL", "a \", INTERVAL)", "e", "u");
        assertThat(parsed.withLeaves(leaf -> leaf.equals("INTERVAL") ? "VARCHAR" : leaf))
                .hasToString(type.formatted("VARCHAR"));
    }
}
