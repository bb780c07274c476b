"""Ledger rules by which a pledge stays open until a step has it confirmed, or the account has paid for it."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from swarmgrad.protocol.rules.parts.lines import SLOW_ONE_IN
from swarmgrad.protocol.rules.parts.pledges import MOST_FAVOUR, Lot, Pledges
from swarmgrad.protocol.rules.state.state import State
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.rules.training import bounds, gradients, silence
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.blocks import DIGEST_BYTES, Block, Entry, Refuted, Signed, encode, require
from swarmgrad.protocol.types.run import FULL_EFFORT, PeerId
from swarmgrad.protocol.types.statements import Accusation, Checked, Input, Result, read, read_as


def _usual_body(view: View, spec: GradientSpec, root: bytes) -> bytes:
    result = Result(spec.peer, spec.effort, spec.draw, root)
    return encode(Checked(view.opened, spec.step, spec.state_hash, (result,)))


def content(word: Signed) -> tuple[GradientSpec, bytes]:
    """The gradient that is pledged, and its root."""
    spec, given = next(gradients.vouched_for(word))
    return spec, given.root


def shorten(view: View, word: Signed) -> Signed | None:
    """As a block holds it: an input whole, or an author's report cut to its root. Nothing else will do."""
    spec, root = content(word)
    if len(root) != DIGEST_BYTES or root == gradients.NO_ROOT:
        return None
    if isinstance(given := read(word), Input):
        return word if given.column < given.columns == view.grid.columns else None
    return replace(word, body=root) if word.body == _usual_body(view, spec, root) else None


def _restore(view: View, pledge: Signed, state_hash: bytes) -> Signed:
    due = gradients.due(view, pledge.signer, state_hash)
    if len(pledge.body) == DIGEST_BYTES:
        return replace(pledge, body=_usual_body(view, due, pledge.body))
    given = read_as(pledge, Input)
    fits = given.height == view.opened and GradientSpec.of(pledge.signer, given) == due
    require(fits, "a pledge of another gradient")
    require(bounds.is_lean_word(pledge, given), "a padded pledge")
    return pledge


def _checkers(view: View, authors: set[PeerId]) -> frozenset[PeerId]:
    """Those who have just shown that they are quick. Any choice is safe: all the hostile count as in it."""
    voters, lots = view.lines.regulars, view.state.training.pledges.lots
    if lots and SLOW_ONE_IN * len(authors) <= len(view.pledged):
        return frozenset(bitmap.unpack(lots[-1].checkers))
    awake = voters & authors.union(view.pledged)
    quick = frozenset(p for p in awake if view.effort(p) == FULL_EFFORT and p not in view.state.trials.marks)
    rings = quick - silence.timed_out(view.state), quick, awake
    return next((ring for ring in rings if len(ring) > max(len(voters) / 2, 3 * view.hostile)), voters)


def enter(view: View, state: State, block: Block, *, vouched: bool) -> None:
    require(view.pledging and block.interlude and block.state_hash, "pledges out of place")
    authors = {pledge.signer for pledge in block.pledges} & view.authors - view.caught - view.pledged.keys()
    require(len(authors) == len(block.pledges), "a pledge that is not due")
    words = {pledge.signer: _restore(view, pledge, block.state_hash or b"") for pledge in block.pledges}
    for word in () if vouched else words.values():
        require(shorten(view, word), "a pledge that could not be refuted")
        view.check_signed(word)
    lot = Lot(state.height, bitmap.pack(authors), bitmap.pack(_checkers(view, authors)), view.hostile, words)
    if state.follows(2):
        lot = replace(lot, strangers=bitmap.pack(authors & view.state.membership.probation.keys()))
    state.training.pledges = replace(state.training.pledges, lots=(*state.training.pledges.lots, lot))


def refuted(entries: Iterable[Entry]) -> set[PeerId]:
    """Only authors. A false checker's own pledge stays open."""
    made = (signed for entry in entries if isinstance(entry, Refuted) for signed in entry.accusations)
    accusations = (read_as(signed, Accusation) for signed in made)
    return {
        each.statement.signer
        for each in accusations
        if gradients.disputed(each)[0].peer == each.statement.signer
    }


def can_spare(view: View, liars: Collection[PeerId]) -> bool:
    """Whether the exchange may go on without their rows."""
    rows = {view.grid.place[peer][0] for peer in view.caught.union(liars) & view.authors}
    return bool(view.pledged) and 3 * len(rows) <= view.grid.rows


def may_excise(view: View, interlude: Block, entry: Entry) -> bool:
    plain = isinstance(entry, Refuted) and interlude.state_hash is not None and not interlude.pledges
    return plain and can_spare(view, refuted(interlude.entries))


def latecomers(view: View, veto: Block) -> frozenset[PeerId]:
    """They could bring new lies to the next exchange, which does without them if a quorum has pledged."""
    standing = (view.pledged.keys() & view.authors).difference(refuted(veto.entries))
    return view.authors.difference(view.pledged) if len(standing) >= view.quorum else frozenset()


def conclude(view: View, state: State, opinion: int = 0) -> None:
    """Call at a new draw, once each pledge is confirmed or charged. `opinion` is that of a step's leader."""
    run, pledges = view.run, state.training.pledges
    state.training.pledges = Pledges(
        pledges.account.aged(max(run.steps, view.state.training.step + 1) - run.start),
        favour=max(-MOST_FAVOUR, min(pledges.favour + opinion, MOST_FAVOUR)),
    )


def carry_over(view: View, state: State, block: Block) -> None:
    """Call last, for a block without a step that refutes or ends an exchange. A new draw fails all."""
    pledges = state.training.pledges
    if state.training.cast is None:
        state.training.pledges = pledges.failing(view.pledged)
        conclude(view, state)
    elif pledges.lots:
        failed = (liars := refuted(block.entries)) | state.membership.banned
        after = View(view.run, view.domain, view.verifier, state)
        specs = (content(word)[0] for word in view.pledged.values())
        outdated = (spec.peer for spec in specs if spec != gradients.due(after, spec.peer, spec.state_hash))
        caught = view.caught | liars if block.interlude else frozenset()
        state.training.pledges = replace(pledges.failing(failed), outdated=frozenset(outdated), caught=caught)
