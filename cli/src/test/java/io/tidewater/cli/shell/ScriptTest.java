package io.tidewater.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'a;''b;'",
                "SELECT 1 AS \"a;b\"",
                "SELECT E'\\';'",
                "SELECT date'\\'",
                "SELECT $$;$$, $x$ $$; $x$, $1",
                "SELECT $é$a;b$é$ AS é$$",
                "SELECT 1 -- isn't; the end\n",
                "SELECT 1 -- isn't; the end\r",
                "SELECT /* ; /* ; */ ; */ 1"
            })
    void quotedSemicolonsEndNothing(String statement) {
        assertThat(Script.split(statement + "; SELECT 2").all()).containsExactly(statement, "SELECT 2");
    }

    @Test
    void blanksAndCommentsAreNoStatements() {
        assertThat(Script.split("; -- note\n SELECT 1;; /* end */ ").all()).containsExactly("SELECT 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 2", "SELECT 'open;", "/* open;", "SELECT $$;"})
    void unfinishedTextIsKept(String rest) {
        Script script = Script.split("SELECT 1; " + rest);
        assertThat(script.statements()).containsExactly("SELECT 1");
        assertThat(script.rest()).isEqualTo(rest);
    }
}
