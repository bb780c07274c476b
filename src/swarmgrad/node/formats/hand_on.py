"""What a run hands on to a new one, in plain values that depend on no run format."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray


class Heir(NamedTuple):
    """A member, which keeps its keys and its number in the new run."""

    key: bytes
    bls_key: bytes
    bls_proof: bytes
    address: str


@dataclass(frozen=True, kw_only=True)
class Roll:
    """The members, as of the source's last block. The other fields name them by their place in `members`."""

    members: Sequence[Heir]
    banned: Sequence[int] = ()
    absent: Sequence[int] = ()
    """On the roll but without a seat, the latest to leave first."""
    former: Sequence[int] = ()
    """Off the roll and not banned: they have left, expired, or not yet been given a vote."""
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
    run_id: bytes
    ancestors: Sequence[tuple[bytes, int]] = ()
    """The runs before the source, newest first, each with the step that it handed on."""
    step: int
    arrays: Sequence[NDArray[np.float32]]
    """The parameters after that step, and then the optimizer's arrays. The step's hash follows from them."""
    roll: Roll
    data_since: int = 0
    """The step after which the present data began."""
    dealt: int = 0
    """How many shards of the data have been dealt, over all epochs."""
    unused: bytes = b""
    """The batches that were dealt and not used: zlib of the gaps between their sorted numbers, as `>u4`."""
    place_step: int | None = None
    """The step whose place in the data `dealt` and `unused` give, if the source cannot tell that of `step`.

    If it is earlier, the batches of the steps in between are dealt again. If it is later, they are left out.
    """
    credit: bytes = b""
    """For each member, the batches that it has trained on, as `<f8`."""
    checked: bytes = b""
    """Likewise, the batches that it has checked."""
    records: Mapping[str, Any] = field(default_factory=dict)
    """What else the source knew of each member, such as `names`, `marks` and `probation`."""
