"""A producer stores a value as it was given, or refuses it."""

import datetime
import decimal
import math
import uuid

import numpy
import pandas
import polars
import pyarrow
import pytest

from tidewater import TidewaterError


def test_the_named_levels_of_an_index_are_written(client, table):
    client.query(f"CREATE TABLE {table} (meter_id BIGINT, ts TIMESTAMP, wh BIGINT)")
    frame = pandas.DataFrame({"meter_id": [7, 7], "ts": pandas.to_datetime(["2027-01-05"] * 2), "wh": [1, 2]})
    producer = client.producer(table)

    producer.write(frame.groupby(["meter_id", "ts"]).sum())
    producer.write(frame.set_index("meter_id", drop=False).head(1))
    ack = producer.write(frame.set_index("ts", append=True).tail(1))

    rows = client.query(f"SELECT meter_id, ts::DATE::TEXT, wh FROM {table} ORDER BY _position", after=ack)
    assert [tuple(row.values()) for row in rows.to_dicts()] == [(7, "2027-01-05", wh) for wh in (3, 1, 2)]


def test_bytes_and_text_are_never_taken_for_each_other(client, table):
    client.query(f"CREATE TABLE {table} (frame TEXT, note BLOB)")
    producer = client.producer(table)
    for old, new in [("frame", "spare"), ("note", "frame"), ("spare", "note")]:
        client.query(f"ALTER TABLE {table} RENAME COLUMN {old} TO {new}")

    for wrong in ([{"note": b"open"}], [{"frame": "68AA10FF"}], [{"frame": b"1"}, {"Frame": "68AA10FF"}]):
        with pytest.raises(TidewaterError) as refusal:
            producer.write(wrong)
        assert (refusal.value.code, refusal.value.outcome) == ("INVALID_ROW", "not_written")
    ack = producer.write([{"note": "breaker open", "Frame": b"MTR00042"}, {"frame": None}])

    rows = client.query(f"FROM {table} ORDER BY _position", after=ack).to_dicts()
    assert rows == [{"note": "breaker open", "frame": b"MTR00042"}, {"note": None, "frame": None}]


def test_a_numpy_time_stays_a_time(client, table):
    client.query(f"CREATE TABLE {table} (ts TIMESTAMP)")

    ack = client.producer(table).write([{"ts": numpy.datetime64("2027-01-05T10:00:00", "ns")}])

    assert client.query(f"SELECT ts::TEXT AS ts FROM {table}", after=ack).to_dicts() == [{"ts": "2027-01-05 10:00:00"}]


def test_a_missing_value_is_null(client, table):
    client.query(f"CREATE TABLE {table} (kwh DOUBLE, note TEXT, frame BLOB)")
    missing = [numpy.ma.masked, numpy.ma.array(7, mask=True), pandas.NaT, pandas.NA, numpy.datetime64("NaT", "s")]

    client.producer(table).write(
        [{"kwh": numpy.float32(4.5), "note": "", "frame": b"1"}]
        + [{"kwh": value, "note": value, "frame": value} for value in missing]
    )

    rows = client.query(f"FROM {table} ORDER BY _position").to_dicts()
    assert [tuple(row.values()) for row in rows] == [(4.5, "", b"1")] + [(None, None, None)] * len(missing)
    assert client.query("SELECT $1::DOUBLE AS n", [numpy.ma.masked]).to_dicts() == [{"n": None}]


@pytest.mark.parametrize("value", [numpy.timedelta64(3, "Y"), numpy.timedelta64(3, "ns"), numpy.array([3])])
def test_a_value_that_is_more_than_a_number_is_not_taken_for_one(client, table, value):
    client.query(f"CREATE TABLE {table} (n BIGINT)")

    with pytest.raises(TypeError, match="no type for"):
        client.producer(table).write([{"n": value}])


def test_a_period_is_not_taken_for_its_ordinal(client, table):
    client.query(f"CREATE TABLE {table} (month BIGINT)")

    with pytest.raises(TidewaterError, match=r"pandas\.period"):
        client.producer(table).write(pandas.DataFrame({"month": pandas.period_range("2027-01", periods=2, freq="M")}))


def test_an_index_that_differs_from_the_column_of_its_name_is_not_dropped(client, table):
    client.query(f"CREATE TABLE {table} (wh BIGINT)")
    frame = pandas.DataFrame({"wh": [5, 5]}).groupby("wh").agg({"wh": "sum"})

    with pytest.raises(TidewaterError, match="index") as refusal:
        client.producer(table).write(frame)

    assert (refusal.value.code, refusal.value.outcome) == ("INVALID_ROW", "not_written")


