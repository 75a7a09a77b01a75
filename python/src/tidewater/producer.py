"""Writes that are retried without ever doubling a row."""

import json
import re
import secrets
from dataclasses import dataclass, replace
from itertools import pairwise
from types import TracebackType
from typing import Any, Literal, Self, TypeAlias

from tidewater.encoding import Rows, Sliceable, encode_rows, to_sequence
from tidewater.errors import TidewaterError
from tidewater.transport import Transport, attempt_seconds, retry

Level: TypeAlias = Literal["accepted", "replicated", "durable"]

# A partition can compare a retry with this many of a producer's latest batches.
_REMEMBERED_BATCHES = 32
# As many as fit in a bookmark beside those batches' bounds.
_REMEMBERED_CALLS = 8
_MAX_BODY_BYTES = 64 << 20
_NEVER_USED_SEQUENCE = 2**63 - 1


@dataclass(frozen=True)
class Ack:
    """A batch is written. Pass this, or its token, to a query or a wait."""

    level: Level
    token: str
    sequence: int


@dataclass
class _Batch:
    sequence: int
    body: bytes
    content_type: str
    arguments: dict[str, str]
    rows: int
    #: Set if more of its write is to follow.
    split: "_Split | None" = None
    may_be_written: bool = False


@dataclass(frozen=True)
class _Split:
    """How far a split write has come. Each part but the last carries this as its bookmark."""

    #: That of the latest part.
    sequence: int
    #: How many writes came before this one.
    writes: int
    #: The rows of the write at which its latest parts begin and end.
    bounds: tuple[int, ...]
    #: The rows at which `write` was called again after a failure. Each call may have gone on, or begun other rows.
    calls: tuple[int, ...] = ()

    @staticmethod
    def parse(bookmark: str) -> "_Split | None":
        if not re.fullmatch(r"split(-\d+){4,}(@\d+)*", bookmark):
            return None
        parts, *calls = bookmark.split("@")
        sequence, writes, *bounds = map(int, parts.split("-")[1:])
        return _Split(sequence, writes, tuple(bounds), tuple(map(int, calls)))

    def called_again(self) -> "_Split":
        return replace(self, calls=tuple(sorted({*self.calls, self.bounds[-1]}))[-_REMEMBERED_CALLS:])

    def spans(self, first: int) -> list[tuple[int, int]]:
        """The rows from `first` on that one repeated call may stand for and that can be compared, latest end first."""
        ends = [end for end in (self.bounds[-1], *reversed(self.calls)) if end > self.bounds[0]]
        return [(start, end) for end in ends for start in (0, *self.calls) if first <= start < end]

    def between(self, start: int, end: int) -> "_Split":
        sequence = self.sequence - sum(bound > end for bound in self.bounds)
        return _Split(sequence, self.writes, tuple(bound - start for bound in self.bounds if start <= bound <= end))

    def __str__(self) -> str:
        parts = "-".join(map(str, ("split", self.sequence, self.writes, *self.bounds)))
        return "@".join(map(str, (parts, *self.calls)))


