import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from tidewater.transport import Transport


class SlowReader(BaseHTTPRequestHandler):
    def do_POST(self):
        time.sleep(2.5)
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.end_headers()


def test_a_large_body_may_take_long_to_send():
    with HTTPServer(("127.0.0.1", 0), SlowReader) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        transport = Transport([f"http://127.0.0.1:{server.server_port}"], None, None)

        assert transport.send("/", 120, bytes(32 << 20)).status == 200
