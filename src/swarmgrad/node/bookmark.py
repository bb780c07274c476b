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
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.trust import trust_in
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, encode, parse
from swarmgrad.protocol.types.messages import Trust
from swarmgrad.protocol.types.run import Rules

RENEW_SECONDS, REDATE_SECONDS = 60.0, 3600.0


class Bearings(NamedTuple):
    """What is known of a run's ledger without its blocks."""

    made_at: float
    anchor: tuple[int, bytes] | None
    trust: Trust | None


class Bookmark:
    def __init__(self, home: Home, run_id: bytes) -> None:
        self._home, self._run_id, self._path = home, run_id, home.path / "bookmark"
        self._due, self._own, self._renewed = inf, self._read(), False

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
        if (own := self._own).made_at > made_at and own.trust and own.trust.height > height:
            return own
        return Bearings(made_at, settings.anchor, settings.trust)

    def resumed(self) -> None:
        """Until now my blocks may have been old ones, or a second ledger's."""
        self._due = -inf

    def note(self, rules: Rules, base: State, age: float = 0.0) -> None:
        """`age` is the seconds since I was last abreast."""
        if time.monotonic() >= self._due:
            self._due, trust = time.monotonic() + RENEW_SECONDS, trust_in(rules, base)
            # A swarm too small for a liar may lose every copy of a block, and go on by its owners' word.
            anchor = (base.height, base.tip) if trust.faulty else None
            self._write(Bearings(time.time() - age, anchor, trust))

    def renew(self, rules: Rules, state: State, age: float) -> None:
        """Weeks may pass without a base. The last one is as good as new while its roll is the present one."""
        own, abreast_at = self._own, time.time() - age
        # The first base may come before I know that I am abreast, and then has my invitation's date.
        stale = abreast_at > own.made_at + (REDATE_SECONDS if self._renewed else 1)
        if stale and self._due < inf and own.trust and own.trust.signers == trust_in(rules, state).signers:
            self._renewed = True
            self._write(own._replace(made_at=abreast_at))

    def _write(self, bearings: Bearings) -> None:
        self._own = bearings
        with suppress(OSError, DiskError):
            write_durably(self._path, self._stored(bearings))

    def _stored(self, bearings: Bearings) -> bytes:
        return derive("bookmark", self._run_id, encode(bearings)) + encode(bearings)
