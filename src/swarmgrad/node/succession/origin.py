"""How a run file of today's format records what its source has handed on."""

from msgspec.structs import replace

from swarmgrad.node.formats.hand_on import HandOn, Roll
from swarmgrad.protocol.quorums import most_hostile
from swarmgrad.protocol.types.run import Member, Origin, PeerId, Rules


def founders_of(roll: Roll) -> tuple[Member, ...]:
    return tuple(Member(*member) for member in roll.members)


def _size(roll: Roll) -> int:
    return len(roll.members) - len(roll.banned) - len(roll.former)


def hostile_bound(roll: Roll, rules: Rules) -> int:
    """How many hostile members a successor of this roll must allow for."""
    return most_hostile(_size(roll) + places_kept(roll, rules), rules.hostile_percent)


def places_kept(roll: Roll, rules: Rules) -> int:
    """How many of the source's invited the new run counts from its first block.

    The hostile may all have come first, so the new run must allow for as many of them as its source did.
    Any further places would only make its first step wait for more voters than the source needed.
    """
    size, percent = _size(roll), rules.hostile_percent
    bound = most_hostile(roll.counted, percent)
    fitting = (count for count in range(roll.invited, 0, -1) if most_hostile(size + count, percent) <= bound)
    return next(fitting, 0)


def with_places(rules: Rules, roll: Roll) -> Rules:
    """The places become planned peers, so invitations that are issued again fill them and count once."""
    places = places_kept(roll, rules)
    planned = len(roll.members) + places if places else 0
    return replace(rules, planned_peers=max(rules.planned_peers, planned))


def origin_from(given: HandOn, rules: Rules) -> Origin:
    roll = given.roll
    # The census names no member who has gone, so that none of them gets a seat.
    census = {"size": _size(roll) + places_kept(roll, rules), "members": b""}
    progress = {
        "dealt": given.dealt,
        "returned": given.unused,
        "credit": given.credit,
        "checked": given.checked,
    }
    state = {**given.records, **progress, "census": census}
    return Origin(
        given.run_id,
        given.step,
        banned=tuple(map(PeerId, roll.banned)),
        absent=tuple(map(PeerId, roll.absent)),
        former=tuple(map(PeerId, roll.former)),
        data_since=given.data_since,
        ancestors=tuple(given.ancestors),
        admitted=roll.admitted,
        state={name: value for name, value in state.items() if value},
    )
