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

RENEW_SECONDS = 60.0


class Bearings(NamedTuple):
    """What is known of a run's ledger without its blocks."""

    made_at: float
    anchor: tuple[int, bytes] | None
    trust: Trust | None


class Bookmark:
    def __init__(self, home: Home, run_id: bytes) -> None:
        self._home, self._run_id, self._path = home, run_id, home.path / "bookmark"
        self._due = inf

    def latest(self, height: int) -> Bearings:
        """My invitation's, unless my own are later and my ledger of this height has lost their block."""
        settings = self._home.settings()
        made_at = settings.invited_at or self._home.run_file.stat().st_mtime
        with suppress(OSError, Invalid):
            data = self._path.read_bytes()
            own = parse(msgspec.msgpack.Decoder(Bearings), data[DIGEST_BYTES:])
            if (
                data == self._stored(own)
                and own.made_at > made_at
                and own.trust
                and own.trust.height > height
            ):
                return own
        return Bearings(made_at, settings.anchor, settings.trust)

    def resumed(self) -> None:
        """Until now my blocks may have been old ones, or a second ledger's."""
        self._due = -inf

    def note(self, rules: Rules, base: State) -> None:
        if time.monotonic() >= self._due:
            self._due, trust = time.monotonic() + RENEW_SECONDS, trust_in(rules, base)
            # A swarm too small for a liar may lose every copy of a block, and go on by its owners' word.
            anchor = (base.height, base.tip) if trust.faulty else None
            with suppress(OSError, DiskError):
                write_durably(self._path, self._stored(Bearings(time.time(), anchor, trust)))

    def _stored(self, bearings: Bearings) -> bytes:
        return derive("bookmark", self._run_id, encode(bearings)) + encode(bearings)
