"""A sign-up page, which gives each person with a code one invitation.

    swarmgrad invite --delegate --per-day 50 > signup.key
    python signup.py signup.key codes.txt --port 8080

codes.txt has a secret code on each line, one for each person. That stands for your own check of who
somebody is, such as a forum's login. A page without any check gives one attacker all of a day's places.
It listens on loopback, for a web server with HTTPS to pass requests on.
"""

import html
import sqlite3
import sys
from argparse import ArgumentParser
from contextlib import closing, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs

from swarmgrad.signup import UserError, has_lapsed, invitation

PAGE = """<!doctype html><html lang="en"><meta charset="utf-8"><title>Join the swarm</title>
<meta name="viewport" content="width=device-width">
<style>body {{font: 1.1rem sans-serif; max-width: 40rem; margin: 3rem auto; padding: 1rem}}
pre {{white-space: pre-wrap; word-break: break-all; user-select: all}}</style><h1>Join the swarm</h1>{}"""
FORM = """<form method="post"><label>Your code <input name="code" required></label>
<button>Sign up</button></form>"""
MAX_FORM_BYTES = 1024


def invitation_for(code, options):
    """The same one each time, so that a code admits one peer however often it is used.

    With --home, a line that nobody has used is replaced once its key no longer works.
    """
    given = options.codes.with_suffix(".sqlite")
    given.touch(mode=0o600)
    with closing(sqlite3.connect(given)) as database, database:
        database.execute("create table if not exists given (code text primary key, line text)")
        line = invitation(options.key.read_text("utf-8-sig"), options.home)
        database.execute("insert or ignore into given values (?, ?)", (code, line))
        (stored,) = database.execute("select line from given where code = ?", (code,)).fetchone()
        if not (options.home and has_lapsed(stored, options.home)):
            return stored
        database.execute("update given set line = ? where code = ?", (line, code))
        return line


class Page(BaseHTTPRequestHandler):
    timeout = 10

    def do_GET(self):
        self.answer(HTTPStatus.OK, FORM)

    def do_POST(self):
        options, length = self.server.options, self.headers.get("Content-Length", "")
        form = self.rfile.read(min(int(length[:9]), MAX_FORM_BYTES) if length.isdecimal() else 0)
        code = parse_qs(form.decode(errors="replace")).get("code", [""])[0].strip()
        if not code or code not in map(str.strip, options.codes.read_text("utf-8-sig").splitlines()):
            return self.answer(HTTPStatus.FORBIDDEN, f"<p>That code is not known.</p>{FORM}")
        try:
            line = html.escape(invitation_for(code, options))
        except UserError as error:
            self.log_error("%s", error)
            return self.answer(HTTPStatus.SERVICE_UNAVAILABLE, "<p>Sign-up is closed.</p>")
        return self.answer(
            HTTPStatus.OK, f"<p>Run this, and keep it private:</p><pre>swarmgrad join {line}</pre>"
        )

    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "text/html; charset=utf-8")
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(PAGE.format(body).encode())


def main():
    parser = ArgumentParser(description="A sign-up page.")
    parser.add_argument("key", type=Path, help="the output of `swarmgrad invite --delegate`")
    parser.add_argument("codes", type=Path, help="one secret code a line")
    parser.add_argument("--home", help="a running member's or watcher's folder, for fresh contacts")
    parser.add_argument("--port", type=int, default=8080)
    options = parser.parse_args()
    try:
        invitation(options.key.read_text("utf-8-sig"), options.home)
        options.codes.read_text("utf-8-sig")
        server = ThreadingHTTPServer(("127.0.0.1", options.port), Page)
    except (UserError, OSError, UnicodeError) as error:
        sys.exit(f"signup: {error}")
    server.options = options
    print(f"http://127.0.0.1:{server.server_port}/", flush=True)
    with server, suppress(KeyboardInterrupt):
        server.serve_forever()


if __name__ == "__main__":
    main()
