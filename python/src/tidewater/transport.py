"""HTTP calls that move on to another node and obey retry hints."""

import json
import random
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, wait
from os import PathLike, fspath, getpid
from typing import Any, TypeVar
from urllib.parse import urlencode

import urllib3

from tidewater.encoding import to_json
from tidewater.errors import TidewaterError

T = TypeVar("T")

# Past a call's own timeout, how long a node is given to say what became of it.
_ANSWER_GRACE_SECONDS = 2.0
# A call that is safe to repeat and should be quick is made afresh after this long.
_ATTEMPT_SECONDS = 5.0
# While an answer is awaited, its node is asked this often whether it lives, and has this long to say so.
_PROBE_SECONDS = 1.0
# A probe may have to queue behind a large body.
_MAX_PROBE_SECONDS = 5.0
_CONNECT_SECONDS = 2.0
# The times for a request grow with its body, as for a link this slow.
_SLOW_BYTES_PER_SECOND = 100_000
# After this many retries of refused reads, a client gets one for every ten answers, and ten a second.
_SPARE_RETRIES = 100
_RETRIES_PER_ANSWER = 0.1
_FREE_RETRIES_PER_SECOND = 10
# Retries are charged once so many intervals have each begun more than a few reads beyond their answers.
_GROWING_INTERVALS = 4
_INTERVAL_SECONDS = 0.5
_FEW_READS = 5


class RetryBudget:
    """Keeps the retries of refused reads from adding to an overload, as gRPC's does. Threads may share it.

    It is charged only while callers keep beginning more reads than are answered. A burst, or a pool of threads,
    would only lose reads that the cluster is about to have room for.
    """

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._lock = threading.Lock()
        self._tokens: float = _SPARE_RETRIES
        self._filled = self._interval = clock()
        self._growth = 0
        self._growing_intervals = 0

    def note_read(self) -> None:
        with self._lock:
            self._review(self._clock())
            self._growth += 1

    def note_answer(self) -> None:
        with self._lock:
            self._growth -= 1
            self._tokens += _RETRIES_PER_ANSWER

    def allows(self, error: TidewaterError) -> bool:
        """Pays for a retry. Those that a failover needs are free."""
        if error.code != "OVERLOADED":
            return True
        with self._lock:
            now = self._clock()
            self._review(now)
            if self._growing_intervals < _GROWING_INTERVALS:
                return True
            self._tokens = min(_SPARE_RETRIES, self._tokens + (now - self._filled) * _FREE_RETRIES_PER_SECOND)
            self._filled = now
            if self._tokens < 1:
                return False
            self._tokens -= 1
            return True

    def _review(self, now: float) -> None:
        intervals = int((now - self._interval) / _INTERVAL_SECONDS)
        if intervals > 0:
            grown = int(self._growth > _FEW_READS)
            level = self._growing_intervals + grown - (intervals - grown)
            self._growing_intervals = max(0, min(level, 2 * _GROWING_INTERVALS - 1))
            self._interval += intervals * _INTERVAL_SECONDS
            self._growth = 0


