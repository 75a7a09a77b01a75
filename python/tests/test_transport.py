import pickle
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import pyarrow
import pytest
import urllib3

from tidewater import Ack, Client, KafkaToken, Result, TidewaterError
from tidewater.transport import RetryBudget, Transport


class SlowReader(BaseHTTPRequestHandler):
    def do_POST(self):
        time.sleep(2.5)
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"{}")


def test_a_large_body_may_take_long_to_send():
    with HTTPServer(("127.0.0.1", 0), SlowReader) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        transport = Transport([f"http://127.0.0.1:{server.server_port}"], None, None)

        assert transport.send("/", 120, bytes(32 << 20)).status == 200


def serve(*answers):
    """Gives each request the next answer's bytes, and closes its connection."""
    left = list(answers)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(left.pop(0))

    server = HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=lambda: [server.handle_request() for _ in answers], daemon=True).start()
    return server


def whole(body, status=b"200 OK"):
    return b"HTTP/1.0 %b\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body)


@pytest.mark.parametrize("status", [b"200 OK", b"503 Service Unavailable"])
def test_an_answer_that_is_cut_anywhere_is_asked_for_again(status):
    answer = whole(b"{}", status)
    for length in range(len(answer)):
        with serve(answer[:length], whole(b'{"n": 1}')) as server:
            assert Transport([f"http://127.0.0.1:{server.server_port}"], None, None).call("/", 120, {}) == {"n": 1}


def test_an_insert_lists_the_partitions_that_it_read_at_an_older_position():
    with serve(whole(b'{"token": "t", "behind": [{"table": "readings", "partition": 3}]}')) as server:
        result = Client(f"http://127.0.0.1:{server.server_port}").query(
            "INSERT INTO bills FROM readings", stale_ok=True
        )

    assert result.behind == [("readings", 3)]


def test_a_refusal_does_not_settle_an_earlier_attempt():
    refusal = b'{"error": {"code": "NOT_FOUND", "message": "Renamed", "outcome": "not_written"}}'
    with serve(b"", whole(refusal, b"404 Not Found")) as server, pytest.raises(TidewaterError) as failure:
        Client(f"http://127.0.0.1:{server.server_port}").query("DELETE FROM t", producer="p", sequence=0, table_id=5)

    assert (failure.value.code, failure.value.outcome, failure.value.table_id) == ("NOT_FOUND", "unknown", 5)


def flooded_budget(seconds):
    """Has had 4 s of reads without an answer."""
    budget = RetryBudget(lambda: seconds[0])
    for tick in range(401):
        seconds[0] = tick / 100
        budget.note_read()
    return budget


def test_a_pool_of_threads_is_retried_without_a_budget():
    seconds = [0.0]
    budget = RetryBudget(lambda: seconds[0])
    for _ in range(500):
        budget.note_read()

    for tick in range(1000):
        seconds[0] = tick / 100
        budget.note_answer()
        budget.note_read()
        assert all(budget.allows(TidewaterError("OVERLOADED", "Busy")) for _ in range(5))


def test_once_the_retry_budget_is_spent_only_answers_and_time_earn_more():
    seconds = [0.0]
    budget = flooded_budget(seconds)

    def retries():
        return sum(budget.allows(TidewaterError("OVERLOADED", "Busy")) for _ in range(1000))

    assert retries() == 100
    assert budget.allows(TidewaterError("UNAVAILABLE", "A node has gone"))
    for _ in range(55):
        budget.note_answer()
    assert retries() == 5
    seconds[0] = 5
    assert retries() == 10
    seconds[0] = 6
    assert retries() == 1000


def test_a_spent_retry_budget_fails_a_refused_read_but_not_a_refused_insert():
    refusal = b'{"error": {"code": "OVERLOADED", "message": "Busy", "retry_after_ms": 1, "outcome": "not_written"}}'
    with serve(*[whole(refusal, b"429 Too Many Requests")] * 103, whole(b'{"token": "t"}')) as server:
        client = Client(f"http://127.0.0.1:{server.server_port}")
        client._retries = flooded_budget([0.0])

        with pytest.raises(TidewaterError, match="Busy"):
            client.query("SELECT 1")
        assert client.query("INSERT INTO t VALUES (1)").cut == "t"


def test_a_bad_certificate_is_final_only_if_every_node_has_one(monkeypatch):
    request = urllib3.PoolManager.request

    def distrust(pool, method, url, **named):
        if url.startswith("https"):
            raise urllib3.exceptions.SSLError(ssl.SSLCertVerificationError("certificate has expired"))
        return request(pool, method, url, **named)

    monkeypatch.setattr(urllib3.PoolManager, "request", distrust)
    bad = ["https://127.0.0.1:1", "https://127.0.0.1:2"]
    with serve(whole(b'{"n": 1}')) as server:
        assert Transport([*bad, f"http://127.0.0.1:{server.server_port}"], None, None).call("/", 120, {}) == {"n": 1}
    with pytest.raises(TidewaterError, match=r"UNAUTHENTICATED.*expired"):
        Transport(bad, None, None).call("/", 120, {})


def test_errors_and_results_can_pass_between_processes():
    error = TidewaterError("OVERLOADED", "No room", retry_after_ms=5)
    error.outcome, error.rows_written = "partly_written", 200
    results = [Ack("durable", "t", 1), KafkaToken("t", "id"), Result(pyarrow.table({"n": [1]}), "t", [("a", 1)])]

    copy, *copies = pickle.loads(pickle.dumps([error, *results]))

    assert (type(copy), str(copy), vars(copy), copies) == (TidewaterError, str(error), vars(error), results)
