package io.tidewater.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Level;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SurveyTest {
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    new Column(3, "meter_id", ColumnType.BIGINT, false),
                    new Column(4, "read_at", ColumnType.TIMESTAMP, true),
                    new Column(5, "kwh", ColumnType.decimal(9, 3), true)),
            5);
    private static final LoadOptions DEFAULTS = new LoadOptions(
            false, Level.REPLICATED, null, null, 0, null, null, null, Set.of(), List.of(), List.of("remarks"), false);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "meter_id,read_at,kwh\n1,2027-02-01T00:30:00,1234.5\n2,2027-02-13 15:00,\n",
                "\uFEFFMeter ID;Read At;KWH\r\n1;01.02.2027 00:30;1.234,5\r\n\r\n2;13.02.2027 15:00:00;N/A\r\n;;\r\n",
                "Readings, February\n\nmeter_id\tread_at\tkwh\t\n1\t01/02/2027 0:30\t1 234,50\t\n2\t13/02/2027 15:00\tNULL\t\n",
                "Export,,\nmeter_id,read_at,kwh\n\"1\",\"2/1/2027 12:30 AM\",\"1,234.500\"\nmeter_id,read_at,kwh\n 2 ,2/13/2027 3:00 PM,\n",
                "meter_id, Remarks, read_at, kwh\n1, \"a, b\", 2027-02-01 00:30, 1234.5\n2, c, 2027-02-13 15:00, \n",
                "sep=|\nmeter_id|read_at|kwh\r1|1-Feb-2027 00:30|1.2345E+03\r2|Feb 13, 2027 16:00 +01:00|-",
            })
    void filesAsPeopleSaveThemReadLikeACleanOne(String content) throws IOException {
        assertThat(read("rows.csv", content, DEFAULTS))
                .containsExactly("1 2027-02-01T00:30 1234.500", "2 2027-02-13T15:00 null");
    }

    @Test
    void jsonLinesMayLeaveOutAndReorderColumns() throws IOException {
        String content = "{\"kwh\": 1.234, \"meter_id\": 1}\n\n{\"Meter_ID\": \"2\", \"read_at\": \"13/02/2027\"}\n";

        assertThat(read("rows.jsonl", content, DEFAULTS)).containsExactly("1 null 1.234", "2 2027-02-13T00:00 null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            meter_id,read_at\\n1,01/01/2007\\n1,01/02/2007 | line 3, column read_at: '01/02/2007' could be 2007-02-01 or 2007-01-02
            meter_id;kwh\\n1;1.234                         | line 2, column kwh: '1.234' could be 1.234 or 1234
            meter_id,kwh\\n1,"1,234"                       | --decimal point or --decimal comma
            meter_id,kwh\\n1.234,1                         | line 2, column meter_id
            meter_id,read_at\\n1,13/01/2007\\n1,01/13/2007 | line 3, column read_at
            meter_id,read_at\\n1,01/02/07                  | line 2, column read_at: '01/02/07' is not a valid TIMESTAMP
            meter_id,kwh\\n1,2\\nTotal,2                   | line 3, column meter_id
            meter_id,kwh\\n1,2\\n,2                        | line 3, column meter_id: a value is required
            meter_id,kwh\\n1,2\\n1,2,5                     | line 3 has 3 fields
            meter_id,kwh\\n1,2\\n1                         | line 3 has 1 fields
            meter_id,kwh\\n1,"2\\n3,4                      | not valid CSV
            meter_id,volts\\n1,2                           | the table has no column 'volts'
            1,2027-02-01,3.5\\n2,2027-02-01,3.5            | add a header line
            """)
    void whatIsWrongOrAmbiguousIsNamed(String content, String message) {
        assertThatThrownBy(() -> read("rows.csv", content.replace("\\n", "\n"), DEFAULTS))
                .hasMessageContaining(message);
    }

    @Test
    void anOptionOrAnotherColumnSettlesAnAmbiguity() throws IOException {
        LoadOptions monthFirst = new LoadOptions(
                false,
                Level.REPLICATED,
                null,
                null,
                0,
                null,
                null,
                null,
                Set.of(Convention.MONTH_FIRST),
                List.of(),
                List.of(),
                false);

        assertThat(read("rows.csv", "meter_id;read_at;kwh\n1.234;01/02/2007;0,5", monthFirst))
                .containsExactly("1234 2007-01-02T00:00 0.500");
    }

    @Test
    void aRowFarDownALongFileSettlesOrSpoilsItsColumn() throws IOException {
        String top = "meter_id,read_at\n" + "1,01/02/2007\n".repeat(50_000);

        assertThat(read("rows.csv", top + "2,01/13/2007", DEFAULTS)).startsWith("1 2007-01-02T00:00 null");
        assertThatThrownBy(() -> read("rows.csv", top + "x,13/01/2007\n" + top + "y,", DEFAULTS))
                .hasMessageContaining("line 50002, column meter_id: 'x'");
        assertThatThrownBy(() -> read("rows.csv", top + ",13/01/2007", DEFAULTS))
                .hasMessageContaining("line 50002, column meter_id: a value is required");
    }

    @Test
    void aNewTableGetsTypesThatLoseNothing() throws IOException {
        Path file = Files.writeString(directory.resolve("new.csv"), """
                Title

                id,zip,kwh,ok,day,at,zoned,phone,long,none,note
                1,01234,1,yes,2027-01-05,2027-01-05 00:00,2027-01-05T10:00Z,+4912345678,12345678901234567890,,NA
                NA,12345,0.5,FALSE,5 Jan 2027,2027-01-05,2027-01-05T10:00+01,+4912345679,1,,x
                """);
        try (RecordReader records = RecordReader.open(file, DEFAULTS, null)) {
            assertThat(Survey.of(records, null, DEFAULTS, null, _ -> {}).findings(List.of()).readings().stream()
                            .map(reading -> reading.name() + " " + reading.type()))
                    .containsExactly(
                            "id BIGINT",
                            "zip TEXT",
                            "kwh DOUBLE",
                            "ok BOOLEAN",
                            "day DATE",
                            "at TIMESTAMP",
                            "zoned TIMESTAMPTZ",
                            "phone TEXT",
                            "long TEXT",
                            "none TEXT",
                            "note TEXT");
        }
    }

    @Test
    void aColumnOfJsonTakesTheWordsForNullThatAreNoJson() throws IOException {
        Schema schema = new Schema(
                1,
                List.of(
                        SCHEMA.columns().getFirst(),
                        new Column(4, "doc", ColumnType.TEXT, true, null, Column.Syntax.JSON)),
                4);

        assertThat(read("rows.csv", "meter_id,doc\n7,[1]\n2,\"\"\n9,NULL\n4,\\N\n5,null\n", DEFAULTS, schema, "-"))
                .containsExactly("7 [1]", "2 -", "9 -", "4 -", "5 null");
        assertThat(read("rows.jsonl", "{\"meter_id\": 1, \"doc\": \"NULL\"}", DEFAULTS, schema, "-"))
                .containsExactly("1 \"NULL\"");
    }

    private List<String> read(String name, String content, LoadOptions options) throws IOException {
        return read(name, content, options, SCHEMA, "null");
    }

    private List<String> read(String name, String content, LoadOptions options, Schema schema, String nullText)
            throws IOException {
        Path file = Files.writeString(directory.resolve(name), content);
        try (RecordReader first = RecordReader.open(file, options, schema);
                RecordReader second = RecordReader.open(file, options, schema)) {
            Survey.Findings findings =
                    Survey.of(first, schema, options, null, _ -> {}).findings(List.of());
            ColumnBatch batch = new Conversion(schema, findings.readings(), options).toBatch(second.nextChunk());
            return IntStream.range(0, batch.rowCount())
                    .mapToObj(row -> schema.columns().stream()
                            .map(column -> batch.indexOf(column.fieldId()))
                            .map(index -> Objects.toString(
                                    index < 0 ? null : batch.column(index).valueAt(row), nullText))
                            .collect(Collectors.joining(" ")))
                    .toList();
        }
    }
}
