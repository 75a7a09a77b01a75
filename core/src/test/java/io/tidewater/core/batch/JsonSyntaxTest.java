package io.tidewater.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonSyntaxTest {
    private static final ObjectMapper PARSER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final String SAMPLE =
            " {\"a long name, é\": [-0.5e+10, 0, 12, true, false, null, {}, [], [[1E2]]], \"\": \"x\\n\\u00e9\\\"y\"}\n";

    @Test
    void itTakesWhatAParserTakes() {
        Random random = new Random(1);
        String alphabet = "{}[]\",:\\ \t\n-+.0019eEutrfalsn/xé\u001f";
        int taken = 0;
        for (int round = 0; round < 50_000; round++) {
            StringBuilder text = new StringBuilder(round % 4 == 0 ? "0" : SAMPLE);
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length() + 1);
                String added = random.nextBoolean() ? "" : "" + alphabet.charAt(random.nextInt(alphabet.length()));
                text.replace(at, at + random.nextInt(2), added);
            }
            boolean isValid = isValid(text.toString(), Column.Syntax.JSON);
            assertThat(isValid).as("%s", text).isEqualTo(parses(text.toString()));
            taken += isValid ? 1 : 0;
        }
        assertThat(taken).isBetween(10_000, 40_000);
    }

    @Test
    void itRefusesWhatAReaderCouldNotTake() {
        assertThat(List.of("\"\\ud83c\\udf0a\"", "[".repeat(500) + "]".repeat(500), "\"\\u0000\"", "1e1000"))
                .allMatch(text -> isValid(text, Column.Syntax.JSON));
        assertThat(List.of("\"\\ud83c\"", "\"\\udf0a\\ud83c\"", "[".repeat(501) + "]".repeat(501), "NaN"))
                .noneMatch(text -> isValid(text, Column.Syntax.JSON));
        assertThat(List.of("\"\\u0000\"", "1e1000")).noneMatch(text -> isValid(text, Column.Syntax.JSONB));
    }

    @Test
    void aBatchIsRefusedByItsRow() {
        Schema schema =
                new Schema(1, List.of(new Column(3, "doc", ColumnType.TEXT, true, null, Column.Syntax.JSON)), 3);
        BatchBuilder rows = new BatchBuilder(schema);
        for (String value : new String[] {SAMPLE, null, "[1", "]"}) {
            rows.column(0).add(value);
        }
        assertThatThrownBy(() -> BatchCheck.verify(rows.build(), schema))
                .hasMessageStartingWith("Row 3, column doc: the text is not valid JSON")
                .hasMessageEndingWith("at byte 3");
    }

    @Test
    void aBuilderSpellsNestedValues() {
        BatchBuilder rows = new BatchBuilder(
                new Schema(1, List.of(new Column(3, "doc", ColumnType.TEXT, true, null, Column.Syntax.JSON)), 3));
        assertThatThrownBy(() -> rows.addRow(List.of(Double.NaN))).hasMessageContaining("not valid JSON");
        assertThatThrownBy(() -> rows.addRow(List.of("\ud83c"))).hasMessageContaining("half of a surrogate pair");

        ColumnBatch batch =
                rows.addRow(Map.of("a", List.of(1, "b"))).addRow("[1.50]").build();

        assertThat(batch.rowCount()).isEqualTo(2);
        assertThat(batch.column(0).textAt(0)).isEqualTo("{\"a\":[1,\"b\"]}");
        assertThat(batch.column(0).textAt(1)).isEqualTo("[1.50]");
    }

    /** What lies after the text must not count. */
    private static boolean isValid(String text, Column.Syntax syntax) {
        byte[] bytes = (text + "\"]1").getBytes(UTF_8);
        return new JsonSyntax(syntax).faultIn(bytes, bytes.length - 3) == null;
    }

    private static boolean parses(String text) {
        try {
            return !PARSER.readTree(text).isMissingNode();
        } catch (IOException _) {
            return false;
        }
    }
}
