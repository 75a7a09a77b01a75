"""The one exception that the client raises for a cluster's answers."""

from typing import Any


class TidewaterError(Exception):
    """A refusal or failure, with the stable `code` and the details of the HTTP interface."""

    def __init__(self, code: str, message: str, **details: Any) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        #: For a write: "not_written", "unknown" or "written", or "partly_written" if it was split.
        self.outcome: str | None = details.get("outcome")
        #: For a write that was split: how many of its first rows are written, before the batch that failed.
        self.rows_written = 0
        self.retry_after_ms: int | None = details.get("retry_after_ms")
        self.level: str | None = details.get("level")
        self.token: str | None = details.get("token")
        self.generation: int | None = details.get("generation")
        #: For a statement with a sequence: the table that a retry or a status call from another process must name.
        self.table_id: int | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        """By default, pickle would call the class with `args`, which has the code and the message as one text."""
        return type(self), (self.code, self.message), vars(self)

    @property
    def is_transient(self) -> bool:
        """Whether the same request may succeed later."""
        return self.code in ("OVERLOADED", "UNAVAILABLE", "TIMEOUT")
