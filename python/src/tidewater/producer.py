"""Writes that are retried without ever doubling a row."""

import json
import secrets
from dataclasses import dataclass
from types import TracebackType
from typing import Any, Literal, Self, TypeAlias

from tidewater.encoding import Rows, Sliceable, encode_rows, to_sequence
from tidewater.errors import TidewaterError
from tidewater.transport import Transport, attempt_seconds, retry

Level: TypeAlias = Literal["accepted", "replicated", "durable"]

# A partition can compare a retry with this many of a producer's latest batches.
_REMEMBERED_BATCHES = 32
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
    may_be_written: bool = False


def _types_of(table: Any) -> dict[str, str]:
    return {column["name"].lower(): column["type"] for column in table["columns"]}


class Producer:
    """Numbers one producer's batches. Use it from one thread, and only one for each ID at a time.

    Opening it fences any earlier process with the same ID. `next_sequence` then says how many batches that ID has
    written, which is where a restarted job goes on.
    """

    def __init__(self, transport: Transport, path: str, producer_id: str, timeout: float) -> None:
        self._transport = transport
        self._path = path
        self._id = producer_id
        self._timeout = timeout
        table = transport.call(path, timeout)
        self._table_id = table["table_id"]
        self._types = _types_of(table)
        #: Batches that are only accepted, with their tokens. They are sent again if their leader loses them.
        self._held: list[tuple[_Batch, str]] = []
        self._uncertain: _Batch | None = None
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
        self.next_sequence: int = status["next_sequence"]

    def write(self, rows: Rows, level: Level = "replicated") -> Ack:
        """Writes dicts, a pandas DataFrame or Arrow data as one batch, whole or not at all.

        Rows that are too many for one batch are split into several, in order, and the last one's Ack covers them all.
        If this raises an error whose outcome is "unknown", call `settle` before anything else.
        """
        parts = [to_sequence(rows)]
        rows_written = 0
        while True:
            part = parts.pop()
            try:
                ack = self._write_batch(part, level)
            except TidewaterError as error:
                if error.code == "TOO_LARGE" and error.outcome == "not_written" and len(part) > 1:
                    parts += [part[len(part) // 2 :], part[: len(part) // 2]]
                    continue
                error.rows_written = rows_written + (len(part) if error.outcome == "written" else 0)
                if (error.outcome == "not_written" and rows_written) or (error.outcome == "written" and parts):
                    error.outcome = "partly_written"
                raise
            rows_written += len(part)
            if not parts:
                return ack

    def settle(self) -> Ack | None:
        """Gives the final word on a write whose outcome was unknown: its acknowledgment, or None if it is not there."""
        batch = self._uncertain
        if batch is None:
            return None
        self.flush()
        status = self._status(batch.sequence)
        self._uncertain = None
        if status["state"] == "written":
            self._note_written(batch, None)
            return Ack(status["level"], status["token"], batch.sequence)
        if status["held"]:
            self._adopt(status)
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

    def _write_batch(self, rows: Sliceable, level: Level) -> Ack:
        if self._uncertain:
            raise RuntimeError("The last write's outcome is unknown; call settle() first")
        if len(self._held) >= _REMEMBERED_BATCHES - 1:
            self.flush()
        batch = _Batch(self.next_sequence, *encode_rows(rows, self._type_of))
        if len(batch.body) > _MAX_BODY_BYTES:
            raise TidewaterError("TOO_LARGE", "A row is too large for a batch", outcome="not_written")
        try:
            ack = self._send_after_held(batch, level)
        except BaseException as error:
            if isinstance(error, TidewaterError) and error.outcome == "written" and error.level != "accepted":
                self._note_written(batch, None)
            elif batch.may_be_written:
                self._uncertain = batch
                if isinstance(error, TidewaterError):
                    error.outcome = "unknown"
            elif isinstance(error, TidewaterError):
                error.outcome = "not_written"
            raise
        self._note_written(batch, ack.token if ack.level == "accepted" else None)
        return ack

    def _type_of(self, column: str) -> str | None:
        if column.lower() not in self._types:
            self._types = _types_of(self._transport.call(self._path, self._timeout))
        return self._types.get(column.lower())

    def _note_written(self, batch: _Batch, accepted_token: str | None) -> None:
        self.next_sequence = batch.sequence + 1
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
        }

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