class Transport:
    def __init__(self, urls: Sequence[str], key: str | None, ca_file: str | PathLike[str] | None) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self._current = 0
        self._headers = {"Authorization": f"Bearer {key}"} if key else {}
        self._ca_file = ca_file and fspath(ca_file)
        self._pools: dict[int, urllib3.PoolManager] = {}

    @property
    def _pool(self) -> urllib3.PoolManager:
        """That of this process. On a connection that a fork has inherited, either could read the other's answer."""
        if getpid() not in self._pools:
            self._pools = {getpid(): urllib3.PoolManager(maxsize=8, retries=False, ca_certs=self._ca_file)}
        return self._pools[getpid()]

    def close(self) -> None:
        self._pool.clear()

    def send(
        self,
        path: str,
        seconds: float,
        body: bytes | None = None,
        content_type: str = "application/json",
        query: Mapping[str, object] | None = None,
        repeatable: bool = True,
    ) -> urllib3.BaseHTTPResponse:
        """Makes one attempt. If it is repeatable, it ends as soon as its node is found frozen."""
        first = self._current
        for base in self._urls[first:] + self._urls[:first]:
            try:
                return self._send_to(base, path, seconds, body, content_type, query, repeatable)
            except ssl.SSLCertVerificationError as error:  # Nothing was sent, and another node's may be good.
                message = f"TLS with {base} failed: {error}"
        raise TidewaterError("UNAUTHENTICATED", message, outcome="not_written")

    def _send_to(
        self,
        base: str,
        path: str,
        seconds: float,
        body: bytes | None,
        content_type: str,
        query: Mapping[str, object] | None,
        repeatable: bool,
    ) -> urllib3.BaseHTTPResponse:
        sending_seconds = min(max(seconds, 0), _sending_seconds(body))

        def request() -> urllib3.BaseHTTPResponse:
            return self._pool.request(
                "GET" if body is None else "POST",
                f"{base}{path}?{urlencode({**(query or {}), 'timeout_ms': max(1, round(seconds * 1000))})}",
                body=body,
                headers={**self._headers, "Content-Type": content_type},
                # urllib3 sends the whole body within the connect timeout.
                timeout=urllib3.Timeout(
                    connect=_CONNECT_SECONDS + sending_seconds, read=seconds + _ANSWER_GRACE_SECONDS
                ),
            )

        try:
            if repeatable and len(self._urls) > 1:
                response = self._while_alive(base, request, min(_PROBE_SECONDS + sending_seconds, _MAX_PROBE_SECONDS))
            else:
                response = request()
        except urllib3.exceptions.HTTPError as error:
            self._move_on(base)
            if error.args and isinstance(error.args[0], ssl.SSLCertVerificationError):
                raise error.args[0] from None
            outcome = "not_written" if isinstance(error, urllib3.exceptions.ConnectTimeoutError) else "unknown"
            raise TidewaterError("UNAVAILABLE", f"No whole answer from {base}: {error}", outcome=outcome) from error
        if not response.data:
            # Every answer has a body, but http.client takes a connection that closes inside the head for one without.
            self._move_on(base)
            raise TidewaterError(
                "UNAVAILABLE", f"No whole answer from {base}, with status {response.status}", outcome="unknown"
            )
        if response.status == 200:
            return response
        if response.status >= 500:
            self._move_on(base)
        if response.headers.get("Content-Type") != "application/json":
            raise TidewaterError("UNAVAILABLE", f"{base} answered with status {response.status}", outcome="unknown")
        raise TidewaterError(**json.loads(response.data)["error"])

    def call(self, path: str, seconds: float, body: Mapping[str, object] | None = None) -> Any:
        """Makes a JSON call that is safe to repeat, until it succeeds or the time is up."""
        encoded = None if body is None else to_json(body)
        return json.loads(retry(lambda left: self.send(path, attempt_seconds(left, encoded), encoded), seconds).data)

    def _while_alive(self, base: str, request: Callable[[], T], probe_seconds: float) -> T:
        """Waits for a slow answer, but not for a node that answers nothing."""
        answer: Future[T] = Future()

        def run() -> None:
            try:
                answer.set_result(request())
            except Exception as error:
                answer.set_exception(error)

        # An executor's thread would hold up the program's exit while it waits for the frozen node.
        threading.Thread(target=run, daemon=True).start()
        while not wait([answer], _PROBE_SECONDS).done:
            try:
                self._pool.request("GET", f"{base}/health", timeout=probe_seconds)
            except urllib3.exceptions.TimeoutError as error:
                if not answer.done():
                    # The probe's own error could pass for proof that the request was never sent.
                    raise urllib3.exceptions.HTTPError("the node has stopped answering") from error
            except urllib3.exceptions.HTTPError:
                continue  # A node that is gone breaks the request's own connection too.
        return answer.result()

    def _move_on(self, failed: str) -> None:
        """Threads that fail on one node together move on once."""
        if self._urls[self._current] == failed:
            self._current = (self._current + 1) % len(self._urls)


def attempt_seconds(seconds_left: float, body: bytes | None) -> float:
    return min(seconds_left, _ATTEMPT_SECONDS + _sending_seconds(body))


def _sending_seconds(body: bytes | None) -> float:
    return len(body or b"") / _SLOW_BYTES_PER_SECOND


def retry(
    attempt: Callable[[float], T],
    seconds: float,
    is_safe: Callable[[TidewaterError], bool] = lambda _: True,
) -> T:
    """Calls `attempt` with the seconds that are left, for as long as it fails in a way that may pass."""
    deadline = time.monotonic() + seconds
    backoff = 0.02
    while True:
        try:
            return attempt(deadline - time.monotonic())
        except TidewaterError as error:
            pause = error.retry_after_ms / 1000 if error.retry_after_ms else backoff * random.uniform(0.5, 1.5)
            if not error.is_transient or not is_safe(error) or time.monotonic() + pause >= deadline:
                raise
        time.sleep(pause)
        backoff = min(backoff * 2, 1.0)
