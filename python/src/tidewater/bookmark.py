"""What a producer stores with its batches, so that a later process can go on with its split writes."""

import re
from dataclasses import dataclass, field, replace

from tidewater.digest import Digest
from tidewater.encoding import Sliceable

# As many as fit in a bookmark's 512 characters.
MAX_PIECES = 20


@dataclass(frozen=True)
class Piece:
    """Consecutive rows that are in the table, of a write that has not finished."""

    rows: int
    digest: str
    #: By this it can grow. An inherited piece has none.
    state: Digest = field(default_factory=Digest, compare=False)

    def followed_by(self, rows: Sliceable) -> "Piece":
        state = self.state.followed_by(rows)
        return Piece(self.rows + len(rows), str(state), state)


NO_ROWS = Piece(0, "")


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
    #: No piece has a batch before this one.
    first_batch: int = 0
    #: The table's `last_removal` before that batch was sent.
    last_removal: int = 0

    @staticmethod
    def parse(text: str, batches: int) -> "Bookmark":
        if not re.fullmatch(r"split,\d+,\d+(,\d+:[\w-]+)*", text):
            return Bookmark()
        _, extra_batches, last_write, *pieces = text.split(",")
        fields = [piece.split(":") for piece in pieces]
        inherited = tuple(Piece(int(rows), digest) for rows, digest in fields if rows != "0")
        start = re.search(r",0:(\d+)-(\d+)", text)
        first_batch, last_removal = map(int, start.groups()) if start else (0, 0)
        bookmark = Bookmark(int(extra_batches), int(last_write), inherited, (), first_batch, last_removal)
        return bookmark.after_writes(batches - int(extra_batches))

    def __str__(self) -> str:
        pieces = [f"{piece.rows}:{piece.digest}" for piece in self.pieces[-MAX_PIECES:]]
        # It has the form of a piece without rows, so that earlier releases can read the rest.
        start = [f"0:{self.first_batch}-{self.last_removal}"] if pieces else []
        return ",".join(["split", str(self.extra_batches), str(self.last_write), *start, *pieces])

    @property
    def pieces(self) -> tuple[Piece, ...]:
        return self.inherited + self.own

    def repeating(self, rows: Sliceable) -> "Bookmark | None":
        """Takes over the longest inherited piece with which the rows begin, and beyond which they go."""
        beginning, longest = NO_ROWS, None
        for length in sorted({piece.rows for piece in self.inherited if piece.rows < len(rows)}):
            beginning = beginning.followed_by(rows[beginning.rows : length])
            longest = beginning if beginning in self.inherited else longest
        if longest is None:
            return None
        index = self.inherited.index(longest)
        return replace(self, inherited=self.inherited[:index] + self.inherited[index + 1 :], own=(*self.own, longest))

    def after_part(self, rows: Sliceable, extends: bool, last_write: int) -> "Bookmark":
        """After a batch that does not finish its write."""
        own = self.own if extends else (*self.own[-MAX_PIECES:], NO_ROWS)
        grown = (*own[:-1], own[-1].followed_by(rows))
        return replace(
            self, extra_batches=self.extra_batches + 1, last_write=max(self.last_write, last_write), own=grown
        )

    def after_writes(self, finished: int) -> "Bookmark":
        return replace(self, inherited=self.inherited if finished <= self.last_write else (), own=())
