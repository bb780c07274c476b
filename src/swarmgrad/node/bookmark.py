"""A running peer's invitation to itself. It lies beside the ledger, and leads back if that is lost."""

import time
from contextlib import suppress
from math import inf
from typing import NamedTuple

import msgspec

from swarmgrad.crypto.hashing import derive
from swarmgrad.errors import DiskError, Invalid
from swarmgrad.node.home import Home
from swarmgrad.node.storage.files import write_durably
from swarmgrad.protocol.rules.snapshots import trust_in
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.records import DIGEST_BYTES, encode, parse
from swarmgrad.protocol.types.sync_messages import Trust

RENEW_SECONDS = 60.0


class Bearings(NamedTuple):
    """What is known of a run's ledger without its blocks."""

    made_at: float
    anchor: tuple[int, bytes] | None
    trust: Trust | None


class Bookmark:
    def __init__(self, home: Home, run_id: bytes) -> None:
        self._home, self._run_id, self._path = home, run_id, home.path / "bookmark"
        self._due, self._started_at = inf, time.time()
        self._own = self._newest = self._read()

    def _read(self) -> Bearings:
        with suppress(OSError, Invalid):
            data = self._path.read_bytes()
            own = parse(msgspec.msgpack.Decoder(Bearings), data[DIGEST_BYTES:])
            if data == self._stored(own):
                return own
        return Bearings(0, None, None)

    @property
    def made_at(self) -> float:
        """When I was last abreast of the run, in seconds since 1970, or 0."""
        return self._own.made_at

    def latest(self, height: int) -> Bearings:
        """My invitation's, unless my own are later and my ledger of this height has lost their block."""
        settings = self._home.settings()
        made_at = settings.invited_at or self._home.run_file.stat().st_mtime
        own = self._own
        if max(own.made_at, made_at) > time.time() and settings.trust:
            # A clock is wrong or the invitation is postdated, so only the heights tell which is later.
            height, may_be_later = max(height, settings.trust.height), True
        else:
            may_be_later = own.made_at > made_at
        if may_be_later and own.trust and own.trust.height > height:
            return own
        return Bearings(made_at, settings.anchor, settings.trust)

    def resumed(self) -> None:
        """Until now my blocks may have been old ones, or a second ledger's."""
        self._due = -inf

    def note(self, base: View, age: float = 0.0) -> None:
        """`age` is the seconds since I was last abreast."""
        trust = trust_in(base)
        # A swarm too small for a liar may lose every copy of a block, and go on by its owners' word.
        self._newest = Bearings(0, (base.last_height, base.tip) if trust.faulty else None, trust)
        self._write_if_due(base, age)

    def renew(self, view: View, age: float) -> None:
        """Call after each stored block, since weeks may pass without a base."""
        if time.time() - age >= self._started_at:
            # I am abreast for the first time since my start. A watcher never resumes.
            self._started_at, self._due = inf, -inf
        if self._own.made_at and not self._own.anchor and trust_in(view).faulty:
            # One liar may have had the say in its time. Without it, a lost ledger asks for a new invitation.
            with suppress(OSError):
                self._path.unlink()
            self._own, self._due = Bearings(0, None, None), -inf
        self._write_if_due(view, age)

    def _write_if_due(self, view: View, age: float) -> None:
        """The last base is as good as new while its roll is the present one."""
        newest = self._newest._replace(made_at=time.time() - age)
        # An old base must not get the date of a renewed invitation, which it would then replace.
        trust = newest.trust if self._started_at == inf or not self._newest.made_at else None
        if time.monotonic() >= self._due and trust and trust.signers == trust_in(view).signers:
            self._due = time.monotonic() + RENEW_SECONDS
            self._write(newest)

    def _write(self, bearings: Bearings) -> None:
        self._own = bearings
        with suppress(OSError, DiskError):
            write_durably(self._path, self._stored(bearings))

    def _stored(self, bearings: Bearings) -> bytes:
        return derive("bookmark", self._run_id, encode(bearings)) + encode(bearings)
