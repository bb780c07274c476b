"""A peer that stopped after its last vote for a step cannot tell whether another member has committed it.

A quorum cast that vote for any committed step. So one of them is asked before a successor takes it again.
Nor can a peer that has handed its seat over tell what its heirs have done since.
"""

from collections.abc import Collection
from contextlib import closing, suppress

import msgspec

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.jobs import WalRecord
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import decode_block, parse
from swarmgrad.protocol.types.run import PeerId, Run, name_peers


def _voted_for_next_step(home: Home, view: View) -> bool:
    with closing(Store(home.path, readonly=True)) as store, suppress(Invalid):
        record = parse(msgspec.msgpack.Decoder(WalRecord), store.get(WAL_RECORD) or b"")
        if record.height >= view.height and record.precommitted >= 0 and (lock := record.lock):
            return all(decode_block(block).work for block in record.blocks if digest(block) == lock.subject)
    return False


def _first_view(successor: Run) -> View:
    return ledger.genesis(successor, digest(successor.encode()), Verifier())


def _dispensable(first: View) -> set[PeerId]:
    """Those without whom it can take a step. Any other who is ahead holds it up, until it is undone."""
    needed = first.grid.voters if first.quorum >= len(first.grid.voters) else ()
    return roll.members(first.state).difference(needed)


def _outvoted_heirs(view: View, successor: Run, behind: Collection[PeerId]) -> set[PeerId]:
    """Voters of both runs, if a quorum of them in the earlier can be missing from one in the successor."""
    if len(heirs := set(view.grid.voters).difference(behind)) < view.quorum:
        return set()
    first = _first_view(successor)
    heirs.intersection_update(first.grid.voters)
    return heirs if view.quorum <= min(len(heirs), len(first.grid.voters) - first.quorum) else set()


def check_last_vote(home: Home, view: View, successor: Run, at_step: int | None, key: bytes = b"") -> None:
    """`view` is the last of `home`, and `at_step` the owner's word that later steps may be given up.

    An earlier run's folder holds no key, so it needs its owner's `key`.
    """
    step = view.state.training.step
    left_at = successor.origin.lineage.get(view.domain.run_id) if successor.origin else None
    if left_at != step or at_step == step or step >= view.run.steps:
        return
    keys = key or home.identity().key, successor.inviter
    behind = {PeerId(peer) for peer, member in enumerate(successor.founders) if member.key in keys}
    advice = (
        "compare `swarmgrad status`, and let a member who is ahead found the successor. "
        f"If nobody is, add --at-step {step}"
    )
    if heirs := sorted(_outvoted_heirs(view, successor, behind)):
        raise UserError(f"{name_peers(heirs)} may have trained on since this peer stopped: {advice}")
    if _voted_for_next_step(home, view) and (
        others := sorted(_dispensable(_first_view(successor)) - behind - view.state.membership.away)
    ):
        raise UserError(
            f"this peer stopped after it had voted for step {step + 1}, so {name_peers(others)} may have "
            f"saved that step: {advice}"
        )
