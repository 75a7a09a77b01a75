"""The PostgreSQL port against a real PostgreSQL. Whatever that answers, the port answers alike or refuses."""

import asyncio
import itertools
import json
import math
import os
import random
import re
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple
from uuid import UUID

import asyncpg
import psycopg
import pytest
from conftest import ROOT, Cluster, free_ports
from psycopg.pq.abc import PGresult

RESOURCES = ROOT / "sql/src/main/resources/io/tidewater/sql"
MAX_TUPLES = 120
MAX_IMPLIED_TUPLES = 20
THREADS = 4

VALUES = {
    "bool": ["true", "false"],
    "int2": ["0", "-3", "2", "32767"],
    "int4": ["0", "1", "-1", "2", "3", "-7", "12", "40", "2027"],
    "int8": ["0", "1", "-2", "7", "9007199254740993", "-9223372036854775807"],
    "float4": ["0", "1.1", "-2.5", "0.5", "16777216", "NaN"],
    "float8": ["0", "0.5", "-0.5", "1", "2.5", "-3.5", "2.675", "1e-7", "123456.789", "1e15", "NaN", "-Infinity"],
    "numeric": ["0", "0.5", "-0.5", "2.5", "-3.5", "1", "3", "1.2345", "12345678.9"],
    "text": ["", "a", "b", "abcabc", " Ab c ", "a%", "a\\_b", "a_b", "Zürich 🌊", "a,b,,c", ",", "a\nb", "12", "."],
    "bytea": ["\\x", "\\x61", "\\x00ff5c", "\\x616263"],
    "date": ["2027-01-05", "2024-02-29", "2027-01-31", "1969-12-31", "2000-01-01", "0001-01-01"],
    "time": ["00:00:00", "10:00:45.5", "23:59:59.999999"],
    "timetz": ["10:00:45.5+02", "08:00:45.5+00"],
    "timestamp": ["2027-01-05 10:00:45.5", "2024-02-29 00:00:00", "2027-03-31 23:00:00", "1969-12-31 23:59:59.25"],
    "timestamptz": ["2027-01-05 10:00:45.5+02", "2027-07-31 00:00:00+00", "1969-12-31 23:59:59.25+00"],
    "interval": ["0 seconds", "1 day", "1 month", "-90 minutes", "14 months 3 days 04:05:06.5", "-1 day 2 hours"],
    "uuid": ["00000000-0000-4000-8000-000000000001", "f1890a5d-ac96-774b-bcce-b302099a8057"],
    "json": ['{"a":1,"b":null,"12":"x"}', '[1,"a",null,[2]]', '"a"', "null"],
    "int4[]": ["{}", "{1}", "{3,1,2,1}", "{1,NULL}"],
    "text[]": ["{}", "{a}", "{b,a,NULL}"],
}
VALUES |= {
    f"{name}[]": [f'{{"{values[1]}"}}', f'{{"{values[-1]}","{values[1]}",NULL}}']
    for name, values in VALUES.items()
    if name not in {"int2", "int4", "text", "bytea", "json", "timetz", "int4[]", "text[]"}
}
# The narrower types that PostgreSQL takes for each by itself.
IMPLIED = {
    "int8": ["int4"],
    "numeric": ["int4", "int8"],
    "float8": ["int4", "int8", "numeric", "float4"],
    "timestamp": ["date"],
    "timestamptz": ["date", "timestamp"],
    "interval": ["time"],
}
ELEMENTS = {"anyelement", "anycompatible", "anynonarray", "any"}
ARRAYS = {"anyarray", "anycompatiblearray"}

# Their values come by chance or from the server. Any row may be the first, or the mode of a tie.
UNCOMPARED = {"random", "gen_random_uuid", "uuidv4", "uuidv7", "version", "any_value", "mode"}
SENT_AS_ARRAYS = {"bytea", "float4", "interval"}
# The translator types their operands without signatures.
WITH_OWN_TYPING = {"||", "->", "->>", "=", "<", "<=", ">", ">="}


class Result(NamedTuple):
    names: list[str]
    types: list[int]
    rows: list[list[str | None]]


class RefusedError(Exception):
    def __init__(self, state: str, message: str) -> None:
        super().__init__(message)
        self.state = state


def checked(found: PGresult) -> PGresult:
    if found.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        state = found.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b""
        raise RefusedError(state.decode(), found.error_message.decode())
    return found


def ask(connection: psycopg.Connection, sql: str) -> Result:
    return result_of(connection.pgconn.exec_(sql.encode()))


def result_of(found: PGresult) -> Result:
    """The answer as it is spelled on the wire."""
    columns = range(checked(found).nfields)
    cells = [[found.get_value(row, column) for column in columns] for row in range(found.ntuples)]
    return Result(
        [(found.fname(column) or b"").decode() for column in columns],
        [found.ftype(column) for column in columns],
        [[None if cell is None else cell.decode() for cell in row] for row in cells],
    )


