"""Regular expressions and times on the PostgreSQL port against a real PostgreSQL, where a line of SQL cannot say it."""

import random

import psycopg
import pytest
from test_postgres_dialect import RefusedError, ask, port, quote, real

__all__ = ["port", "real"]

USUAL = [
    r"^https?://(?:www\.)?([^/]+)/.*$",
    r"(.*)\.(jpg|png)$",
    r"\s*,\s*",
    r"^\s+|\s+$",
    r"<.*?>",
    r"(\d+)(\.\d+)?",
    r"(\w+\.)+com",
    r"\y(cat|dog)s?\y",
    r"ab|a",
    r"[[:alpha:]]+|[[:digit:]]+",
]


def random_pattern(chance: random.Random, depth: int = 2) -> str:
    def piece() -> str:
        if depth and chance.random() < 0.35:
            atom = chance.choice(["(", "(?:"]) + random_pattern(chance, depth - 1) + ")"
        else:
            atom = chance.choice(["a", "a", "b", "c", "[ab]", "."])
        return atom + chance.choice([""] * 8 + ["*", "+", "?", "{1,2}", "+?", "*?"])

    branches = ["".join(piece() for _ in range(chance.randint(1, 3))) for _ in range(chance.choice([1, 1, 2]))]
    return "|".join(branches)


def uses(pattern: str, texts: list[str]) -> str:
    groups = pattern.count("(") - pattern.count("(?")
    shown = "<\\&" + "".join(f",\\{group + 1}" for group in range(min(groups, 9))) + ">"
    return (
        f"SELECT s, regexp_replace(s, {quote(pattern)}, '{shown}'), substring(s FROM {quote(pattern)}) "
        f"FROM unnest(string_to_array({quote(';'.join(texts))}, ';')) s ORDER BY s"
    )


def test_a_pattern_matches_alike_or_is_refused(real: psycopg.Connection, port: psycopg.Connection) -> None:
    chance = random.Random(1)
    texts = sorted({"".join(chance.choices("aabc", k=chance.randint(1, 7))) for _ in range(150)})
    wrong = []
    answered = 0
    for pattern in ["a?(ab)?", ".*(abc|b)", "(ab|a)(bca)?", "a|.b", *(random_pattern(chance) for _ in range(300))]:
        try:
            got = ask(port, uses(pattern, texts)).rows
        except RefusedError as refusal:
            assert not refusal.state.startswith("XX"), pattern
            continue
        answered += 1
        pairs = zip(ask(real, uses(pattern, texts)).rows, got, strict=True)
        wrong += [f"{pattern}: {want} but {given}" for want, given in pairs if want != given][:1]
    assert not wrong, "\n".join(wrong)
    assert answered > 100


def test_usual_patterns_are_answered(real: psycopg.Connection, port: psycopg.Connection) -> None:
    texts = ["https://www.a.com/x.png", " a , 12.5 ", "<b>cats</b>"]
    for pattern in USUAL:
        assert ask(port, uses(pattern, texts)).rows == ask(real, uses(pattern, texts)).rows


def test_times_in_parameters_and_copy(real: psycopg.Connection, port: psycopg.Connection) -> None:
    found = []
    for connection in (real, port):
        connection.execute("CREATE TABLE rounded (id INTEGER, ts TIMESTAMP, tz TIMESTAMPTZ, s TEXT)")
        times = ["2027-01-05 10:00:45.1234567", "2027-01-05 23:59:59.9999999+02", "10:00:45.1234567"]
        connection.execute("INSERT INTO rounded VALUES (1, %s, %s, %s)", times)
        with connection.cursor().copy("COPY rounded FROM STDIN") as copy:
            copy.write_row([2, *times])
        found.append(connection.execute("SELECT * FROM rounded WHERE ts = %s AND tz = %s AND s = %s", times).fetchall())
        with pytest.raises(psycopg.Error):
            connection.execute("SELECT * FROM rounded WHERE ts < %s", ["2027-01-05 10:00:00 soon"])
    assert sorted(found[0]) == sorted(found[1])
