package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Judges a transaction's {@link HeldCondition}s together. Only a row that has been added since can come into one, so one query tries many of
 * them on just those rows. If it finds a row or fails, they are halved, and a single one is run again in full. Calls block.
 */
final class JointConditions {
    private static final int MAX_PER_QUERY = 256;

    /** What the conditions of one query share. */
    private record Setting(
            Relation from,
            SqlDialect dialect,
            Instant now,
            List<Cut> others,
            @Nullable Cut basis) {}

    private record Member(HeldCondition condition, Select rows) {}

    private final Cut cut;
    private final RunningQuery query;

    /** By partition, the positions of the added rows. */
    private final Map<Integer, LongSummaryStatistics> added = new TreeMap<>();

    JointConditions(Cut cut, RunningQuery query) {
        this.cut = cut;
        this.query = query;
    }

    /** @param first the index of the rows' sign, which their partition and position follow */
    void noteChanges(ColumnBatch changes, int first) {
        for (int row = 0; row < changes.rowCount(); row++) {
            if (changes.column(first).intAt(row) > 0) {
                added.computeIfAbsent(changes.column(first + 1).intAt(row), _ -> new LongSummaryStatistics())
                        .accept(changes.column(first + 2).longAt(row));
            }
        }
    }

    /** Whether none would find another row at the cut, given that those they found are still live. */
    boolean findNoOthers(List<HeldCondition> conditions) {
        if (added.isEmpty()) {
            return true;
        }
        Set<HeldCondition> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Map<String, Optional<Select>> parsed = new HashMap<>();
        Map<Setting, List<Member>> groups = new LinkedHashMap<>();
        for (HeldCondition condition : conditions) {
            if (!seen.add(condition)) {
                continue;
            }
            Optional<Select> rows = parsed.computeIfAbsent(
                    condition.sql(), _ -> condition.parse(query.deadline()).filter(JointConditions::canShareFrom));
            if (rows.isPresent()) {
                var setting = new Setting(
                        rows.get().from(),
                        SqlDialect.of(condition.sql()),
                        condition.now(),
                        condition.others(),
                        condition.basis());
                groups.computeIfAbsent(setting, _ -> new ArrayList<>()).add(new Member(condition, rows.get()));
            } else if (!condition.findsNoOthersAt(cut, query)) {
                return false;
            }
        }
        return groups.values().stream()
                        .flatMap(group -> group.stream().gather(Gatherers.windowFixed(MAX_PER_QUERY)))
                        .allMatch(this::takeNoAddedRow)
                && seen.stream().allMatch(this::meansTheSame);
    }

    /** A condition is run again from its text, which proves nothing if a table, a view or a column in it may be another by now. */
    private boolean meansTheSame(HeldCondition condition) {
        try {
            condition.requireSameNames().run();
        } catch (TidewaterException _) {
            return false;
        }
        EditJudge judge = condition.services().edits().judge();
        return judge.hasColumns(condition.table(), condition.notBeforeBasis(cut), query.deadline());
    }

    private static boolean canShareFrom(Select rows) {
        return ParsedSelect.parameterCountOf(Query.of(Select.of(List.of(), rows.from(), null))) == 0;
    }

    private boolean takeNoAddedRow(List<Member> members) {
        int size = members.size();
        if (size == 1) {
            return members.getFirst().condition.findsNoOthersAt(cut, query);
        }
        return findNothing(members)
                || (takeNoAddedRow(members.subList(0, size / 2)) && takeNoAddedRow(members.subList(size / 2, size)));
    }

    private boolean findNothing(List<Member> members) {
        Relation from = members.getFirst().rows.from();
        HeldCondition first = members.getFirst().condition;
        // A held condition names its table only once.
        Relation.Table own = from.nodes(Relation.Table.class)
                .filter(named -> named.name().equalsIgnoreCase(first.table().name()))
                .findFirst()
                .orElse(null);
        if (own == null) {
            return false;
        }
        String alias = own.alias().orNamed(own.name()).name();
        List<@Nullable Object> values = new ArrayList<>();
        List<Expr> any = new ArrayList<>();
        for (Member member : members) {
            any.add(renumbered(member, values));
        }
        Query rows = Query.of(Select.of(
                List.of(Item.of(Expr.Name.of(alias, Column.POSITION.name()))),
                from,
                Operator.AND.of(isAdded(alias), anyOf(any))));
        return first.gives(0, cut, values, part -> first.countRows(rows, values.size(), part), query);
    }

    /** The member's condition, whose parameters are appended to these. */
    private static Expr renumbered(Member member, List<@Nullable Object> values) {
        Map<Integer, Expr> numbers = new HashMap<>();
        Query changed = Query.of(Select.of(List.of(), new Relation.None(), member.rows.where()))
                .rewriteExpressions(node -> node instanceof Expr.Parameter(int number) && number > 0
                        ? numbers.computeIfAbsent(number, _ -> {
                            values.add(member.condition.params().get(number - 1));
                            return new Expr.Parameter(values.size());
                        })
                        : node);
        return Objects.requireNonNullElse(
                ((Select) changed.body()).where(), new Expr.Literal(Expr.Literal.Kind.BOOLEAN, "true"));
    }

    /** It may pass other rows too. */
    private Expr isAdded(String alias) {
        Expr partition = Expr.Name.of(alias, Column.PARTITION.name());
        Expr position = Expr.Name.of(alias, Column.POSITION.name());
        return anyOf(added.entrySet().stream()
                .<Expr>map(range -> Operator.AND.of(
                        Operator.EQUAL.of(partition, Expr.Literal.of(range.getKey())),
                        Operator.AT_LEAST.of(
                                position, Expr.Literal.of(range.getValue().getMin())),
                        Operator.AT_MOST.of(
                                position, Expr.Literal.of(range.getValue().getMax()))))
                .toList());
    }

    private static Expr anyOf(List<Expr> conditions) {
        return conditions.size() == 1 ? conditions.getFirst() : Operator.OR.of(conditions.toArray(Expr[]::new));
    }
}