@pytest.mark.parametrize(
    ("ids", "dtype"), [([1, 2], "Int64"), ([1, None], "Int64"), ([1, 2], "string"), (["1", None], "string")]
)
def test_an_index_may_repeat_its_column_in_another_type(client, table, ids, dtype):
    client.query(f"CREATE TABLE {table} (id {'TEXT' if dtype == 'string' else 'BIGINT'})")

    client.producer(table).write(pandas.DataFrame({"id": ids}).set_index("id", drop=False).astype(dtype))

    stored = client.query(f"SELECT id::BIGINT AS id FROM {table} ORDER BY 1 NULLS LAST").arrow["id"].to_pylist()
    assert stored == [1, ids[1]]


def test_whole_numbers_beside_a_null_keep_their_digits_in_pandas(client):
    frame = client.query("FROM (VALUES (8949020000012345671, 1), (NULL, 2)) AS t (icc, n) ORDER BY n").to_pandas()

    assert int(frame.icc[0]) == 8949020000012345671
    assert frame.icc.isna().tolist() == [False, True]
    assert frame.n.dtype == numpy.int32


def test_an_index_that_arrow_has_only_in_its_metadata_is_not_dropped(client, table):
    client.query(f"CREATE TABLE {table} (meter_id BIGINT, wh BIGINT)")
    producer = client.producer(table)
    frame = pandas.DataFrame({"wh": [1, 2]}, pandas.RangeIndex(101, 105, 2, name="meter_id"))

    producer.write(pyarrow.Table.from_pandas(frame, preserve_index=True))
    producer.write(pyarrow.RecordBatch.from_pandas(frame[:1].rename_axis("line")))
    with pytest.raises(TidewaterError, match="index meter_id"):
        producer.write(pyarrow.Table.from_pandas(frame))

    rows = client.query(f"FROM {table} ORDER BY _position").to_dicts()
    assert [tuple(row.values()) for row in rows] == [(101, 1), (103, 2), (None, 1)]


@pytest.mark.parametrize("dtype", ["object", "category"])
def test_a_time_among_dates_keeps_its_time_of_day(client, table, dtype):
    client.query(f"CREATE TABLE {table} (day DATE, ts TIMESTAMP)")
    producer = client.producer(table)
    day, noon = datetime.date(2027, 1, 5), datetime.datetime(2027, 1, 6, 12)
    mixed = pandas.Series([day, pandas.NaT, noon], dtype=dtype)

    with pytest.raises(TidewaterError, match="column day"):
        producer.write(pandas.DataFrame({"day": mixed}))
    producer.write(pandas.DataFrame({"ts": mixed, "day": [day, pandas.NaT, datetime.datetime(2027, 1, 6)]}))

    rows = client.query(f"FROM {table} ORDER BY _position").to_dicts()
    assert [tuple(row.values()) for row in rows] == [
        (day, datetime.datetime(2027, 1, 5)),
        (None, None),
        (noon.date(), noon),
    ]


def test_a_parameter_may_be_infinite_or_no_number(client, table):
    client.query(f"CREATE TABLE {table} (n BIGINT, kwh DOUBLE) WITH (key = 'n')")
    client.query(f"INSERT INTO {table} VALUES (1, $1), (2, $2), (3, 0.5)", [math.inf, math.nan])

    def found(condition, *params):
        return client.query(f"SELECT n FROM {table} WHERE {condition} ORDER BY n", params).arrow["n"].to_pylist()

    assert found("kwh > $1 AND kwh < $2", -math.inf, math.inf) == [3]
    assert found("n < $1", math.inf) == [1, 2, 3]
    assert found("n = $1", math.inf) == []
    assert found("kwh = ANY($1)", [math.inf, 0.5]) == [1, 3]
    assert found("isnan(kwh)") == [2]


