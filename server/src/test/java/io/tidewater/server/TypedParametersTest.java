package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A parameter that comes with its type has that type, on the native port and over HTTP. */
class TypedParametersTest extends ClientFixture {

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @Test
    void aFloatsZeroKeepsItsSign() {
        for (String type : List.of("DOUBLE", "REAL")) {
            for (String zero : List.of("-0.0", "-0", "-0e0", "0.0", "0")) {
                assertThat(post("SELECT signbit($1)", "{'type': '%s', 'value': %s}".formatted(type, zero)))
                        .as("%s %s", type, zero)
                        .isEqualTo("[[%s]]", zero.startsWith("-"));
            }
        }
        String exact = "{'type': 'INTEGER', 'value': -0}, {'type': 'DECIMAL(2,1)', 'value': -0.0}, -0";
        assertThat(post("SELECT concat_ws(' ', $1, $2, $3)", exact)).isEqualTo("[[\"0 0.0 0\"]]");
    }

    @Test
    void aJavaValueHasTheTypeOfItsClassAloneAndInAList() {
        Map.of(
                        LocalDate.parse("2027-01-05"),
                        "DATE 2027-01-05",
                        LocalTime.parse("09:30"),
                        "TIME 09:30:00",
                        LocalDateTime.parse("1969-12-31T23:59:59.999999999"),
                        "TIMESTAMP 1969-12-31 23:59:59.999999",
                        OffsetDateTime.parse("2027-01-05T10:00+02:00"),
                        "TIMESTAMP WITH TIME ZONE 2027-01-05 08:00:00+00",
                        new UUID(-1, 2),
                        "VARCHAR ffffffff-ffff-ffff-0000-000000000002",
                        new BigDecimal("1.50"),
                        "DECIMAL(3,2) 1.50",
                        new byte[] {'a'},
                        "BLOB a",
                        0.1,
                        "DOUBLE 0.1")
                .forEach((value, shown) -> assertThat(rows(
                                "SELECT typeof($1) || ' ' || $1, typeof($2[2]) || ' ' || $2[2]",
                                value,
                                Arrays.asList(null, value)))
                        .isEqualTo("[[%s, %<s]]".formatted(shown)));
        assertThat(rows(
                        "SELECT count(*) FROM range(9) r(n) WHERE n = ANY($1) OR n IN $2",
                        new long[] {1, 2},
                        List.of()))
                .isEqualTo("[[2]]");
        assertThatThrownBy(() -> rows("SELECT $1", new BigDecimal("0." + "1".repeat(39))))
                .hasMessageContaining("38 digits");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BIGINT        | 7                           | BIGINT 7
            bigint        | "9007199254740993"          | BIGINT 9007199254740993
            REAL          | 0.1                         | FLOAT 0.1
            DOUBLE        | 7                           | DOUBLE 7.0
            DOUBLE        | "-inf"                      | DOUBLE -inf
            DECIMAL       | "1.50"                      | DECIMAL(3,2) 1.50
            DECIMAL(9, 2) | 1.5                         | DECIMAL(9,2) 1.50
            TEXT          | "2027-01-05 10:00 PM"       | VARCHAR 2027-01-05 10:00 PM
            TIMESTAMP     | "2027-01-05T10:00:00+02:00" | TIMESTAMP 2027-01-05 08:00:00
            TIME          | "09:30"                     | TIME 09:30:00
            BOOLEAN       | true                        | BOOLEAN true
            DATE          | null                        | DATE
            """)
    void aJsonValueHasTheTypeThatItNames(String type, String value, String shown) {
        String params = "{'type': '%1$s', 'value': %2$s}, {'type': '%1$s[]', 'value': [%2$s]}".formatted(type, value);

        assertThat(post("SELECT concat_ws(' ', typeof($1), $1), concat_ws(' ', typeof($2[1]), $2[1])", params))
                .isEqualTo("[[\"%s\",\"%<s\"]]".formatted(shown));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'DATE', 'value': '2027-01-05T10:00'",
                "'DATE', 'value': 20270105",
                "'TIMESTAMP', 'value': '2027-01-05 10:00 PM'",
                "'TIME', 'value': '25:00'",
                "'INTEGER', 'value': 2.5",
                "'INTEGER', 'value': 3000000000",
                "'DOUBLE', 'value': true",
                "'DOUBLE', 'value': 1e400",
                "'DECIMAL(9,2)', 'value': '1.005'",
                "'DECIMAL', 'value': '1e999999999'",
                "'DECIMAL', 'value': 1.2345678901234567890123e22",
                "'UUID', 'value': '1-1-1-1-1'",
                "'TEXT', 'value': 7",
                "'DATE[]', 'value': '2027-01-05'",
                "'DATE', 'value': ['2027-01-05']",
                "'TEXT) FROM x --', 'value': 'a'"
            })
    void aValueThatIsNotOfItsTypeIsRefused(String typed) {
        assertThat(post("SELECT $1", "{'type': %s}".formatted(typed))).contains("INVALID_REQUEST", "Parameter $1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            unnest($1::DOUBLE[])                 | [5.551115123125783e-17, 1e16]                    | [[5.551115123125783E-17],[1.0E16]]
            unnest($1)                           | [5.551115123125783e-17, 12345678.9]              | [[5.551115123125783E-17],[1.23456789E7]]
            unnest(CAST($1 AS DOUBLE[]))         | [0.00000123456789012345, 100000000000000000000]  | [[1.23456789012345E-6],[1.0E20]]
            unnest($1::BIGINT[])                 | [9007199254740993, 1e0]                          | [[9007199254740993],[1]]
            unnest($1::TEXT[])                   | [1.5, 2, true]                                   | [["1.5"],["2"],["true"]]
            unnest($1)                           | [0.00000123456789012345, 100000000000000000000]  | No DECIMAL holds
            typeof($1), typeof($2)               | 1E2, 1.50                                        | [["DOUBLE","DECIMAL(3,2)"]]
            """)
    void plainNumbersKeepTheirDigits(String items, String params, String answer) {
        assertThat(post("SELECT " + items, params)).contains(answer);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            typeof($1), 1500 // $1, 3000000 * $1 ; DECIMAL  ; 1000      ; 1000::DECIMAL(4,0)
            typeof(1::TINYINT + $1)              ; INTEGER  ; 1         ; 1::INTEGER
            2 NOT IN $1, 1 IN $1                 ; BIGINT[] ; [1, null] ; [1::BIGINT, NULL]
            typeof($1), NULL::BIGINT NOT IN $1   ; BIGINT[] ; []        ; [1::BIGINT][1:0]
            [x + 1 FOR x IN $1]                  ; BIGINT[] ; []        ; [1::BIGINT][1:0]
            [x + i FOR x, i IN $1]               ; BIGINT[] ; [1, 2]    ; [1::BIGINT, 2]
            7 IN $1 || [7]                       ; BIGINT[] ; [1]       ; [1::BIGINT]
            typeof($1), 7 IN $1                  ; BIGINT[] ; null      ; CAST(NULL AS BIGINT[])
            """)
    void aTypedValueActsAsItsLiteral(String items, String type, String value, String literal) {
        assertThat(post("SELECT " + items, "{'type': '%s', 'value': %s}".formatted(type, value)))
                .startsWith("[[")
                .isEqualTo(post("SELECT " + items.replace("$1", literal), ""));
    }

    @Test
    void anInsertStoresTheDigitsOfAFloatAsAWriteDoes() {
        rows("CREATE TABLE digits (d DECIMAL(38,10))");
        for (String source : List.of("VALUES ($1)", "VALUES ($1), (abs($1))", "SELECT $1")) {
            for (double value : List.of(1e16, 1.234567891e22, 1.23456789e-7)) {
                rows("INSERT INTO digits " + source, value);
                rows("INSERT INTO digits " + source.replace("$1", Double.toString(value)));
            }
        }
        assertThat(rows("SELECT d::TEXT FROM digits GROUP BY d ORDER BY d"))
                .isEqualTo("[[0.0000001235], [10000000000000000.0000000000], [12345678910000000000000.0000000000]]");
    }

    @Test
    void typedValuesAreAnsweredByMirrorsAndTrips() {
        UUID id = new UUID(1, 2);
        Instant now = Instant.now();
        rows("CREATE TABLE quick (id UUID, note TEXT, n BIGINT, ts TIMESTAMP) WITH (key = 'id', time = 'ts')");
        rows("INSERT INTO quick VALUES ($1, 'a', 5, $2)", id, now);
        String lookup = "SELECT n FROM quick WHERE id = $1 AND ts >= $2";
        Map.of(lookup, "short_reads_total", "(" + lookup + ")", "trip_reads_total")
                .forEach((sql, metric) -> {
                    for (Object time : List.of(
                            now,
                            LocalDateTime.ofInstant(now, ZoneOffset.UTC),
                            LocalDate.ofInstant(now, ZoneOffset.UTC))) {
                        readUntilCounted(metric, () -> rows(sql, id, time));
                    }
                    readUntilCounted(metric, () -> rows(sql.replace("= $1", "= ANY($1)"), List.of(id, id), now));
                    String params = "{'type': 'UUID', 'value': '%s'}, {'type': 'TIMESTAMPTZ', 'value': '%s'}"
                            .formatted(id, now);
                    readUntilCounted(metric, () -> post(sql, params));
                    readUntilCounted(
                            metric,
                            () -> post(
                                    sql.replace("WHERE", "WHERE note = $3 AND n = $4 AND"),
                                    params + ", {'type': 'TEXT', 'value': 'a'}, {'type': 'BIGINT', 'value': 5}"));
                });
    }

    private static void readUntilCounted(String metric, Supplier<String> read) {
        long before = counted(metric);
        InProcessCluster.eventually(() -> {
            IntStream.range(0, 20).forEach(_ -> assertThat(read.get()).isEqualTo("[[5]]"));
            return counted(metric) >= before + 10;
        });
    }

    private static long counted(String metric) {
        return IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, metric))
                .sum();
    }

    /** The rows, or the error. The parameters are JSON with single quotes. */
    private static String post(String sql, String params) {
        String body = "{\"sql\": \"%s\", \"params\": [%s]}".formatted(sql, params.replace('\'', '"'));
        var answer = cluster.send(cluster.request(0, "/v1/sql").POST(HttpRequest.BodyPublishers.ofString(body)));
        return answer.status() == 200 ? answer.text().replaceAll("(?s).*\"rows\":(.*),\"cut\".*", "$1") : answer.text();
    }
}
