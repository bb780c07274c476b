"""Tells whoever knows an earlier run how to find this one."""

import time
from collections.abc import Callable

from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup.bootstrap import Directions, successor_id
from swarmgrad.node.setup.invitations import Invite
from swarmgrad.node.succession.last_steps import holder
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.run import Run, origin_of

NAMED_RUNS = 16
FRESH_SECONDS = 5.0


class Signpost:
    def __init__(self, home: Home, run: Run, invite: Callable[[], Invite]) -> None:
        self._home, self._invite = home, invite
        earlier = list(run.origin.lineage)[:NAMED_RUNS] if run.origin else []
        self.aliases = {successor_id(run_id): run_id for run_id in earlier}
        self._answers: dict[tuple[bytes, bool], tuple[float, Blob]] = {}
        self._told: set[tuple[bytes, bool]] = set()

    def answer(self, caller: bytes, alias: bytes, *, trusted: bool) -> Blob | None:
        """Once for each link, and once more when it has shown that it may know the members' addresses."""
        if (caller, trusted) in self._told:
            return None
        self._told.add((caller, trusted))
        if (asked := (alias, trusted)) not in self._answers or time.monotonic() > self._answers[asked][0]:
            try:
                directions = self._directions(alias, trusted=trusted)
            except (UserError, Invalid, OSError):
                return None
            self._answers[asked] = time.monotonic() + FRESH_SECONDS, Blob.of(encode(directions))
        return self._answers[asked][1]

    def _directions(self, alias: bytes, *, trusted: bool) -> Directions:
        folder, invite = holder(self._home, self.aliases[alias]), self._invite()
        earlier = bytes(folder.run_blob().data) if folder else b""
        if trusted:
            return Directions(earlier, invite)
        # The first contact is this peer, whom the caller has found already.
        return Directions(
            b"" if earlier and origin_of(earlier) else earlier, replace(invite, contacts=invite.contacts[:1])
        )

    def forget(self, caller: bytes) -> None:
        self._told -= {(caller, False), (caller, True)}
