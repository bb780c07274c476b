"""Convictions and bans. Nobody accuses: a share that differs from a certified root is the evidence.

Two wrong shares ban: one from a try during its signer's notice, and one that would be its third standing
conviction. Each try in which either is possible opens after the block that says so, and honest code signs no
root in it. So a faulty machine or a flaky task never gets honest code banned.
"""

from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.protocol.rules import standing, workers
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.state import State, Try
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.entries import Tally
from swarmgrad.protocol.types.run import PeerId


def open_tries(state: State) -> list[Try]:
    """The tries whose shares can still convict."""
    return [each for each in (state.training.previous, state.training.current) if each]


def certified_root(state: State, job: bytes) -> bytes | None:
    return next((each.roots[job] for each in open_tries(state) if job in each.roots), None)


def is_news(state: State, member: PeerId, try_number: int) -> bool:
    """Whether a wrong share would cost the member anything. All shares before a notice are one offence."""
    notice = state.workers.notices.get(member)
    return member not in state.roll.banned and (notice is None or try_number >= notice.first)


def _is_last_chance(state: State, member: PeerId, attempt: Try) -> bool:
    """Nobody who signed in a try that opened at revision 1 had to reckon with that."""
    return attempt.misses is not UNSET and 0 < standing.last_chance(state, member) <= attempt.number


def could_ban(state: State, attempt: Try, tally: Tally) -> bool:
    """Whether this would be a signer's third conviction, if it turned out to be wrong."""
    signers = tally.signed.signers if tally.result.kind == "root" else ()
    return any(_is_last_chance(state, member, attempt) for member in signers)


def _exhibit(state: State, member: PeerId, attempt: Try, job: bytes, signed: bytes) -> Tally | None:
    exhibits = attempt.exhibits or () if _is_last_chance(state, member, attempt) else ()
    mine = (tally for tally in exhibits if member in tally.signed.signers)
    return next((tally for tally in mine if (tally.job, tally.result.value) == (job, signed)), None)


def convict(
    draft: Draft, members: Iterable[PeerId], attempt: Try, job: bytes, signed: bytes, certified: bytes
) -> None:
    state, roll = draft.state, draft.state.roll
    for member in sorted(members):
        if not is_news(state, member, attempt.number):
            continue
        banned = standing.is_on_notice(state, member, attempt.number)
        if not banned and (exhibit := _exhibit(state, member, attempt, job, signed)):
            banned, roll.exhibits = True, (roll.exhibits or {}) | {member: exhibit}
        if banned:
            roll.banned[member] = state.height
        else:
            standing.suspend(state, member)
        draft.events.append(Conviction(member, attempt.number, job, signed, certified, banned))


def third_conviction(state: State, member: PeerId) -> Tally | None:
    """The wrong share, if the member was banned for that. `state` may be any later one."""
    return (state.roll.exhibits or {}).get(member)


def behind_ban(state: State, member: PeerId, block: Block) -> Tally | None:
    """The wrong share for which this block has banned a member. `state` may be any later one.

    A member on notice is in no crew, so a block can hold its share from such a try only as evidence.
    """
    tallies = (
        entry for entry in block.entries if isinstance(entry, Tally) and member in entry.signed.signers
    )
    defiant = (tally for tally in tallies if standing.is_on_notice(state, member, tally.try_number))
    return third_conviction(state, member) or next(defiant, None)


def _signed_in_time(attempt: Try, members: frozenset[PeerId], root: bytes) -> frozenset[PeerId]:
    """A share that came after its miss takes nothing back, or a member could veto its job for free."""
    misses = attempt.misses
    return members if misses is UNSET else frozenset(each for each in members if misses.get(each) == root)


def settle(draft: Draft, attempt: Try, job: bytes, root: bytes) -> None:
    """Record a certified root. Convict whoever signed another, and forgive those who were right."""
    attempt.roots.setdefault(job, root)
    for each in open_tries(draft.state):
        for at, work in enumerate(each.works):
            for claim in work.claims if work.name == job else ():
                if claim.result.kind != "root":
                    continue
                if claim.result.value != root:
                    convict(draft, claim.signers, each, job, claim.result.value, root)
                elif cleared := _signed_in_time(each, work.missed & claim.signers, root):
                    workers.add_to_scores(draft.state, cleared, -1)
                    each.works[at] = replace(work, missed=work.missed - cleared)
