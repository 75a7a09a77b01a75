"""Seeded random queries that are meant to reach the rules of DuckDB's optimizer and each of its join operators.

Every query has one right answer, up to the order of its rows, and none can fail on a value.
"""

import random
from collections.abc import Callable
from datetime import datetime, timedelta
from typing import NamedTuple

COLUMNS = "id integer, k integer, n integer, lo integer, hi integer, m decimal(9,2), s text, d date, ts timestamp, tz timestamptz"  # noqa: E501
# DuckDB picks a join's operator by the sizes of its sides: nested loops below 5 rows, and IEJoin from 1,000.
SIZES = {"rq_few": 4, "rq_left": 40, "rq_right": 30, "rq_long": 1100, "rq_longer": 1200}
VIEWS = {
    "rq_all": "SELECT * FROM rq_right",
    "rq_shifted": "SELECT id, k, n + 1 AS n, lo, hi, m, s, d, ts, tz FROM rq_left WHERE id % 5 <> 0",
}
INTERVALS = ["30 days", "1 month", "1 day", "24 hours", "1 year", "360 days"]
MIXED_INTERVALS = ["1 month 1 hour", "1 month -1 second"]
MOMENTS = ["2024-01-31", "2024-02-29", "2024-03-01", "2024-03-01 00:30", "2024-03-31"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]


def rows_of(table: str) -> str:
    """Few distinct values, a fifth of them NULL, and times around the ends of months."""
    draw = random.Random(table)
    rows = []
    for number in range(SIZES[table]):
        time = datetime.fromisoformat(draw.choice(MOMENTS)) + timedelta(hours=draw.choice([0, 0, 0, -1, 5, 24, -24]))
        low = number * 3 + draw.randrange(6)
        values = [draw.randrange(6), draw.randrange(-2, 6), low, low + draw.randrange(1, 12)]
        values += [draw.randrange(-300, 900) / 100, f"'{draw.choice(['a', 'b', 'ab', ''])}'"]
        values += [f"'{time.date()}'", f"'{time}'", f"'{time}+00'"]
        rows.append(f"({number}, {', '.join('NULL' if draw.random() < 0.2 else str(value) for value in values)})")
    return ", ".join(rows)


def definitions() -> list[str]:
    tables = [f"CREATE TABLE {table} ({COLUMNS})" for table in SIZES]
    inserts = [f"INSERT INTO {table} VALUES {rows_of(table)}" for table in SIZES]
    return tables + inserts + [f"CREATE VIEW {view} AS {query}" for view, query in VIEWS.items()]


class Joined(NamedTuple):
    text: str
    aliases: list[str]


