"""`swarmgrad dashboard`: a read-only page, its data and Prometheus metrics, over HTTP."""

import argparse
import ipaddress
import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from swarmgrad.cli import metrics
from swarmgrad.cli.options import add_folder
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net.addresses import split_address
from swarmgrad.node.overview.report import Overview
from swarmgrad.node.overview.watcher import Watcher

DEFAULT_ADDRESS = "127.0.0.1:8470"
FRESH_SECONDS = 0.5
MAX_CONNECTIONS = 64

_FILES = {
    "/": ("index.html", "text/html; charset=utf-8"),
    "/style.css": ("style.css", "text/css; charset=utf-8"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
    **{f"/{name}.js": (f"{name}.js", "text/javascript; charset=utf-8") for name in ("app", "charts", "text")},
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cache-Control": "no-store",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_children: list[subprocess.Popen[bytes]] = []
"""Each ends when its pipe closes, so these live as long as this process."""


def _is_loopback(host: str | None) -> bool:
    with suppress(ValueError):
        return host == "localhost" or ipaddress.ip_address(host or "").is_loopback
    return False


class _Server(ThreadingHTTPServer):
    def __init__(self, home: Home, listener: socket.socket) -> None:
        super().__init__(listener.getsockname()[:2], _Handler, bind_and_activate=False)
        self.socket.close()
        self.socket = listener
        self.private = _is_loopback(listener.getsockname()[0])
        self._watcher = Watcher(home)
        self._lock = threading.Lock()
        self._latest: tuple[float, Overview] | None = None

    def overview(self) -> Overview:
        """However many people watch, the peer's disk is read at the same pace."""
        with self._lock:
            if self._latest is None or time.monotonic() > self._latest[0]:
                overview = self._watcher.look()
                self._latest = time.monotonic() + FRESH_SECONDS, overview
            return self._latest[1]

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return threading.active_count() <= MAX_CONNECTIONS

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)


class _Handler(BaseHTTPRequestHandler):
    """The base class refuses every method but GET."""

    server: _Server
    timeout = 10
    error_content_type = "text/plain; charset=utf-8"
    error_message_format = "%(code)d\n"

    def do_GET(self) -> None:
        path = self.path.partition("?")[0]
        if self.server.private and not self._addressed_to_loopback():
            # A web page can point a name of its own at 127.0.0.1, but cannot change this header.
            return self._reply(HTTPStatus.FORBIDDEN, b"Open this page as localhost or 127.0.0.1.\n")
        if path in _FILES:
            name, kind = _FILES[path]
            return self._reply(HTTPStatus.OK, (files("swarmgrad.cli") / "page" / name).read_bytes(), kind)
        if path not in ("/overview.json", "/metrics"):
            return self._reply(HTTPStatus.NOT_FOUND, b"There is no such page.\n")
        try:
            overview = self.server.overview()
        except (UserError, Invalid, OSError):
            # The reason names local paths, which are no business of a remote reader.
            advice = b"The peer's folder cannot be read. Run `swarmgrad status` on it to see why.\n"
            return self._reply(HTTPStatus.SERVICE_UNAVAILABLE, advice)
        if path == "/metrics":
            return self._reply(HTTPStatus.OK, metrics.exposition(overview), metrics.CONTENT_TYPE)
        return self._reply(HTTPStatus.OK, msgspec.json.encode(overview), "application/json")

    def _addressed_to_loopback(self) -> bool:
        with suppress(ValueError):
            return _is_loopback(urlsplit(f"//{self.headers.get('Host', '')}").hostname)
        return False

    def _reply(self, status: HTTPStatus, body: bytes, kind: str = error_content_type) -> None:
        self.send_response(status)
        for name, value in {**_HEADERS, "Content-Type": kind, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def version_string(self) -> str:
        return "swarmgrad"

    def log_message(self, format: str, *args: Any) -> None:
        """Requests would drown the peer's own output."""


def _listen(host: str, port: int) -> socket.socket:
    try:
        return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else "unknown host"
        raise UserError(
            f"the dashboard cannot listen on {host}:{port} ({reason}): give it another address"
        ) from None


def _url(listener: socket.socket) -> str:
    host, port = listener.getsockname()[:2]
    if ipaddress.ip_address(host).is_unspecified:
        host = "localhost"
    return f"http://[{host}]:{port}/" if ":" in host else f"http://{host}:{port}/"


def serve_in_background(home: Home, host: str, port: int) -> str:
    """Serve until this process ends, however it ends, and return the URL. Port 0 takes any free one.

    The server is a child process, so that no number of readers can hold up the peer's steps.
    """
    home.run()
    with _listen(host, port) as listener:
        # -P keeps the working directory off the import path. A session of its own keeps Ctrl-C away.
        command = [sys.executable, "-P", "-m", __name__, str(home.path), str(listener.fileno())]
        _children.append(
            subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                pass_fds=[listener.fileno()],
                start_new_session=True,
            )
        )
        return _url(listener)


def _serve_parent(home: str, descriptor: str) -> None:
    os.nice(10)
    server = _Server(Home(Path(home)), socket.socket(fileno=int(descriptor)))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    sys.stdin.read()


def configure(parser: argparse.ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument(
        "--listen",
        default=DEFAULT_ADDRESS,
        metavar="HOST:PORT",
        help="default %(default)s. Whoever can reach this address can read the page",
    )


def run(arguments: argparse.Namespace) -> None:
    home = Home(arguments.home)
    home.run()
    with _listen(*split_address(arguments.listen)) as listener:
        server = _Server(home, listener)
        server.overview()
        print(f"Dashboard at {_url(listener)} and metrics at {_url(listener)}metrics", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    _serve_parent(*sys.argv[1:])
