package io.tidewater.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares with the JDK's parsers, which share no code with the short ways. */
class TextParserTest {
    private static final int CASES = 10_000;

    private final Random random = new Random(1);

    @Test
    void numbersAreThoseOfTheJdk() {
        for (int count = 0; count < CASES; count++) {
            String digits = Long.toString(random.nextLong(Long.MAX_VALUE) >> random.nextInt(64));
            int point = random.nextInt(digits.length() + 1);
            String text = (random.nextBoolean() ? "-" : "")
                    + (random.nextInt(3) == 0 ? digits : digits.substring(0, point) + "." + digits.substring(point));
            int precision = 1 + random.nextInt(38);
            int scale = random.nextInt(precision + 1);
            check(ColumnType.INTEGER, text, same -> new BigDecimal(same).intValueExact());
            check(ColumnType.BIGINT, text, same -> new BigDecimal(same).longValueExact());
            check(ColumnType.REAL, text, Float::valueOf);
            check(ColumnType.DOUBLE, text, Double::valueOf);
            check(ColumnType.decimal(precision, scale), text, same -> {
                BigDecimal value = new BigDecimal(same).setScale(scale);
                return value.precision() <= precision ? value : null;
            });
        }
    }

    @Test
    void aRealBesideATieIsRoundedOnce() {
        for (int count = 0; count < CASES; count++) {
            float below = random.nextFloat(1, 1_000);
            BigDecimal tie = new BigDecimal(below + (double) Math.ulp(below) / 2);
            check(ColumnType.REAL, tie.round(new MathContext(14)).toPlainString(), Float::valueOf);
        }
    }

    @Test
    void timesAreThoseOfTheJdk() {
        for (int count = 0; count < CASES; count++) {
            String text = String.format(
                    Locale.ROOT,
                    "%04d-%02d-%02dT%02d:%02d%s%s",
                    random.nextInt(10_000),
                    random.nextInt(14),
                    random.nextInt(33),
                    random.nextInt(25),
                    random.nextInt(61),
                    oneOf("", ":5", ":59", ":60", ":07.5", ":07.001", ":07.123456789", ":07.x"),
                    oneOf("Z", "+01", "-09:30", "+17:59", "+1", "+01:60", "+01:", "Zx"));
            check(ColumnType.TIMESTAMPTZ, text, same -> timeOf(same).toInstant().truncatedTo(ChronoUnit.MICROS));
        }
    }

    /** The JDK's strict parser has no end of a day. */
    private static OffsetDateTime timeOf(String text) {
        String midnight = text.replaceFirst("T24:00(?!:)", "T00:00");
        return OffsetDateTime.parse(midnight).plusDays(midnight.equals(text) ? 0 : 1);
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Null stands for a refusal on both sides. */
    private static void check(ColumnType type, String text, Function<String, @Nullable Object> oracle) {
        Object expected;
        try {
            expected = oracle.apply(text);
        } catch (ArithmeticException | DateTimeException _) {
            expected = null;
        }
        BatchBuilder builder = new BatchBuilder(List.of(new Column(3, "value", type, true)));
        try {
            TextParser.parseInto(builder.column(0), ("1" + text + "1").toCharArray(), 1, text.length());
        } catch (IllegalArgumentException _) {
            builder.column(0).addNull();
        }
        assertThat(builder.build().column(0).valueAt(0))
                .as("%s as %s", text, type)
                .isEqualTo(expected);
    }
}
