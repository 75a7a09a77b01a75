package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.PositionLookup;
import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the real steps, chain and reads of the stage {@code resolved} through random writes, edits, failures, merges, failovers and retention,
 * with far too little memory. At random cuts, the rows that scans keep and those that views subtract must be the definition's. DELETEs
 * need DuckDB, which is outside the simulation.
 */
final class ResolverSimulation {
    private static final int EVENTS = 300;
    private static final Deadline NEVER = Deadline.afterMillis(Integer.MAX_VALUE);

    private final SplittableRandom random;
    private final SimTable table;
    private final TableDefinition definition;
    private final Column note;
    private final RowPacker packer;
    private final ResolverBudget budget;
    private ResolvedChain chain;
    private @Nullable StepResolver stepper;
    private long now = 30;

    /** The level at which edits add rows, or 0 if there are none. */
    private int level;

    ResolverSimulation(long seed, boolean hasEdits) {
        level = hasEdits ? Edit.LEVEL : 0;
        random = new SplittableRandom(seed);
        table = new SimTable(random.nextBoolean() ? "TEXT" : "BIGINT");
        definition = table.definition;
        note = definition.schema().columns().getLast();
        packer = RowPacker.of(definition, Set.of(note.fieldId()));
        budget = ResolverBudget.of(1L << random.nextInt(13, 19));
        chain = new ResolvedChain(ResolvedBoundary.startOf(definition), List.of());
    }

