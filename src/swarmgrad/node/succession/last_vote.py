"""A peer that stopped after its last vote for a step cannot tell whether another member has committed it.

A quorum cast that vote for any committed step. So one of them is asked before a successor takes it again.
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


def _dispensable(successor: Run, behind: Collection[bytes]) -> set[PeerId]:
    """Those without whom it can take a step. Any other who is ahead holds it up, until it is undone."""
    view = ledger.genesis(successor, digest(successor.encode()), Verifier())
    needed = view.grid.voters if view.quorum >= len(view.grid.voters) else ()
    others = (peer for peer in roll.members(view.state) if successor.founders[peer].key not in behind)
    return set(others).difference(needed)


def check_last_vote(home: Home, view: View, successor: Run, at_step: int | None) -> None:
    """`view` is the last of `home`, and `at_step` the owner's word that later steps may be given up."""
    step = view.state.training.step
    left_at = successor.origin.lineage.get(view.domain.run_id) if successor.origin else None
    if left_at != step or at_step == step or not _voted_for_next_step(home, view):
        return
    behind = home.identity().key, successor.inviter
    if others := sorted(_dispensable(successor, behind) - view.state.membership.away):
        raise UserError(
            f"this peer stopped after it had voted for step {step + 1}, so {name_peers(others)} may have "
            "saved that step: compare `swarmgrad status`, and let a member who has it found the successor. "
            f"If nobody has it, add --at-step {step}"
        )
