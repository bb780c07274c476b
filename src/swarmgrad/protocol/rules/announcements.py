"""How a member changes its profile: to offer to train, to rest, to leave, or to come back."""

from swarmgrad.protocol.rules import clock, queue, workers
from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.events import Change
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.types.entries import Announcement
from swarmgrad.protocol.types.records import require
from swarmgrad.protocol.types.run import PeerId


def enter(draft: Draft, entry: Announcement) -> None:
    state, roll, member, profile = draft.state, draft.state.roll, entry.member, entry.profile
    require(member < len(roll.members) and member not in roll.banned, "an announcement by no member")
    fresh = clock.is_recent(state, entry.height) and entry.height >= roll.announced[member]
    require(fresh, "a stale announcement")
    message = draft.domain.announcement(member, entry.height, profile)
    require(
        draft.verifier.verify(roll.members[member].key, message, entry.signature), "a forged announcement"
    )

    was_here = member not in roll.former and roll.profiles[member].attendance == "here"
    if was_here != (profile.attendance == "here"):
        draft.events.append(Change("left" if was_here else "returned", member))
    roll.profiles[member], roll.announced[member] = profile, state.height
    clock.hear(state, [member], clock.time_of(state, entry.height))
    if profile.attendance == "gone":
        roll.former.add(member)
    else:
        roll.former.discard(member)

    was_needed = _fills_a_shuffled_place(state, member)
    state.workers.ready.pop(member, None)
    if profile.attendance == "here" and profile.batch_ms:
        state.workers.ready[member] = profile.batch_ms
    if state.revision < 2 and was_needed and not _fills_a_shuffled_place(state, member):
        workers.give_miss(state, member)
    if member in draft.rules.sources and profile.attendance == "here":
        queue.hasten(state)


def _fills_a_shuffled_place(state: State, member: PeerId) -> bool:
    ring, ready = state.rings.ring, state.workers.ready
    if ring is None or not ring.allowance:
        return False
    return member in ring.places and member in ready and ready[member] <= ring.pace_ms