@pytest.mark.parametrize(
    ("value", "sql_type", "text"),
    [
        (2.5, "DECIMAL(2,1)", "2.5"),
        (2.5e-7, "DOUBLE", "2.5e-07"),
        (-0.0, "DOUBLE", "-0.0"),
        (decimal.Decimal("1.50"), "DECIMAL(3,2)", "1.50"),
        (decimal.Decimal("1.00005"), "DECIMAL(6,5)", "1.00005"),
        (datetime.date(2027, 1, 5), "DATE", "2027-01-05"),
        (numpy.datetime64("2027-01-05"), "DATE", "2027-01-05"),
        (datetime.time(9, 30), "TIME", "09:30:00"),
        (numpy.datetime64("2027-01-05T10", "ns"), "TIMESTAMP", "2027-01-05 10:00:00"),
        (pandas.Timestamp("2027-01-05 10:00:00.000001001"), "TIMESTAMP", "2027-01-05 10:00:00.000001"),
        (pandas.Timestamp("2027-01-05 10:00+02:00"), "TIMESTAMP WITH TIME ZONE", "2027-01-05 08:00:00+00"),
        (uuid.UUID(int=2), "VARCHAR", str(uuid.UUID(int=2))),
        (b"ab", "BLOB", "ab"),
    ],
)
def test_a_parameter_has_the_type_of_its_class(client, value, sql_type, text):
    sql = "SELECT typeof($1) AS one, $1::TEXT AS text, typeof($2) AS many, $2[2]::TEXT AS element"

    assert client.query(sql, [value, [None, value]]).to_dicts() == [
        {"one": sql_type, "text": text, "many": f"{sql_type}[]", "element": text}
    ]


def test_a_float_or_a_uuid_means_what_it_prints_as(client, table):
    client.query(f"CREATE TABLE {table} (price DECIMAL(18,2), rate DECIMAL(38,20), volts REAL, x DOUBLE, id TEXT)")
    values = [1.005, 19.99, 230.1, numpy.float64(0.1) + 0.2, uuid.UUID(int=2)]
    client.query(f"INSERT INTO {table} VALUES ($1, $2, $3, $4, $5), (0, 0, 0, 0, 'no UUID')", values)

    found = client.query(f"FROM {table} WHERE volts = $1 AND x = $2", values[2:4]).to_dicts()
    assert [(row["price"], row["rate"]) for row in found] == [(decimal.Decimal("1.01"), decimal.Decimal("19.99"))]
    assert client.query(f"FROM {table} WHERE id = $1", values[4:]).to_dicts() == found


def test_a_bytes_parameter_is_a_blob(client, table):
    client.query(f"CREATE TABLE {table} (note TEXT, raw BLOB)")

    client.query(f"INSERT INTO {table} VALUES ($1, $2)", [b"ab", b"\xff"])

    found = client.query(f"SELECT note, $1 AS given FROM {table} WHERE raw = ANY($2)", [b"\0", [b"", b"\xff"]])
    assert found.to_dicts() == [{"note": "ab", "given": b"\0"}]
    for malformed in ({"base64": "!"}, {"base64": 1}, {"base64": "", "more": 1}):
        with pytest.raises(TidewaterError, match="INVALID_REQUEST"):
            client.query("SELECT $1", [malformed])


@pytest.mark.parametrize("form", ["category", "string_view", "binary_view", "category of views", "chunks"])
def test_a_slice_is_sent_without_the_rest_of_its_source(client, table, form):
    client.query(f"CREATE TABLE {table} (id INTEGER, note TEXT)")
    notes = [None if number % 7 == 3 else f"{699 - number:03}" + "n" * 120_000 for number in range(700)]
    if form == "category":
        rows = pandas.DataFrame({"id": range(700), "note": pandas.Categorical(notes)})
    elif form == "category of views":
        coded = pyarrow.array(notes).dictionary_encode()
        column = pyarrow.DictionaryArray.from_arrays(coded.indices, coded.dictionary.cast("string_view"))
        rows = pyarrow.record_batch({"id": range(700), "note": column})
    elif form == "chunks":
        coded = pyarrow.array(notes).dictionary_encode()
        rows = pyarrow.table({"id": range(700), "note": pyarrow.chunked_array([coded[:5], coded[5:8], coded[8:]])})
    else:
        rows = pyarrow.table({"id": range(700), "note": pyarrow.array(notes, form)})
    producer = client.producer(table)

    producer.write(rows[2:12])
    producer.write(rows[3:4])
    ack = producer.write(rows) if form == "category" else producer.write(rows[698:])

    found = client.query(f"SELECT id, left(note, 3) AS note FROM {table} ORDER BY _position", after=ack.token)
    ids = [*range(2, 12), 3, *range(0 if form == "category" else 698, 700)]
    assert found.to_dicts() == [{"id": number, "note": notes[number] and notes[number][:3]} for number in ids]


