"""`swarmgrad dashboard`: a read-only page, its data and Prometheus metrics, over HTTP."""

import argparse
import gzip
import ipaddress
import math
import os
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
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
from swarmgrad.node.overview.public import published
from swarmgrad.node.overview.report import Overview
from swarmgrad.node.overview.watcher import Watcher

DEFAULT_ADDRESS = "127.0.0.1:8470"
FRESH_SECONDS = 0.5
MAX_CONNECTIONS = 256
NICENESS = 10
LAST_LOOK_SECONDS = 1.7
"""Long enough for an open page to ask again, and shorter than a peer's wait for its children."""

_FILES = {
    "/": ("index.html", "text/html; charset=utf-8"),
    "/style.css": ("style.css", "text/css; charset=utf-8"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
    **{f"/{name}.js": (f"{name}.js", "text/javascript; charset=utf-8") for name in ("app", "charts", "text")},
}
_DATA: dict[str, tuple[Callable[[Overview], bytes], str]] = {
    "/overview.json": (msgspec.json.encode, "application/json"),
    "/metrics": (metrics.exposition, metrics.CONTENT_TYPE),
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
    def __init__(self, home: Home, listener: socket.socket, *, public: bool = False) -> None:
        super().__init__(listener.getsockname()[:2], _Handler, bind_and_activate=False)
        self.socket.close()
        self.socket = listener
        self.private = not public and _is_loopback(listener.getsockname()[0])
        self.looked_at = -math.inf
        self._home, self._public, self._watcher = home, public, Watcher(home)
        self._lock = threading.Lock()
        self._pages: dict[str, tuple[bytes, bytes]] = {}

    def page(self, path: str) -> tuple[bytes, bytes]:
        """Plain and gzipped. However many people watch, the disk is read and pages are made at one pace."""
        with self._lock:
            if time.monotonic() > self.looked_at + FRESH_SECONDS:
                self._seen, self._pages = self._look(), {}
                self.looked_at = time.monotonic()
            if path not in self._pages:
                body = _DATA[path][0](self._seen)
                self._pages[path] = body, gzip.compress(body, 3)
            return self._pages[path]

    def _look(self) -> Overview:
        seen = self._watcher.look()
        if self.private:
            return msgspec.structs.replace(
                seen, check=shlex.join(["swarmgrad", "verify", str(self._home.path)])
            )
        return published(seen) if self._public else seen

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
        if path not in _DATA:
            return self._reply(HTTPStatus.NOT_FOUND, b"There is no such page.\n")
        try:
            plain, zipped = self.server.page(path)
        except (UserError, Invalid, OSError):
            # The reason names local paths, which are no business of a remote reader.
            advice = b"The peer's folder cannot be read. Run `swarmgrad status` on it to see why.\n"
            return self._reply(HTTPStatus.SERVICE_UNAVAILABLE, advice)
        if "gzip" in self.headers.get("Accept-Encoding", ""):
            return self._reply(HTTPStatus.OK, zipped, _DATA[path][1], **{"Content-Encoding": "gzip"})
        return self._reply(HTTPStatus.OK, plain, _DATA[path][1])

    def _addressed_to_loopback(self) -> bool:
        with suppress(ValueError):
            return _is_loopback(urlsplit(f"//{self.headers.get('Host', '')}").hostname)
        return False

    def _reply(self, status: HTTPStatus, body: bytes, kind: str = error_content_type, **more: str) -> None:
        self.send_response(status)
        for name, value in {
            **_HEADERS,
            **more,
            "Content-Type": kind,
            "Content-Length": str(len(body)),
        }.items():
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
    os.nice(NICENESS)
    server = _Server(Home(Path(home)), socket.socket(fileno=int(descriptor)))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with suppress(KeyboardInterrupt):
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        sys.stdin.read()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    if time.monotonic() < server.looked_at + LAST_LOOK_SECONDS:  # So that an open page learns how it ended.
        time.sleep(LAST_LOOK_SECONDS)


def configure(parser: argparse.ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument(
        "--listen",
        default=DEFAULT_ADDRESS,
        metavar="HOST:PORT",
        help="default %(default)s. Whoever can reach this address can read the page",
    )
    parser.add_argument(
        "--public", action="store_true", help="for spectators: leave out addresses, paths and this machine"
    )


def run(arguments: argparse.Namespace) -> None:
    home = Home(arguments.home)
    home.run()
    with _listen(*split_address(arguments.listen)) as listener:
        server = _Server(home, listener, public=arguments.public)
        server.page("/overview.json")
        os.nice(NICENESS)
        print(f"Dashboard at {_url(listener)} and metrics at {_url(listener)}metrics", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    _serve_parent(*sys.argv[1:])
