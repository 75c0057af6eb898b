"""An HTTP proxy on loopback that loses, delays or refuses selected requests to the tests' S3 server."""

import http.client
import threading
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import urlsplit

from tests.etcd import HOST

_DENIED_BODY = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


class Request(NamedTuple):
    method: str
    path: str
    headers: dict
    body: bytes

    @property
    def is_write(self):
        return self.method not in ("GET", "HEAD")


class FaultProxy:
    """`select_fault(request)` may block. It returns None or the name of a fault, such as "drop_response" or "deny".

    The client of a delayed request sees a closed connection, and the server gets it at `deliver_delayed_requests`.
    """

    def __init__(self, endpoint):
        self.select_fault, self.on_response = lambda request: None, lambda request: None
        self._address, self._delayed_requests = urlsplit(endpoint).netloc, []
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def handle_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if not (response := proxy._answer_request(Request(self.command, self.path, dict(self.headers), body))):
                    self.close_connection = True
                    return
                status, headers, body = response
                self.send_response_only(status)
                headers.pop("Transfer-Encoding", None)
                for name, value in ({"Content-Length": len(body)} | headers | {"Connection": "close"}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

        self._server = ThreadingHTTPServer((HOST, 0), Handler)
        self.endpoint = f"http://{HOST}:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self):
        self._server.shutdown()
        self._server.server_close()

    def deliver_delayed_requests(self):
        while self._delayed_requests:
            with suppress(ConnectionError):  # The server may refuse a part of a finished upload before it has read it.
                self._forward_request(self._delayed_requests.pop(0))

    def _answer_request(self, request):
        fault = self.select_fault(request)
        if fault == "deny":
            return 403, {}, b"" if request.method == "HEAD" else _DENIED_BODY
        if fault == "not_implemented":
            return 501, {}, b"<Error><Code>NotImplemented</Code><Message>Not implemented</Message></Error>"
        if fault == "delay_request":
            self._delayed_requests.append(request)
        if fault in ("drop_request", "delay_request"):
            return None
        response = self._forward_request(request)
        return None if fault == "drop_response" else response

    def _forward_request(self, request):
        with closing(http.client.HTTPConnection(self._address)) as connection:
            connection.request(request.method, request.path, request.body, request.headers)
            response = connection.getresponse()
            result = response.status, dict(response.getheaders()), response.read()
        self.on_response(request)
        return result
