package io.tidewater.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnNamesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Meter-ID     | meter_id    | true
            Meter - ID   | meter_id    | true
            Energy (Wh)  | energy_wh   | true
            Temp (°C)    | temp_c      | true
            Load (%)     | load        | true
            A+ (kWh)     | a+_kwh      | true
            A- (kWh)     | a-_kwh      | true
            Za\u0308hler | zähler      | true
            A-           | A+          | false
            A-           | a           | false
            -A           | +A          | false
            A- (kWh)     | A+ (kWh)    | false
            A- kWh       | a_kwh       | false
            A-kWh        | A+kWh       | false
            V < 10       | V > 10      | false
            Cost ($)     | Cost (€)    | false
            Loss %       | Loss #      | false
            दिन          | दान          | false
            ?            | !           | false
            """)
    void signsAndUnitsAreNoPunctuation(String inFile, String inTable, boolean areAlike) {
        assertThat(ColumnNames.areAlike(inFile, inTable)).isEqualTo(areAlike);
    }
}
