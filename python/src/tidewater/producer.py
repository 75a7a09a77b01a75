"""Writes that are retried without ever doubling a row."""

import json
import re
import secrets
from dataclasses import dataclass, field, replace
from types import TracebackType
from typing import Any, Literal, Self, TypeAlias

from tidewater.bookmark import MAX_PIECES, Bookmark, Origin, Piece
from tidewater.earlier import EarlierRows, in_doubt, may_have_lost, replaced_column, require_columns
from tidewater.encoding import Rows, Sliceable, encode_rows, names_in, to_sequence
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
    arguments: dict[str, str]
    rows: int
    #: The producer's, once this batch is written.
    bookmark: Bookmark
    may_be_written: bool = False
    #: Once it is accepted: its columns' names, and the version under which they were read, if the node tells it.
    names: set[str] = field(default_factory=set)
    schema_version: int | None = None


@dataclass
class _Write:
    """A call of `write` that has not ended for good."""

    level: Level
    whole: Sliceable
    #: What is still to be written, last rows first.
    parts: list[Sliceable]
    rows_written: int = 0
    #: Whether a node has found all those rows fit for the table.
    is_checked: bool = False
    #: Whether its next part belongs to the bookmark's last piece.
    extends: bool = False
    #: The batch of the next part, while it is on its way or its outcome is unknown.
    uncertain: _Batch | None = None

    def halve(self) -> None:
        self.parts[-1:] = _halves(self.parts[-1])

    def skip(self, rest: Sliceable, rows: int) -> None:
        """Cuts the rest as the call did that wrote its first rows."""
        self.parts, self.extends = [rest], True
        end = self.rows_written + rows
        while self.rows_written < end:
            if self.rows_written + len(self.parts[-1]) > end:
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
        table = transport.call(path, timeout)
        self._table_id = table["table_id"]
        self._types = _types_of(table.get("columns", []))
        self._earlier = EarlierRows(transport, path, producer_id, timeout)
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
        self._bookmark = Bookmark.parse(status.get("bookmark", ""), status["next_sequence"])
        self.next_sequence: int = status["next_sequence"] - self._bookmark.extra_batches
        #: The calls since a write last finished. All but the latest have failed, and a restarted job may finish them.
        self._open_calls = 0
        #: How many rows the last call that was partly written left over.
        self._rows_left = 0
        #: Whether the stored bookmark still has pieces that were given up.
        self._has_forgotten = False

    def write(self, rows: Rows, level: Level = "replicated", *, allow_duplicates: bool = False) -> Ack:
        """Writes dicts, a pandas DataFrame or Arrow data as one batch, whole or not at all.

        Rows that are too many for one batch are split into several, in order, and the last one's Ack covers them all.
        They count as one write, and one bad row refuses them all. If this raises an error whose outcome is "unknown",
        or is interrupted, call `settle` before anything else.

        If an earlier process ended within a split write, rows that do not begin with those that it wrote are refused,
        since they could repeat some. `allow_duplicates` writes them all the same.
        """
        if self._write:
            raise RuntimeError("The last write's outcome is unknown; call settle() first")
        whole = to_sequence(rows, lambda name: name.lower() in self._fetch_types(), self._has_type)
        before = self._bookmark
        write = self._begin(whole, level)
        left = self._bookmark.inherited
        stops_short = write.rows_written > 0 and self._bookmark.is_last_piece_continued
        if left and (left == before.inherited or stops_short) and not allow_duplicates:
            try:
                self._require_no_repeat(whole)
            except TidewaterError:
                self._bookmark = before if stops_short else self._bookmark
                raise
        # A call that goes on with a failed one needs a piece of its own only for a job that restarts from that call.
        if len(self._bookmark.pieces) >= MAX_PIECES and self._bookmark.own and len(whole) == self._rows_left:
            write.extends = True
        self._open_calls += 1
        return self._finish(write)

    def settle(self, level: Level = "replicated") -> Ack | None:
        """Gives the final word on a write whose outcome was unknown: its acknowledgment, or None if no row is there.

        If only some parts of a split write are there, it writes the rest, and may then fail as `write` does.
        With "durable" there is no answer until the object store has the batch in doubt, or else its fence.
        """
        write = self._write
        if write is None:
            return None
        if batch := write.uncertain:
            try:
                status = self._status(batch.sequence, level)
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
            write.level = "durable" if level == "durable" else write.level
            return self._finish(write)
        self._write = None
        self._note_failure(write)
        # The write is settled first, since accepted batches before it may be lost for good.
        self.flush()
        return None

    def flush(self, level: Level = "replicated") -> None:
        """Returns once every batch of this ID is replicated, or durable, those of earlier processes too."""
        self._replicate_held()
        if level == "durable" and self._batches and self._status(self._batches - 1, level)["state"] != "written":
            raise TidewaterError("POSITION_LOST", f"A restore has lost batches of the producer {self._id}")

    @property
    def _batches(self) -> int:
        return self.next_sequence + self._bookmark.extra_batches

    def _replicate_held(self) -> None:
        if self._held and self._any_is_lost([token for _, token in self._held]):
            while self._held:
                self._send_again(*self._held[0])
                del self._held[0]
        self._held.clear()

    def _send_again(self, batch: _Batch, token: str) -> None:
        name = batch.schema_version and replaced_column(self._describe(), batch.names, batch.schema_version)
        if not name:
            name = self._send_under_its_schema(batch)
        if name and self._any_is_lost([token]):
            raise TidewaterError(
                "POSITION_LOST",
                f"Batch {batch.sequence} was lost, and the column {name} has since been replaced or widened. "
                "Open the producer again, and go on from its next_sequence",
            )

    def _send_under_its_schema(self, batch: _Batch) -> str | None:
        """The node checks the columns once more, as an ALTER may come at any time. Gives one that it finds replaced."""
        version = batch.schema_version
        checked = {"schema_version": str(version)} if version else {}
        try:
            self._send(replace(batch, arguments=batch.arguments | checked), "replicated")
        except TidewaterError as error:
            if "no argument 'schema_version'" in error.message:  # The node is of 0.5.0.
                self._send(batch, "replicated")
            elif version and error.code == "INVALID_ROW":
                if name := replaced_column(self._describe(), batch.names, version):
                    return name
                raise
            else:
                raise
        return None

    def _any_is_lost(self, tokens: list[str]) -> bool:
        """If not, all are replicated."""
        try:
            self._transport.call("/v1/wait", self._timeout, {"tokens": tokens, "stage": "replicated"})
        except TidewaterError as error:
            if error.code != "POSITION_LOST":
                raise
            return True
        return False

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.flush()

    def _begin(self, whole: Sliceable, level: Level) -> _Write:
        """Skips the inherited pieces with which the rows begin, and forgets those that cannot stand for their rows."""
        while True:
            write, bookmark = _Write(level, whole, [whole]), self._bookmark
            while bookmark.inherited and (further := bookmark.repeating(rest := whole[write.rows_written :])):
                bookmark = further
                write.skip(rest, bookmark.own[-1].rows)
            repeated = bookmark.own[len(self._bookmark.own) :]
            if not write.rows_written or self._may_skip(repeated, whole[: write.rows_written]):
                self._bookmark = bookmark
                return write
            self._bookmark = replace(self._bookmark, inherited=bookmark.inherited)
            self._has_forgotten = True

    def _require_no_repeat(self, rows: Sliceable) -> None:
        """For rows among which a changed copy of an inherited piece may be."""
        bookmark = self._bookmark
        if bookmark.was_left_unwritten(rows):
            return
        self.flush()
        try:
            table = self._describe()
            if table.get("has_primary_key") or (
                may_have_lost(table, bookmark.inherited)
                and not self._earlier.are_live(table, bookmark.inherited, bookmark, self._batches)
            ):
                return
        except TidewaterError as error:
            if error.is_transient:
                error.outcome = "not_written"
                raise
        raise TidewaterError(
            "INVALID_REQUEST",
            f"An earlier process left {sum(piece.rows for piece in bookmark.inherited)} rows of an unfinished write, "
            "and these rows do not begin with them. Write the same rows as it did, or delete its rows, "
            "or pass allow_duplicates=True to add these beside them",
            outcome="not_written",
        )

    def _note_failure(self, write: _Write) -> None:
        self._bookmark = self._bookmark.after_failure(write.whole[write.rows_written :])

    def _may_skip(self, pieces: tuple[Piece, ...], rows: Sliceable) -> bool:
        """Whether the pieces can stand for their rows. If not, writing those again doubles none."""
        self.flush()
        try:
            table = self._describe()
            if not table:
                raise in_doubt("the table no longer has this name")
            # Another write may have replaced a keyed row, and its second copy only replaces the first.
            if table.get("has_primary_key"):
                return False
            if not may_have_lost(table, pieces):
                return True
            if not self._earlier.are_live(table, pieces, self._bookmark, self._batches):
                return False
            require_columns(table, pieces, rows)
            return True
        except TidewaterError as error:
            error.outcome = "not_written"
            raise

    def _finish(self, write: _Write) -> Ack:
        self._write = write
        while True:
            try:
                if len(write.parts) > 1 and not write.is_checked:
                    write.parts, write.is_checked = self._checked(write), True
                ack = self._write_or_halve(write)
            except TidewaterError as error:
                error.rows_written = write.rows_written
                if not write.uncertain:
                    self._write = None
                    if write.parts:
                        self._note_failure(write)
                    if write.parts and write.rows_written:
                        error.outcome = "partly_written"
                        self._rows_left = sum(map(len, write.parts))
                    elif write.parts:
                        error.outcome = "not_written"
                raise
            except BaseException:
                if not write.uncertain and not write.rows_written:
                    self._write = None
                raise
            if ack and not write.parts:
                self._write = None
                return ack

    def _checked(self, write: _Write) -> list[Sliceable]:
        """The parts, cut to fit. A bad row thus leaves nothing behind that the mended rows would have to match."""
        unchecked, checked = list(write.parts), list[Sliceable]()
        while unchecked:
            part = unchecked.pop()
            try:
                self._check(*_encode(part))
                checked.append(part)
            except TidewaterError as error:
                if error.code != "TOO_LARGE" or len(part) <= 1:
                    _count_from_first_row(error, write.rows_written + sum(map(len, checked)))
                    raise
                unchecked += _halves(part)
        return checked[::-1]

    def _check(self, body: bytes, content_type: str, arguments: dict[str, str]) -> None:
        path, query = f"{self._path}/check", {"table_id": self._table_id, **arguments}
        retry(
            lambda left: self._transport.send(path, attempt_seconds(left, body), body, content_type, query),
            self._timeout,
        )

    def _write_or_halve(self, write: _Write) -> Ack | None:
        try:
            return self._write_part(write)
        except TidewaterError as error:
            if error.code != "TOO_LARGE" or error.outcome != "not_written" or len(write.parts[-1]) <= 1:
                _count_from_first_row(error, write.rows_written)
                raise
        write.halve()
        return None

    def _write_part(self, write: _Write) -> Ack:
        if len(self._held) >= _REMEMBERED_BATCHES - 1:
            self.flush()
        batch = self._next_batch(write)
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

    def _next_batch(self, write: _Write) -> _Batch:
        rows, before = write.parts[-1], self._bookmark
        body, content_type, arguments = _encode(rows)
        sequence = self._batches
        if len(write.parts) > 1:
            after = before
            if not write.extends:
                table = self._describe()
                origin = Origin(range(sequence, sequence), table.get("last_removal", 0), table.get("last_expiry", 0))
                if after.own and len(write.whole) == self._rows_left:
                    after = after.with_last_piece_continued()
                after = after.with_new_piece(origin)
            after = after.after_part(rows, sequence, self.next_sequence + self._open_calls - 1)
        else:
            after = before.after_writes(self.next_sequence + 1)
        if str(after) != str(before) or self._has_forgotten:
            arguments["bookmark"] = str(after)
        return _Batch(sequence, body, content_type, arguments, len(rows), after)

    def _note_written(self, write: _Write, batch: _Batch, accepted_token: str | None) -> None:
        write.uncertain = None
        rows = write.parts.pop()
        write.rows_written += batch.rows
        write.extends = True
        self._bookmark, self._has_forgotten = batch.bookmark, False
        if not write.parts:
            self.next_sequence += 1
            self._open_calls = 0
        if accepted_token:
            batch.names = names_in(rows)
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
            batch.schema_version = ack.get("schema_version")
            return Ack(ack["level"], ack["token"], batch.sequence)

        return retry(attempt, self._timeout)

    def _describe(self) -> Any:
        """The table as it is now, or nothing if it has lost its name."""
        try:
            table = self._transport.call(self._path, self._timeout)
        except TidewaterError as error:
            if error.code not in ("NOT_FOUND", "FORBIDDEN"):
                raise
            return {}
        return table if table["table_id"] == self._table_id else {}

    def _fetch_types(self) -> dict[str, str]:
        """Once the table has lost its name, they are the last that were seen."""
        if table := self._describe():
            self._types = _types_of(table["columns"])
        return self._types

    def _has_type(self, name: str, types: tuple[str, ...]) -> bool:
        """A yes is checked afresh, since a stale one could put a string in a column of JSON."""
        folded = str(name).lower()
        if folded not in self._types or self._types[folded].startswith(types):
            self._fetch_types()
        return self._types.get(folded, "").startswith(types)

    def _status(self, sequence: int, level: Level = "replicated") -> Any:
        body = {
            "producer": self._id,
            "sequence": sequence,
            "generation": self._generation,
            "holder": self._holder,
            "incarnation": self._incarnation,
            "table_id": self._table_id,
        }
        if level == "durable":  # Nodes of 0.4.0 refuse the field.
            body["level"] = level
        return self._transport.call(f"{self._path}/status", self._timeout, body)

    def _adopt(self, status: Any) -> None:
        self._generation = status["generation"]
        self._incarnation = status["incarnation"]


def _types_of(columns: Any) -> dict[str, str]:
    return {column["name"].lower(): column["type"] for column in columns}


def _halves(rows: Sliceable) -> list[Sliceable]:
    """The second comes first."""
    return [rows[len(rows) // 2 :], rows[: len(rows) // 2]]


def _encode(rows: Sliceable) -> tuple[bytes, str, dict[str, str]]:
    body, content_type, arguments = encode_rows(rows)
    if len(body) > _MAX_BODY_BYTES:
        raise TidewaterError("TOO_LARGE", "A row is too large for a batch", outcome="not_written")
    return body, content_type, arguments


def _count_from_first_row(error: TidewaterError, rows_before: int) -> None:
    """A node counts a bad row within its batch, which may be a later part of the write."""
    error.message = re.sub(r"(?<=^Row )\d+", lambda row: str(int(row[0]) + rows_before), error.message)
    error.args = (f"{error.code}: {error.message}",)
