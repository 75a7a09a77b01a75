"""Seeded random statements that are meant to reach Tidewater's own rewrites of SQL.

They have row values, guarded conditions, formulas of floats, JSON, and keys that later clauses compute from.
Floats are sums of a few powers of two, so that their results are exact in any order.
"""

import json
import random
from collections.abc import Callable

from random_sql import RandomSql, named

COLUMNS = "id integer, k integer, n integer, m decimal(9,2), s text, f float8, j json, tz timestamptz"
SIZES = {"rw_rows": 48, "rw_other": 9}


def rows_of(table: str) -> str:
    """Few distinct values, and a fifth of them NULL."""
    draw = random.Random(table)
    rows = []
    for number in range(SIZES[table]):
        document = {"a": draw.randrange(3), "in": {"v": draw.randrange(-4, 9) / 4, "s": draw.choice(["a", "b", None])}}
        values = [draw.randrange(3), draw.randrange(-1, 4), draw.randrange(-4, 9) / 4, f"'{draw.choice('ab')}'"]
        values += [draw.randrange(-4, 9) / 4, f"'{json.dumps(document)}'"]
        values += [f"'2024-{draw.choice(['03-01 00:30', '03-31 00:10', '05-31 12:00'])}+00'"]
        rows.append(f"({number}, {', '.join('NULL' if draw.random() < 0.2 else str(value) for value in values)})")
    return ", ".join(rows)


def definitions() -> list[str]:
    return [
        sql
        for table in SIZES
        for sql in (f"CREATE TABLE {table} ({COLUMNS})", f"INSERT INTO {table} VALUES {rows_of(table)}")
    ]


