"""What a producer stores with its batches, so that a later process can go on with its split writes."""

import re
from dataclasses import dataclass, field, replace

from tidewater.digest import Digest
from tidewater.encoding import Sliceable
from tidewater.errors import TidewaterError

_MAX_CHARACTERS = 512
_DIGEST_CHARACTERS = 11
# As many as fit in them.
MAX_PIECES = 20
# Earlier releases pass over an item without rows.
_UNWRITTEN = "0:u"
# Without a digest, it stands for every piece.
_CONTINUED = "0:u-"


@dataclass(frozen=True)
class Origin:
    #: A piece's batches are among these.
    batches: range
    #: The table's `last_removal` and `last_expiry` before the first was sent.
    last_removal: int = 0
    last_expiry: int = 0

    @staticmethod
    def parse(text: str) -> "Origin | None":
        found = re.fullmatch(r"0:(\d+)-(\d+)-(\d+)(?:-(\d+))?", text)
        return Origin(range(int(found[1]), int(found[2])), int(found[3]), int(found[4] or 0)) if found else None

    def __str__(self) -> str:
        """It has the form of a piece without rows, so that earlier releases can read the rest."""
        expiry = f"-{self.last_expiry}" if self.last_expiry else ""
        return f"0:{self.batches.start}-{self.batches.stop}-{self.last_removal}{expiry}"

    def through(self, sequence: int) -> "Origin":
        return replace(self, batches=range(self.batches.start, sequence + 1))


@dataclass(frozen=True)
class Piece:
    """Consecutive rows that are in the table, of a write that has not finished."""

    rows: int
    digest: str
    #: By this it can grow. An inherited piece has none.
    state: Digest = field(default_factory=Digest, compare=False)
    #: An earlier release stores none, and a full bookmark only the latest.
    origin: Origin | None = field(default=None, compare=False)

    def followed_by(self, rows: Sliceable) -> "Piece":
        state = self.state.followed_by(rows)
        return Piece(self.rows + len(rows), str(state), state, self.origin)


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
    #: Digests of the rows that failed calls left unwritten. A call with just these rows repeats no piece.
    unwritten: tuple[str, ...] = ()
    #: Digests of the pieces whose call another may have gone on with, in the next piece. None may be left out.
    continued: frozenset[str] = frozenset()

    @staticmethod
    def parse(text: str, batches: int) -> "Bookmark":
        if not re.fullmatch(r"split,\d+,\d+(,\d+:[\w-]+)*", text):
            return Bookmark()
        _, extra_batches, last_write, *items = text.split(",")
        inherited, origin = [], None
        for item in items:
            rows, digest = item.split(":")
            if rows != "0":
                inherited.append(Piece(int(rows), digest, origin=origin))
            origin = Origin.parse(item)
        notes = [item for item in items if item.startswith(_UNWRITTEN)]
        unwritten = tuple(
            note.removeprefix(_UNWRITTEN) for note in notes if len(note) == len(_UNWRITTEN) + _DIGEST_CHARACTERS
        )
        continued = frozenset(
            piece.digest for piece in inherited if _CONTINUED in notes or _CONTINUED + piece.digest in notes
        )
        bookmark = Bookmark(int(extra_batches), int(last_write), tuple(inherited), (), unwritten, continued)
        return bookmark.after_writes(batches - int(extra_batches))

    def __str__(self) -> str:
        pieces = self.pieces[-MAX_PIECES:]
        items = ["split", str(self.extra_batches), str(self.last_write)]
        items += [f"{piece.rows}:{piece.digest}" for piece in pieces]
        notes = [_CONTINUED + piece.digest for piece in pieces if piece.digest in self.continued]
        items[3:3] = notes if not notes or len(",".join([*items, *notes])) <= _MAX_CHARACTERS else [_CONTINUED]
        for back, piece in enumerate(reversed(pieces), 1):
            if piece.origin and len(",".join([*items, str(piece.origin)])) <= _MAX_CHARACTERS:
                items[-back] = f"{piece.origin},{items[-back]}"
        for digest in reversed(self.unwritten if pieces else ()):
            if len(",".join([*items, _UNWRITTEN + digest])) <= _MAX_CHARACTERS:
                items.insert(3, _UNWRITTEN + digest)
        return ",".join(items)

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
        longest = replace(longest, origin=self.inherited[index].origin)
        return replace(self, inherited=self.inherited[:index] + self.inherited[index + 1 :], own=(*self.own, longest))

    def with_new_piece(self, origin: Origin) -> "Bookmark":
        return replace(self, own=(*self.own[-MAX_PIECES:], replace(NO_ROWS, origin=origin)))

    def after_part(self, rows: Sliceable, sequence: int, last_write: int) -> "Bookmark":
        """After a batch that does not finish its write."""
        last = self.own[-1].followed_by(rows)
        grown = (*self.own[:-1], replace(last, origin=last.origin and last.origin.through(sequence)))
        return replace(
            self, extra_batches=self.extra_batches + 1, last_write=max(self.last_write, last_write), own=grown
        )

    def after_writes(self, finished: int) -> "Bookmark":
        if finished <= self.last_write:
            return replace(self, own=())
        return replace(self, inherited=(), own=(), unwritten=(), continued=frozenset())

    def after_failure(self, rest: Sliceable) -> "Bookmark":
        digest = _digest_of(rest)
        if digest is None or digest in self.unwritten:
            return self
        return replace(self, unwritten=(*self.unwritten[-MAX_PIECES:], digest))

    def with_last_piece_continued(self) -> "Bookmark":
        kept = self.continued & {piece.digest for piece in self.pieces}
        return replace(self, continued=kept | {self.own[-1].digest})

    @property
    def is_last_piece_continued(self) -> bool:
        return bool(self.own) and self.own[-1].digest in self.continued

    def was_left_unwritten(self, rows: Sliceable) -> bool:
        return bool(self.unwritten) and _digest_of(rows) in self.unwritten


def _digest_of(rows: Sliceable) -> str | None:
    """None for rows that cannot be encoded."""
    try:
        return NO_ROWS.followed_by(rows).digest
    except (TidewaterError, TypeError, ValueError):
        return None
