package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Level;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.server.format.TextValues;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load keeps every row and value, or says where it cannot. A case without columns makes its table, ¶ ends a line, and ↵ is a line break in a value. */
class FaithfulLoadTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ,name,v¶0,a,1¶1,b,2                          |                  |             | a,1¶b,2
            ,name,v¶0,a,1¶,name,v¶0,b,2                  |                  |             | a,1¶b,2
            ,v¶0,1.5¶1,2.5                               |                  |             | 1.5¶2.5
            "","name","v"¶"1",NA,1¶"2","NA",NA           |                  |             | null,1¶NA,null
            ,v¶4,1¶9,2                                   |                  | unnamed     | 1¶2
            n,s¶1,""¶"",                                 | n INT, s TEXT    | keep        | 1,¶null,null
            s¶""¶-¶x                                     |                  |             | ¶-¶x
            s¶a¶¶b                                       |                  | keep        | a¶null¶b
            a,b¶1,2¶,¶3,4                                |                  | skip        | 1,2¶3,4
            a,b¶1,2¶¶3,4¶,¶,                             |                  |             | 1,2¶3,4
            a, "b"¶1, " x, y"                            |                  |             | 1, x, y
            a,b¶x,y¶\uFEFFa,b¶z,w                        |                  |             | x,y¶z,w
            Sales, north¶a,b,c¶x,y,1                     |                  |             | x,y,1
            From,north¶To,south¶a,b¶x,y                  |                  | line3       | x,y
            ip,v¶192.168.100.200,1.250¶10.20.30.140,2    |                  |             | 192.168.100.200,1.25¶10.20.30.140,2.0
            ip,v¶172.116.100.200,1.250                   |                  |             | 172.116.100.200,1.25
            phone,land¶612 345 678,NO                    |                  |             | 612 345 678,NO
            part,land¶12E3,+49¶45,+1                     |                  |             | 12E3,+49¶45,+1
            v,w¶12E3,+49¶1e-1,-3                         |                  |             | 12000.0,49.0¶0.1,-3.0
            v;w¶1.234.567;1¶0,5;2                        |                  |             | 1234567.0,1¶0.5,2
            v,w¶0.12345678901234567891,0.10000000000000001 |                |             | 0.12345678901234567891,0.1
            shift¶2027-03-01 08:00-12:00                 |                  |             | 2027-03-01 08:00-12:00
            t¶2027-03-01 08:00-05:00                     | t TIMESTAMP      | offsets     | 2027-03-01T13:00:00
            t¶2027-03-01 08:00:00-05:00                  | t TIMESTAMP      |             | 2027-03-01T13:00:00
            signed¶"Paris, 5 January 2027"               |                  |             | Paris, 5 January 2027
            d¶03.04.2027                                 | d DATE           |             | 2027-04-03
            d¶03.04.2027                                 | d DATE           | month-first | 2027-03-04
            d¶03.04.2027¶03.14.2027                      | d DATE           |             | 2027-03-04¶2027-03-14
            a,b¶x,2¶y,3¶Total,5                          |                  | footer0     | x,2¶y,3¶Total,5
            a,b¶1,2¶2,3¶,¶Total,5¶As of May¶,            |                  | footer2     | 1,2¶2,3
            a,b¶x,1¶Total,1                              | a TEXT, b INT    | footer1     | x,1
            id,s¶1,a¶2,b¶3,                              |                  |             | 1,a¶2,b¶3,null
            s,v¶level,2¶total station,7                  |                  |             | level,2¶total station,7
            n,note¶1,¶2,¶4,fused                         |                  |             | 1,null¶2,null¶4,fused
            v¶1¶2¶2.5                                    |                  |             | 1.0¶2.0¶2.5
            n\ts¶1\t"hum¶2\t5"¶4\t"a" b                  |                  | literal     | 1,"hum¶2,5"¶4,"a" b
            n\ts¶1\t"hum¶2\t5"                           |                  | enclosing   | `1,hum↵2\t5`
            n\ts¶1\t"two¶lines"                          |                  |             | `1,two↵lines`
            n,s¶1,"Elm St¶Leeds, UK"                     |                  |             | `1,Elm St↵Leeds, UK`
            v,w¶"(1,234.50)",17.75-¶２．５,1             |                  |             | -1234.5,-17.75¶2.5,1.0
            v,w¶(3),4-                                   | v INT, w INT     |             | -3,-4
            note,grade¶(1),2-¶2,3                        |                  |             | (1),2-¶2,3
            v¶(17.75)¶3.5¶(2)                            |                  |             | -17.75¶3.5¶-2.0
            error,version¶(0.05),1.2-¶(0.10),2.0-        |                  |             | (0.05),1.2-¶(0.10),2.0-
            v¶1¶2¶4¶8¶16¶32¶64¶128¶256¶512¶1024          |                  |             | 1¶2¶4¶8¶16¶32¶64¶128¶256¶512¶1024
            at,v¶08:00,1¶09:00,1¶10:00,1¶11:00,3         |                  |             | 08:00,1¶09:00,1¶10:00,1¶11:00,3
            n,shop,v¶7,Shell,40¶8,Total,38¶9,BP,41       |                  |             | 7,Shell,40¶8,Total,38¶9,BP,41
            a,b¶Total,5¶x,2¶y,3¶Draft,                   |                  | totals      | Total,5¶x,2¶y,3¶Draft,null
            n,s¶1,Up¶2,It¶3,Total Recall¶4,Us            |                  |             | 1,Up¶2,It¶3,Total Recall¶4,Us
            s,n¶BP,1¶Q8,1¶Total,2¶BP,3¶Total,1¶Total,4¶Q8,2 |               |             | BP,1¶Q8,1¶Total,2¶BP,3¶Total,1¶Total,4¶Q8,2
            n,s¶1,"Flat 4¶12, Rue Haute"                 |                  |             | `1,Flat 4↵12, Rue Haute`
            s,t¶Bo,"Hi¶well, yes¶no, sir"                |                  |             | `Bo,Hi↵well, yes↵no, sir`
            e¶(0.25)¶nan¶(0.31)                          |                  |             | (0.25)¶nan¶(0.31)
            e,f¶0.25-,(０.25)¶-inf,(0.5)                 |                  |             | 0.25-,(０.25)¶-inf,(0.5)
            s,t¶e,"{¶ ""a"": 1,¶ ""b"": 2,¶ ""c"": 3¶}"  |                  |             | `e,{↵ "a": 1,↵ "b": 2,↵ "c": 3↵}`
            n,t¶1,"[¶ 1,¶ 2,¶ 3¶]"                       |                  |             | `1,[↵ 1,↵ 2,↵ 3↵]`
            s\tt¶e\t"{¶\t""a"": 1¶}"                     |                  |             | `e,{↵\t"a": 1↵}`
            s,t¶Bo,"Acme¶Elm St,¶Leeds,¶LS1 4"           |                  |             | `Bo,Acme↵Elm St,↵Leeds,↵LS1 4`
            t,s¶"Acme,¶Elm St,¶Leeds",Bo                 |                  |             | `Acme,↵Elm St,↵Leeds,Bo`
            s,t,u¶Bo,"Elm St, 4¶Salem, OR 97301",x       |                  |             | `Bo,Elm St, 4↵Salem, OR 97301,x`
            kind,v¶total,2¶net,1¶total,4                 |                  | footer0     | total,2¶net,1¶total,4
            n,fn¶1,min¶2,max¶3,abs¶4,sum¶5,any           |                  |             | 1,min¶2,max¶3,abs¶4,sum¶5,any
            a,b¶x,1¶Total,1¶y,4¶Total,4                  |                  | totals      | x,1¶Total,1¶y,4¶Total,4
            v,fn¶4,sum¶9,sum¶2,sum¶7,sum                 |                  |             | 4,sum¶9,sum¶2,sum¶7,sum
            v,s¶4.1,Urea¶92.0,Iron¶210.0,Total lipids    |                  |             | 4.1,Urea¶92.0,Iron¶210.0,Total lipids
            s,t¶Shell,UK¶Total,France                    |                  |             | Shell,UK¶Total,France
            t,n¶"Hi Bob,¶see you at 5",1                 |                  |             | `Hi Bob,↵see you at 5,1`
            n,s¶1,"Flat B¶2, Rue Haute"¶2,x              |                  |             | `1,Flat B↵2, Rue Haute¶2,x`
            s,v¶a,10¶b,20¶c,30¶d,20¶e,30¶f,50¶g,5        |                  |             | a,10¶b,20¶c,30¶d,20¶e,30¶f,50¶g,5
            v¶1001¶233¶1234¶7¶80¶41¶3                    |                  |             | 1001¶233¶1234¶7¶80¶41¶3
            s,t¶Bo,"Thanks¶Regards,"¶Al,"¶Hi,¶"          |                  |             | `Bo,Thanks↵Regards,¶Al,↵Hi,↵`
            s,v¶a,9.99¶b,19.99¶c,29.99¶d,4.5             |                  |             | a,9.99¶b,19.99¶c,29.99¶d,4.5
            v¶-nan¶0e-400                                | v DOUBLE         |             | NaN¶0.0
            """)
    void csvIsReadAsItIsMeant(String content, @Nullable String columns, @Nullable String option, String rows)
            throws IOException {
        assertThat(load(write("rows.csv", content), columns, option).replace('\n', '↵'))
                .isEqualTo(rows);
    }

    /** A stated limit: each file could be meant otherwise, but has the same bytes as one that is meant as it is read. */
    @Test
    void lastRowsOfNullsArePaddingAndSerialDatesAreNumbers() throws IOException {
        assertThat(load(write("nulls.csv", "a,b¶1,2¶,"), null, null)).isEqualTo("1,2");
        assertThat(load(write("serial.csv", "day,b¶46392,2"), null, null)).isEqualTo("46392,2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,b¶1,2¶a,b,c¶3,4,5            | a INT, b INT, c INT | lines 1 and 3 look like headers
            a,b¶x,y¶a,b,c¶p,q,r¶s,t,u      |                     | lines 1 and 3 look like headers
            a¶1¶a,b¶2,3¶4,5                | a INT, b INT        | lines 1 and 3 look like headers
            a,b¶x,y¶b,a¶y,x                | a TEXT, b TEXT      | lines 1 and 3 look like headers
            x,y¶a,b¶z,w                    | a TEXT, b TEXT      | line 1 could be a row
            1,2¶a,b,c¶3,4,5                | a INT, b INT, c INT | line 1 could be a row
            x¶a¶y                          | a TEXT              | line 1 could be a row
            remark¶oil; gas¶hot; dry       |                     | could be line 1 or line 2
            Sales, north¶a,b¶x,1¶y,2       |                     | could be line 1 or line 2
            a,,¶x,y,z¶p,q,r                |                     | could be line 1 or line 2
            a,,b¶x,y,z                     |                     | line 2: column 2 has the value 'y' but no name
            ,v¶0,1¶5,2                     |                     | line 3: column 1 has the value '5' but no name
            a,b¶1,2¶,¶3,4                  |                     | line 3 could be a row without values
            a,b¶x,y¶-,-                    |                     | line 3 could be a row without values
            a,b¶x,y¶"",                    |                     | line 3 could be a row without values
            a¶1¶¶2                         |                     | line 3 could be a row without values
            ip¶192.168.100.200             | ip BIGINT           | line 2, column ip: '192.168.100.200' could be an address
            t¶2027-03-01 08:00-12:00       | t TIMESTAMPTZ       | line 2, column t: '2027-03-01 08:00-12:00' could be a range
            ids,v¶"3,4",1.250              |                     | line 2, column v: '1.250' could be
            a,b¶x,2¶y,3¶Total,5            |                     | line 4, column a: 'Total' could head a row of totals
            a,b¶x,2¶y,3¶Total:,5           | a TEXT, b INT       | --footer-rows 1
            a,b¶x,2¶y,4¶SUMME,6¶Mittel,3   | a TEXT, b INT       | --footer-rows 2
            a,b¶x,2¶y,3¶North total,5      | a TEXT, b INT       | line 4, column b: '5' is the sum
            a;b;c¶x;0,5;1¶y;1,25;1¶;1,75;1 |                     | line 4, column b: '1,75' is the sum
            a,b¶x,2¶y,3¶z,4¶Yhteensä,9     |                     | line 5, column b: '9' is the sum
            d,b¶2027-03-01,2¶2027-03-02,4¶Mean,3 |               | line 4, column d: 'Mean' alone makes the column TEXT
            n\ts¶1\t"hum¶2\tok¶¶3\t5"¶4\tx |                     | lines 2 to 5 could be one row
            s\tt¶"hum\ta¶5"\tb¶x\ty        |                     | lines 2 to 3 could be one row
            n,s¶1,"hum¶2,5"¶4,x            | n INT, s TEXT       | lines 2 to 3 could be one row
            n\ts¶1\tx¶2\t"a" b             |                     | --quotes literal
            a,b¶x,1¶y,2¶Total,3¶z,4¶Total,4 |                    | line 4, column b: '3' is a total
            a,b¶x,1¶y,2¶East Total,3¶z,4¶West Total,4¶Grand Total,7 | | line 4, column b: '3' is a total
            a,b¶Total,9¶x,2¶y,3¶z,4        |                     | line 2, column b: '9' is a total
            a,b¶Total,9¶Mean,3¶x,2¶y,3¶z,4 |                     | line 2, column b: '9' is a total
            a,b¶Grand total,14¶East total,5¶x,2¶y,3¶West total,9¶z,4¶w,5 | | line 3, column b: '5' is a total
            a,b¶x,2¶y,3¶Total,5¶p,1¶q,7¶r,4 | a TEXT, b INT      | line 4, column b: '5' is a total
            a,b¶x,2¶y,3¶Total,5¶Notes,¶By,Bo¶Unit,kWh¶Draft, |   | line 4, column b: '5' is a total
            r;a;b¶E;x;0,5¶E;y;1,25¶E;Subtotal;1,75¶W;p;1¶W;q;7¶W;r;4 | | line 4, column b: '1,75' is a total
            a,b¶x,2¶y,3¶,5¶p,1¶q,7¶,8¶r,4  |                     | line 4, column b: '5' is a total
            a,b¶x,2¶Sum,2¶y,3¶Sum,3¶Total,5¶p,¶q,¶r, |           | line 3, column b: '2' is a total
            n,a,b¶1,x,2¶2,y,4¶7,Total,6¶8,Mean,3 |               | --footer-rows 2
            n,a,b¶1,x,2¶2,y,4¶,Total,99    |                     | --footer-rows 1
            v¶10¶20¶30¶60                  |                     | line 5, column v: '60' is the sum
            s,t¶x,"hum¶y,ok¶z,5"¶v,u       |                     | lines 2 to 4 could be one row
            n, s¶1, "hum¶2, 5"¶4, x        |                     | lines 2 to 3 could be one row
            s,t,u¶A,"Best,$150¶B,Wide 27",$210 |                 | lines 2 to 3 could be one row
            n,s¶1,"Great screen¶2, mine is 27" |                 | lines 2 to 3 could be one row
            n,s¶A-9,"Great¶A-10, mine is 27" |                   | lines 2 to 3 could be one row
            s,t¶Bo,"Elm St¶Leeds,UK"       |                     | lines 2 to 3 could be one row
            s,t¶"Best,¶Wide 27",x          |                     | lines 2 to 3 could be one row
            n,s¶1,"hum¶2,ok¶3,ok¶4,big, 27" |                    | lines 2 to 5 could be one row
            v,s¶12,x¶31,y¶43,Subtotal¶7,z¶9,w¶16,Subtotal¶59,Total | | line 4, column v: '43' is a total
            v,s¶12,x¶31,y¶43,East total¶7,z¶9,w¶8,p¶5,q |        | line 4, column v: '43' is a total
            s,v¶x,$20¶y,$25¶Total,$45      |                     | --footer-rows 1
            s,v¶x,20 kg¶y,25 kg¶,45 kg¶p,1 kg¶q,2 kg¶r,7 kg |    | line 4, column v: '45 kg' is a total
            s,v¶x,1:30¶y,2:15¶Total,3:45¶p,1:00¶q,2:00¶r,0:10 |  | line 4, column s: 'Total' could head
            y,s,v¶2026,a,23¶2026,b,23¶2026,Total,47 |            | --footer-rows 1
            s,v¶a,23¶b,23¶East total,47¶p,1¶q,7¶r,4 |            | line 4, column v: '47' is a total
            s,v¶a,23¶b,23¶Total,90¶p,100¶q,7¶r,4 |               | --keep-totals
            s,t,v¶a,x,4¶b,y,6¶Total,,5¶p,x,1¶q,y,7¶r,z,4 |       | line 4, column s: 'Total' could head
            s,v¶a,4¶b,6¶Total,5¶Draft,     |                     | --footer-rows 2
            s,v¶Total,30¶Total,32¶m,14¶m,15¶f,16¶f,17 |          | --keep-totals
            kind,v¶total,2¶net,1¶total,4   |                     | --footer-rows 0
            ,s,v¶0,x,12¶1,y,31¶2,,43¶3,p,7¶4,q,9¶5,,16¶6,r,2 |   | line 4, column v: '43' is a total
            r,s,v¶E,x,12¶E,y,31¶E,,43¶W,p,7¶W,q,9¶W,,16¶N,r,2 |  | line 4, column v: '43' is a total
            n,v¶1,12.5¶2,31.25¶3,7¶4,50.75 |                     | line 5, column v: '50.75' is the sum
            n,s¶11,Rome¶25,"¶31,"¶48,Oslo  |                     | lines 3 to 4 could be one row
            s;t¶Al;Rome¶Bo;"¶Cy;"¶Di;Oslo  |                     | lines 3 to 4 could be one row
            s,t,u¶Al,Rome,x¶Bo,",¶Cy,",y   |                     | lines 3 to 4 could be one row
            s, t¶Al, Rome¶Bo, "¶Cy, "      |                     | lines 3 to 4 could be one row
            n,s,t¶11,"hum,¶25,",x          |                     | lines 2 to 3 could be one row
            n,s¶1,"Great¶2, I love it"¶3,x |                     | lines 2 to 3 could be one row
            n,s¶1,x¶2,"Great¶3, I love it" |                     | lines 3 to 4 could be one row
            age,v¶0-17,4¶18-64,6¶Total,5¶0-17,1¶18-64,7¶65+,9 |  | line 4, column age: 'Total' could head
            v¶1e-60                        | v REAL              | line 2, column v
            """)
    void csvThatCouldLoseSomethingIsRefused(String content, @Nullable String columns, String message) {
        assertThatThrownBy(() -> load(write("rows.csv", content), columns, null))
                .hasMessageContaining(message);
    }

    @Test
    void leavingOutTheGrandTotalDoesNotLetSubtotalsIn() {
        assertThatThrownBy(() -> load(write("rows.csv", "a,b¶x,1¶y,2¶Sum,3¶z,4¶Sum,4¶Total,7"), null, "footer1"))
                .hasMessageContaining("--keep-totals");
    }

    @Test
    void wantingTheLastRowDoesNotLetSubtotalsIn() {
        assertThatThrownBy(() -> load(write("rows.csv", "a,b¶x,1¶y,2¶Sum,3¶z,4¶Sum,4¶Total,7"), null, "footer0"))
                .hasMessageContaining("--keep-totals");
    }

    @Test
    void aLargeValueThatComesAgainIsNoTotal() throws IOException {
        assertThat(load(write("rows.csv", "a,b¶x,90000.5¶y,1.5¶z,2.25¶w,90000.5"), null, null))
                .endsWith("w,90000.5");
    }

    @Test
    void aParquetTimeAtMidnightIsADate() throws Exception {
        assertThat(load(parquet("SELECT TIMESTAMP_NS '2027-01-05' AS a"), "a DATE", null))
                .isEqualTo("2027-01-05");
        assertThatThrownBy(() -> load(parquet("SELECT TIMESTAMP '2027-01-05 00:00:01' AS a"), "a DATE", null))
                .hasMessageContaining("row 1, column a");
    }

    @Test
    void aNumberCanMeanNullInEveryFormat() throws Exception {
        Path parquet = parquet("SELECT -999 AS a, -999::DOUBLE AS b, -999.00 AS c, 999 AS d");
        Path json = write("rows.jsonl", "{\"a\": -999, \"b\": -999.0, \"c\": \"-999\", \"d\": 999}");

        for (Path file : List.of(parquet, json)) {
            assertThat(load(file, null, "null-999")).isEqualTo("null,null,null,999");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-3.4028234663852886e+38", "-2147483648", "9.969209968386869e+36", "9.96921e+36", "-999.9"})
    void aFloatMeansNullInEachSpellingOfItsValue(String mark) throws Exception {
        Path file = parquet("SELECT unnest(['%s', '1.5'])::REAL AS a".formatted(mark));

        for (String columns : Arrays.asList("a DOUBLE", "a REAL", null)) {
            assertThat(load(file, columns, "null" + mark)).isEqualTo("null¶1.5");
        }
    }

    @Test
    void aWholeNumberMeansNullOnlyForAFloatOfJustThatValue() throws Exception {
        Path file = parquet("SELECT -pow(2, 63) AS a, 1e8::REAL AS b");

        assertThat(load(file, null, "null-9223372036854775808")).isEqualTo("null,1.0E8");
        assertThat(load(file, null, "null99999999")).doesNotContain("null");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7,0¶7,15¶7,30¶7,45¶8,0¶8,15¶8,30¶8,45",
                "a,12¶a,24¶a,36¶b,12¶b,24¶b,36",
                "a,19.99¶b,19.99¶c,39.98¶d,5.5¶e,12.5¶f,7.5"
            })
    void plainRowsThatAddUpAreNoTotals(String rows) throws IOException {
        assertThat(load(write("rows.csv", "s,v¶" + rows), null, null)).isEqualTo(rows);
    }

    /** The load should ask about them. */
    @Test
    void subtotalsUnderAnUnlistedWordAreRows() throws IOException {
        String rows = "x,12¶y,31¶Yht,43¶p,7¶q,9¶Yht,16¶r,2";

        assertThat(load(write("rows.csv", "s,v¶" + rows), null, null)).isEqualTo(rows);
    }

    @Test
    void theEndOfADayIsTheNextDaysMidnight() throws IOException {
        assertThat(load(write("rows.csv", "ts¶31.12.2026 24:00¶2026-12-31 24:00:00"), "ts TIMESTAMP", null))
                .isEqualTo(load(write("rows.csv", "ts¶2027-01-01 00:00¶2027-01-01 00:00"), "ts TIMESTAMP", null));
        assertThatThrownBy(() -> load(write("rows.csv", "ts¶31.12.2026 24:15"), "ts TIMESTAMP", null))
                .hasMessageContaining("line 2, column ts");
    }

    @Test
    void oneSmallSumByChanceIsNoTotal() throws IOException {
        for (String third : List.of("", "Total Energies")) {
            assertThat(load(write("rows.csv", "name,id¶x,1¶y,2¶" + third + ",3¶p,4¶q,5¶r,6"), null, null))
                    .endsWith("r,6");
        }
    }

    @Test
    void aFieldCountsEvenIfOthersHadItsShape() throws IOException {
        assertThat(load(write("rows.csv", "code¶-123¶-456¶-012"), null, null)).isEqualTo("-123¶-456¶-012");
        assertThatThrownBy(() -> load(write("rows.csv", "v¶999.999.999.999¶192.168.100.200"), "v BIGINT", null))
                .hasMessageContaining("line 3, column v");
        assertThatThrownBy(() -> load(write("rows.csv", "d¶2027-02-28¶2027-02-30"), "d DATE", null))
                .hasMessageContaining("line 3, column d");
    }

    @Test
    void typedColumnsAreCheckedLikeText() throws Exception {
        assertThat(load(
                        parquet(
                                "SELECT unnest(['1969-12-31 23:59:59.9999999', '2027-01-05 00:00:00.0000019'])::TIMESTAMP_NS AS a"),
                        null,
                        null))
                .isEqualTo("1969-12-31T23:59:59.999999¶2027-01-05T00:00:00.000001");
        for (List<String> bad : List.of(
                List.of("[1, 3000000000]", "INT"),
                List.of("[1, 1.5]::DOUBLE[]", "BIGINT"),
                List.of("[1.5, 1.25]", "DECIMAL(9,1)"),
                List.of("['2027-01-05', 'infinity']::DATE[]", "DATE"),
                List.of("['2027-01-05', 'infinity']::TIMESTAMP_NS[]", "TIMESTAMPTZ"))) {
            assertThatThrownBy(() -> load(
                            parquet("SELECT unnest(%s) AS a".formatted(bad.getFirst())), "a " + bad.getLast(), null))
                    .hasMessageContaining("row 2, column a");
        }
    }

    @Test
    void aTotalIsFoundAcrossChunks() {
        assertThatThrownBy(() -> load(write("rows.csv", "a,b¶Total,200000" + "¶x,2".repeat(100_000)), null, null))
                .hasMessageContaining("line 2, column b: '200000' is a total");
    }

    @Test
    void aNamedEncodingIsHeldToo() throws IOException {
        Path latin = Files.writeString(directory.resolve("latin.csv"), "a\nsüd\n", ISO_8859_1);

        assertThatThrownBy(() -> load(latin, null, "utf-8")).hasMessageContaining("not UTF-8");
        assertThat(load(write("rows.csv", "a¶s\uFFFDd"), null, "utf-8")).isEqualTo("s\uFFFDd");
    }

    @Test
    void parquetTextAndBytesKeepTheirContent() throws Exception {
        Path file = parquet("SELECT 'süd'.encode() AS a, 'wxyz' AS b, -('nan'::DOUBLE) AS c");

        assertThat(load(file, "a TEXT, b BLOB, c DOUBLE", null)).isEqualTo("süd,d3h5eg==,NaN");
        assertThatThrownBy(() -> load(parquet("SELECT '\\xFF'::BLOB AS a"), "a TEXT", null))
                .hasMessageContaining("row 1, column a: its bytes are not UTF-8");
        assertThatThrownBy(() -> load(parquet("SELECT 1234 AS a"), "a BLOB", null))
                .hasMessageContaining("row 1, column a");
    }

    @Test
    void aWholeParquetNumberKeepsEveryDigitOrIsRefused() throws Exception {
        Path floating = parquet("SELECT pow(2, 60) AS a, pow(2, 30)::REAL AS b, 0.1::REAL AS c, 16777216 AS d");
        assertThat(load(floating, "a BIGINT, b DOUBLE, c DOUBLE, d REAL", null))
                .isEqualTo("1152921504606846976,1.073741824E9,0.10000000149011612,1.6777216E7");

        assertThatThrownBy(() -> load(parquet("SELECT 9007199254740993 AS a"), "a DOUBLE", null))
                .hasMessageContaining("9007199254740993 does not fit in DOUBLE");
        assertThatThrownBy(() -> load(parquet("SELECT 16777217 AS a"), "a REAL", null))
                .hasMessageContaining("16777217 does not fit in REAL");
    }

    /** The second lies just between two floats, and its shortest spelling above that. */
    @Test
    void parquetsFloatsGoByTheirValueAsArrowsDo() throws Exception {
        Path file = parquet("SELECT 0.1::REAL AS a, 1 + pow(2, -24) AS b, 0.1::REAL AS c, 'inf'::REAL AS d");

        assertThat(load(file, "a DOUBLE, b REAL, c DECIMAL(3,2), d DOUBLE", null))
                .isEqualTo((double) 0.1f + ",1.0,0.10,Infinity");
    }

    @Test
    void aParquetDecimalThatWouldBeRoundedIsRefused() throws Exception {
        Path file = parquet("SELECT {'x': [1]} AS nested, 1.5::DECIMAL(38,2) AS wide");
        // DuckDB writes no more than 38 digits. In the footer, a scale of 2 and that precision read 15 04 15 4C.
        Files.writeString(
                file, Files.readString(file, ISO_8859_1).replace("\025\004\025L", "\025\004\025N"), ISO_8859_1);

        assertThatThrownBy(() -> load(file, null, null)).hasMessageContaining("column wide: a decimal of 39 digits");
    }

    @Test
    void parquetNamesThatDifferOnlyInCaseAreNotChanged() throws IOException {
        Path columns = sample("namesakes");

        assertThatThrownBy(() -> load(columns, null, null)).hasMessageContaining("two columns are named kW");
        assertThatThrownBy(() -> load(columns, "kw INT, kw_1 INT", null)).hasMessageContaining("kw is given twice");
        assertThatThrownBy(() -> load(sample("nested-namesakes"), null, null))
                .hasMessageContaining("column power: two fields are named kW");
    }

    @Test
    void aNestedDecimalWithoutWholeDigitsIsJson() throws Exception {
        Path file = parquet("SELECT {'a': [0.5, -0.25]::DECIMAL(24,24)[], 'b': '$0\\\" .5\\', 'c': 1.5} AS n");

        assertThat(load(file, null, null))
                .isEqualTo("{\"a\":[0.5%s,-0.25%s],\"b\":\"$0\\\\\\\" .5\\\\\",\"c\":1.5}"
                        .formatted("0".repeat(23), "0".repeat(22)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"6.125", "+6.125", "6%2E125", "6.125e-00", "6.125E0"})
    void aFoldersPointIsADecimalPointWhateverTheFileHas(String value) throws IOException {
        Path folder = Files.createDirectory(directory.resolve("kv=" + value));
        Path file = Files.writeString(folder.resolve("part.csv"), "wh;meter\n1,5;a\n");

        assertThat(load(file, "kv DOUBLE, wh DOUBLE, meter TEXT", null)).isEqualTo("6.125,1.5,a");
        assertThat(load(file, null, null)).isEqualTo("6.125,1.5,a");
    }

    @Test
    void aFolderThatCountsADurationIsRefused() throws IOException {
        Path folder = Files.createDirectory(directory.resolve("took=3600"));
        Path file = Files.move(sample("part-by-duration"), folder.resolve("part.parquet"));

        assertThatThrownBy(() -> load(file, null, null)).hasMessageContaining("column took: a period or duration");
        assertThat(load(file, "wh INT", null)).isEqualTo("5");
    }

    @Test
    void aColumnThatCannotBeReadIsNamedAndCanBeSkipped() throws IOException {
        Path file = sample("times-beyond-a-day");

        assertThatThrownBy(() -> load(file, null, null)).hasMessageContaining("column outage cannot be read");
        assertThat(load(file, "id BIGINT", "outage")).isEqualTo("1¶2");
    }

    @Test
    void theLinesInsideAValueOfTheOnlyColumnAreNamed() throws IOException {
        try (RecordReader records = RecordReader.open(write("notes.csv", "s¶\"hum¶ok¶5\"¶x"), optionsOf(""), null)) {
            assertThat(Chunks.of(records).mapToInt(Chunk::size).sum()).isEqualTo(2);
            assertThat(records.passedOver()).contains("2 lines between 3 and 4");
        }
    }

    @Test
    void anIndexThatPandasKeepsInTheMetadataIsAColumn() throws IOException {
        Path file = sample("range-index");

        assertThat(load(file, "meter_id BIGINT, wh INT", null)).isEqualTo("105,1¶103,2¶101,3");
        assertThat(load(file, null, null)).isEqualTo("1,105¶2,103¶3,101");
        assertThat(load(file, "wh INT", null)).isEqualTo("1¶2¶3");
    }

    @Test
    void aFramesAttributesMayHaveNumbersThatJsonLacks() throws IOException {
        assertThat(load(sample("attributes"), null, null)).isEqualTo("1,105¶2,103¶3,101");
    }

    @ParameterizedTest
    @CsvSource({
        "range-index-of-more-rows, not their index meter_id",
        "periods, column month: a period or duration",
        "durations, column took: a period or duration"
    })
    void aFrameWhoseValuesTheFileDoesNotShowIsRefused(String name, String message) {
        assertThatThrownBy(() -> load(sample(name), null, null)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({"night, kind", "third, note"})
    void aParquetPageMustMatchItsChecksum(String value, String column) throws IOException {
        Path file = sample("checksums");
        assertThat(load(file, null, null)).isEqualTo("day,first¶night,second¶day,third");

        Files.writeString(file, Files.readString(file, ISO_8859_1).replace(value, "other"), ISO_8859_1);

        assertThatThrownBy(() -> load(file, null, null)).hasMessageContaining("a page of column " + column);
    }

    @Test
    void foldersGiveTheColumnsThatTheFileLacks() throws IOException {
        Path file = write(
                "run=1/day=2027-03-01/zone=__HIVE_DEFAULT_PARTITION__/n=5/part.jsonl", "{\"n\": 6, \"more\": [1.50]}");

        assertThat(load(file, "n INT, day DATE, zone TEXT, more TEXT", null)).isEqualTo("6,2027-03-01,null,[1.50]");
    }

    private Path write(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content.replace('¶', '\n') + "\n");
    }

    private Path sample(String name) throws IOException {
        try (InputStream bytes = requireNonNull(getClass().getResourceAsStream("/parquet/" + name + ".parquet"))) {
            return Files.write(directory.resolve(name + ".parquet"), bytes.readAllBytes());
        }
    }

    private Path parquet(String select) throws SQLException {
        Path file = directory.resolve("rows.parquet");
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            statement.execute("COPY (%s) TO '%s'".formatted(select, file));
        }
        return file;
    }

    private static String load(Path file, @Nullable String columns, @Nullable String option) throws IOException {
        LoadOptions options = optionsOf(String.valueOf(option));
        Schema existing = columns == null ? null : schemaOf(Arrays.asList(columns.split(", ")));
        try (RecordReader first = RecordReader.open(file, options, existing);
                RecordReader second = RecordReader.open(file, options, existing)) {
            List<Survey.Reading> readings = Survey.of(first, existing, options, null, _ -> {})
                    .findings(List.of())
                    .readings();
            Schema schema = existing != null
                    ? existing
                    : schemaOf(readings.stream()
                            .map(reading -> reading.name() + " " + reading.type())
                            .toList());
            ColumnBatch batch = new Conversion(schema, readings, options)
                    .rehearse(second.nextChunk())
                    .batch();
            return IntStream.range(0, batch.rowCount())
                    .mapToObj(row -> schema.columns().stream()
                            .map(column -> batch.indexOf(column.fieldId()))
                            .map(index -> index < 0 || batch.column(index).isNull(row)
                                    ? "null"
                                    : TextValues.format(batch.column(index), row))
                            .collect(Collectors.joining(",")))
                    .collect(Collectors.joining("¶"));
        }
    }

    private static LoadOptions optionsOf(String option) {
        Set<Convention> given = switch (option) {
            case "offsets" -> Set.of(Convention.OFFSETS);
            case "month-first" -> Set.of(Convention.MONTH_FIRST);
            default -> Set.of();
        };
        return new LoadOptions(
                true,
                Level.REPLICATED,
                null,
                option.equals("utf-8") ? UTF_8 : null,
                option.equals("line3") ? 3 : 0,
                option.startsWith("footer") ? Integer.valueOf(option.substring("footer".length())) : null,
                (option.equals("enclosing") || option.equals("literal"))
                        ? Boolean.valueOf(option.equals("enclosing"))
                        : null,
                (option.equals("keep") || option.equals("skip")) ? Boolean.valueOf(option.equals("keep")) : null,
                given,
                option.matches("null.+") ? List.of(option.substring("null".length())) : List.of(),
                option.equals("unnamed") ? List.of("") : List.of(option),
                "totals".equals(option));
    }

    private static Schema schemaOf(List<String> definitions) {
        List<Column> columns = new ArrayList<>();
        for (String definition : definitions) {
            int space = definition.indexOf(' ');
            ColumnType type = StoredTypes.named(definition.substring(space + 1)).orElseThrow();
            columns.add(new Column(
                    Column.FIRST_USER_FIELD_ID + columns.size(), definition.substring(0, space), type, true));
        }
        return new Schema(1, columns, columns.getLast().fieldId());
    }
}