@pytest.fixture(scope="module")
def real() -> Iterator[psycopg.Connection]:
    """PostgreSQL refuses to run as root. Its text is sorted by code points, as Tidewater's is."""
    programs = ROOT / ".tools/postgres/bin"
    user = "nobody" if os.geteuid() == 0 else None
    port = free_ports()
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)

        def run(program: str, *arguments: str) -> None:
            command = [programs / program, "-D", f"{folder}/data", *arguments]
            subprocess.run(command, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        locale = ["--locale=C", "--locale-provider=builtin", "--builtin-locale=C.UTF-8", "--encoding=UTF8"]
        run("initdb", "--username=tester", "--auth=trust", "--no-sync", *locale)
        options = f"-p {port} -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c timezone=UTC"
        run("pg_ctl", "start", "--log", f"{folder}/log", "-o", options)
        try:
            with psycopg.connect(f"postgresql://tester@127.0.0.1:{port}/postgres", autocommit=True) as connection:
                yield connection
        finally:
            run("pg_ctl", "stop", "--mode=immediate")


@pytest.fixture(scope="module")
def port(cluster: Cluster) -> Iterator[psycopg.Connection]:
    url = f"postgresql://tidewater@{cluster.record['nodes'][0]['postgres']}/tidewater"
    with psycopg.connect(url, autocommit=True) as connection:
        yield connection


def quote(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def constant(value: str | None, type_name: str) -> str:
    type_name = type_name.replace("numeric", "numeric(12,4)")
    return f"CAST({'NULL' if value is None else quote(value)} AS {type_name})"


def is_close(want: Any, got: Any, digits: int = 12) -> bool:
    if isinstance(want, list) and isinstance(got, list):
        return len(want) == len(got) and all(map(is_close, want, got))
    if isinstance(want, float) and isinstance(got, float | int):
        return math.isclose(want, got, rel_tol=10**-digits, abs_tol=1e-15) or (math.isnan(want) and math.isnan(got))
    return bool(want == got)


def is_same(real: psycopg.Connection, oid: int, want: str | None, got: str | None) -> bool:
    """Only floats may be close, and most arrays arrive as JSON."""
    if want is None or got is None or want == got:
        return want == got
    kind = psycopg.postgres.types[oid]
    try:
        if oid == kind.array_oid:
            want = ask(real, f"SELECT to_json({quote(want)}::{kind.name}[])").rows[0][0] or ""
            if kind.name in {"timestamp", "timestamptz", "float8"}:
                elements = f"ARRAY(SELECT json_array_elements_text({quote(got)}))"
                got = ask(real, f"SELECT to_json({elements}::{kind.name}[])").rows[0][0] or ""
            number = Decimal if kind.name == "numeric" else float
            return is_close(json.loads(want, parse_float=number), json.loads(got, parse_float=number))
        if kind.name == "json":
            return is_close(json.loads(want), json.loads(got))
        if kind.name == "interval":
            close = (
                f"SELECT abs(extract(epoch FROM {quote(got)}::interval - {quote(want)})) < 1e-5, {quote(got)}::interval"
            )
            is_near, spelled = ask(real, close).rows[0]
            return is_near == "t" and (spelled or "").split(".")[0] == want.split(".")[0]
        if kind.name in {"int2", "int4", "int8", "numeric", "float4", "float8"}:
            is_exact = not kind.name.startswith("float")
            digits = 6 if kind.name == "float4" else 12
            return Decimal(want) == Decimal(got) if is_exact else is_close(float(want), float(got), digits)
    except (ValueError, ArithmeticError, RefusedError):
        pass
    return False


def sent_as(oid: int) -> str:
    """A type's name, but one for all of those that the manual says the port does not tell apart."""
    kind = psycopg.postgres.types.get(oid)
    if kind is None or kind.name == "record":
        return "json"
    if oid == kind.array_oid:
        return f"{kind.name}[]" if kind.name in SENT_AS_ARRAYS else "json"
    return (
        "text" if kind.name in {"varchar", "bpchar", "name", '"char"', "timetz"} else kind.name.replace("int2", "int4")
    )


def differences(real: psycopg.Connection, want: Result, got: Result) -> list[str]:
    if (wanted_types := list(map(sent_as, want.types))) != (given_types := list(map(sent_as, got.types))):
        return [f"{wanted_types} but {given_types}"]
    if len(want.rows) != len(got.rows) or len(want.names) != len(got.names):
        return [f"{want.rows} but {got.rows}"]
    return [
        f"{wanted} but {given}"
        for wanted, given in zip(want.rows, got.rows, strict=True)
        if not all(map(is_same, itertools.repeat(real), want.types, wanted, given))
    ]


def lines_of(file: str) -> list[str]:
    """Without comments. An indented line continues the one before."""
    lines = re.sub(r"\n +", " ", (RESOURCES / file).read_text()).splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def listed_in(file: str) -> set[str]:
    return {name for line in lines_of(file) if not line.startswith("[") for name in line.split()}


def test_every_name_that_both_have_is_listed(real: psycopg.Connection) -> None:
    rules = re.findall(r"^[^#\s(][^(\n]*", (RESOURCES / "postgres/overloads.txt").read_text(), re.MULTILINE)
    ours = listed_in("tree/functions.txt") | {name for rule in rules for name in rule.split()}
    theirs = real.execute("SELECT proname::text FROM pg_proc UNION SELECT oprname::text FROM pg_operator")
    assert listed_in("postgres/shared.txt") == ours & {name for (name,) in theirs}


def signatures(real: psycopg.Connection) -> Iterator[tuple[str, str, tuple[str, ...]]]:
    """The name, the form and the arguments' types of each function and operator that both have."""
    ours = listed_in("postgres/shared.txt") | {"<>", "~*", "!~", "!~*"}
    theirs = real.execute("""
        SELECT name, form, ARRAY(
            SELECT regexp_replace(typname, '^_(.*)', '\\1[]')
            FROM unnest(types) WITH ORDINALITY given(type, place) JOIN pg_type ON oid = type ORDER BY place)
        FROM (SELECT proname::text, prokind::text, proargtypes::oid[] FROM pg_proc
              UNION ALL SELECT oprname::text, 'o', ARRAY[oprleft, oprright] FROM pg_operator) every(name, form, types)
        ORDER BY 1, 2, 3""")
    for name, form, types in theirs.fetchall():
        is_generic = any(each in ELEMENTS | ARRAYS for each in types)
        for element in VALUES if is_generic else ["int4"]:
            given = tuple(element if each in ELEMENTS else f"{element}[]" if each in ARRAYS else each for each in types)
            if name in ours - UNCOMPARED and all(each in VALUES for each in given):
                yield name, form, given


def declared_signatures(real: psycopg.Connection) -> dict[str, list[str]]:
    """As signatures.txt writes them."""
    kinds = {name: name for name in VALUES if name.isalnum() and name not in {"int2", "timetz", "uuid"}}
    kinds |= dict.fromkeys(ELEMENTS - {"any"}, "other") | dict.fromkeys(ARRAYS, "array")
    theirs = real.execute("""
        SELECT name, ARRAY(
            SELECT typname::text
            FROM unnest(types) WITH ORDINALITY given(type, place) JOIN pg_type ON oid = type ORDER BY place)
        FROM (SELECT proname::text, proargtypes::oid[] || prorettype FROM pg_proc WHERE provariadic = 0
              UNION ALL SELECT oprname::text, ARRAY[oprleft, oprright, oprresult] FROM pg_operator) every(name, types)
        ORDER BY 1, 2""")
    ours = listed_in("postgres/shared.txt") - WITH_OWN_TYPING
    found: dict[str, list[str]] = {}
    for name, (*takes, gives) in theirs.fetchall():
        if name in ours and all(each in kinds for each in takes) and takes:
            written = ",".join(kinds[each] for each in takes) + ":" + kinds.get(gives, "other")
            found.setdefault(name, []).append(written)
    return found


def test_the_signatures_are_those_of_postgres(real: psycopg.Connection) -> None:
    listed = map(str.split, lines_of("postgres/signatures.txt"))
    assert {name: rest for name, *rest in listed} == declared_signatures(real)


def implied_signatures(real: psycopg.Connection) -> list[tuple[str, str, tuple[str, ...]]]:
    """Those that PostgreSQL reaches by casting arguments."""
    declared = set(signatures(real))
    implied = {
        (name, form, given)
        for name, form, types in declared
        for given in itertools.product(*([each, *IMPLIED.get(each, [])] for each in types))
    }
    return sorted(implied - declared)


def tuples_of(types: tuple[str, ...], most: int = MAX_TUPLES) -> list[tuple[str, ...]]:
    choices = [[constant(value, each) for value in [*VALUES[each], None]] for each in types]
    if math.prod(map(len, choices)) <= most:
        return list(itertools.product(*choices))
    chance = random.Random(1)
    return [tuple(map(chance.choice, choices)) for _ in range(most)]


def over(items: str, rows: list[tuple[str, ...]], rest: str = "ORDER BY n") -> str:
    """As columns, so that nothing is computed from a constant's text."""
    values = ", ".join(f"({', '.join((str(number), *row))})" for number, row in enumerate(rows))
    names = ", ".join(["n", *(f"a{index}" for index in range(len(rows[0])))])
    return f"SELECT {items} FROM (VALUES {values}) given({names}) {rest}"


def answers(connection: psycopg.Connection, sql: str) -> bool:
    try:
        ask(connection, sql)
    except RefusedError:
        return False
    return True


def compare(
    real: psycopg.Connection, port: psycopg.Connection, call: str, rows: list[tuple[str, ...]]
) -> tuple[int, list[str]]:
    """How many rows were compared, and those that differ. One that is refused does not excuse the others."""
    shown = ", ".join([*(f"a{index}" for index in range(len(rows[0]))), call])
    try:
        got = ask(port, over(shown, rows))
    except RefusedError as refusal:
        assert not refusal.state.startswith("XX"), f"{call}: {refusal}"
        if len(rows) == 1 or refusal.state in {"0A000", "42883", "42000"}:
            return 0, []
        halves = [compare(real, port, call, half) for half in (rows[: len(rows) // 2], rows[len(rows) // 2 :])]
        return halves[0][0] + halves[1][0], halves[0][1] + halves[1][1]
    return len(rows), differences(real, ask(real, over(shown, rows)), got)


def compare_scalars(
    real: psycopg.Connection, port: psycopg.Connection, calls: list[tuple[str, tuple[str, ...]]], most: int = MAX_TUPLES
) -> int:
    """Returns how many of the calls the port answered."""

    def share(first: int) -> list[tuple[int, str]]:
        outcomes = []
        with psycopg.connect(real.info.dsn) as theirs, psycopg.connect(port.info.dsn) as ours:
            for call, types in calls[first::THREADS]:
                rows = [row for row in tuples_of(types, most) if answers(theirs, over(call, [row]))]
                count, found = compare(theirs, ours, call, rows) if rows else (0, [])
                outcomes.append((count, f"{call} {types}: {'; '.join(found[:3])[:400]}" if found else ""))
        return outcomes

    with ThreadPoolExecutor(THREADS) as threads:
        outcomes = list(itertools.chain.from_iterable(threads.map(share, range(THREADS))))
    wrong = [found for _, found in outcomes if found]
    assert not wrong, "\n".join(wrong)
    return sum(count > 0 for count, _ in outcomes)


def scalar_calls(given: Iterable[tuple[str, str, tuple[str, ...]]]) -> list[tuple[str, tuple[str, ...]]]:
    calls = []
    for name, form, types in given:
        columns = [f"a{index}" for index in range(len(types))]
        if form == "o":
            calls.append((f"{columns[0]} {name} {columns[1]}" if len(types) == 2 else f"{name} a0", types))
        elif form == "f" and name != "generate_series" and not (name == "age" and len(types) == 1):
            calls.append((f'"{name}"({", ".join(columns)})', types))
    return calls


def test_arguments_that_are_cast_implicitly(real: psycopg.Connection, port: psycopg.Connection) -> None:
    assert compare_scalars(real, port, scalar_calls(implied_signatures(real)), MAX_IMPLIED_TUPLES) > 200


def test_functions_and_operators(real: psycopg.Connection, port: psycopg.Connection) -> None:
    calls = scalar_calls(signatures(real))
    numbers = ["int4", "int8", "numeric", "float4", "float8"]
    calls += [(f"a0 {name} a1", pair) for name in "+-*/%^=<" for pair in itertools.permutations(numbers, 2)]
    calls += [
        (f"{name}(a0, a1)", pair)
        for name in ("coalesce", "greatest", "nullif")
        for pair in itertools.product(numbers, repeat=2)
    ]
    calls += [
        (f"{name}(a0)", (each,)) for name in ("round", "floor", "ceil", "trunc", "sign", "sqrt") for each in numbers
    ]
    assert compare_scalars(real, port, calls) > 700


def test_strings_and_parameters_as_arguments(real: psycopg.Connection, port: psycopg.Connection) -> None:
    """Each argument in turn has no type. It must get PostgreSQL's, and so must the result."""
    strings, parameters = set(), set()
    for call, types in scalar_calls(signatures(real)):
        for index, each in enumerate(types):
            rest = (*types[:index], "bool", *types[index + 1 :])
            if all("[" not in other or other == "int4[]" for other in types):
                strings.add((call.replace(f"a{index}", quote(VALUES[each][min(3, len(VALUES[each]) - 1)])), rest))
                parameters.add(over(call.replace(f"a{index}", "$1"), tuples_of(rest)[:1]))
    assert compare_scalars(real, port, sorted(strings), 6) > 400

    def described(connection: psycopg.Connection, sql: str) -> list[str]:
        connection.pgconn.prepare(b"", sql.encode())
        found = connection.pgconn.describe_prepared(b"")
        return [sent_as(found.param_type(0)), sent_as(found.ftype(0))] if found.nfields else []

    both = [(sql, described(real, sql), described(port, sql)) for sql in sorted(parameters)]
    wrong = [f"{sql}: {want} but {got}" for sql, want, got in both if want and got and want != got]
    assert not wrong, "\n".join(wrong)
    assert sum(bool(want and got) for _, want, got in both) > 400


def test_casts(real: psycopg.Connection, port: psycopg.Connection) -> None:
    targets = [*VALUES, "numeric(10,2)", "varchar(2)", "float", "timestamp(0)", "timestamp(3)"]
    calls = [(f"CAST(a0 AS {target})", (source,)) for source in VALUES for target in targets]
    calls += [(f"CAST(CAST(a0 AS text) AS {each})", (each,)) for each in VALUES]
    assert compare_scalars(real, port, calls) > 120


def test_aggregates_and_windows(real: psycopg.Connection, port: psycopg.Connection) -> None:
    wrong = []
    compared = 0
    implied = implied_signatures(real)
    for name, form, types in [*signatures(real), *implied]:
        if form not in "aw":
            continue
        most = MAX_IMPLIED_TUPLES if (name, form, types) in implied else MAX_TUPLES
        rows = tuples_of(types, most) if types else [()] * 3
        finite = [row for row in rows if not re.search("NaN|Inf|1e15|90071|92233|16777", "".join(row))]
        call = f"{name}({', '.join(f'a{index}' for index in range(len(types))) or ('*' if form == 'a' else '')})"
        # An array arrives as JSON, in which its elements have other spellings.
        shown = "({})[2]" if name == "array_agg" else "{}"
        whole = [over(shown.format(call), part, "") for part in (rows, finite, rows[-1:])]
        for sql in [*whole, over(shown.format(f"{call} OVER (ORDER BY n)"), finite[:20])]:
            try:
                found = differences(real, ask(real, sql), ask(port, sql))
            except RefusedError:
                continue
            compared += 1
            wrong += [f"{sql[:60]} {types}: {found[0][:200]}"] if found else []
    assert not wrong, "\n".join(wrong)
    assert compared > 400


def test_numeric_digits(real: psycopg.Connection, port: psycopg.Connection) -> None:
    """Spelled alike, so that the scales count too."""
    chance = random.Random(1)

    def number() -> str:
        digits = chance.choice([-1, 1]) * chance.randrange(1, 10 ** chance.randrange(1, 20))
        return quote(f"{Decimal(digits).scaleb(-chance.randrange(14)):f}")

    rows = [(number(), number()) for _ in range(1000)]
    for form in ("A / B", "A / B * (B / 3) - A % B", "sqrt(abs(A))", "A ^ (n % 12 - 4)", "round(A / B, n % 30 - 5)"):
        call = form.replace("A", "a0::numeric").replace("B", "a1::numeric")
        for item in (
            call,
            *(f"{name}(round(({call}) % 1e6, 9)) OVER (PARTITION BY n / 4)" for name in ("avg", "stddev")),
        ):
            sql = over(item, rows, "ORDER BY 1, n")
            assert ask(port, sql) == ask(real, sql), item


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_numeric_parameters(real: psycopg.Connection, port: psycopg.Connection, mark: str) -> None:
    for item in (
        "n / ?",
        "? / d",
        "d * ? / 7",
        "d / 3 > ?",
        "avg(n) OVER () - ?",
        "coalesce(nullif(d, d) / 3, ?)",
        "? / ?",
        "coalesce(sum(nullif(d, d)), ?)",
        "(ARRAY[sum(d), ?::numeric])[2]",
    ):
        sql = f"SELECT {item.replace('?', mark)} FROM (VALUES (1, 1.25)) q(n, d)"
        for value in (Decimal(3), Decimal("0.007"), 3, 0.7, None, "3" if mark == "%t" else 0.5):
            values = [value] * item.count("?")
            if len(values) == 1 or isinstance(value, Decimal):
                want, got = (each.execute(sql, values, binary=mark == "%b").fetchall() for each in (real, port))
                assert got == want, (item, value)
    for long in ("1." + "0" * 40 + "1", "1" * 40):
        assert port.execute(f"SELECT 1.0 < {mark}", [Decimal(long)]).fetchall() == [(True,)]


def test_floats_that_asyncpg_sends_as_numeric(real: psycopg.Connection, port: psycopg.Connection) -> None:
    """Each has all the digits of its bits, so 2.675 is a little less than that."""
    floats = [0.1, -0.1, 2.675, -1.005, 0.125, 1e-30, 99999.994]

    async def run(info: psycopg.ConnectionInfo) -> list[Any]:
        connection = await asyncpg.connect(host=info.host, port=info.port, user=info.user, database=info.dbname)
        await connection.execute("CREATE TABLE floats (id INTEGER, cents NUMERIC(12,2), fine NUMERIC(38,33))")
        await connection.executemany("INSERT INTO floats VALUES ($1, $2, $3)", [(1, each, each) for each in floats])
        found = []
        for each in floats:
            for sql in (
                "INSERT INTO floats (id, cents) VALUES (2, $1)",
                "INSERT INTO floats VALUES (3, $1::numeric(12,1), 0)",
                "INSERT INTO floats SELECT 4, $1::numeric, $1::numeric",
                "SELECT CAST($1 AS numeric(12,2))",
                "SELECT round($1::numeric, 20)",
                "SELECT $1::numeric",
                "SELECT sum(cents) * $1 FROM floats",
                "SELECT count(*) FROM floats WHERE cents >= $1",
            ):
                found.append(await connection.fetch(sql, each))
        found.append(await connection.fetch("SELECT * FROM floats ORDER BY 1, 2, 3"))
        await connection.close()
        return [list(map(tuple, rows)) for rows in found]

    assert asyncio.run(run(port.info)) == asyncio.run(run(real.info))


def test_parameters_have_the_types_that_asyncpg_expects(real: psycopg.Connection, port: psycopg.Connection) -> None:
    noon = datetime(2027, 1, 4, 12)
    cases = {
        "ts - $1 > interval '1 hour'": noon,
        "extract(epoch FROM $1 - ts)": noon,
        "age(ts, $1)": noon,
        "ts::date - $1": noon.date(),
        "ts::date IN ($1, ts), $1": noon.date(),
        "d::int NOT IN (d, $1), $1 / 2": 3,
        "$1::numeric, $1::numeric(38,0)": Decimal("2.46"),
        "$1::numeric, $1::numeric(12,1)": Decimal("2.46"),
        "d < $1::numeric, d < $1, $1::numeric": Decimal("2.54"),
        "unnest($1::numeric(12,2)[])": [2.675, 0.1, None],
        "unnest(CAST($1 AS numeric(12,2)[]))": [Decimal("2.675")],
        "d = ANY($1::numeric(12,1)[])": [2.46, 0.1],
    }

    async def run(info: psycopg.ConnectionInfo) -> dict[str, Any]:
        connection = await asyncpg.connect(host=info.host, port=info.port, user=info.user, database=info.dbname)
        sql = "SELECT {} FROM (SELECT TIMESTAMP '2027-01-05 10:00' AS ts, 2.5 AS d) q"
        found = {items: list(map(tuple, await connection.fetch(sql.format(items), cases[items]))) for items in cases}
        await connection.close()
        return found

    assert asyncio.run(run(port.info)) == asyncio.run(run(real.info))


def test_no_parameter_beside_a_fraction_is_described_as_whole(
    real: psycopg.Connection, port: psycopg.Connection
) -> None:
    """asyncpg would cut its value."""
    values = ["extract(hour FROM ts)", "date_part('hour', ts)", "hour", "round(n, -1)", "sign(n) + 9", "sum(n)", "d"]
    forms = [
        "V >= $1",
        "V IN ($1, $1)",
        "V BETWEEN $1 AND 11",
        "(V, 1) >= ($1, 1)",
        "coalesce($1, V)",
        "coalesce(V, $1)",
        "CASE WHEN n < 0 THEN V ELSE $1 END",
        "greatest(V, $1)",
        "nullif($1, V)",
        "V + $1",
        "$1 IN (SELECT V)",
    ]
    row = "(VALUES (TIMESTAMP '2027-01-05 10:00', 10::bigint, 10.0)) v(ts, n, d)"
    rows = f"SELECT *, extract(hour FROM ts) AS hour FROM {row}"

    async def run(info: psycopg.ConnectionInfo) -> dict[str, Any]:
        connection = await asyncpg.connect(host=info.host, port=info.port, user=info.user, database=info.dbname)
        found = {}
        for item in (form.replace("V", value) for form in forms for value in values):
            try:
                found[item] = await connection.fetchval(f"SELECT {item} FROM ({rows}) q GROUP BY ts, n, d, hour", 10.5)
            except asyncpg.PostgresError as refusal:
                found[item] = str(refusal)
        await connection.close()
        return found

    want, got = asyncio.run(run(real.info)), asyncio.run(run(port.info))
    wrong = [f"{item}: {want[item]} but {got[item]}" for item in want if want[item] != got[item]]
    assert not wrong, "\n".join(wrong)


def test_a_product_with_a_long_whole_numeric_parameter(port: psycopg.Connection) -> None:
    found = port.execute("SELECT 1234567.89::numeric(12,2) * %s", [Decimal(10**10)]).fetchall()
    assert found == [(Decimal("12345678900000000.00"),)]


def test_a_condition_that_converts_and_calls_error_beside_a_join(port: psycopg.Connection) -> None:
    port.execute("CREATE TABLE coded (id INTEGER, code TEXT)")
    port.execute("INSERT INTO coded VALUES (1, '7'), (2, 'none')")
    checked = "CASE WHEN code::int < 0 THEN error('negative') ELSE true END"
    assert ask(port, f"SELECT id FROM coded JOIN (VALUES (1), (3)) v(id) USING (id) WHERE {checked}").rows == [["1"]]


def test_untyped_parameters(real: psycopg.Connection, port: psycopg.Connection) -> None:
    early = "2027-01-05 01:00:00+02"
    for item, text in {
        "7::bigint * %s": "2",
        "%s - 7": "2",
        "7 / %s": "2",
        "(10.50 * %s)::text": "2",
        "(%s * 10.50)::text": "2.50",
        "(10.50 + %s)::text": "0.12345678901234567891",
        "(10.50 - %s)::text": " 9007199254740993 ",
        "(7::numeric(9,0) * %s)::text": "1e2",
        "age(DATE '2027-01-05', %s)": early,
        "date(%s)": "2027-01-05 10:00:00+02",
        "date(%s::timestamptz)": early,
        "date_trunc(%s, TIMESTAMP '2027-01-05 10:00')::text": "month",
    }.items():
        want, got = (each.execute(f"SELECT {item}", [text]).fetchall() for each in (real, port))
        assert got == want, item
    for text in early, "2020-01-01 24:00:00", "2020-01-01T23:59:59.9999999":
        want, got = (each.execute("SELECT date(%(t)s), %(t)s", {"t": text}).fetchall() for each in (real, port))
        assert got == want, text
    for unit in "century", "Millennium":
        with pytest.raises(psycopg.Error, match="make_date"):
            port.execute("SELECT date_trunc(%s, TIMESTAMP '2027-01-05')", [unit])


@pytest.mark.parametrize("mark", ["t", "b"])
def test_inserted_parameters(real: psycopg.Connection, port: psycopg.Connection, mark: str) -> None:
    moment = datetime(2027, 1, 5, 10, 0, 0, 500_000)
    times = [moment, moment.replace(tzinfo=UTC), moment.date(), time(10), timedelta(days=-1, hours=2)]
    numbers = [1e16, 1.0, 0.1 + 0.2, 7, Decimal("0.50"), Decimal("1E+3")]
    found = []
    for each in real, port:
        each.execute(f"CREATE TABLE inserted_{mark} (id INTEGER, s TEXT, d NUMERIC(38,18))")
        for column, values in ("s", [*times, *numbers, math.nan, True, b"A\xff", UUID(int=255)]), ("d", numbers):
            for number, value in enumerate(values):
                for source in "VALUES ({}, %{})", "VALUES (100 + {}, %{})", "SELECT 200 + {}, %{}":
                    each.execute(f"INSERT INTO inserted_{mark} (id, {column}) {source.format(number, mark)}", [value])
        found.append(ask(each, f"SELECT * FROM inserted_{mark} ORDER BY 1, 2").rows)
    assert [pair for pair in zip(*found, strict=True) if pair[0] != pair[1]] == []


def statements(file: str) -> Iterator[str]:
    """Each line of the file, with one statement for each choice among {{a|b}}."""
    for line in Path(__file__).with_name(file).read_text().splitlines():
        if line and not line.startswith("--"):
            parts = [
                part.split("|") if index % 2 else [part] for index, part in enumerate(re.split(r"\{\{(.*?)}}", line))
            ]
            yield from map("".join, itertools.product(*parts))


def differences_with_parameters(real: psycopg.Connection, port: psycopg.Connection, line: str) -> list[str]:
    """The values are sent as text, with and without PostgreSQL's types, and in binary as they are described."""
    sql, values = line.split(" <- ")
    texts = [None if value == "NULL" else value.encode() for value in values.split("; ")]
    checked(real.pgconn.prepare(b"", sql.encode()))
    described = real.pgconn.describe_prepared(b"")
    oids = [described.param_type(index) for index in range(len(texts))]
    binary = [
        checked(real.pgconn.exec_params(b"SELECT $1", [text], [oid], result_format=1)).get_value(0, 0)
        for text, oid in zip(texts, oids, strict=True)
    ]
    want = result_of(real.pgconn.exec_params(sql.encode(), texts))
    checked(port.pgconn.prepare(b"", sql.encode()))
    told = checked(port.pgconn.describe_prepared(b""))
    types = [*map(told.param_type, range(len(texts))), *result_of(told).types]
    if list(map(sent_as, types)) != list(map(sent_as, oids + want.types)):
        return [f"{oids + want.types} but described as {types}"]
    answered = [
        result_of(port.pgconn.exec_params(sql.encode(), texts)),
        result_of(port.pgconn.exec_params(sql.encode(), texts, oids)),
        result_of(port.pgconn.exec_params(sql.encode(), binary, param_formats=[1] * len(texts))),
    ]
    names = [f"{want.names} but {got.names}" for got in answered if got.names != want.names]
    return names + [found for got in answered for found in differences(real, want, got)]


def require_alike(real: psycopg.Connection, port: psycopg.Connection, lines: Iterable[str]) -> None:
    wrong = []
    for line in lines:
        if line.startswith("OWN "):
            ask(port, line.removeprefix("OWN "))
            wrong += [f"{line}: PostgreSQL has it"] if answers(real, line.removeprefix("OWN ")) else []
            continue
        if " <- " in line:
            wrong += [f"{line}: {found}" for found in differences_with_parameters(real, port, line)[:1]]
            continue
        sql = line.removeprefix("REFUSED ").removeprefix("FAILS ")
        if line.startswith("FAILS "):
            wrong += [f"{sql}: no error"] if answers(real, sql) or answers(port, sql) else []
            continue
        want = ask(real, sql)
        try:
            got = ask(port, sql)
        except RefusedError as refusal:
            wrong += [f"{sql}: {refusal}"] if sql == line or refusal.state.startswith("XX") else []
            continue
        found = differences(real, want, got) + ([f"{want.names} but {got.names}"] if want.names != got.names else [])
        wrong += [f"{sql}: {found[0]}"] if found else []
    assert not wrong, "\n".join(wrong)


@pytest.mark.parametrize(
    "file", ["postgres_dialect.sql", "postgres_numeric.sql", "postgres_domains.sql", "postgres_json.sql"]
)
def test_statements(real: psycopg.Connection, port: psycopg.Connection, file: str) -> None:
    require_alike(real, port, statements(file))


def test_what_superset_sends(real: psycopg.Connection, port: psycopg.Connection) -> None:
    create, *rest = statements("postgres_superset.sql")
    real.execute(create)
    port.execute(f"{create} WITH (partitions = 1)")
    grains = ("second", "minute", "hour", "day", "week", "month", "quarter", "year")
    for sql in dict.fromkeys(each.replace("GRAIN", grain) for each in rest for grain in grains):
        answers = []
        for each in real, port:
            ((oid,),) = ask(each, "SELECT oid FROM pg_class WHERE relname = 'charted'").rows
            found = ask(each, sql.replace("OID", str(oid)).replace("indisprimary = 'f'", "indisprimary"))
            answers.append(found._replace(rows=sorted(found.rows, key=str)))
        want, got = answers
        if "indkey::varchar" in sql:
            assert [row[6:8] for row in got.rows] == [row[6:8] for row in want.rows] == [["1 2", "0 0"]] * 2
        elif sql == "SELECT pg_backend_pid()":
            assert got.rows == [[str(port.info.backend_pid)]]
        elif "pg_" in sql or "charted" not in sql:
            assert got.names == want.names, sql
        elif not sql.endswith("LIMIT 1"):
            assert not differences(real, want, got), sql


def test_spaces_are_those_of_the_c_library(real: psycopg.Connection, port: psycopg.Connection) -> None:
    real.execute("CREATE COLLATION libc (provider = libc, locale = 'C.UTF-8')")
    sql = "SELECT count(*), sum(n) FROM generate_series(1, 12300) n WHERE chr(n) {} ~ {}"
    classes = [r"\s", r"\S", "[[:space:]]", r"[^\S\n]", r"[\s\S]", r"[\s-]", r"\\s"]
    for pattern in [*map(quote, classes), r"concat('\s')"]:
        assert ask(port, sql.format("", pattern)).rows == ask(real, sql.format("COLLATE libc", pattern)).rows, pattern


@pytest.fixture(scope="module")
def orders(real: psycopg.Connection, port: psycopg.Connection) -> None:
    require_alike(real, port, statements("postgres_orders.sql"))


@pytest.mark.usefixtures("orders")
@pytest.mark.parametrize("file", ["postgres_clauses.sql", "postgres_parameters.sql", "postgres_intervals.sql"])
def test_statements_on_orders(real: psycopg.Connection, port: psycopg.Connection, file: str) -> None:
    require_alike(real, port, statements(file))


@pytest.mark.usefixtures("orders")
def test_what_is_computed_from_a_parameter_keeps_its_fraction(
    real: psycopg.Connection, port: psycopg.Connection
) -> None:
    values = ["amount * ?", "1.0 - ?", "id + ?", "coalesce(?, id)", "abs(?)", "CASE WHEN paid THEN qty * ? ELSE 0 END"]
    items = [
        "X * rate",
        "coalesce(X, rate)",
        "(ARRAY[X])[1]",
        "(ARRAY[amount] || X)[2]",
        "(ARRAY[X]::numeric[])[1]",
        "lag(X, 1, 0) OVER (ORDER BY id)",
        "X::numeric",
        "X::text",
        "(sum(X) OVER ())::numeric",
        "sum(X) OVER () % 0.7",
        "greatest(sum(X) OVER (), sum(-amount) OVER ())",
    ]
    queries = [
        *(f"SELECT {item} FROM orders ORDER BY id" for item in items),
        "SELECT (array_agg(X ORDER BY day, id))[1] FROM orders",
        "SELECT X FROM orders UNION SELECT rate FROM orders ORDER BY 1",
        "SELECT sum(X) FROM orders UNION SELECT sum(amount) FROM orders ORDER BY 1",
        "SELECT generate_series(X, 15) FROM orders WHERE id = 1",
    ]
    wrong = []
    for query, value in itertools.product(queries, values):
        sql = query.replace("%", "%%").replace("X", f"({value})").replace("?", "%(n)s")
        want, got = (each.execute(sql, {"n": Decimal("0.125")}).fetchall() for each in (real, port))
        wrong += [f"{sql}: {want} but {got}"] if want != got else []
    assert not wrong, "\n".join(wrong)


@pytest.mark.usefixtures("orders")
def test_every_admitted_construct(real: psycopg.Connection, port: psycopg.Connection) -> None:
    require_alike(real, port, lines_of("tree/postgres-grammar.txt")[::2])


def test_arrays_that_json_would_misspell(real: psycopg.Connection, port: psycopg.Connection) -> None:
    sql = r"SELECT ARRAY['\x5c61ff'::bytea, NULL, ''], ARRAY[0.1::real], ARRAY[interval '1 month'], ARRAY[]::bytea[]"
    sql += ", ARRAY[ARRAY[0.1::real, NULL], ARRAY[2::real, 3::real]], ARRAY[ARRAY[ARRAY[interval '1 month']]]"
    for binary in False, True:
        assert port.execute(sql, binary=binary).fetchall() == real.execute(sql, binary=binary).fetchall()
    with port.cursor().copy(f"COPY ({sql}) TO STDOUT") as got, real.cursor().copy(f"COPY ({sql}) TO STDOUT") as want:
        assert list(got.rows()) == list(want.rows())


@pytest.mark.usefixtures("orders")
@pytest.mark.parametrize("kind", ["", "materialized"])
def test_the_catalog_has_the_types_of_a_view(real: psycopg.Connection, port: psycopg.Connection, kind: str) -> None:
    items = "sum(qty::int) a, avg(qty) b, date_part('year', min(ts)) c, extract(year FROM min(ts)) d, min(day) e"
    items += "" if kind else ", array_agg(qty::real) f, NULL g"
    catalog = f"SELECT atttypid FROM pg_attribute WHERE attrelid = '{kind}_sums'::regclass AND attnum > 0"
    for each in real, port:
        ask(each, f"CREATE {kind} VIEW {kind}_sums AS SELECT {items} FROM orders")
    assert ask(port, f"{catalog} ORDER BY attnum").rows == ask(real, f"{catalog} ORDER BY attnum").rows


def test_an_isolation_level_without_begin_gives_its_request_one_cut(port: psycopg.Connection) -> None:
    port.execute("CREATE TABLE isolated (n INTEGER)")
    with psycopg.connect(port.info.dsn, autocommit=True) as reader:
        with reader.pipeline():
            reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            assert reader.execute("SELECT n FROM isolated").fetchall() == []
            port.execute("INSERT INTO isolated VALUES (1)")
            assert reader.execute("SELECT n FROM isolated").fetchall() == []
        assert not answers(
            reader, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO isolated VALUES (2); SELECT 1 / 0"
        )
        ask(reader, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO isolated VALUES (3)")
        assert reader.execute("SELECT n FROM isolated ORDER BY n").fetchall() == [(1,), (3,)]
