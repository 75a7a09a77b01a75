"""Queries, waits and watermarks."""

import itertools
import json
import re
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from os import PathLike
from types import TracebackType
from typing import TYPE_CHECKING, Any, Self, TypeAlias
from urllib.parse import quote

import pyarrow

from tidewater.encoding import to_json, to_parameter
from tidewater.errors import TidewaterError
from tidewater.producer import Ack, Producer
from tidewater.transport import RetryBudget, Transport, retry

if TYPE_CHECKING:
    import pandas
    from urllib3 import BaseHTTPResponse

Tokens: TypeAlias = str | Ack | Iterable[str | Ack]

# Any other statement may change something. A comment that nests, or that a lone CR ends, is not looked behind.
_READ = re.compile(
    r"(?:[\s(]|--[^\r\n]*\r?\n|/\*(?:(?!/\*|\*/).)*\*/)*+"
    r"(?:select|with|from|values|table|pivot|unpivot|explain|show|describe|desc)\b",
    re.IGNORECASE | re.DOTALL,
)


@dataclass(frozen=True)
class KafkaToken:
    """Where a Kafka record went."""

    #: Covers the record's row, and may cover later ones.
    token: str
    #: Kafka's ID of the topic that the record came from.
    topic_id: str


@dataclass(frozen=True)
class Result:
    """A whole result."""

    arrow: pyarrow.Table
    #: Pass this as `at` to read the same rows again. After an INSERT it is the write's token.
    cut: str
    #: The partitions, as (table, partition), that a `stale_ok` query read at an older position.
    behind: list[tuple[str, int]]

    def to_pandas(self) -> "pandas.DataFrame":
        """Whole numbers with a NULL among them get pandas' nullable type, since floats would round them."""
        import pandas

        # Arrow picks a column's type by its name, which another may share.
        frame = self.arrow.rename_columns([str(index) for index in range(self.arrow.num_columns)]).to_pandas()
        frame.columns = pandas.Index(self.arrow.column_names)
        for index, column in enumerate(self.arrow.columns):
            if column.null_count and pyarrow.types.is_integer(column.type):
                nullable = pandas.Int32Dtype() if column.type == pyarrow.int32() else pandas.Int64Dtype()
                frame.isetitem(index, column.to_pandas(types_mapper={column.type: nullable}.get).array)
        return frame

    def to_dicts(self) -> list[dict[str, Any]]:
        """A name that an earlier column has gets a number, as in `meter_id_1`."""
        names = self.arrow.column_names
        taken, seen = set(names), set()
        for index, name in enumerate(names):
            if name in seen:
                names[index] = next(other for n in itertools.count(1) if (other := f"{name}_{n}") not in taken)
                taken.add(names[index])
            seen.add(name)
        rows: list[dict[str, Any]] = self.arrow.rename_columns(names).to_pylist()
        return rows


