"""Finds out whether the rows that an earlier process left of its split writes are still in the table."""

from typing import Any

from tidewater.bookmark import Bookmark, Origin, Piece
from tidewater.encoding import Sliceable, names_in
from tidewater.errors import TidewaterError
from tidewater.transport import Transport


class EarlierRows:
    def __init__(self, transport: Transport, path: str, producer_id: str, timeout: float) -> None:
        self._transport = transport
        self._path = path
        self._producer_id = producer_id
        self._timeout = timeout

    def are_live(self, table: Any, pieces: tuple[Piece, ...], bookmark: Bookmark, end: int) -> bool:
        """True if all rows of these pieces are live, and False if none is. Anything else is an error."""
        try:
            sequences = {sequence for piece in pieces if piece.origin for sequence in piece.origin.batches}
            batches = [self._recall(table, sequence) for sequence in sequences]
            if not all(piece.origin for piece in pieces) or _rows_of(batches) < sum(piece.rows for piece in pieces):
                batches = self._latest(table, pieces[0].rows if len(bookmark.pieces) == 1 else None, end)
            live = self._count(table, batches)
        except TidewaterError as error:
            if error.is_transient:
                raise
            raise in_doubt(f"they could not be counted ({error})") from error
        written = _rows_of(batches)
        if 0 < live < written:
            raise in_doubt(f"only {live} of that process's last {written} rows are left")
        return live > 0

    def _latest(self, table: Any, rows: int | None, end: int) -> list[Any]:
        """The last batches that have just these many rows, or else all."""
        batches: list[Any] = []
        while len(batches) < end and _rows_of(batches) != rows:
            batches.append(self._recall(table, end - len(batches) - 1))
        return batches

    def _recall(self, table: Any, sequence: int) -> Any:
        body = {"producer": self._producer_id, "sequence": sequence, "table_id": table["table_id"]}
        return self._transport.call(f"{self._path}/recall", self._timeout, body)

    def _count(self, table: Any, batches: list[Any]) -> int:
        name = table["name"].replace('"', '""')
        ranges = " OR ".join(
            f"_position BETWEEN {batch['position'] - batch['rows'] + 1:d} AND {batch['position']:d}"
            for batch in batches
        )
        sql = f'SELECT count(*) FROM "{name}" WHERE _partition = {batches[0]["partition"]:d} AND ({ranges})'
        return int(self._transport.call("/v1/sql", self._timeout, {"sql": sql})["rows"][0][0])


def may_have_lost(table: Any, pieces: tuple[Piece, ...]) -> bool:
    """A node of an earlier release tells neither of losses nor where a batch's rows are."""
    return "last_removal" in table and any(
        table["last_removal"] != origin.last_removal or table.get("last_expiry", 0) > origin.last_expiry
        for origin in _origins(pieces)
    )


def require_columns(table: Any, pieces: tuple[Piece, ...], rows: Sliceable) -> None:
    """Fails unless each name that the rows have still means the column that it did."""
    # `last_removal` is a schema version plus the table's edits, of which there were no more then than now.
    version = min(origin.last_removal for origin in _origins(pieces)) - table.get("edits", 0)
    if name := replaced_column(table, names_in(rows), version):
        raise in_doubt(f"the column {name} has been replaced or widened")


def replaced_column(table: Any, names: set[str], schema_version: int) -> str | None:
    """One of these names that has meant another column, or a wider one, since that version."""
    folded = {str(name).lower() for name in names}
    replaced = table.get("replaced_columns", {}).items()
    return next((name for name, version in replaced if version > schema_version and name.lower() in folded), None)


def _origins(pieces: tuple[Piece, ...]) -> list[Origin]:
    return [piece.origin or Origin(range(0)) for piece in pieces]


def _rows_of(batches: list[Any]) -> int:
    return sum(batch["rows"] for batch in batches)


def in_doubt(reason: str) -> TidewaterError:
    return TidewaterError(
        "INVALID_REQUEST",
        f"An earlier process wrote the first of these rows, but the table may have lost some: {reason}. "
        "Delete the rest of them, and write the rows again. If this error stays, use another producer ID",
    )
