"""The words for each way in which a peer can stop without having done what its owner asked."""

from collections.abc import Iterable, Iterator
from itertools import groupby

from swarmgrad.protocol.effects import Stop
from swarmgrad.protocol.lifecycle import Owed, Turn, Wait
from swarmgrad.protocol.sync.snapshots import RENEW

NAMED_STRETCHES = 12
_AGAIN = "run `swarmgrad leave` again"
_WHILE_TRAINING = f"{_AGAIN} while the run is training"
_NOT_LEFT: dict[Wait | None, tuple[str, str]] = {
    Wait.LINK: ("no other member can be reached", _WHILE_TRAINING),
    Wait.LEDGER: ("nobody has sent it the run's latest blocks", _WHILE_TRAINING),
    Wait.WITNESSES: ("too few voters confirm its copy of the ledger", _WHILE_TRAINING),
    Wait.PAUSE: ("the run is paused", _WHILE_TRAINING),
    Wait.HEIR: (
        "too few members are awake to take its seat",
        f"{_AGAIN} once more are, unless nobody wants the run or its model",
    ),
}
_WAITS = {
    Wait.SEAT: "The others need this peer's vote to free its seat.",
    Wait.HEIR: "The run would pause without this peer, so it waits for others to get ready.",
    Wait.REQUEST: "Waiting until nobody counts on this peer's request for a seat.",
    Wait.DATA: "Staying until the others have copied the data that they have room for.",
    Wait.RECEIPTS: "Checking that the others hold sound copies of this peer's data.",
    Wait.GAPS: "Fetching the steps and the data that this archive still lacks.",
    Wait.LAST_STEP: "Staying until the others have the last step.",
    Wait.HISTORY: "Checking that another archive holds sound copies of this one's steps.",
    Wait.PUNCHES: "Nobody else has an open port, so this peer relays until the others have linked up.",
    Wait.OWN_DISK: "Fetching the last steps, so that this folder can found a successor.",
}


def explain_wait(name: str) -> str:
    """For the log's event `stopping`."""
    return _WAITS.get(Wait[name.upper()], "")


def explain(stop: Stop) -> str:
    """It is empty if all went well."""
    match stop.turn:
        case Turn.BANNED:
            return (
                "this peer has been banned: `swarmgrad verify` on any peer's folder shows the evidence, "
                "and a new invitation with a new --home starts afresh"
            )
        case Turn.VOTED_ELSEWHERE:
            return (
                f"{stop.reason}, so two copies of its folder have gone on: stop both, and agree with the "
                "members which one is to found a successor with `swarmgrad init --from`"
            )
        case Turn.OUTDATED:
            return f"the run has gone over to new rules: {stop.reason}, and join again"
        case Turn.SECOND_LEDGER:
            return f"{stop.reason}: tell the other members, and join with a new --home"
        case Turn.HELD_LEDGER:
            return f"{stop.reason}: {RENEW}. If that fails too, tell the members, and join with a new --home"
        case Turn.TWO_LEDGERS:
            return f"{stop.reason}: tell the organizer, then {RENEW}"
        case Turn.REFUSED if "by invitation only" in stop.reason:
            return (
                f"{stop.reason}, and the ledger does not list this one: if it is a member, its line or "
                f"those in reach are behind. Once they have caught up, {RENEW}"
            )
        case Turn.REFUSED if "invitation" in stop.reason:
            return f"{stop.reason}: ask the organizer for a new one, or resume your peer with its --home"
        case Turn.REFUSED:
            return f"the run refuses this peer ({stop.reason}): ask its organizer"
        case Turn.GAVE_UP if stop.wait is Wait.MEMBERSHIP:
            return f"there is nothing to leave: up to block {stop.height}, this peer never joined"
        case Turn.GAVE_UP:
            return _not_left(*_NOT_LEFT.get(stop.wait, _NOT_LEFT[Wait.PAUSE]))
    if stop.owed:
        return _debts(stop)
    return _not_left("it was stopped", _WHILE_TRAINING) if stop.wait else ""


def name_steps(steps: Iterable[int]) -> str:
    """As in "steps 3 to 7, 9 and 40 more"."""
    stretches = [[step for _, step in run] for _, run in groupby(enumerate(steps), lambda at: at[1] - at[0])]
    named = (f"{run[0]:,}" + (f" to {run[-1]:,}" if run[1:] else "") for run in stretches[:NAMED_STRETCHES])
    others, plural = sum(map(len, stretches[NAMED_STRETCHES:])), "s" if sum(map(len, stretches)) > 1 else ""
    return f"step{plural} {', '.join(named)}" + (f" and {others:,} more" if others else "")


def _debts(stop: Stop) -> str:
    owed = stop.owed
    complaints = [_last_copies(stop)] if owed.step is not None or owed.shards or owed.history else []
    if gaps := " and ".join(_gaps(stop.owed)):
        advice = "run the same command again while a member that has them runs, with --stay after the end"
        complaints.append(f"this archive lacks {gaps}: {advice}")
    return ". Also, ".join(complaints)


def _last_copies(stop: Stop) -> str:
    owed, debts = stop.owed, []
    if owed.step is not None:
        debts.append(f"too few members have shown that they hold step {owed.step:,}")
    if owed.shards:
        debts.append(f"no other member has shown a sound copy of {owed.shards:,} of its shards")
    if owed.history:
        debts.append(f"too few other archives have shown a sound copy of {name_steps(owed.history)}")
    reason = ", and ".join(debts) + (f" (it serves no longer, as {stop.reason})" if stop.reason else "")
    if not stop.for_good:
        return f"this peer has stopped, but {reason}. Keep its folder. The same command resumes"
    if owed.history and owed.step is None:
        return _not_left(reason, f"{_AGAIN} once more members run with --archive, unless nobody wants those")
    takers = "members with an open port have room" if owed.shards else "other members are running"
    return _not_left(reason, f"{_AGAIN} once {takers}, unless nobody wants the run or its model")


def _gaps(owed: Owed) -> Iterator[str]:
    if owed.lacking_blocks:
        yield f"the first {owed.lacking_blocks:,} blocks with their steps"
    if owed.lacking_steps:
        yield name_steps(owed.lacking_steps)
    if owed.lacking_shards:
        yield f"{owed.lacking_shards:,} of the data's shards"


def _not_left(reason: str, advice: str) -> str:
    return f"this peer has not finished leaving, since {reason}. Keep its folder, and {advice}"
