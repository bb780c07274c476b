"""What a run hands on to a successor, and the successor's first state.

Each member keeps its number, its credit, its convictions and its work towards their lapse. No notice or score
runs on, since a member that is behind could not check its length.
"""

from msgspec import UNSET
from msgspec.structs import replace

from swarmgrad.protocol.rules import clock, order, roll, seats
from swarmgrad.protocol.rules.state import Census, Notice, Queue, Seats, State, Training
from swarmgrad.protocol.types.run import Origin, PeerId, Place, Run


def bequest(run: Run, run_id: bytes, state: State) -> Origin:
    """What a successor with the same data takes over from this state. The radii belong to the model."""
    listed, on_roll, workers = state.roll, roll.members(state), state.workers
    absent = [member for member in on_roll & listed.census.members if not _was_there(state, member)]
    labels = {PeerId(member): (each.name, each.team) for member, each in enumerate(listed.profiles)}
    return Origin(
        run_id=run_id,
        step=state.training.step,
        ancestors=tuple(run.origin.lineage.items()) if run.origin else (),
        banned=tuple(sorted(listed.banned)),
        former=tuple(sorted(listed.former.difference(listed.banned))),
        newcomers=tuple(sorted(roll.newcomers(state))),
        absent=tuple(sorted(absent, key=lambda peer: (-listed.heard[peer], -listed.voted[peer], peer))),
        counted=listed.census.size,
        invited=roll.expected(run.rules, state),
        admitted=state.admission.earlier + len(state.admission.used),
        names={member: both for member, both in labels.items() if any(both)},
        credit=dict(sorted(workers.credit.items())),
        convictions={member: notice.convictions for member, notice in sorted(workers.notices.items())},
        amends=dict(sorted(workers.amends.items())) if workers.amends else UNSET,
        batches=state.training.counted,
        data_since=min(run.epochs_since, state.training.step),
        place=_place(run, state.training),
    )


def _was_there(state: State, member: PeerId) -> bool:
    """Members stop one by one before a successor. Those who voted up to the last step are expected back."""
    listed = state.roll
    stayed = min(listed.voted[member], listed.announced[member]) >= state.training.stepped_at > 0
    return roll.is_here(state, member) or (stayed and listed.heard[member] >= state.clock - clock.DAY_SECONDS)


def _place(run: Run, training: Training) -> Place:
    """The batches of the try that is under way have not counted, so they are dealt again."""
    queue, works = training.queue, training.current.works if training.current else ()
    dealt = [batch for work in works if not work.is_trial for batch in work.job.batches]
    returned = tuple(sorted([*dealt, *queue.returned, *queue.postponed]))
    return Place(queue.next, returned, queue.left_out, tuple(queue.first_left_out), order.remainder_of(run))


def with_second_chance(origin: Origin) -> Origin:
    """The batches that it names as left out are dealt again, since the task may have been mended."""
    place, named = origin.place, origin.place.first_left_out
    returned, unnamed = tuple(sorted([*place.returned, *named])), place.left_out - len(named)
    return replace(origin, place=replace(place, returned=returned, left_out=unnamed, first_left_out=()))


def first_census(run: Run, origin: Origin) -> Census:
    """It allows for as many hostile members as the source did, unless too few can still come for that."""
    on_roll = _founders(run).difference(origin.banned, origin.former)
    members = on_roll.difference(origin.newcomers)
    return Census(max(len(members), min(origin.counted, len(on_roll) + origin.invited)), members)


def _founders(run: Run) -> frozenset[PeerId]:
    return frozenset(map(PeerId, range(len(run.founders))))


def first_seats(run: Run, origin: Origin) -> Seats:
    """Those who were there, and as many of the absent as the floor needs. Nobody off the roll sits.

    Members who are too few for the floor could be outvoted by the hostile among them. The organizer then
    makes the blocks alone, as at the start of any run, and no step begins until the seats can be filled.
    """
    census = first_census(run, origin)
    floor = seats.floor(run.rules, census)
    if len(census.members) < floor:
        organizer = [peer for peer in _founders(run) if run.founders[peer].key == run.inviter]
        return Seats(frozenset(organizer).difference(origin.banned) or census.members, 0)
    present = census.members.difference(origin.absent)
    spares = [peer for peer in dict.fromkeys(origin.absent) if peer in census.members]
    lacking = max(0, max(floor, 2) - len(present))
    return Seats(present.union(spares[:lacking]), roll.hostile(run.rules, census))


def take_over(run: Run, origin: Origin, state: State) -> None:
    """Turn the first state of a new run with these founders into that of the successor."""
    listed, founders, place = state.roll, _founders(run), origin.place
    listed.census = first_census(run, origin)
    listed.banned = dict.fromkeys(sorted(founders.intersection(origin.banned)), 0)
    listed.former = set(founders.intersection(origin.former))
    state.seats = state.next_seats = first_seats(run, origin)
    # Every founder counts as heard at first, so the others must show that they are there before they sit.
    present = state.seats.voters.difference(origin.absent, origin.former)
    for member in founders:
        name, team = origin.names.get(member, ("", ""))
        attendance = "gone" if member in listed.former else "here" if member in present else "away"
        listed.profiles[member] = replace(
            listed.profiles[member], attendance=attendance, name=name, team=team
        )
    state.admission.planned, state.admission.earlier = len(founders) + origin.invited, origin.admitted
    state.workers.credit = {member: count for member, count in origin.credit.items() if member in founders}
    state.workers.notices = {
        member: Notice(first=1, last=0, convictions=count)
        for member, count in origin.convictions.items()
        if member in founders
    }
    amends = {member: jobs for member, jobs in (origin.amends or {}).items() if member in founders}
    state.workers.amends = amends or UNSET
    returned = sorted(batch for batch in set(place.returned) if batch < place.next)
    state.training.counted = origin.batches
    state.training.queue = Queue(
        next=place.next,
        next_at_step=place.next,
        returned=returned,
        counted=max(0, place.next - len(returned) - place.left_out),
        left_out=place.left_out,
        first_left_out=list(place.first_left_out),
    )
