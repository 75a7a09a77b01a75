package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidewater.server.write.ProducerRates;
import io.tidewater.server.write.ProducerRates.Rate;
import io.tidewater.server.write.ProducerRates.Source;
import io.tidewater.spi.node.Metrics;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class ProducerRatesTest {
    private static final long SECOND = 1_000_000_000L;

    private final LongAdder total = new LongAdder();
    private final ProducerRates rates = new ProducerRates(_ -> total, 0);

    @Test
    void aHeavyProducerIsNamedAmongMoreLightOnesThanFit() {
        int light = 5 * ProducerRates.MAX_NAMED;
        for (int number = 0; number < light; number++) {
            write("light " + number, 1);
        }
        write("heavy", 1_000);

        assertThat(rates.busiest(1, 10 * SECOND))
                .extracting(Rate::source, rate -> Math.round(rate.rowsPerSecond()))
                .containsExactlyInAnyOrder(
                        tuple(new Source(7, "heavy", 0), 100L), tuple(Source.othersOf(7), light / 10L));
        assertThat(rates.busiest(Integer.MAX_VALUE, SECOND)).hasSize(ProducerRates.MAX_NAMED + 2);
        assertThat(total.sum()).isEqualTo(light + 1_000);
    }

    @Test
    void aProducerIsForgottenAfterOneWholeIdlePeriod() {
        write("p", 30);

        rates.startPeriod(10 * SECOND);
        assertThat(rates.busiest(1, 15 * SECOND)).containsExactly(new Rate(new Source(7, "p", 0), 2));
        rates.startPeriod(20 * SECOND);
        assertThat(rates.busiest(1, 20 * SECOND)).isEmpty();
    }

    @Test
    void theMetricHasBoundedLabelsWhichDroppedTablesGiveUp() {
        Metrics metrics = new Metrics();
        TableCounters counters = new TableCounters(metrics);
        for (int number = 0; number < 3 * TableCounters.MAX_LABELS; number++) {
            counters.of("t" + number).increment();
        }
        assertThat(metrics.all()).hasSize(TableCounters.MAX_LABELS + 1);

        counters.keepOnly(_ -> false);
        counters.of("later").increment();

        assertThat(metrics.all())
                .containsOnlyKeys("table_rows_total{table=\"later\"}", "table_rows_total{table=\"(others)\"}");
    }

    private void write(String producer, int rows) {
        rates.countOf(new Source(7, producer, 0), rows).add(rows);
    }
}
