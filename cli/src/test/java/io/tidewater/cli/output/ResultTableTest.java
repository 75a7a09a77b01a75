package io.tidewater.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ResultTableTest {
    private static final String HEAD = "{\"columns\":[{\"name\":\"n\"},{\"name\":\"text\"}],\"rows\":[";

    private final StringWriter out = new StringWriter();

    @Test
    void keepsEveryDigitAndDisarmsControlCharacters() throws IOException {
        JsonNode rest = print(HEAD + "[12345678901234567890.10,\"a\\n\\u001b[2J\"],[null,[1.50]]],\"cut\":\"c\"}");
        assertThat(out.toString()).isEqualToNormalizingNewlines("""
                                      n  text
                -----------------------  ----------
                12345678901234567890.10  a\\n\\x1B[2J
                                   NULL  [1.50]
                """);
        assertThat(rest.toString()).contains("\"rows\":2", "\"cut\":\"c\"");
    }

    @Test
    void printsEveryRowOfALongResult() throws IOException {
        print(HEAD + "[1,\"x\"],".repeat(2_500) + "[2,\"y\"]]}");
        assertThat(out.toString().lines()).hasSize(2 + 2_501);
    }

    @Test
    void resultThatBreaksOffIsAnError() {
        assertThatThrownBy(() -> print(HEAD + "[1,\"x\"]")).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> print(HEAD + "[1,\"x\"]\n{\"error\":{}}")).isInstanceOf(IOException.class);
    }

    private JsonNode print(String answer) throws IOException {
        return ResultTable.print(new ByteArrayInputStream(answer.getBytes(UTF_8)), new PrintWriter(out));
    }
}