class RandomRewrites(RandomSql):
    """The outermost table is `t`. A subquery may have several columns and name `t`, unless it is for an ERASE."""

    def __init__(self, seed: int, duckdb: bool, subqueries: bool = True, for_erase: bool = False) -> None:
        super().__init__(seed, duckdb)
        self.subqueries = subqueries
        self.for_erase = for_erase

    def query(self) -> str:
        return self.one(self.chosen, self.tested, self.joined_on, self.totals, self.totals, self.totals, self.over)

    def view(self) -> str:
        key = self.pick("t.k", self.whole(1), self.test(1))
        totals = [f"sum({self.real(3)}) FILTER (WHERE {self.test(0)}) / 4", f"max({self.real(2)}) * count(*)"]
        items = named([key, "count(*)", *map(self.shown, totals)])
        return f"SELECT {items} FROM rw_rows t WHERE {self.test(2)} GROUP BY 1"

    # The shapes of a whole query.

    def chosen(self) -> str:
        return f"SELECT t.id AS c0 FROM rw_rows t WHERE {self.test(0)} {self.pick('AND', 'OR')} {self.test(2)}"

    def tested(self) -> str:
        items = ["t.id", f"CAST({self.test(2)} AS integer)", self.whole(2), self.shown(self.real(3))]
        return f"SELECT {named(items)} FROM rw_rows t"

    def joined_on(self) -> str:
        on = f"{self.pick('u.k = t.k', '(u.k, u.n) = (t.k, t.n)', '(u.k, u.n) < (t.k, t.n)')} AND {self.test(1)}"
        return f"SELECT t.id AS c0, u.id AS c1 FROM rw_rows t JOIN rw_other u ON {on}"

    def totals(self) -> str:
        """Grouping sets with both an expression and its columns, and values that are computed further from it."""
        key, further, show = self.one(self.key_of_test, self.key_of_test, self.key_of_whole, self.key_of_real)
        columns = [f"t.{name}" for name in ["k", "n", "m", "s", "f", "tz"] if f"t.{name}" in key or name == "k"]
        listed = ", ".join(columns)
        forms = [f"ROLLUP ({key}, ({listed}))", f"ROLLUP (({listed}), {key})", f"CUBE ({key}, ({listed}))"]
        grouping = self.pick(*forms, f"GROUPING SETS (({key}), ({listed}))", f"{key}, t.k")
        items = [show(key), show(further()), "t.k", "count(*)", "grouping(t.k)"]
        having = self.pick("", "", f" HAVING {further()} IS NOT NULL", f" HAVING count(*) > 1 OR {key} IS NULL")
        return f"SELECT {named(items)} FROM rw_rows t GROUP BY {grouping}{having}"

    def over(self) -> str:
        value = self.pick(self.whole(1), self.real(2))
        partition = self.pick(self.whole(1), self.test(1), "t.k, t.s")
        order = self.maybe(f" ORDER BY {self.pick(self.whole(0), self.real(1))} {self.direction()}")
        call = self.pick("count(*)", f"sum({value})", f"min({value})")
        window = f"{call}{self.maybe(f' FILTER (WHERE {self.test(0)})')} OVER (PARTITION BY {partition}{order})"
        return f"SELECT t.id AS c0, {self.shown(f'{window} * 2 + t.f')} AS c1 FROM rw_rows t"

    # A key, what computes further from it, and what shows either.

    def key_of_test(self) -> tuple[str, Callable[[], str], Callable[[str], str]]:
        key = self.keyed(lambda: self.test(self.pick(0, 1)))

        def further() -> str:
            other = self.pick("count(*) > 1", "t.k > 0", "(t.k <> 0 AND 6 / t.k > 3)")
            junction = self.pick("AND", "OR")
            forms = [f"{key} {junction} {other}", f"{other} {junction} {key}", f"NOT {key}", f"{key} IS NOT TRUE"]
            return f"({self.pick(*forms, f'coalesce({key}, {other})', f'CASE WHEN t.k > 0 THEN {key} END')})"

        return key, further, lambda value: f"CAST({value} AS integer)"

    def key_of_whole(self) -> tuple[str, Callable[[], str], Callable[[str], str]]:
        key = self.keyed(lambda: self.whole(2))
        tests = [f"({key}, t.k) = (1, 1)", f"{key} IN (0, 1, 2, 3, 4, 5)", f"{key} <> 0 AND 6 / {key} > 2"]
        forms = [f"{key} + 1", f"-{key}", f"coalesce({key}, t.k)", *(f"CAST({test} AS integer)" for test in tests)]
        return key, lambda: f"({self.pick(*forms)})", lambda value: value

    def key_of_real(self) -> tuple[str, Callable[[], str], Callable[[str], str]]:
        computed = ["extract(day FROM t.tz)", "CAST(t.f AS decimal(9,2))", "coalesce(t.m, 1)", "(t.m + t.f)"]
        key = self.keyed(lambda: self.pick(self.real(2), "(t.m / 4)", "(t.m * t.n)", "round(t.m, 1)", *computed))
        forms = [f"{key} * 2", f"{key} / 4 + t.k", f"greatest({key}, 0) * count(*)", f"abs({key})"]
        forms += [f"CAST({key} * 4 AS integer)", f"CAST({key} AS float8)", f"length(CAST({key} > 0.5 AS text))"]
        return key, lambda: f"({self.pick(*forms)})", self.shown

    def keyed(self, make: Callable[[], str]) -> str:
        """JSON cannot be a key, and a bare column is no expression."""
        while "t.j" in (key := make()) or "t." not in key or key.startswith("t."):
            pass
        return key

    # Expressions. Each is a column or stands in parentheses.

    def test(self, depth: int) -> str:
        def inner() -> str:
            return self.test(depth - 1)

        def guarded(test: str) -> str:
            forms = [f"t.n <> 0 AND {test}", f"t.n = 0 OR {test}"]
            return self.pick(*forms)

        def constants(count: int) -> str:
            return ", ".join(f"({self.small()}, {self.pick(*'0123', *['NULL'] * (count < 9))})" for _ in range(count))

        among = self.pick("IN", "NOT IN")
        span = "(CASE WHEN t.k > 0 THEN INTERVAL '1 month 1 hour' END)"
        plain = [
            lambda: f"{self.whole(depth - 1)} {self.comparison()} {self.small()}",
            lambda: f"{self.real(2)} {self.comparison()} {self.small()}",
            lambda: f"{self.pair()} {self.comparison()} {self.pick(self.pair(), constants(1))}",
            lambda: f"{self.pair()} IS {self.maybe('NOT ')}DISTINCT FROM {self.pair()}",
            lambda: f"{self.pair()} {among} ({constants(self.pick(2, 7))})",
            lambda: f"{self.whole(0)} {among} (0, 1, 5, 6, 7, {self.pick(8, 'NULL')})",
            lambda: f"t.s {self.pick('IS NULL', 'IS NOT NULL', '= ' + repr('a'), 'LIKE ' + repr('a%'))}",
            lambda: f"(t.j -> 'in' ->> 's') {self.pick('=', '<>')} 'a'",
            lambda: guarded(f"12 / t.n {self.pick(f'{among} (1, 2, 3, 4, 5, 6)', '> 4')}"),
            lambda: "t.j['a'] = 1" if self.duckdb else f"t.tz - {span} < TIMESTAMPTZ '2024-02-29 00:00+00'",
        ]
        nested = [
            lambda: f"{inner()} AND {inner()}",
            lambda: f"{inner()} OR {inner()}",
            lambda: f"NOT {inner()}",
            lambda: f"{inner()} IS {self.pick('NOT TRUE', 'NULL')}",
        ]
        with_subquery = [
            lambda: f"{self.whole(0)} {among} {self.listed('o.n')}",
            lambda: guarded(f"12 / t.n {among} {self.listed('o.n * 4')}"),
        ]
        if not self.for_erase:
            with_subquery += [
                lambda: f"{self.pair()} {among} {self.listed('o.k, o.n')}",
                lambda: f"t.k IS NOT NULL AND {self.pair()} {among} {self.listed('o.k, o.n')}",
                lambda: guarded(f"(t.k, 3 / t.n) {among} {self.listed('o.k, o.n')}"),
                lambda: f"{self.maybe('NOT ')}EXISTS (SELECT 1 FROM rw_other o WHERE (o.k, o.n) = {self.pair()})",
            ]
        deep = nested + with_subquery * self.subqueries
        return f"({self.one(*plain, *deep * (depth > 0))})"

    def listed(self, items: str) -> str:
        may_correlate = not self.for_erase and "," not in items
        wanted = self.pick("true", "o.k + o.n IS NOT NULL", "o.k > 0", "false", *["o.s = t.s"] * may_correlate)
        return f"(SELECT {items} FROM rw_other o WHERE {wanted})"

    def pair(self) -> str:
        return f"({self.pick('t.k', self.whole(0))}, {self.pick('t.n', self.whole(0))})"

    def whole(self, depth: int) -> str:
        plain = ["t.k", "t.n", "(t.k + t.n)", "(t.n % 2)", "nullif(t.n, 1)", "CAST(t.j ->> 'a' AS integer)"]
        if depth <= 0:
            return self.pick(*plain)
        scalar = f"(SELECT max(o.n) FROM rw_other o WHERE o.k = {self.pick(1, *['t.k'] * (not self.for_erase))})"
        return self.one(
            lambda: self.pick(*plain),
            lambda: f"(CASE WHEN {self.test(depth - 1)} THEN {self.whole(depth - 1)} ELSE 2 END)",
            lambda: f"({self.whole(depth - 1)} {self.pick('+', '-', '*')} {self.whole(depth - 1)})",
            lambda: f"length(substr('abcdef' || t.s, {self.whole(depth - 1)} + 1))",
            *[lambda: f"(t.n + {scalar})"] * self.subqueries,
        )

    def real(self, depth: int) -> str:
        if depth <= 0:
            return self.pick("t.f", "t.f", "CAST(t.m AS float8)", "CAST(t.j -> 'in' ->> 'v' AS float8)")
        first = self.real(depth - 1)
        return self.one(
            lambda: f"({first} {self.pick('+', '-', '*')} {self.real(depth - 2)})",
            lambda: f"({first} {self.pick('* 0.25', '/ 2', '- 1', '* t.n')})",
            lambda: f"{self.pick('greatest', 'least', 'coalesce')}({first}, {self.small()})",
        )

    def shown(self, number: str) -> str:
        return f"CAST(floor({number} * 1024) AS bigint)"
