"""Mending lost messages within a height: one peer says what it has, and another sends it the rest."""

from swarmgrad.protocol.consensus.agreement import Agreement
from swarmgrad.protocol.consensus.stage import Stage
from swarmgrad.protocol.net.serving import Server
from swarmgrad.protocol.sync.recovery import Recovery
from swarmgrad.protocol.types.blocks import Signed
from swarmgrad.protocol.types.messages import Locked, Status
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Plan

SignedPlan = tuple[Signed, Plan]


def status(stage: Stage, agreement: Agreement, plan: SignedPlan | None, recovery: Recovery) -> Status:
    return Status(
        "tell",
        stage.height,
        stage.round,
        plan_round=plan[1].round if plan else -1,
        has_proposal=agreement.candidate is not None,
        proofs=agreement.proofs,
        lacks_block=agreement.lacks_block,
        saved_round=-1 if recovery.forgetful else agreement.saved_round,
        muted_through=recovery.muted_through,
        step_seconds=stage.ctx.step_seconds,
    )


def send_missing(
    stage: Stage, agreement: Agreement, plan: SignedPlan | None, server: Server, peer: PeerId, theirs: Status
) -> None:
    """Send a peer at my height whatever I have and it lacks."""

    def send(message: Signed | Locked, name: bytes) -> None:
        """A stranger, or a peer that asks again and again, must not get ahead of the step."""
        urgent = peer >= 0 and server.allow(peer, name)
        stage.ctx.send([peer], message, urgency="control" if urgent else "background")

    for proof in agreement.proofs:
        if proof not in theirs.proofs:
            stage.ctx.send([peer], proof)
    if plan and plan[1].round > theirs.plan_round:
        send(plan[0], plan[0].signature)
    if agreement.candidate and (theirs.round < stage.round or not theirs.has_proposal):
        send(agreement.candidate.signed, agreement.candidate.signed.signature)
    if theirs.lacks_block and agreement.lock and (block := agreement.blocks.get(agreement.lock.subject)):
        send(Locked(stage.height, block), agreement.lock.subject)
