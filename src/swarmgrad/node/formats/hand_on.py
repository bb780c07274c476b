"""What a run of an earlier format hands on to a new one, in plain values."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from math import inf

from swarmgrad.node.formats.records import Member


@dataclass(frozen=True, kw_only=True)
class Roll:
    """The members, as of the source's last block. The other fields name them by their place in `members`."""

    members: Sequence[Member]
    banned: Sequence[int] = ()
    absent: Sequence[int] = ()
    """On the roll but without a seat, the latest to leave first."""
    former: Sequence[int] = ()
    """Off the roll and not banned: they have left, expired, or not yet been given a vote."""
    waiting: Sequence[int] = ()
    """Those of the former who were invited, and waited for a vote until more of the invited had come."""
    admitted: int = 0
    """How many invitations have been used, in the source and in the runs before it."""
    invited: int = 0
    """How many newcomers the source still expected. Their invitations lapse."""
    counted: int = 0
    """The number of members, invited ones included, of which the source took a share to be hostile."""


def latest_first(peers: Iterable[int], since: Mapping[int, int], seated: Collection[int]) -> list[int]:
    """The order of `Roll.absent`. Members who are not known to have left come last."""
    return sorted(peers, key=lambda peer: (-since.get(peer, -inf), peer not in seated, peer))


@dataclass(frozen=True, kw_only=True)
class HandOn:
    """All but the model. The members and their credit are those of the last block, whatever the step."""

    run_id: bytes
    ancestors: Sequence[tuple[bytes, int]] = ()
    """The runs before the source, newest first, each with the step that it handed on."""
    step: int
    roll: Roll
    data_since: int = 0
    """The step after which the present data began."""
    dealt: int = 0
    """How many shards of the data have been dealt, over all epochs."""
    unused: Sequence[int] = ()
    """The numbers of the batches that were dealt and not used, in ascending order."""
    place_step: int | None = None
    """The step whose place in the data `dealt` and `unused` give, if the source cannot tell that of `step`.

    If it is earlier, the batches of the steps in between are dealt again. If it is later, they are left out.
    """
    credit: Sequence[float] = ()
    """For each member, the batches that it has trained on. A round counts one for each local step."""
    checked: Sequence[float] = ()
    """Likewise, the batches that it has checked."""
    names: Mapping[int, str] = field(default_factory=dict)
    teams: Mapping[int, str] = field(default_factory=dict)
    marked: Sequence[int] = ()
    """The members that have been convicted and not banned."""