class Client:
    """A cluster, by the HTTP addresses of one or more of its nodes. Threads may share it. Timeouts are in seconds."""

    def __init__(
        self,
        urls: str | Sequence[str] = "http://127.0.0.1:7401",
        *,
        key: str | None = None,
        ca_file: str | PathLike[str] | None = None,
        timeout: float = 30,
    ) -> None:
        self._transport = Transport([urls] if isinstance(urls, str) else urls, key, ca_file)
        self._timeout = timeout
        self._retries = RetryBudget()
        # The name and ID of the table of each statement in doubt, by its text, producer, sequence and generation.
        self._unsettled: dict[tuple[str, str | None, int | None, int], tuple[str, int]] = {}

    def producer(self, table: str, producer_id: str | None = None) -> Producer:
        """Opens a producer. A table remembers every ID for good, so give a job that runs often an ID of its own."""
        return Producer(self._transport, _path(table), producer_id or f"python-{uuid.uuid4()}", self._timeout)

    def query(
        self,
        sql: str,
        params: Sequence[object] = (),
        *,
        after: Tokens = (),
        at: Tokens = (),
        since: Tokens = (),
        follow: str | None = None,
        changes: bool = False,
        without_erased: bool = False,
        without_expired: bool = False,
        stale_ok: bool = False,
        producer: str | None = None,
        sequence: int | None = None,
        generation: int = 0,
        table_id: int | None = None,
        timeout: float | None = None,
    ) -> Result:
        """Runs one statement. A read is retried on any node, and any other only if it has had no effect.

        With `producer` and `sequence` a change of rows takes effect once, so it is always retried. See also `status`.
        It stays with the table that its name means at first. A retry from another process names that by `table_id`.
        """
        options: dict[str, object] = {
            "sql": sql,
            "after": _texts(after),
            "at": _texts(at),
            "since": _texts(since),
            "follow": follow,
            "stale_ok": stale_ok,
            "format": "arrow",
            # Nodes of 0.4.0 refuse an option that they do not know.
            **({"changes": True} if changes else {}),
            **({"without_erased": True} if without_erased else {}),
            **({"without_expired": True} if without_expired else {}),
        }
        seconds = timeout or self._timeout
        if producer is None and sequence is None and table_id is None:
            return self._run(options, params, seconds, _READ.match(sql) is not None)

        deadline = time.monotonic() + seconds
        key = (sql, producer, sequence, generation)
        earlier = self._unsettled.get(key)
        if table_id and earlier and earlier[1] != table_id:
            earlier = None
        target = (earlier or ("", table_id)) if table_id else self._target_of(sql, earlier, seconds)
        options |= {"producer": producer, "sequence": sequence, "generation": generation, "table_id": str(target[1])}
        outcomes: list[str | None] = ["unknown"] if earlier else []
        # It is kept beforehand, since the caller may be interrupted.
        self._unsettled[key] = target
        try:
            result = self._run(options, params, deadline - time.monotonic(), True, outcomes.append)
        except TidewaterError as error:
            error.table_id = target[1]
            if set(outcomes) == {"not_written"}:
                self._unsettled.pop(key, None)
            elif error.outcome == "not_written":  # The node speaks of one attempt.
                error.outcome = "unknown"
            raise
        self._unsettled.pop(key, None)
        return result

    def _target_of(self, sql: str, earlier: tuple[str, int] | None, seconds: float) -> tuple[str, int]:
        try:
            (target,) = self.query(f"SHOW TARGET OF {sql}", timeout=seconds).to_dicts()
            if earlier and earlier[1] != target["table_id"]:
                # A retry and the next run of a job that makes its table anew look the same.
                raise TidewaterError(
                    "INVALID_REQUEST",
                    f"This statement is still in doubt, and another table now has the name {target['name']}. Settle it"
                    f" with status(), or pass table_id={earlier[1]} to retry, or {target['table_id']} to run it anew",
                )
        except TidewaterError as error:
            if not earlier:
                error.outcome = "not_written"
                raise
            if error.code == "NOT_FOUND":
                return earlier
            error.outcome, error.table_id = "unknown", earlier[1]
            raise
        return target["name"], target["table_id"]

    def _run(
        self,
        options: Mapping[str, object],
        params: Sequence[object],
        seconds: float,
        repeatable: bool,
        note_outcome: Callable[[str | None], None] = lambda _: None,
    ) -> Result:
        body = b'{"params":%b,%b' % (to_parameter(list(params)).encode(), to_json(options)[1:])

        def attempt(seconds_left: float) -> "BaseHTTPResponse":
            try:
                return self._transport.send("/v1/sql", seconds_left, body, repeatable=repeatable)
            except TidewaterError as error:
                note_outcome(error.outcome)
                raise

        self._retries.note_read()
        response = retry(
            attempt, seconds, self._retries.allows if repeatable else lambda error: error.outcome == "not_written"
        )
        self._retries.note_answer()
        if response.headers["Content-Type"] == "application/json":
            write = json.loads(response.data)
            return Result(pyarrow.Table.from_pylist([write]), write["token"], _partitions(write.get("behind", [])))
        table = pyarrow.ipc.open_stream(response.data).read_all()
        metadata = table.schema.metadata
        behind = _partitions(json.loads(metadata[b"tidewater.behind"]))
        return Result(table.replace_schema_metadata(None), metadata[b"tidewater.cut"].decode(), behind)

    def status(
        self,
        table: str,
        producer: str,
        sequence: int,
        *,
        generation: int = 0,
        table_id: int | None = None,
        timeout: float | None = None,
    ) -> dict[str, Any]:
        """Settles a statement that was sent with these. Its `state` is `written`, with a `token`, or `not_written`.

        After `not_written` no earlier attempt takes effect, and the producer goes on with the answer's `generation`.
        """
        body: dict[str, object] = {"producer": producer, "sequence": sequence, "generation": generation}
        in_doubt = {key: target for key, target in self._unsettled.copy().items() if key[1:3] == (producer, sequence)}
        named = {key[3]: first_id for key, (name, first_id) in in_doubt.items() if name.lower() == table.lower()}
        table_id = table_id or named.get(generation)
        path, seconds = _path(table), timeout or self._timeout
        if in_doubt and not table_id:
            table_id = int(self._transport.call(path, seconds)["table_id"])
        if table_id:
            body["table_id"] = str(table_id)

        def forget() -> None:
            for key, (_, first_id) in in_doubt.items():
                if first_id == table_id and key[3] <= generation:
                    self._unsettled.pop(key, None)

        try:
            answer: dict[str, Any] = self._transport.call(f"{path}/status", seconds, body)
        except TidewaterError as error:
            if error.code == "NOT_FOUND":  # The table has been dropped, so no later call would say more.
                forget()
            raise
        forget()
        return answer

    def follow(
        self,
        sql: str,
        params: Sequence[object] = (),
        *,
        since: Tokens | None = None,
        level: str = "replicated",
        changes: bool = False,
        without_erased: bool = False,
        without_expired: bool = False,
    ) -> Iterator[Result]:
        """Runs a SELECT on each set of a table's new rows, for ever. To resume, pass the last `cut` as `since`.

        With `changes` it also reads the rows that have gone. Their hidden column `_sign` is -1, and that of others 1.
        It fails with CUT_EXPIRED if an ERASE or retention has taken rows that it owes, unless told to go without them.
        """
        while True:
            result = self.query(
                sql,
                params,
                since=() if since is None else since,
                follow=level,
                changes=changes,
                without_erased=without_erased,
                without_expired=without_expired,
            )
            since = result.cut
            if result.arrow.num_rows:
                yield result

    def wait(self, tokens: Tokens, stage: str, *, timeout: float | None = None) -> None:
        """Returns once a stage, such as "durable" or "view:NAME", has passed the tokens."""
        self._transport.call("/v1/wait", timeout or self._timeout, {"tokens": _texts(tokens), "stage": stage})

    def kafka_token(
        self,
        table: str,
        topic: str,
        partition: int,
        offset: int,
        *,
        topic_id: str | None = None,
        prefix: str | None = None,
        principal: str | None = None,
        timeout: float | None = None,
    ) -> KafkaToken:
        """Waits until the Kafka sink has written a record. `prefix` and `principal` are the sink's."""
        record = {"topic": topic, "topic_id": topic_id, "partition": partition, "offset": offset}
        sink = {"prefix": prefix, "principal": principal}
        found = self._transport.call(f"{_path(table)}/kafka-token", timeout or self._timeout, {**record, **sink})
        return KafkaToken(found["token"], found["topic_id"])

    def watermarks(self, table: str) -> dict[str, dict[str, Any]]:
        """By stage: its `token`, its `positions`, and the partitions that are `behind`."""
        stages: dict[str, dict[str, Any]] = self._transport.call(f"{_path(table)}/watermarks", self._timeout)["stages"]
        return stages

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        self.close()


def _path(table: str) -> str:
    return f"/v1/tables/{quote(table, safe='')}"


def _partitions(behind: list[dict[str, Any]]) -> list[tuple[str, int]]:
    return [(late["table"], late["partition"]) for late in behind]


def _texts(tokens: Tokens) -> list[str]:
    return [
        token.token if isinstance(token, Ack) else token
        for token in ([tokens] if isinstance(tokens, str | Ack) else tokens)
    ]