@dataclass
class _Write:
    """A call of `write` that has not ended for good."""

    level: Level
    #: What is still to be written, last rows first.
    parts: list[Sliceable]
    rows_written: int = 0
    #: The batch of the next part, while it is on its way or its outcome is unknown.
    uncertain: _Batch | None = None

    def halve(self) -> None:
        part = self.parts[-1]
        self.parts[-1:] = [part[len(part) // 2 :], part[: len(part) // 2]]

    def skip(self, rows: int) -> None:
        """Cuts as the earlier process did, so that a part that was refused then is refused before any is written."""
        while self.rows_written < rows:
            if self.rows_written + len(self.parts[-1]) > rows:
                self.halve()
            else:
                self.rows_written += len(self.parts.pop())


class Producer:
    """Numbers one producer's batches. Use it from one thread, and only one for each ID at a time.

    Opening it fences any earlier process with the same ID. `next_sequence` then says how many writes that ID has
    finished, which is where a restarted job goes on.
    """

    def __init__(self, transport: Transport, path: str, producer_id: str, timeout: float) -> None:
        self._transport = transport
        self._path = path
        self._id = producer_id
        self._timeout = timeout
        self._table_id = transport.call(path, timeout)["table_id"]
        #: Batches that are only accepted, with their tokens. They are sent again if their leader loses them.
        self._held: list[tuple[_Batch, str]] = []
        self._write: _Write | None = None
        #: By this the producer knows its own fences, however often a call was repeated.
        self._holder = 1 + secrets.randbelow(2**31 - 1)
        self._generation = 0
        self._incarnation = 0
        # Each call names a generation. One that did not could arrive late, after a retry, and fence a later holder.
        while True:
            status = self._status(_NEVER_USED_SEQUENCE)
            self._adopt(status)
            if status["held"]:
                break
        split = _Split.parse(status.get("bookmark", ""))
        #: The batches that did not end a write. With `next_sequence` they add up to the next batch's sequence.
        self._extra_batches = split.sequence + 1 - split.writes if split else 0
        self.next_sequence: int = status["next_sequence"] - self._extra_batches
        #: The write of which only a beginning is there.
        self._unfinished = split if split and split.writes == self.next_sequence else None
        #: The same, if an earlier process left it and this one has written nothing yet.
        self._inherited = self._unfinished
        #: How many of its rows this process's calls have repeated.
        self._repeated = 0

    def write(self, rows: Rows, level: Level = "replicated") -> Ack:
        """Writes dicts, a pandas DataFrame or Arrow data as one batch, whole or not at all.

        Rows that are too many for one batch are split into several, in order, and the last one's Ack covers them all.
        They count as one write. If this raises an error whose outcome is "unknown", or is interrupted, call `settle`
        before anything else.
        """
        if self._write:
            raise RuntimeError("The last write's outcome is unknown; call settle() first")
        whole = to_sequence(rows)
        write = _Write(level, [whole])
        if (split := self._inherited) and (spans := split.spans(self._repeated)):
            self._unfinished = None
            for start, end in spans:
                if self._begins_with(whole, split.between(start, end)):
                    self._unfinished = split if end == split.bounds[-1] else split.called_again()
                    self._repeated = end
                    write.skip(end - start)
                    break
        elif self._unfinished:
            self._unfinished = self._unfinished.called_again()
        return self._finish(write)

    def settle(self) -> Ack | None:
        """Gives the final word on a write whose outcome was unknown: its acknowledgment, or None if no row is there.

        If only some parts of a split write are there, it writes the rest, and may then fail as `write` does.
        """
        write = self._write
        if write is None:
            return None
        if batch := write.uncertain:
            try:
                self.flush()
                status = self._status(batch.sequence)
            except TidewaterError as error:
                error.outcome, error.rows_written = "unknown", write.rows_written
                raise
            if status["state"] == "written":
                self._note_written(write, batch, None)
                if not write.parts:
                    self._write = None
                    return Ack(status["level"], status["token"], batch.sequence)
            elif status["held"]:
                self._adopt(status)
            write.uncertain = None
        if write.rows_written:
            return self._finish(write)
        self._write = None
        return None

    def flush(self) -> None:
        """Returns once every accepted batch is replicated."""
        if not self._held:
            return
        try:
            self._transport.call(
                "/v1/wait", self._timeout, {"tokens": [token for _, token in self._held], "stage": "replicated"}
            )
        except TidewaterError as error:
            if error.code != "POSITION_LOST":
                raise
            for batch, _ in self._held:
                self._send(batch, "replicated")
        self._held.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.flush()

    def _begins_with(self, rows: Sliceable, split: _Split) -> bool:
        """Sends the parts again under their used sequences, where the cluster only compares them."""
        if len(rows) <= split.bounds[-1]:
            return False
        try:
            for back, (start, end) in enumerate(reversed(list(pairwise(split.bounds)))):
                self._send(self._encode(split.sequence - back, rows[start:end]), "replicated")
        except TidewaterError as error:
            if error.code in ("SEQUENCE_REUSED", "INVALID_ROW", "TOO_LARGE"):
                return False
            error.outcome = "not_written"
            raise
        return True

    def _finish(self, write: _Write) -> Ack:
        self._write = write
        while True:
            try:
                ack = self._write_part(write)
            except TidewaterError as error:
                if error.code == "TOO_LARGE" and error.outcome == "not_written" and len(write.parts[-1]) > 1:
                    write.halve()
                    continue
                error.rows_written = write.rows_written
                if not write.uncertain:
                    self._write = None
                    if write.parts and write.rows_written:
                        error.outcome = "partly_written"
                    elif write.parts:
                        error.outcome = "not_written"
                raise
            except BaseException:
                if not write.uncertain and not write.rows_written:
                    self._write = None
                raise
            if not write.parts:
                self._write = None
                return ack

    def _write_part(self, write: _Write) -> Ack:
        if len(self._held) >= _REMEMBERED_BATCHES - 1:
            self.flush()
        batch = self._encode(self.next_sequence + self._extra_batches, write.parts[-1])
        if len(write.parts) > 1:
            bounds = self._unfinished.bounds[-_REMEMBERED_BATCHES:] if self._unfinished else (0,)
            calls = self._unfinished.calls if self._unfinished else ()
            batch.split = _Split(batch.sequence, self.next_sequence, (*bounds, bounds[-1] + batch.rows), calls)
        write.uncertain = batch
        try:
            ack = self._send_after_held(batch, write.level)
        except BaseException as error:
            if isinstance(error, TidewaterError) and error.outcome == "written" and error.level != "accepted":
                self._note_written(write, batch, None)
            else:
                write.uncertain = batch if batch.may_be_written else None
                if isinstance(error, TidewaterError):
                    error.outcome = "unknown" if batch.may_be_written else "not_written"
            raise
        self._note_written(write, batch, ack.token if ack.level == "accepted" else None)
        return ack

    def _encode(self, sequence: int, rows: Sliceable) -> _Batch:
        batch = _Batch(sequence, *encode_rows(rows), len(rows))
        if len(batch.body) > _MAX_BODY_BYTES:
            raise TidewaterError("TOO_LARGE", "A row is too large for a batch", outcome="not_written")
        return batch

    def _note_written(self, write: _Write, batch: _Batch, accepted_token: str | None) -> None:
        write.uncertain = None
        write.parts.pop()
        write.rows_written += batch.rows
        self._unfinished, self._inherited = batch.split, None
        if batch.split:
            self._extra_batches += 1
        else:
            self.next_sequence += 1
        if accepted_token:
            self._held.append((batch, accepted_token))
        else:
            self._held.clear()  # A replicated batch proves all those before it.

    def _send_after_held(self, batch: _Batch, level: Level) -> Ack:
        try:
            return self._send(batch, level)
        except TidewaterError as error:
            if error.code != "SEQUENCE_GAP" or not self._held:
                raise
        self.flush()
        return self._send(batch, level)

    def _send(self, batch: _Batch, level: Level) -> Ack:
        """A restore fences every attempt. The producer then goes on if the ID is still its own."""
        try:
            return self._send_as_is(batch, level)
        except TidewaterError as error:
            if error.code != "FENCED":
                raise
            status = self._status(batch.sequence)
            if status["state"] == "written":
                raise
            batch.may_be_written = False
            if not status["held"]:
                raise
        self._adopt(status)
        return self._send_as_is(batch, level)

    def _send_as_is(self, batch: _Batch, level: Level) -> Ack:
        query = {
            "producer": self._id,
            "sequence": batch.sequence,
            "generation": self._generation,
            "incarnation": self._incarnation,
            "level": level,
            "table_id": self._table_id,
            **batch.arguments,
        }
        if batch.split:
            query["bookmark"] = str(batch.split)

        def attempt(seconds_left: float) -> Ack:
            before, batch.may_be_written = batch.may_be_written, True
            try:
                answer = self._transport.send(
                    f"{self._path}/rows",
                    attempt_seconds(seconds_left, batch.body),
                    batch.body,
                    batch.content_type,
                    query,
                )
            except TidewaterError as error:
                batch.may_be_written = before or error.outcome != "not_written"
                raise
            ack = json.loads(answer.data)
            return Ack(ack["level"], ack["token"], batch.sequence)

        return retry(attempt, self._timeout)

    def _status(self, sequence: int) -> Any:
        body = {
            "producer": self._id,
            "sequence": sequence,
            "generation": self._generation,
            "holder": self._holder,
            "incarnation": self._incarnation,
            "table_id": self._table_id,
        }
        return self._transport.call(f"{self._path}/status", self._timeout, body)

    def _adopt(self, status: Any) -> None:
        self._generation = status["generation"]
        self._incarnation = status["incarnation"]
