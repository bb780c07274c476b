"""The log's events for what the ledger has done."""

from collections.abc import Iterator
from typing import Any

from swarmgrad.protocol.rules.events import Change, Conviction, LeftOut
from swarmgrad.protocol.rules.view import View


def between(before: View, after: View, *, jumped: bool = False) -> Iterator[tuple[str, dict[str, Any]]]:
    place = {"height": after.last_height, "step": after.step}
    for event in after.events:
        match event:
            case Change():
                yield event.kind, {"peer": event.member, **place}
            case Conviction():
                yield "banned" if event.banned else "convicted", {"peer": event.member, **place}
            case LeftOut():
                yield "left_out", {"batch": event.batch, **place}
    for peer in () if jumped or before.voters == after.voters else sorted(before.voters ^ after.voters):
        yield "seated" if peer in after.voters else "unseated", {"peer": peer, **place}
    if (plan := after.plan) and plan != before.plan and not jumped:
        yield "planned", {"step": after.step + 1, "batches": len(plan.batches)}
    old, new = before.state.amendments, after.state.amendments
    if new.enacted != old.enacted:
        yield "amended", {"number": new.enacted, "step": None if jumped else after.step}
    if new.pending and new.proposed != old.proposed:
        yield "proposed", {"number": new.proposed, "step": new.pending.at}
    elif old.pending and not new.pending and new.enacted < old.pending.motion.number:
        yield "lapsed", {"number": old.pending.motion.number, "step": None if jumped else after.step}
    if after.revision != before.revision:
        yield "upgraded", {"revision": after.revision}
    elif after.state.coming_revision > before.state.coming_revision:
        yield "upgrading", {"revision": after.state.coming_revision}
