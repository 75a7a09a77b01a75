package io.tidewater.bench.peak;

import io.tidewater.core.Token;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Predicate;

/** One read, and the test of its answer. Parameters are numbers and times. */
record PeakRead(String sql, List<Object> params, Token after, Predicate<Answer> isRight) {
    /** The rows of a meter from ten readings ago. They must be an unbroken run that reaches what was acknowledged. */
    static PeakRead lookup(String sql, Gateway gateway, int meter) {
        Gateway.Written written = gateway.written();
        long first = Math.max(0, readingsOf(meter, written.rows()) - Gateway.ROWS_PER_LOOKUP);
        long firstRow = first * Gateway.METERS + meter;
        return new PeakRead(sql, List.of(gateway.meterOf(meter), gateway.timeOf(firstRow)), written.token(), answer -> {
            long rows = answer.rows();
            return first + rows >= readingsOf(meter, written.rows())
                    && first + rows <= readingsOf(meter, gateway.sentRows())
                    && answer.wattHours() == rows * (firstRow + 1) + Gateway.METERS * (rows * (rows - 1) / 2);
        });
    }

    /** A gateway's minutes. Together they must hold its first rows, and at least those that were acknowledged. */
    static PeakRead ofView(String sql, Gateway gateway) {
        Gateway.Written written = gateway.written();
        return new PeakRead(sql, List.of(gateway.id()), written.token(), answer -> {
            long rows = answer.readings();
            return rows >= written.rows() && rows <= gateway.sentRows() && answer.wattHours() == rows * (rows + 1) / 2;
        });
    }

    /** The same read with its values written into the text. */
    PeakRead withLiterals() {
        String text = sql;
        for (int index = 0; index < params.size(); index++) {
            Object value = params.get(index);
            text = text.replace(
                    "$" + (index + 1), value instanceof Number ? value.toString() : "'" + textOf(value) + "'");
        }
        return new PeakRead(text, List.of(), after, isRight);
    }

    static String textOf(Object time) {
        return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format((LocalDateTime) time);
    }

    private static long readingsOf(int meter, long rows) {
        return Math.ceilDiv(Math.max(0, rows - meter), Gateway.METERS);
    }
}
