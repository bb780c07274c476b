"""The exact bytes behind every signature. Each message names the run and its purpose."""

from collections.abc import Iterable

from swarmgrad.crypto.hashing import derive
from swarmgrad.format7.types.entries import InvitationNews, Model, Profile, Proposal, Result
from swarmgrad.protocol.types import signing as shared
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import PeerId


class Domain(shared.Domain):
    def announcement(self, member: PeerId, height: int, profile: Profile) -> bytes:
        return derive("announcement", self.run_id, member, height, encode(profile))

    def heard(self, clock: int) -> bytes:
        return derive("heard", self.run_id, clock)

    def share(self, try_number: int, job: bytes, result: Result) -> bytes:
        return derive("share", self.run_id, try_number, job, encode(result))

    def draw(self, call: int) -> bytes:
        """An honest drawer signs this only once the block of that height is committed."""
        return derive("draw", self.run_id, call)

    def stored(self, try_number: int, roots: Iterable[bytes], before: Model) -> bytes:
        return derive("stored", self.run_id, try_number, b"".join(roots), encode(before))

    def publication(self, model: Model) -> bytes:
        return derive("publication", self.run_id, encode(model))

    def time_up(self, phase: str, number: int) -> bytes:
        return derive("time up", self.run_id, phase.encode(), number)

    def invitation_news(self, news: InvitationNews) -> bytes:
        return derive("invitation news", self.run_id, encode(news))

    def amendment(self, height: int, proposal: Proposal) -> bytes:
        return derive("amendment", self.run_id, height, encode(proposal))
