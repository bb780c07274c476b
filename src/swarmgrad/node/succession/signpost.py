"""Tells whoever knows an earlier run how to find this one."""

import time
from collections.abc import Callable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup.bootstrap import Directions, successor_id
from swarmgrad.node.setup.invitations import Invite
from swarmgrad.node.succession.last_steps import holder
from swarmgrad.protocol.types.blocks import encode
from swarmgrad.protocol.types.run import Run

NAMED_RUNS = 16
FRESH_SECONDS = 5.0


class Signpost:
    def __init__(self, home: Home, run: Run, invite: Callable[[], Invite]) -> None:
        self._home, self._invite = home, invite
        earlier = list(run.origin.lineage)[:NAMED_RUNS] if run.origin else []
        self.aliases = {successor_id(run_id): run_id for run_id in earlier}
        self._answers: dict[bytes, tuple[float, Blob]] = {}
        self._told: set[bytes] = set()

    def answer(self, caller: bytes, alias: bytes) -> Blob | None:
        """Once for each link."""
        if caller in self._told:
            return None
        self._told.add(caller)
        if alias not in self._answers or time.monotonic() > self._answers[alias][0]:
            folder = holder(self._home, self.aliases[alias])
            try:
                directions = Directions(bytes(folder.run_blob().data) if folder else b"", self._invite())
            except (UserError, Invalid, OSError):
                return None
            self._answers[alias] = time.monotonic() + FRESH_SECONDS, Blob.of(encode(directions))
        return self._answers[alias][1]

    def forget(self, caller: bytes) -> None:
        self._told.discard(caller)