@pytest.mark.parametrize("dtype", ["object", "category"])
@pytest.mark.parametrize("first", [datetime.date(2027, 1, 5), datetime.datetime(2027, 1, 5, 10)])
@pytest.mark.parametrize("number", [46392, 46392.5, decimal.Decimal(46392)])
def test_a_number_among_times_is_refused(client, table, dtype, first, number):
    client.query(f"CREATE TABLE {table} (ts {'TIMESTAMP' if isinstance(first, datetime.datetime) else 'DATE'})")
    producer = client.producer(table)

    with pytest.raises(TidewaterError, match="Column ts has the number"):
        producer.write(pandas.DataFrame({"ts": pandas.Series([first, number], dtype=dtype)}))
    producer.write(pandas.DataFrame({"ts": pandas.Series([first, math.nan, None, pandas.NA], dtype=dtype)}))

    assert client.query(f"SELECT count(*) AS n, count(ts) AS times FROM {table}").to_dicts() == [{"n": 4, "times": 1}]


@pytest.mark.parametrize("number", [numpy.int64(46392), numpy.float32(46392)])
def test_numpys_number_among_dates_is_refused(client, table, number):
    client.query(f"CREATE TABLE {table} (day DATE)")
    days = pandas.Series([datetime.date(2027, 1, 5), number], dtype=object)

    with pytest.raises(TidewaterError, match="Column day has the number"):
        client.producer(table).write(pandas.DataFrame({"day": days}))


@pytest.mark.parametrize("dtype", ["object", "category"])
def test_a_frame_does_not_force_a_value_into_the_type_of_its_neighbours(client, table, dtype):
    client.query(f"CREATE TABLE {table} (x DOUBLE, n BIGINT, day DATE, raw BLOB, ts TIMESTAMP)")
    producer = client.producer(table)
    day = datetime.date(2027, 1, 5)

    def write(**columns):
        producer.write(
            pandas.DataFrame(
                {name: pandas.Series(values, dtype=object).astype(dtype) for name, values in columns.items()}
            )
        )

    for name, values in [
        ("x", [2.5, True]),
        ("n", [3, numpy.True_]),
        ("n", [3, uuid.UUID(int=1)]),
        ("day", [day, numpy.True_]),
        ("raw", [b"7", "8"]),
    ]:
        with pytest.raises(TidewaterError, match=f"Column {name} has"):
            write(**{name: values})
    write(x=[3, numpy.float16(0.5)], ts=[day, numpy.datetime64("2027-01-06T10:00", "ns")])

    assert client.query(f"SELECT x, ts::TEXT AS ts FROM {table} ORDER BY _position").to_dicts() == [
        {"x": 3, "ts": "2027-01-05 00:00:00"},
        {"x": 0.5, "ts": "2027-01-06 10:00:00"},
    ]


def test_a_frame_keeps_the_types_of_columns_with_one_name(client):
    frame = client.query("SELECT 9 AS v, 'north' AS v, true AS v").to_pandas()

    assert list(frame.columns) == ["v", "v", "v"]
    assert frame.iloc[0].tolist() == [9, "north", True]


def test_a_float32_gives_a_decimal_no_stray_digits(client, table):
    client.query(f"CREATE TABLE {table} (price DECIMAL(38,20))")

    client.producer(table).write(pandas.DataFrame({"price": numpy.array([0.1], "float32")}))

    assert client.query(f"FROM {table}").to_dicts() == [{"price": decimal.Decimal("0.1")}]


def test_numpy_times_among_objects_keep_a_multiple_of_their_unit(client, table):
    client.query(f"CREATE TABLE {table} (ts TIMESTAMP)")
    times = pandas.Series([numpy.datetime64("2023-05-01T10:00:10", "10s")], dtype=object)

    client.producer(table).write(pandas.DataFrame({"ts": times}))

    assert client.query(f"FROM {table}").to_dicts() == [{"ts": datetime.datetime(2023, 5, 1, 10, 0, 10)}]


def test_the_addresses_of_polars_objects_are_not_stored(client, table):
    client.query(f"CREATE TABLE {table} (payload BLOB)")
    producer = client.producer(table)
    frame = polars.DataFrame({"payload": polars.Series([b"one", None, b"two"], dtype=polars.Object)})

    with pytest.raises(TidewaterError, match=r"INVALID_ROW.*payload.*Object"):
        producer.write(frame.to_arrow())

    for value in (b"12345678", bytes(8), None):
        producer.write(pyarrow.table({"payload": pyarrow.array([value], pyarrow.binary(8))}))
    assert set(client.query(f"FROM {table}").arrow["payload"].to_pylist()) == {b"12345678", bytes(8), None}
