"""What a producer stores with its batches, so that a later process can go on with its split writes."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from tidewater.digest import Digest
from tidewater.encoding import Sliceable
from tidewater.floats import as_pandas_reads, as_stored
from tidewater.readings import Reading

_MAX_CHARACTERS = 512
# As many as fit in those with one digest each.
MAX_PIECES = 20


@dataclass(frozen=True)
class Piece:
    """Consecutive rows that are in the table, of a write that has not finished."""

    rows: int
    #: Of the rows as given. A mended job may have widened a REAL column, so this one has every digit.
    digest: str
    #: Of the rows `as_stored` and `as_pandas_reads`.
    stored: str
    by_pandas: str
    #: By these the digests can grow. An inherited piece has none.
    states: tuple[Digest, ...] = field(default=(Digest(),) * 3, compare=False)

    @staticmethod
    def parse(text: str) -> "Piece":
        rows, digest, stored, by_pandas, *_ = f"{text}::".split(":")
        return Piece(int(rows), digest, stored or digest, by_pandas or digest)

    def __str__(self) -> str:
        others = ["" if other == self.digest else other for other in (self.stored, self.by_pandas)]
        return ":".join([str(self.rows), self.digest, *others]).rstrip(":")

    def followed_by(self, rows: Sliceable, readings: Mapping[str, Reading]) -> "Piece":
        given = self.states[0].followed_by(rows, readings)
        stored, by_pandas = (
            given if form is rows and state is self.states[0] else state.followed_by(form, readings)
            for state, form in zip(
                self.states[1:], (as_stored(rows, readings), as_pandas_reads(rows, readings)), strict=True
            )
        )
        return Piece(self.rows + len(rows), str(given), str(stored), str(by_pandas), (given, stored, by_pandas))

    def is_alike(self, other: "Piece") -> bool:
        return self.rows == other.rows and (self.digest == other.digest or self.stored == other.stored)


NO_ROWS = Piece(0, "", "", "")


class MisreadError(Exception):
    """The first rows are those of an inherited piece, but for the digits that pandas reads otherwise than a node."""

    def __init__(self, rows: int) -> None:
        self.rows = rows


@dataclass(frozen=True)
class Bookmark:
    """Each call that ended, or was killed, in the middle of its rows has left a piece.

    A piece is known by its content alone, so it does not matter what has been written since, or how the calls before it
    end when they are repeated. Each is skipped at most once in a process.
    """

    #: The batches that did not finish a write. With the finished writes they add up to the next batch's sequence.
    extra_batches: int = 0
    #: The pieces are given up once more writes than this have finished. Each failed call before them may yet add one.
    last_write: int = 0
    #: Those of earlier processes that no call has repeated yet.
    inherited: tuple[Piece, ...] = ()
    #: Those that this process has written or repeated since it last finished a write. The last one grows.
    own: tuple[Piece, ...] = ()

    @staticmethod
    def parse(text: str, batches: int) -> "Bookmark":
        if not re.fullmatch(r"split,\d+,\d+(,\d+:[\w:-]+)*", text):
            return Bookmark()
        _, extra_batches, last_write, *pieces = text.split(",")
        inherited = tuple(map(Piece.parse, pieces))
        return Bookmark(int(extra_batches), int(last_write), inherited).after_writes(batches - int(extra_batches))

    def __str__(self) -> str:
        head, pieces = f"split,{self.extra_batches},{self.last_write}", list(self.pieces[-MAX_PIECES:])
        # Where room is short, the oldest keep only their first digest.
        for index, piece in enumerate(pieces):
            if len(",".join([head, *map(str, pieces)])) > _MAX_CHARACTERS:
                pieces[index] = replace(piece, stored=piece.digest, by_pandas=piece.digest)
        return ",".join([head, *map(str, pieces)])

    @property
    def pieces(self) -> tuple[Piece, ...]:
        return self.inherited + self.own

    def repeating(self, rows: Sliceable, readings: Mapping[str, Reading]) -> "Bookmark | None":
        """Takes over the longest inherited piece with which the rows begin, and beyond which they go."""
        beginning, longest, index, misread = NO_ROWS, None, 0, 0
        for length in sorted({piece.rows for piece in self.inherited if piece.rows < len(rows)}):
            beginning = beginning.followed_by(rows[beginning.rows : length], readings)
            if alike := [number for number, piece in enumerate(self.inherited) if piece.is_alike(beginning)]:
                longest, index, misread = beginning, alike[0], 0
            elif any(piece.by_pandas == beginning.by_pandas for piece in self.inherited):
                misread = length
        if misread:
            raise MisreadError(misread)
        if longest is None:
            return None
        return replace(self, inherited=self.inherited[:index] + self.inherited[index + 1 :], own=(*self.own, longest))

    def after_part(
        self, rows: Sliceable, readings: Mapping[str, Reading], extends: bool, last_write: int
    ) -> "Bookmark":
        """After a batch that does not finish its write."""
        own = self.own if extends else (*self.own[-MAX_PIECES:], NO_ROWS)
        grown = (*own[:-1], own[-1].followed_by(rows, readings))
        return Bookmark(self.extra_batches + 1, max(self.last_write, last_write), self.inherited, grown)

    def after_writes(self, finished: int) -> "Bookmark":
        return replace(self, inherited=self.inherited if finished <= self.last_write else (), own=())