class RandomSql:
    """With `duckdb`, it also draws the forms that PostgreSQL lacks.

    It then leaves out what DuckDB gets wrong even without its optimizer: subqueries in ON, MIXED_INTERVALS, and a key
    of GROUP BY in two spellings.
    """

    def __init__(self, seed: int, duckdb: bool) -> None:
        self.draw = random.Random(seed)
        self.duckdb = duckdb
        self.names = 0
        self.ctes: list[str] = []

    def query(self) -> str:
        shapes = [self.rows, self.rows, self.groups, self.groups, self.windows, self.first_rows, self.times]
        body = self.one(*shapes, self.overlaps, self.unmatched, self.sets)
        return f"WITH {', '.join(self.ctes)} {body}" if self.ctes else body

    def delete_condition(self, table: str) -> str:
        def by_join() -> str:
            query = self.one(self.unmatched, self.unmatched, self.first_rows)
            before = f"WITH {', '.join(self.ctes)} " if self.ctes else ""
            return f"id {self.pick('IN', 'NOT IN')} ({before}SELECT c0 FROM ({query}) found)"

        def by_times() -> str:
            column, moment, sign = self.pick("ts", "d"), self.moment(), self.pick("<", ">=")
            first, second = self.like_intervals()
            return f"{column} + {first} {sign} {moment} {self.pick('AND', 'OR')} {column} + {second} {sign} {moment}"

        return self.one(by_join, by_times, lambda: self.condition([table], 2))

    # The shapes of a whole query.

    def rows(self) -> str:
        source = self.joined()
        items = [self.value(source.aliases) for _ in range(self.draw.randint(1, 4))]
        return f"SELECT {self.maybe('DISTINCT ', 0.2)}{named(items)} FROM {source.text}{self.where(source.aliases)}"

    def unmatched(self) -> str:
        left, right = self.name(), self.name()
        extra = self.pick(f"{right}.{self.pick('n', 'd', 's')} IS NULL", self.condition([right], 0), "true")
        sources = f"{self.relation()} {left} {self.pick('LEFT', 'LEFT', 'FULL')} JOIN {self.relation()} {right}"
        wanted = f"{right}.{self.pick('k', 'id')} IS {self.maybe('NOT ', 0.2)}NULL AND {left}.id IS NOT NULL"
        return f"SELECT {left}.id AS c0 FROM {sources} ON {right}.k = {left}.k AND {extra} WHERE {wanted}"

    def groups(self) -> str:
        source = self.joined()
        keys = list(dict.fromkeys(self.key(source.aliases) for _ in range(self.draw.randint(1, 2))))
        totals = [self.aggregate(source.aliases) for _ in range(self.draw.randint(1, 3))]
        listed = ", ".join(keys)
        forms = [listed, ", ".join(str(place + 1) for place in range(len(keys)))]
        forms += [f"ROLLUP ({listed})", f"CUBE ({listed})"]
        repeated = [f"1, c0, {listed}", f"GROUPING SETS ((1), ({listed}), ())"]
        grouping = self.pick(*forms, *["ALL", "ALL"] if self.duckdb else repeated)
        key = "c0" if self.duckdb else keys[0]
        having = self.pick("", "", " HAVING count(*) > 1", f" HAVING {key} IS NOT NULL")
        return (
            f"SELECT {named(keys + totals)} FROM {source.text}{self.where(source.aliases)} GROUP BY {grouping}{having}"
        )

    def windows(self) -> str:
        alias = self.name()
        items = [f"{alias}.id", *(self.window(alias) for _ in range(self.draw.randint(1, 3)))]
        inner = f"SELECT {named(items)} FROM {self.relation()} {alias}{self.where([alias])}"
        return f"SELECT * FROM {self.nested(inner)} w{self.maybe(f' WHERE c1 {self.comparison()} {self.small()}')}"

    def first_rows(self) -> str:
        """A row's number within its group, perhaps shifted, and beside the window of a joined side."""
        alias, other = self.name(), self.name()
        order = f"{alias}.{self.pick('n', 'ts', 'm')} {self.direction()}, {alias}.id"
        number = f"row_number() OVER (PARTITION BY {alias}.k ORDER BY {order}){self.pick('', '', ' - 1', ' + 1')}"
        source, beside = f"{self.relation()} {alias}", f"{alias}.n"
        if self.draw.random() < 0.4:
            numbered = f"SELECT id, row_number() OVER (ORDER BY id DESC) AS place FROM {self.relation()} x"
            source, beside = f"{source} JOIN ({numbered}) {other} ON {other}.id = {alias}.id", f"{other}.place"
        inner = f"SELECT {named([f'{alias}.id', beside, number])} FROM {source}"
        return f"SELECT c0, c1 FROM {self.nested(inner)} w WHERE c2 {self.pick('= 1', '= 1', '<= 2', '= 2')}"

    def times(self) -> str:
        alias = self.name()
        column, sign = f"{alias}.{self.pick('ts', 'd', 'tz')}", self.pick("+", "-")
        items = [f"{alias}.id", *(f"CAST({column} {sign} {span} AS timestamp)" for span in self.like_intervals())]
        wanted = f"{self.time([alias])} {self.comparison()} {self.moment()}"
        return f"SELECT {named([*items, self.time([alias])])} FROM {self.relation()} {alias} WHERE {wanted}"

    def overlaps(self) -> str:
        """Two inequalities of large sides, and perhaps a third comparison and a condition that is none."""
        third = self.maybe(f" AND y.k {self.pick('>', '<>', '<=', 'IS DISTINCT FROM')} x.k", 0.7)
        other = self.pick(
            "x.n + y.n > 2", "(x.n > 0 OR y.s = 'a')", "x.s <> y.s || ''", "x.n > 0", "y.n > 0", "y.n IN (1, 2)"
        )
        on = f"y.lo < x.hi AND y.hi > x.lo{third}{self.maybe(f' AND {other}', 0.8)}"
        kind = self.pick(
            "INNER", "LEFT", "RIGHT", "EXISTS", "NOT EXISTS", *["FULL", "SEMI", "SEMI", "ANTI"] * self.duckdb
        )
        totals = "count(*) AS c0, count(x.m) AS c1, sum(x.m) AS c2"
        if "EXISTS" in kind:
            return f"SELECT {totals} FROM rq_long x WHERE {kind} (SELECT 1 FROM rq_longer y WHERE {on})"
        matched = "" if kind in ("SEMI", "ANTI") else ", count(y.id) AS c3"
        return f"SELECT {totals}{matched} FROM rq_long x {kind} JOIN rq_longer y ON {on}"

    def sets(self) -> str:
        def side() -> str:
            source = self.joined()
            items = [self.number(source.aliases), f"{self.pick(*source.aliases)}.s"]
            return f"SELECT {named(items)} FROM {source.text}{self.where(source.aliases)}"

        both = f"{side()} {self.pick('UNION', 'INTERSECT', 'EXCEPT')}{self.maybe(' ALL')} {side()}"
        return f"SELECT * FROM {self.nested(both)} u WHERE c0 {self.comparison()} {self.small()} OR c1 IS NULL"

    # What stands in FROM. Each relation has all of COLUMNS, and no ID twice.

    def table(self) -> str:
        return self.pick("rq_few", "rq_left", "rq_right", *VIEWS)

    def relation(self) -> str:
        if self.draw.random() < 0.5:
            return self.table()
        alias = self.name()
        n = self.pick("n", "n", "n", "coalesce(n, 0)", "3", "n - k", "sum(n) OVER (PARTITION BY k)")
        last = self.maybe(f" ORDER BY n {self.direction()}, id LIMIT {self.pick(0, 3, 20)}", 0.15)
        columns = f"id, k, CAST({n} AS integer) AS n, lo, hi, m, s, d, ts, tz"
        return self.nested(f"SELECT {columns} FROM {self.table()} {alias}{self.where([alias], 0)}{last}")

    def nested(self, query: str) -> str:
        if self.draw.random() < 0.5:
            return f"({query})"
        name = self.name()
        self.ctes.append(f"{name} AS {self.pick('', 'MATERIALIZED ', 'NOT MATERIALIZED ')}({query})")
        return name

    def joined(self) -> Joined:
        aliases = [self.name()]
        text = f"{self.relation()} {aliases[0]}"
        for _ in range(self.pick(0, 1, 1, 1, 2, 2)):
            alias = self.name()
            kind = self.pick("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "LATERAL")
            kind = self.pick(kind, kind, kind, "SEMI", "ANTI") if self.duckdb else kind
            if kind == "LATERAL":
                text += f" {self.pick('LEFT', 'INNER')} JOIN LATERAL ({self.lateral(aliases)}) {alias} ON true"
            else:
                # PostgreSQL has no FULL join without an equality.
                on = self.link(alias, aliases, "=" if kind == "FULL" else None)
                on += self.maybe(
                    f" AND {self.condition([*aliases, alias], 0 if self.duckdb or kind == 'FULL' else 1)}", 0.6
                )
                text += f" {kind} JOIN {self.relation()} {alias} ON {on}"
            if kind not in ("SEMI", "ANTI"):
                aliases.append(alias)
        return Joined(text, aliases)

    def lateral(self, outer: list[str]) -> str:
        alias = self.name()
        source = f"FROM {self.table()} {alias} WHERE {self.link(alias, outer)}"
        if self.draw.random() < 0.5:
            return f"SELECT * {source} ORDER BY {alias}.n {self.direction()}, {alias}.id LIMIT {self.pick(1, 2)}"
        extremes = ", ".join(
            f"max({alias}.{name}) AS {name}" for name in ["id", "k", "lo", "hi", "m", "s", "d", "ts", "tz"]
        )
        return f"SELECT {extremes}, {self.pick('count(*)', f'min({alias}.n)')} AS n {source}{self.maybe(' ORDER BY 1')}"

    def link(self, alias: str, others: list[str], comparison: str | None = None) -> str:
        comparison = comparison or self.pick("=", "=", "=", "=", "=", "<", ">=", "<>", "IS NOT DISTINCT FROM")
        return f"{alias}.{self.pick('k', 'k', 'id', 'n')} {comparison} {self.pick(*others)}.{self.pick('k', 'k', 'n')}"

    # Expressions.

    def where(self, aliases: list[str], depth: int = 2) -> str:
        return self.maybe(f" WHERE {self.condition(aliases, depth)}", 0.6)

    def condition(self, aliases: list[str], depth: int) -> str:
        def inner() -> str:
            return self.condition(aliases, depth - 1)

        def of_subquery() -> str:
            alias = self.name()
            source = f"FROM {self.table()} {alias} WHERE {self.pick(self.link(alias, aliases), 'true')}"
            source += self.maybe(f" AND {self.condition([alias, *aliases], 0)}")
            test = self.pick("IN", "NOT IN", f"{self.comparison()} {self.pick('ANY', 'ALL')}")
            exists = f"{self.maybe('NOT ')}EXISTS (SELECT 1 {source})"
            return self.pick(exists, f"{self.number(aliases)} {test} (SELECT {alias}.n {source})")

        def in_list(element: str) -> str:
            return f"{self.number(aliases)} {self.maybe('NOT ')}IN ({element}, {self.small()}, {self.small()})"

        plain = [
            lambda: f"{self.number(aliases)} {self.comparison()} {self.pick(self.small(), self.number(aliases))}",
            lambda: f"{self.pick(*aliases)}.{self.pick('k', 'n', 's', 'd')} IS {self.maybe('NOT ')}NULL",
            lambda: f"{self.number(aliases)} IS {self.maybe('NOT ')}DISTINCT FROM {self.number(aliases)}",
            lambda: f"{self.time(aliases)} {self.comparison()} {self.pick(self.moment(), self.time(aliases))}",
            lambda: f"{self.number(aliases)} {self.maybe('NOT ')}BETWEEN {self.small()} AND {self.number(aliases)}",
            lambda: f"{self.pick(*aliases)}.s {self.pick('=', '>', 'LIKE', 'NOT LIKE')} '{self.pick('a', 'a%', '')}'",
            lambda: in_list(self.pick("NULL", self.small(), self.number(aliases))),
        ]
        nested = [
            lambda: f"({inner()} AND {inner()})",
            lambda: f"({inner()} OR {inner()})",
            lambda: f"({inner()}) IS {self.pick('NOT TRUE', 'FALSE', 'NULL')}",
            lambda: f"NOT ({inner()})",
            lambda: f"{self.number(aliases)} {self.comparison()} {self.scalar(aliases)}",
            lambda: in_list(self.scalar(aliases)),
            of_subquery,
            of_subquery,
        ]
        return self.one(*plain, *(nested if depth else []))

    def scalar(self, aliases: list[str]) -> str:
        alias = self.name()
        value = self.pick("count(*)", f"max({alias}.n)", f"coalesce(sum({alias}.n), 0)")
        wanted = self.pick(self.link(alias, aliases), self.link(alias, aliases), f"{alias}.k = 1")
        return f"(SELECT {value} FROM {self.table()} {alias} WHERE {wanted})"

    def number(self, aliases: list[str]) -> str:
        first, second = (f"{self.pick(*aliases)}.{self.pick('k', 'n')}" for _ in range(2))
        computed = [f"{first} + {self.small()}", f"{first} - {second}", f"{first} * -2", f"{first} % 2"]
        computed += [f"coalesce({first}, {second}, 0)", f"nullif({first}, {second})", f"greatest({first}, {second})"]
        return self.pick(first, self.pick(*computed, f"CASE WHEN {first} > 2 THEN {second} ELSE 1 END"))

    def time(self, aliases: list[str]) -> str:
        column = f"{self.pick(*aliases)}.{self.pick('ts', 'd', 'tz')}"
        part = self.pick("minute", "hour", "day", "week", "month", "quarter")
        span = self.pick(*INTERVALS, *[] if self.duckdb else MIXED_INTERVALS)
        shifted = f"{column} {self.pick('+', '-')} INTERVAL '{span}'"
        time = self.pick(column, shifted, f"date_trunc('{part}', {column})", f"CAST({column} AS date)")
        return f"CAST({time} AS timestamp)"

    def like_intervals(self) -> list[str]:
        """Two that compare as equal, though they may lead to different times."""
        mixed = [] if self.duckdb else [["721 hours", "1 month 1 hour"]]
        pair = self.pick(["30 days", "1 month"], ["360 days", "1 year"], *mixed)
        return [f"INTERVAL '{span}'" for span in self.draw.sample(pair, 2)]

    def key(self, aliases: list[str]) -> str:
        alias = self.pick(*aliases)
        return self.pick(f"{alias}.k", f"{alias}.s", f"{alias}.n % 2", f"CAST({alias}.ts AS date)", self.time(aliases))

    def value(self, aliases: list[str]) -> str:
        flag = f"CASE WHEN {self.condition(aliases, 1)} THEN 1 ELSE 0 END"
        return self.pick(
            f"{self.pick(*aliases)}.id", self.key(aliases), self.number(aliases), self.scalar(aliases), flag
        )

    def aggregate(self, aliases: list[str]) -> str:
        number, alias = self.number(aliases), self.pick(*aliases)
        calls = ["count(*)", f"count({number})", f"count(DISTINCT {number})", f"sum({number})", f"sum({alias}.m)"]
        calls += [f"min({number})", f"max({self.time(aliases)})", f"string_agg({alias}.s, ',' ORDER BY {alias}.s)"]
        return self.pick(*calls) + self.maybe(f" FILTER (WHERE {self.condition(aliases, 0)})", 0.25)

    def window(self, alias: str) -> str:
        partition = self.pick("", f"PARTITION BY {alias}.k ", f"PARTITION BY {alias}.k, {alias}.k % 2 ")
        tied = f"{partition}ORDER BY {alias}.n {self.direction()}"
        bounds = self.pick("1 PRECEDING AND 1 FOLLOWING", "CURRENT ROW AND CURRENT ROW", "3 PRECEDING AND 2 PRECEDING")
        bounds += self.pick("", "", " EXCLUDE CURRENT ROW", " EXCLUDE TIES")
        total = f"{self.pick('sum', 'min', 'count')}({self.number([alias])})"
        return self.pick(
            f"{self.pick('rank()', 'dense_rank()', total)} OVER ({tied})",
            f"{total} OVER ({partition})",
            f"{total} OVER ({tied} {self.pick('RANGE', 'GROUPS')} BETWEEN {bounds})",
            f"{self.pick(total, f'first_value({alias}.k)')} OVER ({tied}, {alias}.id ROWS BETWEEN {bounds})",
            f"{self.pick('row_number()', 'ntile(3)', f'lag({alias}.n, 2, 7)')} OVER ({tied}, {alias}.id) - 1",
        )

    def moment(self) -> str:
        return f"TIMESTAMP '{self.pick(*MOMENTS)}'"

    def direction(self) -> str:
        return f"{self.pick('ASC', 'DESC')} NULLS {self.pick('FIRST', 'LAST')}"

    def comparison(self) -> str:
        return self.pick(*COMPARISONS)

    def small(self) -> str:
        return str(self.draw.randrange(5))

    def name(self) -> str:
        self.names += 1
        return f"t{self.names}"

    def maybe(self, text: str, chance: float = 0.5) -> str:
        return text if self.draw.random() < chance else ""

    def pick(self, *choices):
        return self.draw.choice(choices)

    def one(self, *makers: Callable[[], str]) -> str:
        return self.draw.choice(makers)()


def named(items: list[str]) -> str:
    return ", ".join(f"{item} AS c{place}" for place, item in enumerate(items))
