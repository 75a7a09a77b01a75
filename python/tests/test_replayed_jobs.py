"""Jobs that are refused and killed at any step, against a model of one partition."""

import json
import random
from collections import Counter
from types import SimpleNamespace

import pyarrow
import pytest

from tidewater import Producer, TidewaterError
from tidewater.bookmark import MAX_PIECES, Bookmark, Piece
from tidewater.digest import Digest

BATCH_ROWS = 4


class Killed(BaseException):
    pass


class Partition:
    """Stands in for the transport. `fault` says what becomes of each new batch."""

    def __init__(self, fault):
        self.fault = fault
        self.batches = []
        self.bookmark = ""

    @property
    def rows(self):
        return [row for batch in self.batches for row in batch]

    def call(self, path, timeout, body=None):
        written = body and body["sequence"] < len(self.batches)
        return {
            **{"table_id": "1", "held": True, "generation": 1, "incarnation": 1, "level": "replicated", "token": "t"},
            "last_removal": 0,
            "state": "written" if written else "not_written",
            "next_sequence": len(self.batches),
            "bookmark": self.bookmark,
        }

    def send(self, path, seconds, body, content_type, query):
        decoded = json.loads(body) if "json" in content_type else pyarrow.ipc.open_stream(body).read_all().to_pylist()
        rows = [row["id"] for row in decoded]
        if len(rows) > BATCH_ROWS:
            raise TidewaterError("TOO_LARGE", "", outcome="not_written")
        if path.endswith("/check"):
            return None
        if query["sequence"] < len(self.batches):
            if query["sequence"] < len(self.batches) - 32:
                raise TidewaterError("ALREADY_WRITTEN", "", outcome="not_written")
            if rows != self.batches[query["sequence"]]:
                raise TidewaterError("SEQUENCE_REUSED", "", outcome="not_written")
        else:
            assert query["sequence"] == len(self.batches)
            self._append(rows, query.get("bookmark", self.bookmark))
        return SimpleNamespace(data='{"level": "replicated", "token": "t"}')

    def _append(self, rows, bookmark):
        assert len(bookmark) <= 512
        fault = self.fault(rows)
        if fault in (None, "killed after", "silent after"):
            self.batches.append(rows)
            self.bookmark = bookmark
        if fault == "refused":
            raise TidewaterError("INVALID_ROW", "", outcome="not_written")
        if fault in ("killed before", "killed after"):
            raise Killed
        if fault:
            raise TidewaterError("UNAVAILABLE", "", outcome="unknown", retry_after_ms=10**9)

    def open(self):
        return Producer(self, "/t", "job", 1)


def as_arrow(ids):
    return pyarrow.table({"id": list(ids)})


def as_dicts(ids):
    return [{"id": number} for number in ids]


def write(producer, rows):
    """How many of the rows the producer says are there."""
    step = lambda: producer.write(rows)  # noqa: E731
    while True:
        try:
            return len(rows) if step() else 0
        except TidewaterError as error:
            if error.outcome != "unknown":
                return error.rows_written
            step = producer.settle


@pytest.mark.parametrize("form", [as_arrow, as_dicts])
def test_no_row_is_doubled_or_skipped_whatever_is_refused_and_wherever_a_job_dies(form):
    for seed in range(150):
        run_job(random.Random(seed), form, f"seed {seed}")


def run_job(draw, form, seed):
    days = [range(day * 1000, day * 1000 + draw.choice([1, 4, 9, 16, 30, 150])) for day in range(6)]
    faults = ["refused", "killed before", "killed after", "silent before", "silent after"]
    weights = [draw.choice([0, 1, 4]) for _ in faults]
    partition = Partition(lambda _: draw.choices([None, *faults], [20, *weights])[0])
    #: The rows of each day that a call has said are there.
    promised = Counter()
    while True:
        producer, stored = partition.open(), set(partition.rows)
        finished = [number for number, day in enumerate(days) if day[-1] in stored]
        assert producer.next_sequence == len(finished), seed
        promised |= Counter({days[number]: len(days[number]) for number in finished})
        try:
            for day in days[max(finished, default=-1) + 1 :]:
                done = 0
                for _ in range(draw.choice([1, 1, 2, 3])):
                    done += write(producer, form(day[done:])) if done < len(day) else 0
                    promised[day] = max(promised[day], done)
            break
        except Killed:
            pass
    for day in days:
        assert [row for row in partition.rows if row in day] == list(day[: promised[day]]), seed


