"""Ledger rules for the key of the coin. A change under an open pledge would be a second draw."""

from fractions import Fraction

from msgspec.structs import replace

from swarmgrad.crypto import threshold
from swarmgrad.errors import Invalid
from swarmgrad.protocol.rules.parts.keepers import DEALING_STEPS, draw_key
from swarmgrad.protocol.rules.parts.pledges import SIDE_SHARE
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Signed, require
from swarmgrad.protocol.types.statements import Dealing, WrongShare


def deal(view: View, state: State, signed: Signed, dealing: Dealing) -> None:
    key, dealer = state.training.next_key, signed.signer
    if not key or key.is_ready or dealer not in key.keepers or dealer in key.dealings:
        raise Invalid("a dealing that is not wanted")
    sizes = len(dealing.commitments), len(dealing.shares)
    require(sizes == (key.needed, len(key.keepers)), "a dealing for other keepers")
    view.check_signed(signed)
    label = view.domain.dealing(key.seed, dealer)
    require(view.verifier.bls_verify(dealing.commitments[:1], label, dealing.proof), "an unproven dealing")
    state.training.next_key = replace(key, dealings=key.dealings | {dealer: dealing})


def strike(view: View, state: State, signed: Signed, complaint: WrongShare) -> None:
    """An honest dealing cannot be struck, so the key keeps one, and no complaint has a deadline."""
    key, keeper, curve = state.training.key, signed.signer, view.verifier.curve
    if not key or keeper not in key.keepers or complaint.dealer not in key.dealings:
        raise Invalid("a complaint about no share")
    require(not state.training.pledges.lots, "a complaint while the key is in use")
    view.check_signed(signed)
    others = dict(key.dealings)
    dealing, label = others.pop(complaint.dealer), view.domain.dealing(key.seed, complaint.dealer)
    bls_key = state.membership.members[keeper].bls_key
    require(threshold.is_opening(curve, dealing, label, bls_key, complaint.opening), "a false opening")
    share = threshold.unseal(curve, dealing, key.keepers.index(keeper), complaint.opening)
    require(share is None, "a complaint about a sound share")
    state.training.key = replace(key, dealings=others)


def renew(view: View, state: State) -> None:
    """Call at each step. The last key serves until the next is ready."""
    training, voters = state.training, view.grid.voters
    if training.next_key and training.next_key.is_ready:
        training.key, training.next_key = training.next_key, None
    key, last = training.key, training.next_key or training.key
    share = Fraction(min(training.step - last.step, DEALING_STEPS), DEALING_STEPS) if last else Fraction(1)
    wanted = training.pledges.favour > 0 and view.checks_saved > 0
    judged = key if share == 1 else last
    due = wanted and (not judged or judged.is_worn(training.step, voters, voters - view.quiet))
    odds = share * view.odds
    if state.follows(2):
        # The steps since the last key pay for this one, which is lost with its keepers or with its dealers.
        steps = min(training.step - (last.step if last else view.run.start), DEALING_STEPS)
        odds = steps * view.odds * SIDE_SHARE / 2
    drawn = draw_key(voters, view.hostile, state.beacon, training.step, odds) if due else None
    if drawn or share == 1:
        training.next_key = drawn
