"""What a peer still owes as it stops. Only evidence settles a debt, and no wait that runs out does."""

from collections.abc import Iterable
from dataclasses import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.protocol.core import Core
from swarmgrad.protocol.data.audit import MOST_WITNESSES, Audit
from swarmgrad.protocol.data.bequest import Bequest
from swarmgrad.protocol.data.receipts import Receipts
from swarmgrad.protocol.follower import Follower
from swarmgrad.protocol.lifecycle import Owed
from swarmgrad.protocol.network import Network
from swarmgrad.protocol.sync.survey import Survey
from swarmgrad.protocol.types.net_messages import Give, Lack, Want
from swarmgrad.protocol.types.records import Record
from swarmgrad.protocol.types.run import PeerId

GAP_SECONDS = 45.0
"""An archive gives up on its gaps once nothing has come for so long."""


class Debts:
    def __init__(self, ctx: Core, network: Network, follower: Follower) -> None:
        self._ctx, self._network, self._follower = ctx, network, follower
        self.audit, self.survey = Audit(ctx, network.loader), Survey(ctx)
        self._receipts, self._bequest = (
            Receipts(ctx, network.loader, network.fetcher),
            Bequest(ctx, network.heir_search),
        )

    def takes(self, sender: PeerId, message: Record, blob: Blob | None) -> bool:
        """Whether nobody else need see this message."""
        for asker in self.audit, self._bequest:
            if isinstance(message, Give) and blob:
                asker.hear(sender, blob.digest, blob)
            elif isinstance(message, Lack):
                asker.hear(sender, message.digest, None)
        return isinstance(message, Want) and sender >= 0 and self._receipts.takes(sender, message.digest)

    def lacking(self, peers: Iterable[PeerId], height: int, step: int, *, held: bool = False) -> list[PeerId]:
        """Those of these that have not told me that their disks and their models have come so far.

        With `held`, a step counts before it is applied, which may have to wait for a long gradient.
        """
        latest = self._follower.poll.latest
        return [
            peer
            for peer in sorted(peers)
            if (said := latest.get(peer)) is None
            or said.saved_height < height
            or (said.held_step if held else said.model_step) < step
        ]

    @property
    def heirs(self) -> frozenset[PeerId]:
        """The other voters that have not left for good."""
        roll = self._ctx.view.state.roll
        return self._ctx.view.voters.difference(roll.former, roll.banned, [self._ctx.me])

    def _holders(self, height: int, step: int) -> set[PeerId]:
        """Of two leavers, the later one's ledger lists the other as gone, so no two rely on each other."""
        ctx, roll = self._ctx, self._ctx.view.state.roll
        members = set(self._follower.poll.latest).difference(roll.former, roll.banned, [ctx.me])
        if ctx.membership.for_good and not (step or ctx.view.run.task.portable_initial):
            # A member without a model reports step 0 too, but it has timed no batch.
            members = {member for member in members if roll.profiles[member].batch_ms}
        return members.difference(self.lacking(members, height, step, held=True))

    def is_held(self, height: int, step: int) -> bool:
        """Whether so many members hold this block and this step that one of them is honest.

        Without a seat I have no relays. But a run needs an honest member among those who can be dialled.
        """
        ctx, view = self._ctx, self._ctx.view
        in_reach = self.heirs if ctx.me in view.dialable else self.heirs & view.dialable
        enough = min(view.hostile + 1, MOST_WITNESSES, max(1, len(in_reach)))
        return self.has_been_passed(step) or len(self._holders(height, step)) >= enough

    def has_been_passed(self, step: int) -> bool:
        """Whether a quorum has stored a later step. Its honest signers have this one too, and one stays."""
        view, state = self._ctx.view, self._ctx.view.state
        stayers = view.quorum - len(view.voters & (view.membership.away | {self._ctx.me}))
        return view.step > step and state.training.stepped_at > state.seated_at and stayers > view.hostile

    @property
    def is_data_refused(self) -> bool:
        """Whether members who stay are linked, and each would have shown me the shards that it has."""
        return bool(witnesses := self.audit.witnesses) and False not in witnesses

    def to_the_run(self, height: int, step: int) -> Owed:
        """A folder that may be deleted owes whatever is not shown to be elsewhere.

        One that its owner keeps owes only what the members who stay are seen to lack.
        """
        ctx, audit = self._ctx, self.audit
        if ctx.membership.for_good:
            is_unread = audit.has_begun and not audit.is_listed
            shards = len(audit.owed if is_unread else audit.unheld)
            return Owed(None if self.is_held(height, step) else step, shards, self._bequest.unheld(step))
        stayers = ctx.links & self.heirs - ctx.view.membership.away
        is_lacked = stayers and not (self._holders(height, step) or self.has_been_passed(step))
        return Owed(
            step if is_lacked else None,
            len(audit.unheld) if self.is_data_refused and not ctx.has_ended else 0,
        )

    def with_gaps(self, owed: Owed) -> Owed:
        survey = self.survey
        shards = self._network.loader.lacking if survey.has_begun else 0
        return replace(owed, lacking_blocks=survey.blocks, lacking_steps=survey.steps, lacking_shards=shards)

    @property
    def _patience(self) -> float:
        return max(GAP_SECONDS, 2 * self._network.fetcher.bulk_patience())

    def is_passing_on_history(self, step: int) -> bool:
        """Call this on each heartbeat. Whether another archive may yet show more of my steps."""
        return self._ctx.membership.for_good and self._bequest.review(step, self._patience)

    def is_filling_archive(self, since: float) -> bool:
        """Whether gaps may be left, and may still be filled."""
        ctx, survey = self._ctx, self.survey
        gained_at = max(since, survey.changed_at, self._network.loader.gained_at)
        may_gain = bool(self.with_gaps(Owed())) and ctx.now < gained_at + self._patience
        return survey.has_begun and (may_gain or not survey.has_looked)