    /** The arguments are the first seed and how many to run. */
    static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
            try {
                new ResolverSimulation(seed, false).run();
                new ResolverSimulation(seed, true).run();
            } catch (AssertionError | RuntimeException e) {
                System.out.println("seed %d: %s".formatted(seed, e.toString().replace('\n', ' ')));
                System.exit(1);
            }
        }
        System.out.println("all seeds passed");
    }

    void run() {
        for (int event = 0; event < EVENTS; event++) {
            switch (random.nextInt(40)) {
                case 0 -> table.beginEpoch(random.nextInt(SimTable.PARTITIONS));
                case 1 -> failOver();
                case 2 -> raiseFloor();
                case 3, 4, 5 -> rewrite();
                case 6, 7, 8, 9, 10, 11, 12 -> step();
                case 13, 14, 15, 16, 17 -> read();
                case 18, 19, 20, 21, 22 -> {
                    if (level == 0) {
                        write();
                    } else {
                        edit();
                    }
                }
                default -> write();
            }
        }
    }

    private void write() {
        now += random.nextInt(8) == 0 ? 1 : 0;
        long time = now - random.nextInt(random.nextInt(8) == 0 ? 30 : 3);
        table.write(
                random.nextInt(SimTable.PARTITIONS),
                random.nextInt(4),
                time,
                random.nextInt(3),
                random.nextInt(5) == 0 ? null : "é".repeat(random.nextInt(10)));
    }

    /** Rows may have been streamed since it read, and steps and reads may have had them. */
    private void edit() {
        level = random.nextInt(3) == 0 ? AddedRanks.LEVEL : level;
        int count = random.nextInt(5);
        for (int row = 1; row <= count; row++) {
            table.rows.add(new SimTable.Row(
                    SimTable.PARTITIONS,
                    table.edits.through() + row,
                    random.nextInt(4),
                    now - random.nextInt(3),
                    random.nextInt(1, 3),
                    null));
        }
        table.edits.add(positionsAmong(table.rows, 15), count, count > 0 && level >= AddedRanks.LEVEL);
    }

    /** Each log's, short of up to so many of the last rows. */
    private long[] positionsAmong(List<SimTable.Row> rows, int reach) {
        long[] positions = new long[SimTable.PARTITIONS];
        Arrays.setAll(
                positions,
                partition -> rows.stream()
                        .limit(Math.max(0, rows.size() - random.nextInt(reach)))
                        .filter(row -> row.partition() == partition)
                        .mapToLong(SimTable.Row::position)
                        .max()
                        .orElse(0));
        return positions;
    }

    /** A cut has whole edits, each with its basis, but may lack some whose basis it has. */
    private long[] withSomeEdits(long[] ofLogs) {
        List<Edit> possible = table.edits.all.stream()
                .takeWhile(edit -> edit.liesWithin(ofLogs, 1)
                        && edit.added().through() <= chain.end().cut().position(SimTable.PARTITIONS))
                .toList();
        return possible.isEmpty()
                ? ofLogs
                : possible.get(Math.max(0, possible.size() - random.nextInt(1, 3)))
                        .extend(ofLogs);
    }

    private DeadAtCut deadAt(ResolvedBoundary cut, List<ColumnFilter> filters) {
        return DeadAtCut.of(
                chain.pieces(),
                cut,
                TimeRange.of(definition, filters),
                () -> table.edits.tools.ranksAt(definition, cut.cut(), NEVER));
    }

    private void raiseFloor() {
        if (random.nextInt(4) == 0) {
            table.floors = table.floors.plus(
                    Floors.of(now - random.nextInt(10), table.cut().positions()));
        }
    }

    private void step() {
        ResolvedBoundary from = chain.end();
        ResolvedBoundary to = new ResolvedBoundary(table.cut(), 0);
        if (from.covers(to)) {
            return;
        }
        to = random.nextInt(4) == 0 ? from.toward(to, definition, 5) : to;
        StepResolver current = stepper;
        stepper = null;
        int[] readsLeft = {random.nextInt(60)};
        table.fails = () -> readsLeft[0]-- <= 0;
        try {
            if (current == null) {
                current = new StepResolver(packer, table, table.edits.tools, someRecentTimes());
                if (!current.seed(definition, to.cut().withPositions(from.positions()), budget, NEVER)) {
                    return;
                }
            }
            StepResolver.Step step = current.take(
                    definition, from, to, random.nextInt(10) == 0 ? TimeRange.NONE : someRecentTimes(), budget, NEVER);
            chain.append(
                    step == null
                            ? ResolvedPiece.unresolved(from, to, 1, TimeRange.ALL)
                            : ResolvedPiece.of(from, to, step, Map.of()),
                    budget.contestedBytes());
            stepper = step == null ? null : current;
        } catch (TidewaterException e) {
            assertThat(e).hasMessageContaining("A node is down");
        } finally {
            table.fails = () -> false;
        }
    }

    /** Merges some pieces, after looking up none, some or all of what they have left unresolved. */
    private void rewrite() {
        try (ResolvedChain.Held claim = chain.claim(run -> run.stream()
                .skip(random.nextInt(run.size() + 1))
                .limit(random.nextInt(1, 4))
                .toList())) {
            List<ResolvedPiece> run = claim.pieces;
            if (run.isEmpty()) {
                return;
            }
            TimeRange settled = random.nextInt(3) == 0 ? TimeRange.NONE : someRecentTimes();
            UnresolvedRange gap = new UnresolvedRange(
                    run.getFirst().from(),
                    run.getLast().to(),
                    ResolvedPiece.span(run, piece -> piece.summary().unresolved())
                            .intersect(settled));
            UnresolvedRange.Found found = new UnresolvedRange.Found();
            if (!gap.times().isEmpty()) {
                for (UnresolvedRange.Part part : gap.divide(definition, table.floors, 3, Map.of(), table, NEVER)) {
                    part.range().find(definition, table.floors, part.filters(), table, table.edits.tools, found, NEVER);
                }
            }
            run.forEach(piece -> found.rows.addAll(open(piece.summary().dead())));
            chain.replace(
                    claim, ResolvedPiece.merge(run, found.rows.build(), found.times, settled, table.floors.highest()));
        }
    }

    /** Another node goes on from the first few pieces, by way of a manifest. */
    private void failOver() {
        List<ResolvedPiece> saved = chain.pieces().stream()
                .limit(Math.max(0, chain.pieces().size() - random.nextInt(4)))
                .map(piece -> ResolvedPiece.saved(piece.from(), piece.summary(), Map.of()))
                .toList();
        ResolvedManifest manifest = ResolvedManifest.parse(
                        ResolvedManifest.of(History.NONE.id(), saved).toBytes())
                .orElseThrow();
        chain = new ResolvedChain(
                ResolvedBoundary.startOf(definition),
                manifest.chain(definition, TableEdits.NONE, History.NONE, Set.of()));
        assertThat(chain.pieces()).hasSameSizeAs(saved);
        stepper = null;
    }

    private void read() {
        List<SimTable.Row> rows =
                table.within(chain.end().cut().withFloors(Floors.NONE)).toList();
        int reach = random.nextBoolean() ? 15 : rows.size() + 1;
        Cut cut = table.cut().withPositions(withSomeEdits(positionsAmong(rows, reach)));
        TimeRange times = someRecentTimes().intersect(TimeRange.before(now + 3 - random.nextInt(6)));
        if (times.isEmpty()) {
            return;
        }
        List<ColumnFilter> filters = times.filters(definition, List.of());
        DeadAtCut known = deadAt(new ResolvedBoundary(cut, 0), filters);
        check(cut, times, known, null);
        UnresolvedRange gap = known.gap();
        if (gap != null) {
            ListedAhead.nearerEnd(gap, chain.pieces().stream().map(ResolvedPiece::to))
                    .ifPresent(end -> {
                        DeadAtCut later = deadAt(end, filters);
                        if (later.gap() == null && later.floorMicros() <= known.floorMicros()) {
                            check(
                                    cut,
                                    times,
                                    known,
                                    ListedAhead.of(
                                            gap.to(), end, known.lists(), later.lists(), new OpenLists(null, NEVER)));
                        }
                    });
        }
        ColumnBatch values = packer.unpack(known.rest().dead, List.of(Column.PARTITION, Column.POSITION, note));
        for (int index = 0; index < values.rowCount(); index++) {
            int dead = index;
            assertThat(rows)
                    .anyMatch(row -> row.partition() == values.column(0).intAt(dead)
                            && row.position() == values.column(1).longAt(dead)
                            && Objects.equals(row.note(), values.column(2).valueAt(dead)));
        }
    }

    private void check(Cut cut, TimeRange times, DeadAtCut known, ListedAhead ahead) {
        List<ColumnFilter> filters = times.filters(definition, List.of());
        UnlistedRows unlisted = UnlistedRows.find(
                definition,
                cut,
                filters,
                known.gap(),
                ahead,
                known.floorMicros(),
                false,
                table,
                table.edits.tools,
                NEVER);
        PositionLookup kept = open(unlisted.liveRows(known.lists()));
        List<PositionLookup> subtracted = Stream.concat(
                        known.lists().stream().map(list -> RowMask.only(definition.timeFieldId(), List.of(list))),
                        Stream.of(unlisted.deadRowsBeyond(known.lists())))
                .map(ResolverSimulation::open)
                .toList();
        Set<SimTable.Row> live = table.liveAt(cut);
        for (SimTable.Row row :
                table.within(cut).filter(row -> times.contains(row.time())).toList()) {
            long count = subtracted.stream()
                    .filter(list -> list.contains(row.partition(), row.position()))
                    .count();
            if (kept.contains(row.partition(), row.position()) != live.contains(row)) {
                throw new AssertionError("A scan at %s is wrong about %s".formatted(cut, row));
            } else if (row.time() >= cut.floors().highest() && count != (live.contains(row) ? 0 : 1)) {
                throw new AssertionError("A view at %s subtracts %s %d times".formatted(cut, row, count));
            }
        }
        for (SimTable.Row row : table.rows) {
            if (row.position() > cut.position(row.partition())
                    && (ahead == null
                            || (times.contains(row.time())
                                    && row.time() >= cut.floors().highest()))
                    && subtracted.stream().anyMatch(list -> list.contains(row.partition(), row.position()))) {
                throw new AssertionError("A view at %s subtracts the later %s".formatted(cut, row));
            }
        }
    }

    private TimeRange someRecentTimes() {
        return random.nextBoolean() ? TimeRange.ALL : TimeRange.from(now - random.nextInt(12));
    }

    private static PositionLookup open(RowMask mask) {
        return new OpenLists(null, NEVER).open(mask);
    }

    private static PositionSet open(RowList list) {
        return new OpenLists(null, NEVER).open(list);
    }
}