def test_a_write_is_recognised_however_often_it_had_to_go_on():
    faults = iter([None, "refused"] * 40 + ["killed after"])
    partition = Partition(lambda _: next(faults, None))
    producer, done = partition.open(), 0
    with pytest.raises(Killed):
        while True:
            done += write(producer, as_arrow(range(done, 400)))

    partition.open().write(as_arrow(range(400)))

    assert partition.rows == list(range(400))


def test_a_difference_in_the_piece_of_a_call_that_went_on_is_noticed():
    faults = iter([None, "refused", "killed after"])
    partition = Partition(lambda _: next(faults, None))
    producer = partition.open()
    done = write(producer, as_arrow(range(16)))
    with pytest.raises(Killed):
        producer.write(as_arrow(range(done, 16)))
    restarted = partition.open()

    with pytest.raises(TidewaterError, match="allow_duplicates"):
        restarted.write(as_arrow([*range(5), -1, *range(6, 16)]))
    restarted.write(as_arrow(range(16)))

    assert partition.rows == list(range(16))


@pytest.mark.parametrize("calls", [2, 12, MAX_PIECES, 2 * MAX_PIECES])
def test_a_difference_after_any_piece_of_a_long_series_of_calls_is_noticed(calls):
    faults = iter([None, "refused"] * calls + ["killed after"])
    partition = Partition(lambda _: next(faults, None))
    producer, done = partition.open(), 0
    with pytest.raises(Killed):
        while True:
            done += write(producer, as_arrow(range(done, 400)))

    for changed in partition.rows:
        with pytest.raises(TidewaterError, match="allow_duplicates"):
            partition.open().write(as_arrow(-1 if row == changed else row for row in range(400)))
    partition.open().write(as_arrow(range(400)))

    assert partition.rows == list(range(400))


def test_a_difference_in_the_first_of_many_parts_is_noticed():
    partition = Partition(lambda rows: "killed after" if 200 in rows and len(partition.batches) < 60 else None)
    with pytest.raises(Killed):
        partition.open().write(as_arrow(range(256)))
    other = [-1, *range(1, 256)]

    with pytest.raises(TidewaterError, match="allow_duplicates"):
        partition.open().write(as_arrow(other))
    partition.open().write(as_arrow(other), allow_duplicates=True)

    assert partition.rows == [*range(204), *other]


@pytest.mark.parametrize("restarts", [False, True])
def test_rows_that_were_not_repeated_in_their_turn_are_new_rows(restarts):
    faults = iter(["killed after"])
    partition = Partition(lambda _: next(faults, None))
    with pytest.raises(Killed):
        partition.open().write(as_arrow(range(8)))
    producer = partition.open()
    producer.write(as_arrow([100]), allow_duplicates=True)

    (partition.open() if restarts else producer).write(as_arrow(range(8)))

    assert partition.rows == [*range(4), 100, *range(8)]


def test_the_rows_of_a_finished_write_are_new_rows():
    faults = iter(["refused", None, "refused"])
    partition = Partition(lambda _: next(faults, None))
    producer, done = partition.open(), 0
    while done < 8:
        done += write(producer, as_arrow(range(done, 8)))

    partition.open().write(as_arrow(range(8)))

    assert partition.rows == [*range(8), *range(8)]


def test_a_full_bookmark_of_long_writes_fits_and_keeps_every_piece():
    pieces = tuple(Piece(10**6 + number, str(Digest().followed_by(as_dicts([number])))) for number in range(MAX_PIECES))
    text = str(Bookmark(1000, 1000, pieces))

    assert len(text) <= 512
    assert Bookmark.parse(text, 1000).inherited == pieces
