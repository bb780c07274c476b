"""Convictions and bans. Nobody accuses: a share that differs from a certified root is the evidence.

A conviction only puts a member on notice. Honest code signs no share in a try that opened during its
notice, and only a wrong share from such a try bans. So a faulty machine or a flaky task never gets honest
code banned.
"""

from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.protocol.rules import workers
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import Conviction
from swarmgrad.protocol.rules.state import Notice, State, Try
from swarmgrad.protocol.types.blocks import Block
from swarmgrad.protocol.types.entries import Tally
from swarmgrad.protocol.types.records import MAX_COUNT
from swarmgrad.protocol.types.run import PeerId

NOTICE_TRIES = 32, 128, MAX_COUNT
"""For the first and the second conviction, and then for good."""


def open_tries(state: State) -> list[Try]:
    """The tries whose shares can still convict."""
    return [each for each in (state.training.previous, state.training.current) if each]


def certified_root(state: State, job: bytes) -> bytes | None:
    return next((each.roots[job] for each in open_tries(state) if job in each.roots), None)


def is_news(state: State, member: PeerId, try_number: int) -> bool:
    """Whether a wrong share would cost the member anything. All shares before a notice are one offence."""
    notice = state.workers.notices.get(member)
    return member not in state.roll.banned and (notice is None or try_number >= notice.first)


def convict(
    draft: Draft, members: Iterable[PeerId], try_number: int, job: bytes, signed: bytes, certified: bytes
) -> None:
    state, notices = draft.state, draft.state.workers.notices
    for member in sorted(members):
        if not is_news(state, member, try_number):
            continue
        banned = workers.is_on_notice(state, member, try_number)
        if banned:
            state.roll.banned[member] = state.height
        else:
            earlier = notices[member].convictions if member in notices else 0
            tries = state.training.tries
            # A successor ends even the last notice, and keeps the count.
            length = NOTICE_TRIES[min(earlier, len(NOTICE_TRIES) - 1)]
            notices[member] = Notice(tries + 1, tries + length, earlier + 1)
        draft.events.append(Conviction(member, try_number, job, signed, certified, banned))


def behind_ban(state: State, member: PeerId, block: Block) -> Tally | None:
    """The wrong share in the block that has banned a member. `state` may be any later one.

    A member on notice is in no crew, so a block can hold its share from such a try only as evidence.
    """
    tallies = (
        entry for entry in block.entries if isinstance(entry, Tally) and member in entry.signed.signers
    )
    return next((tally for tally in tallies if workers.is_on_notice(state, member, tally.try_number)), None)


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
                    convict(draft, claim.signers, each.number, job, claim.result.value, root)
                elif cleared := _signed_in_time(each, work.missed & claim.signers, root):
                    workers.add_to_scores(draft.state, cleared, -1)
                    each.works[at] = replace(work, missed=work.missed - cleared)
