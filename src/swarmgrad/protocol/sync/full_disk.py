"""Going on from memory while my disk is full, if members behind NAT may have no other relay."""

from collections.abc import Callable
from math import inf

from swarmgrad.errors import DiskError
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.core_jobs import HoldWrites, ReleaseWrites
from swarmgrad.protocol.own_membership import can_do_without
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId

RELEASE_SECONDS = 2.0
"""Between two attempts to write out. It is longer than the host takes to repeat the write that has failed."""


class FullDisk:
    """`ctx.held_after` is set before the host holds any write, and cleared only once all are on the disk."""

    def __init__(self, ctx: Core, on_room: Callable[[], None]) -> None:
        self._ctx, self._on_room, self._saved = ctx, on_room, ctx.view
        self._failed_at = -inf

    @property
    def is_stuck(self) -> bool:
        """Whether a write is waiting for room. I can then neither vote nor relay blocks."""
        return self._ctx.now < self._failed_at + RELEASE_SECONDS

    def saved(self, view: View) -> None:
        self._saved = view

    def on_failure(self, unsaved: set[PeerId]) -> None:
        """`unsaved` are the members whose disks seem to be full as well."""
        ctx, view, self._failed_at = self._ctx, self._ctx.view, self._ctx.now
        if ctx.held_after is not None or ctx.me not in view.dialable:
            return
        others = view.dialable & view.voters - view.quiet - ctx.down - unsaved - {ctx.me}
        hidden = len(view.dialable) < len(view.membership.members)
        # I will hand out blocks that a crash makes me forget, so others must be able to remind me of them.
        spared = all(
            ctx.me not in voters or can_do_without(voters, set(), ctx.me)
            for voters in (self._saved.voters, view.voters)
        )
        if hidden and spared and len(others) <= view.hostile:
            ctx.held_after = self._saved.last_height
            ctx.forever.run(HoldWrites(), lambda _: self._try_later())

    def _try_later(self) -> None:
        forever = self._ctx.forever
        forever.after(RELEASE_SECONDS, lambda: forever.run(ReleaseWrites(), self._on_attempt))

    def _on_attempt(self, error: DiskError | None) -> None:
        if error:
            return self._try_later()
        self._ctx.held_after = None
        return self._on_room()
