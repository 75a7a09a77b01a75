package io.tidewater.bench.history;

import io.tidewater.core.batch.BatchBuilder;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.concurrent.TimeUnit;

/**
 * A table with one reading for each meter and hour. Its noisy values are a hash of the two, so any process can work out
 * the answer to a query without having seen the load.
 */
record Readings(String table, int meters, int days) {
    static final LocalDate FIRST_DAY = LocalDate.of(2024, 1, 1);
    static final int HOURS_PER_DAY = 24;

    private static final int FEEDERS = 2_000;
    private static final long FIRST_MICROS = TimeUnit.DAYS.toMicros(FIRST_DAY.toEpochDay());

    record Reading(int meter, int hour, int feeder, long noise) {
        long energyWh() {
            return 50 + meter % 400 + (noise & 0x7ff);
        }

        /** In tenths of a volt. */
        int decivolts() {
            return 2_172 + (int) (noise >>> 16 & 0x7f) + (int) (noise >>> 24 & 0x7f);
        }

        float current() {
            return (noise >>> 32 & 0x7ff) / 100f;
        }

        /** 0 for all but one reading in 64. */
        int quality() {
            return (noise >>> 48 & 0x3f) == 0 ? 1 + (int) (noise >>> 62) : 0;
        }

        void addTo(BatchBuilder batch) {
            batch.column(0).addLong(meter);
            batch.column(1).addLong(FIRST_MICROS + TimeUnit.HOURS.toMicros(hour));
            batch.column(2).addInt(feeder);
            batch.column(3).addLong(energyWh());
            batch.column(4).addFloat(decivolts() / 10f);
            batch.column(5).addFloat(current());
            batch.column(6).addInt(quality());
        }
    }

    int hours() {
        return days * HOURS_PER_DAY;
    }

    long rows() {
        return (long) meters * hours();
    }

    Reading at(int meter, int hour) {
        // SplitMix64's finalizer.
        long bits = ((long) meter << 32 | hour) * 0x9e3779b97f4a7c15L;
        bits = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL;
        return new Reading(meter, hour, meter / Math.ceilDiv(meters, FEEDERS), bits ^ bits >>> 31);
    }

    static LocalDateTime timeOf(int hour) {
        return FIRST_DAY.atStartOfDay().plusHours(hour);
    }

    String createStatement(int partitions) {
        return """
                CREATE TABLE IF NOT EXISTS %s (meter_id BIGINT NOT NULL, ts TIMESTAMP NOT NULL, feeder_id INTEGER,
                  energy_wh BIGINT, voltage REAL, current REAL, quality INTEGER)
                WITH (partitions = %s, time = 'ts', key = 'meter_id')""".formatted(table, partitions);
    }
}
