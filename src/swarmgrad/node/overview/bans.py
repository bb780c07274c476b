"""Finds the evidence behind each ban. The ledger's state says only who is banned, and in which block."""

from swarmgrad.node.compute.history import sound_blocks
from swarmgrad.node.overview.report import Ban
from swarmgrad.node.storage.store import Store
from swarmgrad.protocol.rules import evidence
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.run import PeerId


def reason_for(view: View, peer: PeerId) -> str:
    if evidence.third_conviction(view.state, peer):
        return "it signed a wrong result for the third time"
    return "it signed a wrong result while it was suspended for an earlier one"


class BanFinder:
    """A peer that joined from a later state has no evidence of a ban."""

    def __init__(self) -> None:
        self.found: dict[int, Ban] = {}
        self._right: dict[int, str] = {}

    def observe(self, view: View) -> None:
        """Only the rules tell which result was the certified one, so call this after each replayed block."""
        for event in view.events:
            if isinstance(event, Conviction) and event.banned:
                self._right[event.member] = event.certified_root.hex()

    def refresh(self, store: Store, view: View) -> None:
        for peer, height in view.state.roll.banned.items():
            for block in () if peer in self.found else sound_blocks(store, height, height):
                if tally := evidence.behind_ban(view.state, peer, block):
                    self.found[peer] = Ban(
                        peer=peer,
                        height=height,
                        step=block.step,
                        reason=reason_for(view, peer),
                        job=tally.job.hex(),
                        wrong_result=tally.result.value.hex(),
                        right_result=self._right.get(peer, ""),
                        signers=list(tally.signed.signers),
                        signature=tally.signed.signature.hex(),
                    )
