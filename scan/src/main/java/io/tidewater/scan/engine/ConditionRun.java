package io.tidewater.scan.engine;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one batch that meet one stored condition. An operand that fails on a row is not true for it, also if TRY does not
 * catch its error. So a row's result depends neither on the other rows nor on the order of the operands. Sets of rows are by their
 * index in the batch.
 *
 * @param named the columns that the condition names
 */
record ConditionRun(
        ColumnBatch batch, List<Column> named, OnFailure onFailure, Function<EngineStatement, BatchStream> engine) {
    /** What to do with rows on some of which an operand fails, once the other operands have decided all that they can. */
    enum OnFailure {
        THROW,
        SPLIT,
        PASS_ALL
    }

    private static final Column INDEX = new Column(0, "row_index", ColumnType.INTEGER, false);

    /** With halves, rows that all fail would take two statements each. */
    private static final int PARTS = 8;

    BitSet rowsMeeting(ConditionText condition, BitSet among) {
        List<ConditionText> operands = among.isEmpty() ? List.of() : condition.operands("AND");
        List<ConditionText> plain =
                operands.stream().filter(ConditionText::isPlain).toList();
        // The statement's own scans may have skipped rows by these, and the others could run out of memory on such
        // rows.
        boolean hasGuard = !plain.isEmpty() && plain.size() < operands.size();
        return meeting(condition, hasGuard ? run(ConditionText.allOf(plain), among) : among);
    }

    private BitSet meeting(ConditionText condition, BitSet among) {
        BitSet met = unlessFailing(condition, among);
        return met != null ? met : afterFailure(condition, among);
    }

    private BitSet afterFailure(ConditionText condition, BitSet among) {
        for (String keyword : List.of("AND", "OR")) {
            List<ConditionText> operands = condition.operands(keyword);
            if (!operands.isEmpty()) {
                return byOperands(operands, keyword.equals("AND"), among);
            }
        }
        // A failure that takes no row, as of SQL that no longer binds, must not bring rows back.
        run(condition, new BitSet());
        return switch (onFailure) {
            case THROW -> run(condition, among);
            case SPLIT -> inParts(condition, among.stream().toArray());
            case PASS_ALL -> among;
        };
    }

    /** Those that fail are put off, and get only the rows that the others leave undecided. */
    private BitSet byOperands(List<ConditionText> operands, boolean needsAll, BitSet among) {
        BitSet undecided = (BitSet) among.clone();
        List<ConditionText> turns = new ArrayList<>(operands);
        for (int turn = 0; turn < turns.size(); turn++) {
            ConditionText operand = turns.get(turn);
            BitSet met = turn < operands.size() ? unlessFailing(operand, undecided) : meeting(operand, undecided);
            if (met == null) {
                turns.add(operand);
            } else if (needsAll) {
                undecided.and(met);
            } else {
                undecided.andNot(met);
            }
        }
        if (!needsAll) {
            undecided.xor(among);
        }
        return undecided;
    }

    /** @param failing rows on at least one of which the condition fails */
    private BitSet inParts(ConditionText condition, int[] failing) {
        BitSet met = new BitSet();
        int size = Math.ceilDiv(failing.length, PARTS);
        for (int from = 0; failing.length > 1 && from < failing.length; from += size) {
            int[] part = Arrays.copyOfRange(failing, from, Math.min(from + size, failing.length));
            BitSet found = unlessFailing(condition, IntStream.of(part).collect(BitSet::new, BitSet::set, BitSet::or));
            met.or(found != null ? found : inParts(condition, part));
        }
        return met;
    }

    private @Nullable BitSet unlessFailing(ConditionText condition, BitSet among) {
        try {
            return among.isEmpty() ? new BitSet() : run(condition, among);
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            return null;
        }
    }

    private BitSet run(ConditionText condition, BitSet among) {
        String sql = "SELECT " + INDEX.name() + " FROM tested_rows WHERE " + condition.sql();
        BitSet met = new BitSet();
        for (ColumnBatch found : engine.apply(new EngineStatement(sql, List.of(), Map.of("tested_rows", input(among))))
                .drain()) {
            IntStream.range(0, found.rowCount()).map(found.column(0)::intAt).forEach(met::set);
        }
        return met;
    }

    private Input input(BitSet among) {
        List<Column> columns = Stream.concat(named.stream(), Stream.of(INDEX)).toList();
        BatchBuilder rows = new BatchBuilder(columns);
        for (int index = 0; index < named.size(); index++) {
            ColumnVector values = batch.column(batch.indexOf(named.get(index).fieldId()));
            for (int from = among.nextSetBit(0); from >= 0; ) {
                int to = among.nextClearBit(from);
                rows.column(index).addRows(values, from, to);
                from = among.nextSetBit(to);
            }
        }
        among.stream().forEach(rows.column(named.size())::addInt);
        return new Input.Batches(Results.columnsOf(columns), among.isEmpty() ? List.of() : List.of(rows.build()));
    }
}
